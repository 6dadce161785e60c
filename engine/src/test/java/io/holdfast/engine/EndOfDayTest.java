package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeCloseDay;
import static io.holdfast.engine.TestMessages.encodeVenue;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.FileExtent;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersEncoder;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class EndOfDayTest {
    private static final long SEGMENT_SIZE =
            EngineConfig.forSimulation().store().segmentSize();

    private EngineFixture fixture = new EngineFixture(4);
    private List<FileExtent> uncompactedSnapshot = List.of();

    @Test
    void ignoresScheduledCloseBeforeFirstDay() {
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(0)), encodeVenue(5));

        assertThat(fixture.engine.getVenue().hasBackgroundWork()).isFalse();
        assertThat(fixture.engine.getVenue().getDayCloser().getLastCloseTimeNs())
                .isEqualTo(EngineFixture.getTimestampNs(1));
        assertThat(fixture.engine.getVenue().getSequenceLease()).isEqualTo(EngineFixture.LEASE);
    }

    @Test
    void resetsScheduledSessionAtNextLogon() {
        TestSession session = fixture.addSession("F", definition -> definition.resetAtEndOfDay(Flag.TRUE));
        fixture.addSession("F").logOn(PRIMARY);
        session.logOn(PRIMARY);
        session.sendOrders(1);
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(100)));
        assertThat(session.getState(PRIMARY).logoutRequired()).isEqualTo(Flag.TRUE);
        session.close(1, 1);
        fixture.finishBackgroundWork();
        session.restartInboundNumbers();
        SessionStateDecoder state = session.logOn(PRIMARY);
        session.sendWatermark(2, 2);
        fixture.applyCommands(encodeCloseDay(EngineFixture.getTimestampNs(100)));

        assertThat(state.replySeqNum()).isEqualTo(1);
        assertThat(state.logoutRequired()).isEqualTo(Flag.FALSE);
        assertThat(session.resendAll()).containsExactly("2=2");
        assertThat(fixture.listener.getReasons(0)).containsExactly(Reason.NONE, Reason.END_OF_DAY);
        assertThat(fixture.listener.events).containsExactly("logout 0", "reclaimed");
    }

    @Test
    void reclaimsDeliveredReportsAndKeepsUndeliveredOnes() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        absent.sendBusinessReject(2, 0);
        absent.sendRecord(record -> record.deliveredSeqNum(2).confirmedSeqNum(2));
        executeTrades(absent, 2);
        absent.close(8, 6);
        executeTrades(busy, 1000);
        busy.sendWatermark(4000, 4000);
        fixture.takeSnapshot();
        assertThat(listSegments()).hasSizeGreaterThan(30);

        closeDay();
        assertThat(absent.resendAll()).as("the day that has just closed").hasSize(9);
        closeDay();
        executeTrades(busy, 1);
        busy.sendWatermark(4004, 4004);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(listSegments()).hasSizeBetween(2, 3);
        assertThat(absent.resendAll()).containsExactly("9=7", "10=8");
        assertThat(busy.resendAll()).containsExactly("4002=4001", "4003=4002", "4004=4003", "4005=4004");

        absent.logOn(PRIMARY);
        absent.sendWatermark(8, 8);
        closeDay();
        closeDay();
        fixture.takeSnapshot();
        assertThat(listSegments()).hasSize(1);
        assertThat(absent.resendAll()).isEmpty();
    }

    @Test
    void compactsSegmentsToUndeliveredLocalMessages() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        for (int seqNum = 2; seqNum <= 201; seqNum++) {
            absent.sendBusinessReject(seqNum, 0);
            executeTrades(busy, 5);
        }
        absent.sendRecord(record -> record.deliveredSeqNum(51).confirmedSeqNum(51));
        busy.sendWatermark(4000, 4000);
        closeDay();
        closeDay();

        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
        assertThat(countSegmentBytes()).isLessThan(3 * SEGMENT_SIZE);
        assertThat(absent.resendAll()).hasSize(150).startsWith("52=local");

        absent.sendRecord(record -> record.deliveredSeqNum(201).confirmedSeqNum(201));
        closeDay();
        fixture.takeSnapshot();
        assertThat(listSegments()).hasSize(1);
        assertThat(absent.resendAll()).isEmpty();
    }

    @Test
    void keepsRenumberedLocalMessageThatFollowsANewerRecord() {
        TestSession absent = renumberLocalMessageBehindANewerRecord();

        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
        assertThat(absent.resendAll()).hasSize(2);
    }

    @Test
    void endsAResendThatReachesALocalMessageWhichVersionFourHasReclaimed() {
        fixture = new EngineFixture(4, EngineConfig.forSimulation(), ClusterVersion.V4);
        TestSession absent = renumberLocalMessageBehindANewerRecord();
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        activateLatestVersion();
        StoreRepairer repairer = fixture.engine.getStoreRepairer();
        assertThat(absent.fetchResend(absent.getEpoch(), 1, Long.MAX_VALUE).status())
                .isEqualTo(FetchStatus.NOT_YET);
        fixture.waitUntil(() -> repairer.getMissingRecord() != null);

        assertThat(repairer.tryMarkReclaimed()).isTrue();

        assertThat(absent.resendAll()).containsExactly("3=local 3*");
        fixture.waitUntil(() -> fixture.engine.getStorageCounters().reports().getUnrepairedCount() == 0);
        assertThat(fixture.scrubFiles()).isZero();
    }

    @Test
    void endsAResendThatReachesALocalMessageWhoseSegmentVersionFourHasDeleted() {
        fixture = new EngineFixture(4, EngineConfig.forSimulation(), ClusterVersion.V4);
        TestSession absent = deleteSegmentOfRenumberedLocalMessage();

        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(absent.resendAll()).containsExactly("3=local", "11=local 3*");
    }

    @Test
    void endsThatResendAfterALaterCloseHasMarkedTheDeletedSegment() {
        fixture = new EngineFixture(4, EngineConfig.forSimulation(), ClusterVersion.V4);
        TestSession absent = deleteSegmentOfRenumberedLocalMessage();
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        activateLatestVersion();
        closeDay();
        StoreRepairer repairer = fixture.engine.getStoreRepairer();
        assertThat(absent.fetchResend(absent.getEpoch(), 1, Long.MAX_VALUE).status())
                .isEqualTo(FetchStatus.NOT_YET);
        fixture.waitUntil(() -> repairer.getMissingRecord() != null);

        assertThat(repairer.tryMarkReclaimed()).isTrue();

        assertThat(absent.resendAll()).containsExactly("3=local", "11=local 3*");
        fixture.waitUntil(() -> fixture.engine.getStorageCounters().reports().getUnrepairedCount() == 0);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
    }

    @Test
    void takesNoDamagedLocalMessageForReclaimedUnlessItWasRenumbered() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        absent.sendBusinessReject(2, 0);
        executeTrades(busy, 500);
        busy.sendWatermark(2000, 2000);
        closeDay();
        closeDay();
        List<FileExtent> snapshot = fixture.takeSnapshot();
        fixture.node.getDisk().deleteFile(snapshot.get(1).path());
        assertThat(fixture.restoreSnapshot(snapshot)).isTrue();
        StoreRepairer repairer = fixture.engine.getStoreRepairer();
        fixture.waitUntil(() -> repairer.getMissingRecord() != null);

        assertThat(repairer.tryMarkReclaimed()).isFalse();
    }

    @Test
    void repeatsEveryLocalMessageOfMoreThan65536RunsAfterAReset() {
        int messageCount = (1 << 16) + 1;
        TestSession absent = fixture.addSession("F");
        absent.logOn(PRIMARY);
        for (int index = 0; index < messageCount; index++) {
            absent.sendBusinessReject(2 + index, 0);
        }

        absent.resetWithoutDelivery();

        int repeatCount = absent.resendAll().size();
        KnownIssue.expectFailure("65536", () -> assertThat(repeatCount).isEqualTo(messageCount));
    }

    private TestSession renumberLocalMessageBehindANewerRecord() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        absent.sendBusinessReject(2, 0);
        // Another retained record has the segment compacted.
        TestSession other = fixture.addSession("H");
        other.logOn(PRIMARY);
        other.sendBusinessReject(2, 0);
        executeTrades(busy, 500);
        busy.sendWatermark(2000, 2000);
        closeDay();
        absent.sendBusinessReject(3, 0);
        absent.resetWithoutDelivery();
        closeDay();
        return absent;
    }

    @Test
    void keepsLocalMessageWhoseNumberWasDeliveredBeforeReset() {
        TestSession session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.sendBusinessReject(2, 0);
        session.sendRecord(record -> record.deliveredSeqNum(2).confirmedSeqNum(2));
        session.logOn(PRIMARY, true);
        session.sendBusinessReject(2, 0);
        closeDay();
        closeDay();

        assertThat(session.resendAll()).containsExactly("2=local");
    }

    @Test
    void compactsSegmentsToUndeliveredReports() {
        TestSession absent = scatterUndeliveredReports();
        assertThat(fixture.engine.getVenue().getCounters().storeBytes()).isGreaterThan(20 * SEGMENT_SIZE);
        List<FileExtent> snapshot = fixture.takeSnapshot();

        assertThat(countSegmentBytes()).isLessThan(3 * SEGMENT_SIZE);
        assertThat(absent.readStoredReports()).hasSize(80).isEqualTo(absent.getReports());
        assertThat(fixture.restoreAndScrub(snapshot)).isTrue();
        closeDay();
        assertThat(fixture.takeSnapshot()).as("unchanged files").containsAll(snapshot.subList(1, snapshot.size()));

        long byteCount = countSegmentBytes();
        absent.sendWatermark(42, 42);
        closeDay();
        assertThat(fixture.restoreAndScrub(fixture.takeSnapshot())).isTrue();
        assertThat(countSegmentBytes()).isLessThan(byteCount);
        assertThat(absent.readStoredReports()).isEqualTo(absent.getReports().subList(42, 80));
    }

    @Test
    void survivesPowerLossAtEveryStageOfCompaction() {
        TestSession absent = scatterUndeliveredReports();
        for (long delayNs = 0; ; delayNs += 2_000_000) {
            CompletableFuture<List<FileExtent>> pending = fixture.startSnapshot();
            fixture.runFor(delayNs);
            fixture.node.powerOff();
            fixture.node.start();

            assertThat(fixture.restoreSnapshot(pending.getNow(uncompactedSnapshot)))
                    .isTrue();
            fixture.replayLog();
            assertThat(absent.readStoredReports()).isEqualTo(absent.getReports());
            if (pending.isDone()) {
                break;
            }
        }
    }

    @Test
    void keepsRecordsOfSnapshotThatLaterPassReclaims() {
        TestSession absent = scatterUndeliveredReports();
        CompletableFuture<List<FileExtent>> pending = fixture.startSnapshot();
        absent.sendWatermark(42, 42);
        closeDay();

        assertThat(fixture.restoreAndScrub(fixture.waitFor(pending))).isTrue();
        assertThat(absent.readStoredReports()).isEqualTo(absent.getReports());
    }

    @Test
    void reportsCorruptRecordInsteadOfCompactingIt() {
        scatterUndeliveredReports();
        fixture.corruptFirstRecord(uncompactedSnapshot.get(1));

        assertThat(fixture.takeSnapshot()).contains(uncompactedSnapshot.get(1));
        assertThat(fixture.engine.getStorageCounters().reports().getUnrepairedCount())
                .isOne();
    }

    @Test
    void keepsOneClosedDayForUnusedDropCopy() {
        TestSession trader = fixture.addSession("F");
        TestSession unused = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        TestSession away = fixture.addSession("F", definition -> definition.dropCopy(Flag.TRUE));
        trader.logOn(PRIMARY);
        away.logOn(PRIMARY);
        away.close(0, 0);
        for (int day = 0; day < 2; day++) {
            executeTrades(trader, 1);
            closeDay();
        }
        unused.logOn(PRIMARY);

        assertThat(unused.resendAll()).containsExactly("1=5", "2=6", "3=7", "4=8");
        assertThat(away.readStoredReports()).hasSize(8);
    }

    /** Returns a session with 80 undelivered reports, spread over the segments of a reclaimed day. */
    private TestSession scatterUndeliveredReports() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        for (int round = 0; round < 20; round++) {
            executeTrades(absent, 1);
            executeTrades(busy, 50);
        }
        busy.sendWatermark(4000, 4000);
        uncompactedSnapshot = fixture.takeSnapshot();
        closeDay();
        closeDay();
        return absent;
    }

    private long countSegmentBytes() {
        long byteCount = 0;
        for (String name : listSegments()) {
            try (DiskFile file = fixture.node.getDisk().openFile("state/" + name)) {
                byteCount += file.getSize();
            }
        }
        return byteCount;
    }

    /** A raised outbound number leaves the original of the newer reject ahead of both repeats. */
    private TestSession deleteSegmentOfRenumberedLocalMessage() {
        TestSession absent = fixture.addSession("F");
        TestSession busy = fixture.addSession("G");
        absent.logOn(PRIMARY);
        busy.logOn(PRIMARY);
        absent.sendBusinessReject(2, 0);
        executeTrades(busy, 500);
        busy.sendWatermark(2000, 2000);
        closeDay();
        absent.sendBusinessReject(3, 0);
        absent.close(0, 0);
        fixture.applyCommands(TestMessages.encodeMessage(buffer -> new SetSequenceNumbersEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(absent.sessionId)
                .nextInboundSeqNum(0)
                .nextOutboundSeqNum(10)
                .limit()));
        absent.logOn(PRIMARY);
        absent.sendRecord(record -> record.deliveredSeqNum(2));
        closeDay();
        return absent;
    }

    private void activateLatestVersion() {
        for (int version = ClusterVersion.V5; version <= ClusterVersion.LATEST; version++) {
            fixture.applyCommands(TestMessages.encodeActivation(version));
        }
    }

    private void closeDay() {
        fixture.applyCommands(encodeCloseDay(0));
        fixture.finishBackgroundWork();
    }

    /** Each trade gives four reports. */
    private static void executeTrades(TestSession session, int tradeCount) {
        session.sendOrders(tradeCount, TestSession.BUY, 1);
        session.sendOrders(tradeCount, TestSession.SELL, 1);
    }

    private List<String> listSegments() {
        return fixture.node.getDisk().listFiles("state").stream()
                .filter(name -> !name.startsWith("snapshot-"))
                .toList();
    }
}
