package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.consensus.sbe.BatchDescriptorDecoder;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one replica concludes from each kind of damage to a log with three terms and replaced entries. */
class LogDamageTest extends LogStoreFixture {
    private static final long LAST_INDEX = 12;
    private static final HardState HARD_STATE = new HardState(3, 1, false);

    private SimulatedDisk.Image image;
    private List<StoredBatch> batches;

    @BeforeEach
    void writeLog() {
        store.advanceTerm(3);
        appendDurably(1, 6);
        store.truncate(5);
        appendDurably(2, 4);
        store.setVote(1);
        simulator.runFor(TIMEOUT_NS / 100);
        appendDurably(3, 4);
        simulator.runFor(TIMEOUT_NS / 10);
        node.powerOff();
        image = disk.captureImage();
        batches = StoredBatch.listBatches(disk);
    }

    @Test
    void needsAtMostOneEntryAfterAnyFlippedBit() {
        for (StoredBatch batch : batches) {
            int step = batch.equals(batches.getLast()) ? 1 : 7;
            int[] offsets = IntStream.range(0, batch.length())
                    .filter(offset -> offset % (offset < 110 || offset >= batch.length() - 80 ? step : 509) == 0)
                    .toArray();
            for (int offset : offsets) {
                startDamaged(() -> batch.flipBit(offset));

                assertThat(store.getHardState()).isEqualTo(HARD_STATE);
                assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX);
                if (store.getGap() != null) {
                    assertThat(store.isSuspended()).isTrue();
                    assertThat(store.getGap().location()).startsWith(batch.getPath());
                    assertThat(store.getGap().lastIndex()).isEqualTo(batch.getLastIndex());
                    supplyLastMissingEntry();
                }
                assertLogIsWhole();
            }
        }
    }

    @Test
    void rejectsBatchWhoseDescriptorChangesBetweenTwoReads() {
        StoredBatch batch = batches.stream()
                .filter(candidate -> candidate.length() > DiskFile.BLOCK_SIZE)
                .findFirst()
                .orElseThrow();
        long limit = batch.position() + batch.length();
        long logId = new CheckpointFile(disk).read().checkpoint().logId();
        for (int offset = 0; offset < BatchDescriptorDecoder.ENCODED_LENGTH; offset++) {
            disk.restoreImage(image);
            try (SegmentFiles files = new SegmentFiles(disk, LIMITS)) {
                BatchScanner scanner = new BatchScanner(files, LIMITS, logId, /* readAheadBytes= */ 0);
                assertThat(scanner.loadHeader(batch.position(), limit)).isTrue();

                disk.flipBit(batch.getPath(), batch.getFileOffset() + offset, Byte.SIZE - 1);

                assertThat(scanner.loadBatch(batch.position(), limit))
                        .as("batch with a flipped bit at offset %d is intact", offset)
                        .isFalse();
            }
        }
    }

    @Test
    void ignoresFlippedBitsOutsideTheBatches() {
        StoredBatch last = batches.getLast();
        for (int offset = 0; offset < 2 * LIMITS.segmentBytes(); offset += offset < 80 ? 3 : 1021) {
            int freeOffset = last.length() + offset;
            startDamaged(() -> last.flipBit(freeOffset));
            assertLogIsWhole();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {CheckpointFile.PATH, CheckpointFile.COPY_PATH})
    void restoresOneDamagedCopyOfTheCheckpoint(String path) {
        hasPeers = false;
        ByteBuffer expected = DiskContent.readFile(disk, path);
        for (int offset : IntStream.range(0, expected.limit()).toArray()) {
            for (Runnable damage :
                    List.<Runnable>of(() -> disk.corruptByte(path, offset), () -> shortenFile(path, offset - 1))) {
                startDamaged(damage);

                assertLogIsWhole();
                assertThat(DiskContent.readFile(disk, path)).isEqualTo(expected);
                assertThat(store.getCounters().getRepairedCount()).isOne();
            }
        }
    }

    @Test
    void neverTakesShortOrMissingSegmentForTheLogsEnd() {
        long endPosition = batches.getLast().position() + batches.getLast().length();
        for (long number : SegmentFiles.listNumbers(disk)) {
            for (int size : IntStream.range(-1, LIMITS.segmentBytes())
                    .filter(n -> n <= 0 || n % 2048 == 0)
                    .toArray()) {
                Runnable damage = () -> shortenFile(SegmentFiles.getPath(number), size);
                boolean isLoss = number * LIMITS.segmentBytes() + Math.max(size, 0) <= endPosition;
                boolean isEndLost = isLoss && number == endPosition / LIMITS.segmentBytes();
                startDamaged(damage);
                simulator.runFor(TIMEOUT_NS / 10);
                restartNode();

                assertThat(store.getHardState().isReplacement()).isEqualTo(isEndLost);
                if (isEndLost) {
                    assertThat(store.getLoss()).contains("raft/0");
                    assertEntriesReadBack();
                    assertRefusalWithoutPeers(damage, "raft/0");
                } else {
                    while (store.getGap() != null) {
                        supplyLastMissingEntry();
                        restartNode();
                    }
                    assertLogIsWhole();
                }
            }
        }
    }

    @Test
    void takesZeroedLastBatchForLoss() {
        StoredBatch last = batches.getLast();

        startDamaged(() -> new SegmentFiles(disk, LIMITS)
                .writeAndSync(ByteBuffer.allocate(last.length()), last.length(), last.position()));

        assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX - 1);
        assertThat(store.getHardState().isReplacement()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"raft/", "raft/0", CheckpointFile.PATH})
    void takesMissingFilesForLoss(String pathPrefix) {
        assertRefusalWithoutPeers(() -> disk.removeFiles(pathPrefix), pathPrefix);
        Map<String, Integer> remainingFiles = DiskContent.hashFiles(disk);

        node.start();
        simulator.runFor(TIMEOUT_NS);
        restartNode();

        assertThat(store.getHardState().isReplacement()).isTrue();
        assertThat(DiskContent.hashFiles(disk)).containsAllEntriesOf(remainingFiles);
    }

    @Test
    void refusesDamagedLogThatHasNoOtherReplica() {
        for (long index = 1; index <= LAST_INDEX; index++) {
            disk.restoreImage(image);
            StoredBatch batch = StoredBatch.findBatch(disk, index);
            assertRefusalWithoutPeers(batch::corruptEntries, batch.getPath());
        }
    }

    @Test
    void keepsEntriesBeforeTheDamageOnceLossIsAccepted() {
        hasPeers = false;
        StoredBatch.findBatch(disk, 10).corruptEntries();
        disk.openFile(LogRecovery.ACCEPT_LOSS_PATH).close();

        node.start();
        appendDurably(4, 1);
        restartNode();

        assertThat(store.getLastIndex()).isEqualTo(10);
        assertThat(store.getHardState().isReplacement()).isTrue();
        assertThat(disk.hasFile(LogRecovery.ACCEPT_LOSS_PATH)).isFalse();
        assertEntriesReadBack();
    }

    @ParameterizedTest
    @ValueSource(strings = {CheckpointFile.PATH, CheckpointFile.COPY_PATH})
    void refusesUnknownCheckpointVersion(String path) {
        DiskContent.setCheckpointVersion(disk, path, 3);

        assertRefusal(UnsupportedVersionException.class, path + " has format version 3");
    }

    @Test
    void refusesUnknownBatchVersion() {
        StoredBatch last = batches.getLast();
        ByteBuffer bytes = DiskContent.readFile(disk, last.getPath());
        int offset = (int) last.getFileOffset();
        bytes.put(offset + 7, (byte) 3);
        bytes.putInt(offset, new Checksum().computeChecksum(bytes, offset + 4, offset + BatchWriter.DESCRIPTOR_LENGTH));
        DiskContent.writeBytes(disk, last.getPath(), 0, bytes);

        assertRefusal(UnsupportedVersionException.class, last.getPath());
    }

    @Test
    void keepsBothCheckpointsAfterFailedStats() {
        disk.getFaults().failStats(2, CheckpointFile.PATH);
        assertRefusal(UncheckedIOException.class, CheckpointFile.PATH);

        disk.getFaults().failStats(1, CheckpointFile.PATH);
        node.start();

        assertLogIsWhole();
    }

    @Test
    void keepsRunningWhenTheScrubCannotStatASegment() {
        node.start();
        disk.getFaults()
                .failStats(
                        DiskFaults.PERSISTENT,
                        SegmentFiles.getPath(SegmentFiles.listNumbers(disk).getLast()));

        simulator.runFor(3 * TIMEOUT_NS);

        assertThat(node.isRunning()).isTrue();
        assertThat(store.getCounters().getRepairedCount()).isZero();
    }

    @Test
    void changesNothingWhileTheWholeDiskIsUnreadable() {
        disk.getFaults().failOperations(DiskFaults.PERSISTENT, "", DiskOperation.READ);
        assertThatThrownBy(node::start).isInstanceOf(UncheckedIOException.class);
        disk.getFaults().clearFailures();

        node.start();

        assertLogIsWhole();
    }

    @Test
    void scrubsEveryEntryAndBothCheckpoints() {
        node.start();
        StoredBatch unreadable = StoredBatch.findBatch(disk, 3);
        StoredBatch.findBatch(disk, LAST_INDEX).corruptEntries();
        disk.markBadBlock(unreadable.getPath(), unreadable.getFileOffset());
        disk.removeFiles(CheckpointFile.PATH);

        simulator.runFor(10 * TIMEOUT_NS);

        assertThat(store.getCounters().getDamagedCount()).isEqualTo(4);
        assertThat(store.getCounters().getUnrepairedCount()).isEqualTo(2);
        assertThat(store.getCounters().getScrubbedBytes())
                .isGreaterThan(batches.getLast().position());
        assertThat(store.getGap())
                .isEqualTo(new LogGap(3, 3, 1, unreadable.getPath() + " at offset " + unreadable.getFileOffset()));
        supplyLastMissingEntry();
        supplyLastMissingEntry();
        simulator.runFor(10 * TIMEOUT_NS);
        assertThat(store.getCounters().getRepairedCount()).isEqualTo(4);
        assertLogIsWhole();
        restartNode();
        assertLogIsWhole();
    }

    private static long getExpectedTerm(long index) {
        return (index + 3) / 4;
    }

    private void startDamaged(Runnable damage) {
        node.powerOff();
        disk.restoreImage(image);
        damage.run();
        node.start();
    }

    /** A negative {@code size} removes the file. */
    private void shortenFile(String path, int size) {
        if (size < 0) {
            disk.deleteFile(path);
        } else {
            disk.truncateFile(path, size);
        }
    }

    private void supplyLastMissingEntry() {
        supplyLastMissingEntry(getExpectedTerm(store.getGap().lastIndex() - 1));
    }

    private void assertLogIsWhole() {
        assertThat(store.getGap()).isNull();
        assertThat(store.getHardState()).isEqualTo(HARD_STATE);
        assertThat(store.getBaseIndex()).isZero();
        assertThat(store.getLastIndex()).isEqualTo(LAST_INDEX);
        for (long index = 1; index <= LAST_INDEX; index++) {
            assertThat(store.getEntryTerm(index)).isEqualTo(getExpectedTerm(index));
        }
        assertEntriesReadBack();
    }

    private void assertRefusalWithoutPeers(Runnable damage, String path) {
        node.powerOff();
        disk.restoreImage(image);
        damage.run();
        hasPeers = false;
        assertRefusal(DataDirectoryException.class, path);
        hasPeers = true;
    }

    private void assertRefusal(Class<?> exceptionType, String expectedText) {
        Map<String, Integer> files = DiskContent.hashFiles(disk);
        assertThatThrownBy(node::start).isInstanceOf(exceptionType).hasMessageContaining(expectedText);
        assertThat(DiskContent.hashFiles(disk)).isEqualTo(files);
    }
}
