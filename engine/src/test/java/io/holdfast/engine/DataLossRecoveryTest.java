package io.holdfast.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchivedDataLossDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RecordDataLossEncoder;
import io.holdfast.protocol.sbe.ResumeTradingEncoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import io.holdfast.testsupport.KnownIssue;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class DataLossRecoveryTest {
    private final EngineFixture fixture = new EngineFixture(1);

    @Test
    void keepsFirstAndLatestLossTimeOfOneSuspension() {
        recordLoss(100);
        recordLoss(200);

        assertThat(fixture.engine.getVenue().getDataLossTimeNs()).isEqualTo(100);
        assertThat(fixture.engine.getVenue().getLatestDataLossTimeNs()).isEqualTo(200);
    }

    @Test
    void keepsTimeOfLastGatewayEntryInSnapshot() {
        fixture.addSession("F").logOn(EngineFixture.PRIMARY);
        long expectedTimeNs = fixture.engine.getVenue().getLastGatewayEntryTimeNs();

        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(fixture.engine.getVenue().getLastGatewayEntryTimeNs())
                .isPositive()
                .isEqualTo(expectedTimeNs);
    }

    @Test
    void acceptsNoRecordOfTheLostHistory() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);

        recordLoss(100);
        assertThat(fixture.engine.getSessions().getClientIncarnation(EngineFixture.PRIMARY))
                .isZero();
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ Long.MAX_VALUE);
        session.sendWatermark(3, 3);

        SessionStateDecoder state = session.logOn(EngineFixture.PRIMARY, /* isReset= */ true);
        assertThat(state.replyReportIndex()).isZero();
    }

    @Test
    void asksAgainForRequestsWhoseResponsesOnlyTheJournalHas() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(1);

        recordLoss(100);
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ Long.MAX_VALUE);
        session.sendRecord(record -> record.seqNum(3).reportIndex(1).nextInboundSeqNum(4));

        assertThat(session.getState(EngineFixture.PRIMARY).nextInboundSeqNum()).isEqualTo(3);
    }

    @Test
    void appliesNoJournaledRequestAheadOfThoseWithIgnoredResponses() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(1);

        recordLoss(100);
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ Long.MAX_VALUE);
        session.sendOrders(1);

        assertThat(session.getState(EngineFixture.PRIMARY).nextInboundSeqNum()).isEqualTo(3);
    }

    @Test
    void marksUndeliveredReportsOfLoggedOutSessionAsPossibleRepeats() {
        TestSession session = fixture.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);
        session.close(1, 1);

        recordLoss(100);
        fixture.restartClient(EngineFixture.PRIMARY, /* journalMark= */ 0);

        assertThat(session.logOn(EngineFixture.PRIMARY, /* isReset= */ true).possResendReportIndex())
                .isEqualTo(3);
    }

    @Test
    void marksPossibleRepeatsAlsoIfTheStateIsOfClusterVersion3() {
        EngineFixture restored = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V3);
        TestSession session = restored.addSession("F");
        session.logOn(EngineFixture.PRIMARY);
        session.sendOrders(3);
        session.close(1, 1);

        restored.applyCommands(encodeLoss(100), TestMessages.encodeActivation(ClusterVersion.V4));

        assertThat(session.logOn(EngineFixture.PRIMARY, /* isReset= */ true).possResendReportIndex())
                .isEqualTo(3);
    }

    @Test
    void marksEachDayThatOverlapsTheLoss() {
        fixture.applyCommands(TestMessages.encodeCloseDay(0));
        long lastEntryTimeNs = fixture.engine.getArchive().getDays().getCloseTimeNs(0);

        fixture.timeOffsetNs += 1000;
        recordLoss(lastEntryTimeNs);
        fixture.applyCommands(TestMessages.encodeCloseDay(/* scheduledTimeNs= */ lastEntryTimeNs + 1));
        fixture.applyCommands(TestMessages.encodeCloseDay(0));

        assertThat(fixture.engine.getArchive().getDays().getClosedCount()).isEqualTo(3);
        assertThat(listMarkedDays(fixture)).containsExactly(1, 2);
    }

    @Test
    void marksTheLossOfAnEarlierClusterVersionAtTheActivation() {
        EngineFixture restored = new EngineFixture(1, EngineConfig.forSimulation(), ClusterVersion.V5);
        restored.applyCommands(encodeLoss(100));
        assertThat(listMarkedDays(restored)).isEmpty();

        restored.applyCommands(TestMessages.encodeActivation(ClusterVersion.V6));

        assertThat(listMarkedDays(restored)).containsExactly(0);
    }

    @Test
    void marksTheDateOfTheLastKeptEntryAsTheFirstThatMayLackAClose() {
        recordLoss(TimeUnit.DAYS.toNanos(3) + 1);

        assertThat(streamLosses(fixture).map(ArchivedDataLossDecoder::firstEpochDay))
                .containsExactly(3);
    }

    private static List<Integer> listMarkedDays(EngineFixture source) {
        return streamLosses(source).map(ArchivedDataLossDecoder::dayNumber).toList();
    }

    private static Stream<ArchivedDataLossDecoder> streamLosses(EngineFixture source) {
        return Messages.splitItems(new UnsafeBuffer(source.engine.getArchive().readSessions(0, Integer.MAX_VALUE)))
                .stream()
                .filter(item -> Messages.getTemplateId(item, 0) == ArchivedDataLossDecoder.TEMPLATE_ID)
                .map(item -> new ArchivedDataLossDecoder().wrapAndApplyHeader(item, 0, new MessageHeaderDecoder()));
    }

    @Test
    void issuesOtherIdsAtASecondRestoreOfOneStateAtTheSameClockTime() {
        ByteBuffer firstReport = enterOrderAfterLoss(fixture);
        ByteBuffer secondReport = enterOrderAfterLoss(new EngineFixture(2));

        // The orders and their times are equal, so only the IDs can differ.
        KnownIssue.expectFailure(
                "not to be equal", () -> assertThat(secondReport).isNotEqualTo(firstReport));
    }

    private static ByteBuffer enterOrderAfterLoss(EngineFixture restored) {
        TestSession session = restored.addSession("F");
        restored.applyCommands(encodeLoss(100));
        restored.applyOperatorCommand(TestMessages.encodeMessage(buffer -> new ResumeTradingEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .limit()));
        assertThat(restored.engine.getVenue().getDataLossTimeNs()).isZero();
        restored.restartClient(EngineFixture.PRIMARY, /* journalMark= */ 0);
        session.logOn(EngineFixture.PRIMARY, /* isReset= */ true);
        session.sendOrders(1);
        return session.getReports().getLast();
    }

    private void recordLoss(long lastEntryTimeNs) {
        fixture.applyCommands(encodeLoss(lastEntryTimeNs));
    }

    private static byte[] encodeLoss(long lastEntryTimeNs) {
        return TestMessages.encodeMessage(buffer -> new RecordDataLossEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .lastEntryTimeNs(lastEntryTimeNs)
                .limit());
    }
}
