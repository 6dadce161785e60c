package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.BACKUP;
import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.session.TrailAmendments;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LateRunDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OutputSummaryEncoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import io.holdfast.protocol.sbe.UnclosedEpochDecoder;
import io.holdfast.protocol.sbe.UnsentRangeDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** The LateRuns and UnsentRanges that the engine stores for the audit trail. The first Logon reply has number 1. */
class TrailAmendmentTest {
    private EngineFixture fixture = new EngineFixture(1);
    private TestSession session = fixture.addSession("F");

    @Test
    void storesEachRecordOfFencedEpochOnce() {
        session.logOn(PRIMARY);
        session.sendOrders(3);
        session.sendBusinessReject(3, 1);
        long replySeqNum = session.logOn(BACKUP).replySeqNum();

        for (int replay = 0; replay < 2; replay++) {
            assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
            sendLateReject(3, 1);
            sendLateReject(6, 3);
            sendLateReject(7, 3);
        }
        closeEpoch(/* epoch= */ 1, /* reportIndex= */ 3, encodeSummary(0, 0, 7));
        closeEpoch(/* epoch= */ 1, /* reportIndex= */ 3, encodeSummary(0, 0, 7));

        assertThat(listAmendments()).containsExactly("late 4+2", "late 6+0", "late 7+0", "unsent 7-8");
        assertThat(session.getState(BACKUP).nextOutboundSeqNum()).isEqualTo(replySeqNum + 3);
        assertThat(session.resendAll()).containsExactly("2=1", "3=local");
    }

    @Test
    void marksFencedEpochAsUnclosedUntilItsClosingRecord() {
        session.logOn(PRIMARY);
        session.sendOrders(3);
        session.logOn(BACKUP);
        assertThat(listAllAmendments()).containsExactly("unclosed 2-?");

        closeEpoch(/* epoch= */ 1, /* reportIndex= */ 2, encodeSummary(0, 0, 4));

        assertThat(listAllAmendments()).containsExactly("unclosed 2-?", "late 2+2", "unclosed 4-4");
    }

    @Test
    void marksLastRecordOfCrashedGatewayAsInDoubt() {
        session.logOn(PRIMARY);
        session.logOn(BACKUP);
        fixture.restartClient(PRIMARY, /* journalMark= */ 1);
        sendLateReject(2, 0);
        fixture.applyRequests(PRIMARY, TestMessages.encodeJournalMark(2L << Integer.SIZE));

        List<String> amendments = listAllAmendments();

        assertThat(amendments).startsWith("unclosed 2-?", "late 2+0").hasSize(3);
        assertThat(amendments.getLast()).as("numbers in doubt").isEqualTo("unclosed 2-3");
    }

    @Test
    void replaysTakeoverOfClusterVersion3WithoutAmendment() {
        fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V3);
        session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.logOn(BACKUP);
        fixture.applyCommands(TestMessages.encodeActivation(ClusterVersion.V4));

        assertThat(listAllAmendments()).isEmpty();
    }

    @Test
    void listsCurrentEpochAsUnclosedWhileItsGatewayIsLost() {
        session.logOn(PRIMARY);
        session.sendOrders(3);
        assertThat(listAllAmendments()).isEmpty();

        fixture.applyCommands(TestMessages.encodeClientLost(PRIMARY, 1));
        assertThat(listAllAmendments()).containsExactly("unclosed 2-?");

        session.close(3, 3);
        assertThat(listAllAmendments()).isEmpty();
    }

    @Test
    void listsCurrentEpochAsUnclosedUntilItsJournalIsReplayed() {
        session.logOn(PRIMARY);

        fixture.restartClient(PRIMARY, /* journalMark= */ 1);
        assertThat(listAllAmendments()).containsExactly("unclosed 2-?");

        fixture.applyRequests(PRIMARY, TestMessages.encodeJournalMark(2L << Integer.SIZE));
        assertThat(listAllAmendments()).isEmpty();
    }

    @Test
    void listsCurrentEpochOnceAfterAnyNumberOfPages() {
        session.logOn(PRIMARY);
        session.logOn(BACKUP);
        fixture.applyCommands(TestMessages.encodeClientLost(BACKUP, 1));

        for (int lateRunCount = 1; lateRunCount <= 70; lateRunCount++) {
            sendLateReject(lateRunCount + 1, 0);
            assertThat(listAllAmendments()).hasSize(lateRunCount + 2).doesNotHaveDuplicates();
        }
    }

    @Test
    void listsAmendmentsOfSeveralPages() {
        session.logOn(PRIMARY);
        session.logOn(BACKUP);
        for (int seqNum = 2; seqNum < 502; seqNum++) {
            sendLateReject(seqNum, 0);
        }

        assertThat(listAmendments()).hasSize(500).doesNotHaveDuplicates();
    }

    @Test
    void storesNumbersThatNoConnectionWroteOnceResetReplacesThem() {
        logOnWithUnsentReports();
        closeEpoch(/* epoch= */ 2, /* reportIndex= */ 6, encodeSummary(4, 6, 9));
        assertThat(listAmendments()).isEmpty();

        session.logOn(PRIMARY, /* isReset= */ true);

        assertThat(listAmendments()).containsExactly("unsent 3-4", "unsent 6-8");
    }

    @Test
    void assumesResendByConnectionWithoutClosingRecord() {
        logOnWithUnsentReports();

        session.logOn(BACKUP, /* isReset= */ true);

        assertThat(listAmendments()).isEmpty();
    }

    @Test
    void assumesResendByGatewayOfEarlierRelease() {
        logOnWithUnsentReports();
        session.close(6, 0);

        session.logOn(PRIMARY, /* isReset= */ true);

        assertThat(listAmendments()).isEmpty();
    }

    @Test
    void storesNoAmendmentUnderVersion3() {
        fixture = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V3);
        session = fixture.addSession("F");
        session.logOn(PRIMARY);
        session.sendOrders(1);
        session.logOn(BACKUP);
        sendLateReject(2, 0);
        session.logOn(PRIMARY);
        closeEpoch(/* epoch= */ 3, /* reportIndex= */ 1, encodeSummary(0, 0, 1));

        session.logOn(PRIMARY, /* isReset= */ true);

        assertThat(listAmendments()).isEmpty();
    }

    /** Number 2 is written, 3 stays in the gateway's queue, the second Logon assigns 4 to 7, and its reply has 8. */
    private void logOnWithUnsentReports() {
        session.logOn(PRIMARY);
        session.sendOrders(6);
        closeEpoch(/* epoch= */ 1, /* reportIndex= */ 2, encodeSummary(0, 0, 3));
        session.logOn(PRIMARY);
    }

    private void sendLateReject(long seqNum, long reportIndex) {
        fixture.applyRequests(
                PRIMARY,
                TestMessages.encodeRecord(
                        session.sessionId,
                        /* epoch= */ 1,
                        record -> record.seqNum(seqNum).reportIndex(reportIndex),
                        TestMessages.encodeBusinessReject(seqNum)));
    }

    private void closeEpoch(int epoch, long reportIndex, byte[] summary) {
        fixture.applyRequests(
                PRIMARY,
                TestMessages.encodeRecord(
                        session.sessionId,
                        epoch,
                        record -> record.reportIndex(reportIndex).closesSession(Flag.TRUE),
                        summary));
    }

    private static byte[] encodeSummary(long firstResentSeqNum, long endResentSeqNum, long firstUnwrittenSeqNum) {
        return TestMessages.encodeMessage(buffer -> new OutputSummaryEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .firstResentSeqNum(firstResentSeqNum)
                .endResentSeqNum(endResentSeqNum)
                .firstUnwrittenSeqNum(firstUnwrittenSeqNum)
                .limit());
    }

    private List<String> listAmendments() {
        return listAllAmendments().stream()
                .filter(text -> !text.startsWith("unclosed"))
                .toList();
    }

    private List<String> listAllAmendments() {
        List<String> amendments = new ArrayList<>();
        long cursor = TrailAmendments.FIRST_CURSOR;
        while (cursor != 0) {
            CompletableFuture<ByteBuffer> reply = new CompletableFuture<>();
            fixture.engine
                    .getReports()
                    .fetchTrail(
                            session.sessionId,
                            cursor,
                            (buffer, offset, length) -> reply.complete(TestMessages.copyBytes(buffer, offset, length)));
            ResendBatchDecoder batch = new ResendBatchDecoder()
                    .wrapAndApplyHeader(new UnsafeBuffer(fixture.waitFor(reply)), 0, new MessageHeaderDecoder());
            DirectBuffer items = new UnsafeBuffer();
            batch.wrapItems(items);
            Messages.splitItems(items).forEach(item -> amendments.add(describeAmendment(item)));
            cursor = batch.nextSeqNum();
        }
        return amendments;
    }

    private static String describeAmendment(DirectBuffer item) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        DirectBuffer message = new UnsafeBuffer();
        new ResendItemDecoder().wrapAndApplyHeader(item, 0, header).wrapMessage(message);
        if (Messages.getTemplateId(message, 0) == LateRunDecoder.TEMPLATE_ID) {
            LateRunDecoder run = new LateRunDecoder().wrapAndApplyHeader(message, 0, header);
            return "late " + run.firstSeqNum() + "+" + run.reportCount();
        }
        if (Messages.getTemplateId(message, 0) == UnclosedEpochDecoder.TEMPLATE_ID) {
            UnclosedEpochDecoder epoch = new UnclosedEpochDecoder().wrapAndApplyHeader(message, 0, header);
            return "unclosed " + epoch.firstSeqNum() + "-"
                    + (epoch.awaitsRecords() == Flag.TRUE ? "?" : epoch.endSeqNum());
        }
        UnsentRangeDecoder range = new UnsentRangeDecoder().wrapAndApplyHeader(message, 0, header);
        return "unsent " + range.firstSeqNum() + "-" + range.endSeqNum();
    }
}
