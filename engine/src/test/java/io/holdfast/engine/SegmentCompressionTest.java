package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.protocol.ClusterVersion;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** ReportRepairTest covers the damage and the download of compressed segments. */
class SegmentCompressionTest {
    private static final int ORDER_COUNT = 2000;
    private static final int SEGMENT_SIZE = EngineConfig.forSimulation().store().segmentSize();

    private final EngineFixture fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V4);
    private final TestSession session = fixture.addSession("F");

    SegmentCompressionTest() {
        session.logOn(PRIMARY);
    }

    @Test
    void compressesTheSegmentsOfVersion4OnlyAfterTheActivation() {
        session.sendOrders(ORDER_COUNT);
        fixture.finishCompression();
        assertThat(listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX)).isEmpty();
        List<FileExtent> snapshot = fixture.takeSnapshot();
        long uncompressedBytes = getRequiredBytes();

        activateCompression();
        fixture.finishCompression();
        assertThat(listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX))
                .as("until the next snapshot")
                .hasSize(4);
        assertThat(listFiles(SegmentFormat.PATH_PREFIX)).hasSize(snapshot.size() - 1);
        assertThat(getRequiredBytes()).isGreaterThan(uncompressedBytes);
        for (int count = 0; count < snapshot.size() / 2; count++) {
            fixture.applyCommands(TestMessages.encodeTick());
            fixture.scrubFiles();
            fixture.takeSnapshot();
        }

        assertThat(listFiles(SegmentFormat.PATH_PREFIX)).hasSize(1);
        assertThat(getRequiredBytes()).isLessThan(uncompressedBytes / 2);
        assertThat(session.readStoredReports()).hasSize(ORDER_COUNT).isEqualTo(session.getReports());
    }

    @Test
    void deletesAnUncompressedFileThatNoSnapshotListsAtOnce() {
        activateCompression();
        session.sendOrders(ORDER_COUNT);
        fixture.finishCompression();

        assertThat(listFiles(SegmentFormat.PATH_PREFIX)).hasSizeLessThanOrEqualTo(2);
        assertThat(listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX))
                .hasSizeGreaterThan(ORDER_COUNT * 100 / SEGMENT_SIZE);
        assertThat(session.readStoredReports()).hasSize(ORDER_COUNT).isEqualTo(session.getReports());
    }

    @Test
    void compressesASegmentThatIsInMemoryWithoutReadingItsFile() {
        EngineConfig base = EngineConfig.forSimulation();
        StoreConfig store = new StoreConfig(
                SEGMENT_SIZE,
                /* tailSize= */ 32 * SEGMENT_SIZE,
                base.store().maxUnwrittenSize(),
                base.store().writeSize());
        EngineFixture largeTail = new EngineFixture(
                1, new EngineConfig(base.allocatorFactory(), store, base.snapshot(), 32, 8, false), ClusterVersion.V4);
        TestSession sender = largeTail.addSession("F");
        sender.logOn(PRIMARY);
        sender.sendOrders(300);
        FileExtent segment = largeTail.takeSnapshot().get(1);
        largeTail.corruptFirstRecord(segment);

        largeTail.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
        largeTail.finishCompression();

        List<FileExtent> snapshot = largeTail.takeSnapshot();
        assertThat(snapshot).doesNotContain(segment);
        assertThat(largeTail.engine.getStorageCounters().reports().getDamagedCount())
                .isZero();
        assertThat(largeTail.restoreAndScrub(snapshot)).isTrue();
        assertThat(sender.readStoredReports()).hasSize(300).isEqualTo(sender.getReports());
    }

    @Test
    void survivesPowerLossAtEveryStage() {
        session.sendOrders(300);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        activateCompression();
        session.sendOrders(300);
        for (long delayNs = 0; delayNs < 30_000_000; delayNs += 250_000) {
            fixture.node.powerOff();
            fixture.node.start();
            assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
            fixture.replayLog();
            fixture.runFor(delayNs);
        }

        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
        assertThat(fixture.engine.getStorageCounters().reports().getDamagedCount())
                .isZero();
        assertThat(session.readStoredReports()).hasSize(600).isEqualTo(session.getReports());
    }

    @Test
    void keepsTheUncompressedFilesWhileItsWritesFail() {
        DiskFaults faults = fixture.node.getDisk().getFaults();
        faults.failOperations(DiskFaults.PERSISTENT, "state/compression", DiskOperation.WRITE);
        activateCompression();
        session.sendOrders(ORDER_COUNT);
        fixture.scrubFiles();
        assertThat(listFiles("state/compress")).isEmpty();
        assertThat(session.readStoredReports()).hasSize(ORDER_COUNT);

        faults.clearFailures();
        fixture.scrubFiles();

        assertThat(listFiles(SegmentFormat.PATH_PREFIX)).hasSizeLessThanOrEqualTo(2);
    }

    @Test
    void leavesADamagedSegmentToItsRepair() {
        session.sendOrders(300);
        FileExtent segment = fixture.takeSnapshot().get(1);
        fixture.corruptFirstRecord(segment);

        activateCompression();
        fixture.finishCompression();

        assertThat(fixture.takeSnapshot()).contains(segment).anyMatch(file -> SegmentFormat.isCompressed(file.path()));
        assertThat(fixture.engine.getStorageCounters().reports().getUnrepairedCount())
                .isOne();
    }

    @Test
    void aReplayWaitsForTheCompression() {
        assertThat(measureReplayBacklog(/* spareBytes= */ 0, /* maxCompressorJitterNs= */ 0))
                .isLessThanOrEqualTo(8);
    }

    @Test
    void aReplayRunsAheadOfTheCompressionByAQuarterOfTheSpareSpace() {
        assertThat(measureReplayBacklog(/* spareBytes= */ 48L * SEGMENT_SIZE, /* maxCompressorJitterNs= */ 1_000_000))
                .isBetween(12, 20);
    }

    @Test
    void compressesTheSegmentsOfASnapshotWithoutAnotherOneWhileThereIsSpareSpace() {
        session.sendOrders(ORDER_COUNT / 2);
        List<FileExtent> snapshot = fixture.takeSnapshot();
        fixture.engine.setSpareDiskSpace(64L * SEGMENT_SIZE);

        activateCompression();
        fixture.finishCompression();

        assertThat(listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX))
                .hasSizeGreaterThan(4)
                .hasSize(snapshot.size() - 2);
    }

    @Test
    void appliesEntriesOnASmallBudgetWhileTheCompressionFails() {
        fixture.node
                .getDisk()
                .getFaults()
                .failOperations(DiskFaults.PERSISTENT, "state/compression", DiskOperation.WRITE);
        fixture.engine.setDiskBudget(SEGMENT_SIZE);
        activateCompression();

        session.sendOrders(ORDER_COUNT);

        assertThat(listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX)).isEmpty();
        assertThat(session.readStoredReports()).hasSize(ORDER_COUNT);
    }

    @Test
    void aStartDeletesOnlyTheUncompressedFilesThatHaveAnIntactCompressedOne() {
        activateCompression();
        session.sendOrders(ORDER_COUNT);
        fixture.finishCompression();
        List<FileExtent> compressedFiles = listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX).stream()
                .map(path -> new FileExtent(path, 0))
                .toList();
        DiskFaults faults = fixture.node.getDisk().getFaults();
        faults.failOperations(DiskFaults.PERSISTENT, "state/compression", DiskOperation.WRITE);
        assertThat(fixture.restoreSnapshot(List.of())).isTrue();
        fixture.replayLog();
        fixture.finishCompression();
        List<String> paths = listFiles(SegmentFormat.PATH_PREFIX);
        assertThat(paths).hasSizeGreaterThanOrEqualTo(compressedFiles.size());
        fixture.corruptFirstRecord(compressedFiles.get(2));

        assertThat(fixture.restoreSnapshot(List.of())).isTrue();

        assertThat(listFiles(SegmentFormat.PATH_PREFIX))
                .filteredOn(path -> SegmentFormat.parseSegmentIndex(path) < compressedFiles.size())
                .containsExactly(paths.get(2));
    }

    /** Returns the highest count of uncompressed segments during a replay. */
    private int measureReplayBacklog(long spareBytes, long maxCompressorJitterNs) {
        activateCompression();
        List<FileExtent> snapshot = fixture.takeSnapshot();
        session.sendOrders(4 * ORDER_COUNT);
        fixture.finishCompression();
        int segmentCount = listFiles(SegmentFormat.COMPRESSED_PATH_PREFIX).size();
        long requiredBytes = getRequiredBytes();
        fixture.restartEngine(EngineConfig.forSimulation());
        assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
        fixture.engine.setDiskBudget(2 * requiredBytes);
        fixture.engine.setSpareDiskSpace(spareBytes);
        fixture.node.getDisk().setWorkerJitter("report-compressor", maxCompressorJitterNs);

        int maxFileCount = 0;
        for (int index = (int) fixture.engine.getAppliedIndex() + 1; index <= fixture.log.size(); ) {
            UnsafeBuffer entry = new UnsafeBuffer(fixture.log.get(index - 1));
            if (fixture.engine.applyEntry(index, EngineFixture.getTimestampNs(index), entry, 0, entry.capacity())) {
                index++;
            } else {
                fixture.runFor(10_000);
            }
            maxFileCount =
                    Math.max(maxFileCount, listFiles(SegmentFormat.PATH_PREFIX).size());
        }

        assertThat(segmentCount).isGreaterThan(40);
        assertThat(session.readStoredReports()).hasSize(4 * ORDER_COUNT).isEqualTo(session.getReports());
        return maxFileCount;
    }

    private void activateCompression() {
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V5));
    }

    private long getRequiredBytes() {
        return fixture.engine.getVenue().getStoreSizes().getRequiredBytes();
    }

    private List<String> listFiles(String pathPrefix) {
        return fixture.node.getDisk().listAllFiles().stream()
                .filter(path -> path.startsWith(pathPrefix))
                .toList();
    }
}
