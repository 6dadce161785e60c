package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeTick;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.store.MissingRecord;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.store.SliceState;
import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsEncoder;
import io.holdfast.protocol.sbe.RequestType;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Engines with the same log, between which the test carries the requests for records. Version 5 compresses the full segments. */
@ParameterizedClass
@ValueSource(ints = {ClusterVersion.V4, ClusterVersion.V5})
class ReportRepairTest {
    private final int clusterVersion;
    private final Member damaged;
    private final Member peer;

    ReportRepairTest(int clusterVersion) {
        this.clusterVersion = clusterVersion;
        damaged = new Member(clusterVersion);
        peer = new Member(clusterVersion);
    }

    static LongStream getSeeds() {
        return LongStream.range(0, 20);
    }

    @Test
    void findsAndRepairsEveryFlippedBit() {
        List.of(damaged, peer).forEach(Member::reclaimDay);
        List.of(damaged, peer).forEach(member -> member.executeTrades(3));
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        assertThat(snapshot.get(1).path()).matches(SegmentFormat::isCompacted);

        for (FileExtent extent : List.of(snapshot.get(1), snapshot.get(snapshot.size() - 2), snapshot.getLast())) {
            ByteBuffer expected = damaged.readFile(extent);
            for (long distance = 0; distance < extent.length(); distance += 1 + distance / 8) {
                for (long position : List.of(distance, extent.length() - 1 - distance)) {
                    damaged.disk.flipBit(extent.path(), position, (int) (distance % 8));
                    assertThat(damaged.fixture.restoreSnapshot(snapshot)).isTrue();

                    assertThat(damaged.fixture.scrubFiles())
                            .as("%s at %d", extent, position)
                            .isPositive();
                    damaged.repairFrom(peer);
                    assertThat(damaged.readFile(extent)).isEqualTo(expected);
                }
            }
        }
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void repairsAnyDamageDurablyWhileTradingContinues(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        for (int round = 0; round < 4; round++) {
            if (random.nextBoolean()) {
                List.of(damaged, peer).forEach(Member::reclaimDay);
            }
            if (random.nextBoolean()) {
                peer.fixture.takeSnapshot();
            }
            List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
            damaged.damageFile(snapshot.get(random.nextInt(1, snapshot.size() - 1)), random);
            damaged.damageFile(snapshot.getLast(), random);
            damaged.restart(snapshot);
            List.of(damaged, peer).forEach(member -> member.absent.sendOrders(1 + (int) seed * 3));

            assertThat(damaged.fixture.scrubFiles() + damaged.countUnrepaired()).isPositive();
            damaged.repairFrom(peer);
            List.of(damaged, peer).forEach(member -> member.executeTrades(1));
            damaged.restart(snapshot);
            damaged.fixture.replayLog();

            assertThat(damaged.absent.readStoredReports()).isEqualTo(peer.absent.getReports());
            assertThat(damaged.busy.readStoredReports()).isEqualTo(peer.busy.readStoredReports());
            assertThat(damaged.busy.resendAll()).isEqualTo(peer.busy.resendAll());
        }
    }

    @Test
    void findsAndRepairsZeroedLastRecordOfEachFullSegment() {
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        assertThat(snapshot).hasSizeGreaterThan(4);

        for (FileExtent segment : snapshot.subList(1, snapshot.size() - 1)) {
            ByteBuffer expected = damaged.readFile(segment);
            damaged.zeroLastRecord(segment);

            assertThat(damaged.fixture.scrubFiles()).as(segment.path()).isPositive();
            damaged.repairFrom(peer);
            assertThat(damaged.readFile(segment)).isEqualTo(expected);
        }
    }

    @Test
    void findsZeroedLastRecordOfSegmentOfVersion3() {
        Member earlier = new Member(ClusterVersion.V3);
        FileExtent segment = earlier.fixture.takeSnapshot().get(1);
        ByteBuffer expected = earlier.readFile(segment);
        assertThat(earlier.fixture.scrubFiles()).isZero();
        earlier.zeroLastRecord(segment);

        assertThat(earlier.fixture.scrubFiles()).isPositive();
        earlier.repairFrom(new Member(ClusterVersion.V3));
        assertThat(earlier.readFile(segment)).isEqualTo(expected);
    }

    @Test
    void failsBackupVerificationAtZeroedLastRecordOfSegmentOfVersion3() throws IOException {
        Member earlier = new Member(ClusterVersion.V3);
        FileExtent segment = earlier.fixture.takeSnapshot().get(1);
        SnapshotVerifier verifier = new SnapshotVerifier(earlier.disk, EngineConfig.forSimulation(), _ -> {});
        LongPredicate hidesRecord = offset ->
                earlier.fixture.engine.getReports().confirmDamage(segment.path(), offset, /* startsRepair= */ false)
                        != SliceState.NO_KNOWN_DAMAGE;
        verifier.verifyExtent(segment, hidesRecord, _ -> false);

        earlier.zeroLastRecord(segment);

        assertThatThrownBy(() -> verifier.verifyExtent(segment, hidesRecord, _ -> false))
                .hasMessageContaining("is damaged");
    }

    @Test
    void appendsToTheRepairedFileAfterTheOpenSegmentIsDeleted() {
        String path = damaged.fixture.takeSnapshot().getLast().path();
        damaged.disk.removeFiles(path);
        damaged.fixture.scrubFiles();
        damaged.repairFrom(peer);

        damaged.busy.sendOrders(1);
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();

        assertThat(snapshot.getLast().path()).isEqualTo(path);
        assertThat(damaged.fixture.restoreAndScrub(snapshot)).isTrue();
    }

    @Test
    void mergesCopiesWithDifferentDamageInOneBlock() {
        Member third = new Member(clusterVersion);
        List<Member> members = List.of(damaged, peer, third);
        FileExtent segment = damaged.fixture.takeSnapshot().get(1);
        ByteBuffer expected = damaged.readFile(segment);
        for (int index = 0; index < members.size(); index++) {
            members.get(index).fixture.takeSnapshot();
            members.get(index).disk.flipBit(segment.path(), 100 + 500 * index, 0);
            members.get(index).disk.flipBit(segment.path(), 100 + 500 * ((index + 1) % 3), 0);
        }

        damaged.fixture.scrubFiles();
        damaged.repairFrom(peer, third);

        assertThat(damaged.readFile(segment)).isEqualTo(expected);
    }

    @Test
    void compactsDamagedSegmentOnceItIsRepaired() {
        FileExtent segment = damaged.fixture.takeSnapshot().get(1);
        damaged.fixture.corruptFirstRecord(segment);
        List.of(damaged, peer).forEach(Member::reclaimDay);
        assertThat(peer.fixture.takeSnapshot()).doesNotContain(segment);
        assertThat(damaged.fixture.takeSnapshot()).contains(segment);

        damaged.repairFrom(peer);
        damaged.fixture.applyCommands(encodeTick());

        assertThat(damaged.fixture.takeSnapshot()).doesNotContain(segment);
        assertThat(damaged.absent.readStoredReports()).isEqualTo(peer.absent.getReports());
    }

    @Test
    void doesNotCallRecordLostOnPeerThatIsBehindOrHasReclaimedIt() {
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        peer.fixture.takeSnapshot();
        List.of(damaged, peer)
                .forEach(member -> member.disk.flipBit(
                        snapshot.get(1).path(), snapshot.get(1).length() * 3 / 10, 0));
        damaged.fixture.scrubFiles();
        MissingRecord missing = damaged.fixture.engine.getStoreRepairer().getMissingRecord();
        assertThat(peer.readRecords(missing).loss()).contains(snapshot.get(1).path());

        peer.reclaimDay();
        assertThat(peer.readRecords(missing).loss()).isNull();
        peer.restart(List.of());
        assertThat(peer.readRecords(missing).loss()).isNull();
    }

    @Test
    void purgeFreesOnlyTheDeliveredStatusAnswersAndRefusalsOfADisabledFirm() {
        TestSession flooder = damaged.addFlood();
        List<String> otherMessages = damaged.busy.resendAll();
        long storeBytes = damaged.fixture.engine.getVenue().getCounters().storeBytes();
        assertThat(damaged.fixture.applyOperatorCommand(encodePurge("H"))).isEqualTo(CommandOutcome.CONFLICT);
        assertThat(damaged.fixture.applyOperatorCommand(encodePurge("X"))).isEqualTo(CommandOutcome.NOT_FOUND);

        damaged.purgeFlood(flooder);

        assertThat(damaged.fixture.restoreAndScrub(damaged.compactAll())).isTrue();
        assertThat(damaged.fixture.engine.getVenue().getCounters().storeBytes()).isLessThan(storeBytes * 2 / 3);
        assertThat(damaged.busy.resendAll()).isEqualTo(otherMessages);
        assertThat(damaged.busy.readStoredReports()).isEqualTo(damaged.busy.getReports());
        assertThat(flooder.resendAll()).containsExactly("2=1", "603=602", "1204=1203", "1805=1804", "2405=2404");
    }

    @Test
    void purgeKeepsAnUnconfirmedReportAndContinuesBehindIt() {
        Member member = new Member(ClusterVersion.V6);
        TestSession flooder = member.addFlood(/* confirmedIndex= */ 1803);

        member.purgeFlood(flooder);

        assertThat(flooder.resendAll()).containsExactly("2=1", "603=602", "1204=1203", "1805=1804", "2405=2404");
    }

    @ParameterizedTest
    @MethodSource("getSeeds")
    void repairsAndArchivesPurgedSegmentsLikeAPeerThatHasNotCompactedThem(long seed) {
        List.of(damaged, peer).forEach(member -> member.purgeFlood(member.addFlood()));
        List<FileExtent> snapshot = damaged.compactAll();
        SplittableRandom random = new SplittableRandom(seed);
        snapshot.stream()
                .filter(file -> SegmentFormat.isCompacted(file.path()))
                .forEach(file -> damaged.damageFile(file, random));

        damaged.restart(snapshot);
        damaged.fixture.scrubFiles();
        assertThat(damaged.countUnrepaired()).isPositive();
        damaged.repairFrom(peer);

        assertThat(damaged.busy.readStoredReports()).isEqualTo(peer.busy.getReports());
        assertThat(damaged.archiveDay()).isEqualTo(peer.archiveDay());
    }

    private static byte[] encodePurge(String firm) {
        return TestMessages.encodeMessage(buffer -> new PurgeFirmReportsEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .firm(firm)
                .limit());
    }

    @Test
    void needsNoPeerForReclaimedRecord() {
        FileExtent segment = damaged.fixture.takeSnapshot().get(1);
        damaged.disk.flipBit(segment.path(), segment.length() * 3 / 10, 0);
        damaged.reclaimDay();

        assertThat(damaged.fixture.scrubFiles()).isOne();
        assertThat(damaged.countUnrepaired()).isZero();
        assertThat(damaged.fixture.scrubFiles()).isZero();
    }

    @Test
    void servesRecordsWithoutUsableImage() {
        List<FileExtent> snapshot = peer.fixture.takeSnapshot();
        peer.disk.removeFiles(snapshot.getFirst().path());
        assertThat(peer.fixture.restoreSnapshot(snapshot)).isFalse();
        damaged.disk.removeFiles(damaged.fixture.takeSnapshot().get(1).path());

        damaged.restart(snapshot);
        damaged.repairFrom(peer);

        assertThat(damaged.readFile(snapshot.get(1))).isEqualTo(peer.readFile(snapshot.get(1)));
    }

    @Test
    void keepsLastCopyWhenInstallingSnapshotWithDamagedRecord() {
        peer.fixture.takeSnapshot();
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        damaged.fixture.corruptFirstRecord(snapshot.get(1));

        assertThat(peer.installFrom(damaged, snapshot)).isEqualTo(SnapshotCheck.INTACT);

        assertThat(peer.fixture.scrubFiles()).isZero();
        assertThat(peer.absent.readStoredReports()).isEqualTo(peer.absent.getReports());
    }

    @Test
    void keepsLastCopyFromAfterOwnSnapshotThroughRestartAndInstall() {
        List<FileExtent> oldSnapshot = peer.fixture.takeSnapshot();
        List.of(damaged, peer).forEach(member -> member.executeTrades(5));
        peer.fixture.scrubFiles();
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        damaged.fixture.corruptFirstRecord(snapshot.get(oldSnapshot.size()));
        assertThat(peer.fixture.restoreSnapshot(oldSnapshot)).isTrue();

        assertThat(peer.installFrom(damaged, snapshot)).isEqualTo(SnapshotCheck.INTACT);

        assertThat(peer.fixture.scrubFiles()).isZero();
    }

    @Test
    void skipsOnlyIntactSegmentsFromAfterOwnSnapshotInADownload() {
        List<FileExtent> oldSnapshot = damaged.fixture.takeSnapshot();
        List.of(damaged, peer).forEach(member -> member.executeTrades(10));
        damaged.fixture.scrubFiles();
        List<FileExtent> snapshot = peer.fixture.takeSnapshot();
        List<FileExtent> expected = new ArrayList<>(snapshot.subList(1, snapshot.size() - 1));
        damaged.fixture.corruptFirstRecord(expected.remove(oldSnapshot.size()));
        assertThat(damaged.fixture.restoreSnapshot(oldSnapshot)).isTrue();

        assertThat(damaged.prepareDownload(snapshot)).isEqualTo(expected);
    }

    @Test
    void readsNoIntactSegmentAgainForARepeatedDownload() {
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        damaged.restart(List.of());
        List<FileExtent> heldFiles = damaged.prepareDownload(snapshot);

        damaged.disk.getFaults().failOperations(DiskFaults.PERSISTENT, "state/reports-", DiskOperation.READ);

        assertThat(damaged.prepareDownload(snapshot)).isNotEmpty().isEqualTo(heldFiles);
    }

    @Test
    void rebuildsCompactedFileThatWasRestoredFromItsFullSegment() {
        ByteBuffer backup = damaged.readFile(damaged.fixture.takeSnapshot().get(1));
        damaged.reclaimDay();
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        FileExtent compacted = snapshot.get(1);
        assertThat(compacted.path()).matches(SegmentFormat::isCompacted);
        ByteBuffer expected = damaged.readFile(compacted);
        try (DiskFile file = damaged.disk.openFile(compacted.path())) {
            file.write(backup, 0);
            file.sync();
        }

        damaged.restart(snapshot);
        damaged.fixture.scrubFiles();
        damaged.repairFrom();

        assertThat(damaged.readFile(compacted)).isEqualTo(expected);
    }

    @Test
    void deletesReclaimedSegmentsOnlyIfADownloadNeedsTheirSpace() {
        List<FileExtent> snapshot = new ArrayList<>(damaged.fixture.takeSnapshot());
        String reclaimedPath = snapshot.remove(1).path();
        damaged.prepareDownload(snapshot);
        assertThat(damaged.disk.hasFile(reclaimedPath)).isTrue();

        damaged.disk.setCapacityBytes(damaged.disk.getUsedBytes());
        damaged.prepareDownload(snapshot);

        assertThat(damaged.disk.listAllFiles())
                .containsExactlyInAnyOrderElementsOf(
                        snapshot.stream().map(FileExtent::path).toList());
    }

    @Test
    void refusesToInstallDamagedCompactedFile() {
        damaged.reclaimDay();
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        FileExtent compacted = snapshot.get(1);
        for (long position = 0; position < compacted.length(); position += 1 + position / 64) {
            damaged.disk.flipBit(compacted.path(), position, 7);
            assertThat(peer.installFrom(damaged, snapshot))
                    .as("at %d", position)
                    .isInstanceOf(SnapshotCheck.Damaged.class);
            damaged.disk.flipBit(compacted.path(), position, 7);
        }
        assertThat(peer.installFrom(damaged, snapshot)).isEqualTo(SnapshotCheck.INTACT);
    }

    @Test
    void fillsNoDamagedRecordOfADownloadFromAnotherHistory() {
        List<FileExtent> commonSnapshot = damaged.fixture.takeSnapshot();
        damaged.busy.sendOrders(1000, TestSession.BUY, 1);
        damaged.fixture.scrubFiles();
        assertThat(damaged.fixture.restoreSnapshot(commonSnapshot)).isTrue();
        peer.busy.sendOrders(1000, TestSession.BUY, 2);
        List<FileExtent> snapshot = peer.fixture.takeSnapshot();
        peer.fixture.corruptFirstRecord(snapshot.get(commonSnapshot.size()));

        assertThat(damaged.installFrom(peer, snapshot)).isEqualTo(SnapshotCheck.INTACT);

        assertThat(damaged.fixture.scrubFiles()).isOne();
    }

    @Test
    void syncsEachSegmentBeforeClosingIt() {
        FileExtent segment = peer.fixture.takeSnapshot().get(1);
        damaged.fixture.scrubFiles();

        damaged.disk.syncDirectory(SegmentFormat.DIRECTORY);
        damaged.fixture.node.powerOff();

        assertThat(damaged.readFile(segment)).isEqualTo(peer.readFile(segment));
    }

    @Test
    void servesNoRecordBeyondOwnStateAfterForcedRecovery() {
        peer.fixture.takeSnapshot();
        peer.restart(List.of());
        damaged.fixture.corruptFirstRecord(damaged.fixture.takeSnapshot().get(1));
        damaged.fixture.scrubFiles();
        MissingRecord missing = damaged.fixture.engine.getStoreRepairer().getMissingRecord();

        assertThat(peer.readRecords(missing).encodedRecords()).isNotEmpty();
        assertThat(peer.readRecords(missing, /* isHistoryForked= */ true).encodedRecords())
                .isEmpty();
    }

    @Test
    void installsCompactedFileOnceItsDamagedRecordIsKnownAsLost() {
        damaged.reclaimDay();
        List<FileExtent> snapshot = damaged.fixture.takeSnapshot();
        damaged.disk.flipBit(snapshot.get(1).path(), snapshot.get(1).length() - 10, 0);
        damaged.fixture.scrubFiles();

        StoreRepairer repairer = damaged.fixture.engine.getStoreRepairer();
        repairer.skipLostRecord();
        damaged.fixture.waitUntil(() -> repairer.getMissingRecord() != null);

        assertThat(peer.installFrom(damaged, snapshot)).isEqualTo(SnapshotCheck.INTACT);
    }

    /** An engine with several segments, over which the undelivered reports of one session are spread. */
    private static final class Member {
        final EngineFixture fixture;
        final SimulatedDisk disk;
        final TestSession absent;
        final TestSession busy;

        Member(int clusterVersion) {
            fixture = new EngineFixture(4, EngineConfig.forSimulation(), clusterVersion);
            disk = fixture.node.getDisk();
            absent = fixture.addSession("F");
            busy = fixture.addSession("G");
            absent.logOn(PRIMARY);
            busy.logOn(PRIMARY);
            executeTrades(5);
        }

        void executeTrades(int roundCount) {
            for (int round = 0; round < roundCount; round++) {
                for (TestSession session : List.of(absent, busy)) {
                    session.sendOrders(session.equals(busy) ? 25 : 1, TestSession.BUY, 1);
                    session.sendOrders(session.equals(busy) ? 25 : 1, TestSession.SELL, 1);
                }
                int reportCount = busy.getReports().size();
                busy.sendBusinessReject(
                        fixture.engine
                                .getSessions()
                                .getSessionSummary(busy.sessionId)
                                .nextOutboundSeqNum(),
                        reportCount);
                busy.sendRecord(record -> record.reportIndex(reportCount)
                        .deliveredReportIndex(reportCount)
                        .confirmedReportIndex(reportCount));
            }
            fixture.finishCompression();
        }

        /** Each round has an order, and 600 status answers and refusals. The last of these is not delivered. */
        TestSession addFlood() {
            return addFlood(/* confirmedIndex= */ 2403);
        }

        TestSession addFlood(long confirmedIndex) {
            TestSession flooder = fixture.addSession("H");
            flooder.logOn(PRIMARY);
            for (int round = 0; round < 4; round++) {
                flooder.sendOrders(1);
                for (int part = 0; part < 4; part++) {
                    fixture.applyRequests(
                            PRIMARY,
                            IntStream.range(0, 150)
                                    .mapToObj(index -> flooder.createRequest(
                                            index % 2 == 0 ? RequestType.STATUS : RequestType.CANCEL,
                                            TestSession.BUY,
                                            1))
                                    .toArray(byte[][]::new));
                    // So most compacted segments retain a record, wherever their boundaries fall.
                    busy.sendOrders(2, TestSession.SELL, 2);
                }
                busy.sendOrders(100, TestSession.SELL, 2);
            }
            flooder.sendRecord(record ->
                    record.reportIndex(2404).deliveredReportIndex(2403).confirmedReportIndex(confirmedIndex));
            flooder.close(2404, confirmedIndex);
            return flooder;
        }

        void purgeFlood(TestSession flooder) {
            fixture.applyCommands(
                    TestMessages.encodeSession("S" + flooder.sessionId, "H", session -> session.enabled(Flag.FALSE)));
            assertThat(fixture.applyOperatorCommand(encodePurge("H"))).isEqualTo(CommandOutcome.OK);
            fixture.finishBackgroundWork();
        }

        /** One snapshot rewrites only a part of the store. */
        List<FileExtent> compactAll() {
            fixture.takeSnapshot();
            fixture.applyCommands(encodeTick());
            return fixture.takeSnapshot();
        }

        /** Returns the content of each block. */
        List<ByteBuffer> archiveDay() {
            fixture.applyCommands(encodeCloseDay(0), TestMessages.encodeAdvanceArchive(1, 0));
            ArchiveQueries archive = fixture.engine.getArchive();
            List<ByteBuffer> contents = new ArrayList<>();
            boolean isComplete = BlockAddress.readAllBlocks(
                    archive.getDays().getDayId(0),
                    address -> {
                        CompletableFuture<Optional<ArchiveBlock>> block = new CompletableFuture<>();
                        archive.encodeBlock(address, block::complete);
                        return fixture.waitFor(block);
                    },
                    block -> contents.add(ByteBuffer.wrap(block.decompressContent())));
            assertThat(isComplete).isTrue();
            return contents;
        }

        void reclaimDay() {
            for (int count = 0; count < 2; count++) {
                fixture.applyCommands(encodeCloseDay(0));
                fixture.finishBackgroundWork();
            }
        }

        void restart(List<FileExtent> snapshot) {
            fixture.node.powerOff();
            fixture.node.start();
            assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
        }

        void damageFile(FileExtent extent, SplittableRandom random) {
            long position = random.nextLong(extent.length());
            switch (random.nextInt(4)) {
                case 0 -> disk.flipBit(extent.path(), position, random.nextInt(8));
                case 1 -> disk.markBadBlock(extent.path(), position);
                case 2 -> disk.truncateFile(extent.path(), position);
                default -> disk.removeFiles(extent.path());
            }
        }

        /** A segment has a header of 24 bytes, and a record a checksum and a length of 4 bytes each. */
        void zeroLastRecord(FileExtent segment) {
            ByteBuffer bytes = readFile(segment).order(ByteOrder.LITTLE_ENDIAN);
            int lastOffset = 0;
            for (int offset = 24;
                    offset + 8 <= bytes.limit() && bytes.getInt(offset + 4) > 0;
                    offset += 8 + bytes.getInt(offset + 4)) {
                lastOffset = offset;
            }
            try (DiskFile file = disk.openFile(segment.path())) {
                file.write(ByteBuffer.allocate(bytes.limit() - lastOffset), lastOffset);
                file.sync();
            }
        }

        long countUnrepaired() {
            return fixture.engine.getStorageCounters().reports().getUnrepairedCount();
        }

        void repairFrom(Member... peers) {
            StoreRepairer repairer = fixture.engine.getStoreRepairer();
            while (countUnrepaired() > 0) {
                fixture.waitUntil(() -> countUnrepaired() == 0 || repairer.getMissingRecord() != null);
                MissingRecord missing = repairer.getMissingRecord();
                if (missing != null) {
                    List.of(peers)
                            .forEach(source -> repairer.addRecords(
                                    source.readRecords(missing).encodedRecords()));
                    assertThat(repairer.getMissingRecord()).isNotEqualTo(missing);
                }
            }
        }

        RecordSource.Response readRecords(MissingRecord missing) {
            return readRecords(missing, /* isHistoryForked= */ false);
        }

        RecordSource.Response readRecords(MissingRecord missing, boolean isHistoryForked) {
            CompletableFuture<RecordSource.Response> response = new CompletableFuture<>();
            fixture.engine.readRecords(missing.range(), missing.reclaimPass(), isHistoryForked, response::complete);
            return fixture.waitFor(response);
        }

        List<FileExtent> prepareDownload(List<FileExtent> snapshot) {
            CompletableFuture<List<FileExtent>> heldFiles = new CompletableFuture<>();
            fixture.engine.prepareDownload(snapshot, heldFiles::complete);
            return fixture.waitFor(heldFiles);
        }

        SnapshotCheck installFrom(Member source, List<FileExtent> snapshot) {
            List<String> stagedPaths = new ArrayList<>();
            for (FileExtent extent : snapshot) {
                stagedPaths.add("incoming/" + stagedPaths.size());
                try (DiskFile file = disk.openFile(stagedPaths.getLast())) {
                    file.write(source.readFile(extent), 0);
                    file.sync();
                }
            }
            CompletableFuture<SnapshotCheck> check = new CompletableFuture<>();
            fixture.engine.verifySnapshot(snapshot, stagedPaths, check::complete);
            if (!(fixture.waitFor(check) instanceof SnapshotCheck.Intact)) {
                return check.join();
            }
            snapshot.forEach(extent -> disk.renameFile(stagedPaths.removeFirst(), extent.path()));
            return fixture.loadSnapshot(snapshot);
        }

        ByteBuffer readFile(FileExtent extent) {
            ByteBuffer bytes = ByteBuffer.allocate((int) extent.length());
            try (DiskFile file = disk.openFile(extent.path())) {
                file.read(bytes, 0);
            }
            return bytes.flip();
        }
    }
}
