package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.BACKUP;
import static io.holdfast.engine.EngineFixture.LEASE;
import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeJournalMark;
import static io.holdfast.engine.TestMessages.encodeLogon;
import static io.holdfast.engine.TestMessages.encodeOrder;
import static io.holdfast.engine.TestMessages.encodeRecord;
import static io.holdfast.engine.TestMessages.encodeSession;
import static io.holdfast.engine.TestMessages.encodeSetNumbers;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LogonOutcome;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test starts after a Logon reply numbered 1, with three reports of which none is numbered. */
class SequenceNumberingTest {
    private final EngineFixture fixture = new EngineFixture(1);
    private final TestSession session = fixture.addSession("F");

    @BeforeEach
    void logOnAndTrade() {
        assertThat(session.logOn(PRIMARY).replySeqNum()).isEqualTo(1);
        session.sendOrders(3);
    }

    @Test
    void mergesLocalMessagesWithReports() {
        session.sendRecord(record -> record.seqNum(3).reportIndex(1));
        session.sendBusinessReject(5, 2);
        session.sendWatermark(3, 3);

        assertThat(session.resendAll()).containsExactly("2=1", "4=2", "5=local", "6=3");
        assertThat(session.fetchResend(1, 3, 4).nextSeqNum()).isEqualTo(5);
    }

    @Test
    void neverGapFillsUncommittedNumbers() {
        session.sendWatermark(1, 1);

        assertThat(session.fetchResend(1, 1, 4).nextSeqNum()).isEqualTo(3);
        assertThat(session.fetchResend(1, 3, 4).status()).isEqualTo(FetchStatus.NOT_YET);
        assertThat(session.fetchResend(2, 1, 4).status()).isEqualTo(FetchStatus.NOT_YET);
        session.logOn(PRIMARY);
        assertThat(session.fetchResend(1, 1, 4).status()).isEqualTo(FetchStatus.STALE_EPOCH);
    }

    @Test
    void continuesExactlyAtAnyGatewayAfterClose() {
        session.close(2, 2);
        SessionStateDecoder state = session.logOn(BACKUP);

        assertThat(state.replySeqNum()).isEqualTo(5);
        assertThat(state.replyReportIndex()).isEqualTo(3);
        assertThat(state.deliveryUncertain()).isEqualTo(Flag.FALSE);
        assertThat(state.nextInboundSeqNum()).isEqualTo(5);
        assertThat(session.resendAll()).containsExactly("2=1", "3=2", "4=3");
    }

    @Test
    void continuesExactlyAfterJournalReplay() {
        session.sendBusinessReject(3, 1);
        fixture.applyRequests(PRIMARY, encodeJournalMark(7));
        fixture.restartClient(PRIMARY, 7);
        session.sendBusinessReject(3, 1);
        session.sendBusinessReject(5, 2);
        SessionStateDecoder state = session.logOn(PRIMARY);

        assertThat(state.replySeqNum()).isEqualTo(7);
        assertThat(state.deliveryUncertain()).isEqualTo(Flag.TRUE);
        assertThat(session.resendAll()).containsExactly("2=1", "3=local", "4=2", "5=local", "6=3");
        assertThat(fixture.listener.events).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void skipsLeaseAtARestartOnlyIfTheRecordsEndInAnOutage(boolean hasOutageEnded) {
        TestSession broker = fixture.addSession("G");
        broker.logOn(PRIMARY);
        broker.sendOrders(2);
        broker.sendRecord(record -> record.reportIndex(1).outagePhase(hasOutageEnded ? 2 : 1));

        for (long clientEpoch = 2; clientEpoch <= 3; clientEpoch++) {
            fixture.restartClient(PRIMARY, clientEpoch << Integer.SIZE);
            broker.sendRecord(record -> record.reportIndex(1).outagePhase(1));
            fixture.applyRequests(PRIMARY, TestMessages.encodeJournalMark((clientEpoch << Integer.SIZE) + 1));
        }
        broker.logOn(PRIMARY);

        assertThat(broker.resendAll()).containsExactly("2=1", (hasOutageEnded ? 3 : 4 + LEASE) + "=2");
    }

    @Test
    void skipsLeaseInTakeover() {
        session.sendWatermark(1, 1);
        SessionStateDecoder state = session.logOn(BACKUP);
        session.sendOrders(1);
        session.sendWatermark(4, 4);

        assertThat(state.replySeqNum()).isEqualTo(3 + 2 + LEASE);
        assertThat(state.replyReportIndex()).isEqualTo(1);
        assertThat(state.possResendReportIndex()).isEqualTo(3);
        assertThat(session.resendAll()).containsExactly("2=1", "1006=2*", "1007=3*", "1008=4");
        assertThat(session.getState(BACKUP).replySeqNum()).isEqualTo(state.replySeqNum());
    }

    @Test
    void fencesPreviousOwner() {
        byte[] lateOrder = encodeOrder(session.sessionId, 1, 9, RequestType.NEW_ORDER, TestSession.BUY, 1);
        byte[] lateRecord = encodeRecord(session.sessionId, 1, record -> record.reportIndex(3), new byte[0]);
        session.logOn(BACKUP);
        fixture.applyRequests(PRIMARY, lateOrder, lateRecord);

        assertThat(fixture.engine.getSessions().getLastRequestNumber(PRIMARY)).isEqualTo(6);
        assertThat(session.getReports()).hasSize(3);
        assertThat(session.resendAll()).isEmpty();
        assertThat(session.getState(PRIMARY).logonOutcome()).isEqualTo(LogonOutcome.NONE);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 6})
    void takesOverAfterOldJournalDespiteLaterRestart(long oldMark) {
        fixture.applyRequests(PRIMARY, encodeJournalMark(7));
        fixture.restartClient(PRIMARY, oldMark);
        fixture.restartClient(PRIMARY, 8);
        session.close(0, 0);

        assertThat(session.logOn(PRIMARY).replySeqNum()).isEqualTo(2 + 3 + LEASE);
    }

    @Test
    void trustsReplacementJournalOnceItsMarkIsCommitted() {
        fixture.applyRequests(PRIMARY, encodeJournalMark(7));
        fixture.restartClient(PRIMARY, 0);
        long replySeqNum = session.logOn(PRIMARY).replySeqNum();
        fixture.applyRequests(PRIMARY, encodeJournalMark(1));
        fixture.restartClient(PRIMARY, 1);

        assertThat(session.logOn(PRIMARY).replySeqNum()).isEqualTo(replySeqNum + 4);
    }

    @Test
    void refusesStaleLogonAndAnswersBothGateways() {
        long acceptedId = session.getState(PRIMARY).logonId();
        fixture.applyRequests(BACKUP, encodeLogon(session.sessionId, 70, 1, 0, true));
        assertThat(session.getState(BACKUP).logonOutcome()).isEqualTo(LogonOutcome.REFUSED_STALE);
        fixture.applyRequests(BACKUP, encodeLogon(session.sessionId, 71, 4, Long.MAX_VALUE, false));

        assertThat(session.getState(BACKUP).logonOutcome()).isEqualTo(LogonOutcome.REFUSED_INVALID);
        assertThat(session.getState(BACKUP).replySeqNum())
                .as("MsgSeqNum of the Logout")
                .isZero();
        assertThat(session.getState(BACKUP).logonId()).isEqualTo(71);
        assertThat(session.getState(PRIMARY).logonOutcome()).isEqualTo(LogonOutcome.ACCEPTED);
        assertThat(session.getState(PRIMARY).logonId()).isEqualTo(acceptedId);
        assertThat(session.getEpoch()).isEqualTo(1);
        assertThat(session.logOn(BACKUP).logonOutcome()).isEqualTo(LogonOutcome.ACCEPTED);
    }

    @ParameterizedTest
    @ValueSource(ints = {PRIMARY, BACKUP})
    void refusesStaleResetAfterClose(int clientId) {
        session.close(3, 3);
        fixture.applyRequests(clientId, encodeLogon(session.sessionId, 70, 1, 1, true));

        assertThat(session.getState(clientId).logonOutcome()).isEqualTo(LogonOutcome.REFUSED_STALE);
        assertThat(session.logOn(clientId).replySeqNum()).isEqualTo(5);
        assertThat(session.resendAll()).containsExactly("2=1", "3=2", "4=3");
    }

    @Test
    void refusesStaleResetAfterStaleLogonWithoutReset() {
        session.close(3, 3);
        fixture.applyRequests(BACKUP, encodeLogon(session.sessionId, 70, 1, 0, false));
        fixture.applyRequests(BACKUP, encodeLogon(session.sessionId, 71, 1, 1, true));

        assertThat(session.getState(BACKUP).logonOutcome()).isEqualTo(LogonOutcome.REFUSED_STALE);
        assertThat(session.resendAll()).containsExactly("2=1", "3=2", "4=3");
    }

    @Test
    void acceptsResetWhoseSendingTimeIsTheSameSecondWithoutFraction() {
        fixture.applyRequests(PRIMARY, encodeLogon(session.sessionId, 70, 1, 5_500_000_000L, true));
        fixture.applyRequests(PRIMARY, encodeLogon(session.sessionId, 71, 1, 5_000_000_000L, true));

        assertThat(session.getState(PRIMARY).logonId()).isEqualTo(71);
        assertThat(session.getState(PRIMARY).logonOutcome()).isEqualTo(LogonOutcome.ACCEPTED);
    }

    @Test
    void refusesLogonOfDisabledSession() {
        fixture.applyCommands(encodeSession("S0", "F", definition -> definition.enabled(Flag.FALSE)));

        assertThat(session.logOn(PRIMARY).logonOutcome()).isEqualTo(LogonOutcome.REFUSED_DISABLED);
        assertThat(session.getEpoch()).isEqualTo(1);
    }

    @Test
    void renumbersUndeliveredReportsAfterResetOfClosedSession() {
        session.close(2, 1);
        SessionStateDecoder state = session.logOn(PRIMARY, true);
        session.sendWatermark(3, 3);

        assertThat(state.replySeqNum()).isEqualTo(1);
        assertThat(state.nextInboundSeqNum()).isEqualTo(1);
        assertThat(session.resendAll()).containsExactly("2=2*", "3=3");
    }

    @Test
    void flagsAllUndeliveredReportsAfterResetOfOpenSession() {
        session.sendWatermark(2, 1);
        session.logOn(BACKUP, true);
        session.sendWatermark(3, 3);

        assertThat(session.resendAll()).containsExactly("2=2*", "3=3*");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 4})
    void takesOverAfterInconsistentRecord(long reportIndex) {
        session.sendRecord(record -> record.seqNum(6).reportIndex(reportIndex));
        assertThat(session.getState(PRIMARY).logoutRequired()).isEqualTo(Flag.TRUE);
        session.close(3, 3);

        assertThat(fixture.listener.events).containsExactly("violation 0", "logout 0");
        assertThat(session.logOn(PRIMARY).replySeqNum()).isEqualTo(2 + 3 + LEASE);
    }

    @Test
    void listsTheNumberOfAReplyThatSkipsTheLease() {
        session.sendRecord(record -> record.seqNum(6).reportIndex(1));
        session.close(3, 3);
        assertThat(fixture.applyOperatorCommand(encodeSetNumbers(0, 2, 0))).isEqualTo(CommandOutcome.OK);

        long listedSeqNum = fixture.engine.getSessions().getSessionSummary(0).nextOutboundSeqNum();

        assertThat(listedSeqNum).isEqualTo(session.logOn(PRIMARY).replySeqNum());
    }

    @Test
    void refusesOperatorNumbersWhileLoggedOn() {
        assertThat(fixture.applyOperatorCommand(encodeSetNumbers(0, 9, 9))).isEqualTo(CommandOutcome.CONFLICT);
        assertThat(fixture.applyOperatorCommand(encodeSetNumbers(1, 9, 9))).isEqualTo(CommandOutcome.NOT_FOUND);
        assertThat(fixture.applyOperatorCommand(encodeSetNumbers(0, -1, 9))).isEqualTo(CommandOutcome.INVALID);
    }

    @Test
    void repliesWithHigherOperatorNumberAndKeepsHistory() {
        session.close(1, 1);
        assertThat(fixture.applyOperatorCommand(encodeSetNumbers(0, 2, 50))).isEqualTo(CommandOutcome.OK);
        assertThat(fixture.engine.getSessions().getSessionSummary(0).nextOutboundSeqNum())
                .isEqualTo(50);
        SessionStateDecoder state = session.logOn(BACKUP);
        session.sendWatermark(3, 3);

        assertThat(state.replySeqNum()).isEqualTo(50);
        assertThat(state.nextInboundSeqNum()).isEqualTo(2);
        assertThat(session.resendAll()).containsExactly("2=1", "51=2", "52=3");
    }

    @Test
    void repliesWithLowerOperatorNumberDespiteJournalReplay() {
        session.sendWatermark(3, 1);
        fixture.restartClient(PRIMARY, 1);
        fixture.applyOperatorCommand(encodeSetNumbers(0, 0, 2));
        session.sendBusinessReject(5, 3);

        assertThat(session.logOn(BACKUP).replySeqNum()).isEqualTo(2);
        session.sendWatermark(3, 3);
        assertThat(session.resendAll()).containsExactly("3=2*", "4=3*");
    }
}
