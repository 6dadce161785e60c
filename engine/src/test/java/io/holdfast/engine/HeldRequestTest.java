package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.BACKUP;
import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.session.SessionListener;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The first connection has sent the day orders A, B and C as 2, 3 and 4. A report is "ClOrdID:ExecType". */
class HeldRequestTest {
    private final EngineFixture fixture = new EngineFixture(1);
    private final TestSession session = fixture.addSession("F");
    private final long logonId = session.logOn(PRIMARY).logonId();
    private final byte[] heldCancelOfA = encodeHeld(1, encodeCancel(1, 6, "a", "A", false));
    private final byte[] heldCancelOfB = encodeHeld(7, encodeCancel(1, 8, "b", "B", false));
    private final byte[] heldCancelOfC = encodeHeld(9, encodeCancel(1, 9, "c", "C", false));
    private int takenCount;

    @BeforeEach
    void openOrders() {
        fixture.applyRequests(PRIMARY, encodeOrder(1, 2, "A"), encodeOrder(1, 3, "B"), encodeOrder(1, 4, "C"));
        assertThat(takeReports()).containsExactly("A:0", "B:0", "C:0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "move", "reset", "restart", "operator"})
    void appliesEachCancelOnceInAnyOrderAfter(String event) {
        switch (event) {
            case "move", "reset" ->
                fixture.applyRequests(
                        BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, event.equals("reset")));
            case "restart" -> fixture.restartClient(PRIMARY, 0);
            case "operator" -> {
                fixture.restartClient(PRIMARY, 0);
                fixture.applyOperatorCommand(TestMessages.encodeSetNumbers(session.sessionId, 50, 50));
            }
            default -> {}
        }

        forwardCopies(heldCancelOfC, heldCancelOfC, heldCancelOfA);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        fixture.applyRequests(PRIMARY, heldCancelOfA, heldCancelOfB, heldCancelOfC);
        forwardCopies(heldCancelOfB);

        assertThat(takeReports()).containsExactly("c:4", "a:4", "b:4");
        assertThat(fixture.engine.getSessions().isHeldRequestSettled(new UnsafeBuffer(heldCancelOfB)))
                .isTrue();
    }

    @Test
    void ignoresTheCopyOfAnAppliedOriginalOnAnyLaterDay() {
        assertThat(fixture.engine.getSessions().isHeldRequestSettled(new UnsafeBuffer(heldCancelOfA)))
                .isFalse();
        fixture.applyRequests(PRIMARY, encodeCancel(1, 6, "a", "A", false));
        closeDay();
        session.logOn(BACKUP, true);

        forwardCopies(heldCancelOfA);

        assertThat(takeReports()).isEmpty();
    }

    @Test
    void keepsAnEarlierOriginalFromExecutingAfterItsCancel() {
        byte[] expiry = encodeRequest(1, 5, "D", "", request -> request.refusal(Reason.EXPIRED));
        forwardCopies(encodeHeld(6, encodeCancel(1, 6, "d", "D", false)));

        fixture.applyRequests(PRIMARY, encodeOrder(1, 5, "D"), encodeHeld(1, expiry));

        assertThat(takeReports()).containsExactly("d:8", "D:8");
    }

    @Test
    void sparesALaterOrderThatReusesTheClOrdId() {
        closeDay();
        session.logOn(BACKUP, true);
        fixture.applyRequests(BACKUP, encodeOrder(2, 2, "A"));

        forwardCopies(heldCancelOfA);

        assertThat(takeReports()).containsExactly("A:0", "a:8");
        assertThat(fixture.engine.getVenue().getCounters().restingOrderCount()).isOne();
    }

    @Test
    void limitsAMassCancelToTheOrdersBeforeTheMove() {
        session.logOn(BACKUP, true);
        fixture.applyRequests(BACKUP, encodeOrder(2, 2, "D"));

        forwardCopies(
                encodeHeld(1, encodeRequest(1, 5, "M", "", request -> request.requestType(RequestType.MASS_CANCEL))));
        fixture.finishBackgroundWork();

        assertThat(takeReports()).containsExactly("D:0", "M:4", "A:4", "B:4", "C:4");
    }

    @Test
    void answersOnceWhetherTheCopyOrTheBrokersResendIsFirst() {
        forwardCopies(heldCancelOfA);
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));
        assertThat(session.getState(BACKUP).nextInboundSeqNum())
                .as("the request before the copy")
                .isEqualTo(5);

        forwardCopies(heldCancelOfB);
        fixture.applyRequests(
                BACKUP,
                encodeCancel(2, 6, "a", "A", true),
                encodeCancel(2, 8, "b", "B", true),
                encodeCancel(2, 9, "c", "C", true));
        forwardCopies(heldCancelOfC);

        assertThat(takeReports()).containsExactly("a:4", "b:4", "c:4");
    }

    @Test
    void ignoresExactlyTheResendsOfAppliedCopiesAlsoAfterAClose() {
        forwardCopies(heldCancelOfA);
        closeDay();
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));

        fixture.applyRequests(
                BACKUP,
                encodeCancel(2, 5, "x", "B", true),
                encodeCancel(2, 6, "a", "A", true),
                encodeCancel(2, 7, "x", "C", true));

        assertThat(takeReports()).containsExactly("x:8", "x:8");
    }

    @Test
    void answersAResendWhoseNumberACopyHadBeforeAReset() {
        session.logOn(BACKUP, true);
        forwardCopies(heldCancelOfA);

        fixture.applyRequests(BACKUP, encodeCancel(2, 6, "b", "B", true));

        assertThat(takeReports()).containsExactly("a:4", "b:4");
    }

    @Test
    void answersACopyInFullThatPrecedesTheBrokersResend() {
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));

        forwardCopies(encodeHeld(1, encodeCancel(1, 5, "B", "A", false)));
        fixture.applyRequests(BACKUP, encodeCancel(2, 5, "B", "A", true));

        assertThat(takeReports()).containsExactly("B:8");
    }

    @Test
    void asksForAFencedQueryAlthoughALaterOriginalWasApplied() {
        forwardCopies(heldCancelOfA);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        byte[] query = encodeRequest(1, 5, "A", "", request -> request.requestType(RequestType.STATUS));
        fixture.applyRequests(PRIMARY, query, encodeCancel(1, 7, "b", "B", false));

        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));

        assertThat(session.getState(BACKUP).nextInboundSeqNum()).isEqualTo(5);
        fixture.applyRequests(BACKUP, encodeCancel(2, 7, "b", "B", true));
        assertThat(takeReports()).containsExactly("a:4", "b:4");
    }

    @Test
    void answersAGapFilledCancelAfterAMoveAndACloseButNotAResentOne() {
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));
        fixture.applyRequests(BACKUP, encodeCancel(2, 8, "b", "B", true));
        closeDay();

        forwardCopies(heldCancelOfA, heldCancelOfB);
        fixture.applyRequests(BACKUP, encodeOrder(2, 11, "a"));

        assertThat(takeReports()).containsExactly("a:8", "a:0");
    }

    @ParameterizedTest
    @ValueSource(strings = {"copy before the move", "copy first", "resend first"})
    void answersOnceIfTheResendWasHeldTooAndAResetFollowed(String order) {
        if (order.equals("copy before the move")) {
            forwardCopies(heldCancelOfA);
        }
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));
        byte[] heldResend = encodeHeld(99, 1, encodeCancel(2, 6, "a", "A", true));
        fixture.applyRequests(PRIMARY, TestMessages.encodeLogon(session.sessionId, 100, 1, 100, true));
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 101, 1, 101, true));

        forwardCopies(order.equals("resend first") ? heldResend : heldCancelOfA);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();
        forwardCopies(heldCancelOfA, heldResend, encodeHeld(100, 1, encodeCancel(3, 6, "b", "B", false)));

        assertThat(takeReports()).containsExactly("a:4", "b:4");
    }

    @Test
    void remembersAResendWhenALaterCopySplitsItsRange() {
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));
        fixture.applyRequests(BACKUP, encodeCancel(2, 6, "a", "A", true));

        forwardCopies(heldCancelOfC, heldCancelOfA, heldCancelOfB);

        assertThat(takeReports()).containsExactly("a:4", "c:4", "b:4");
    }

    @Test
    void letsAnEarlierRequestFollowAReplaceThatWasRefusedUnderOverload() {
        fixture.applyRequests(PRIMARY, encodeShedReplace(7, "R", "A"), encodeOrder(1, 5, "D"), heldCancelOfA);
        fixture.applyRequests(PRIMARY, encodeShedReplace(7, "R", "A"), encodeOrder(1, 8, "R"));

        assertThat(takeReports()).containsExactly("D:0", "a:4", "R:8");
    }

    @Test
    void linksNoRepeatOfARefusedReplaceToALaterOrderWithItsOrigClOrdId() {
        fixture.applyRequests(PRIMARY, encodeShedReplace(6, "R", "K"), encodeOrder(1, 7, "K"));

        fixture.applyRequests(PRIMARY, encodeShedReplace(6, "R", "K"), encodeCancel(1, 8, "r", "R", false));
        fixture.applyRequests(PRIMARY, encodeCancel(1, 9, "k", "K", false));

        assertThat(takeReports()).startsWith("K:0").endsWith("k:4").doesNotContain("r:4");
    }

    /** The close frees R. K is good till cancel. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linksNoRepeatOfARefusedReplaceToALaterOrderAfterAClose(boolean hasRestarted) {
        byte[] replace = encodeShedReplace(5, "R", "K", /* receiveTimeNs= */ EngineFixture.getTimestampNs(0));
        byte[] order = encodeRequest(1, 6, "K", "", request -> request.timeInForce(TimeInForce.GOOD_TILL_CANCEL));
        fixture.applyRequests(PRIMARY, replace, order);
        closeDay();
        if (hasRestarted) {
            fixture.restartClient(PRIMARY, 0);
        }

        fixture.applyRequests(PRIMARY, replace);
        session.logOn(BACKUP, true);
        fixture.applyRequests(BACKUP, encodeCancel(2, 2, "r", "R", false));

        assertThat(takeReports()).containsExactly("r:8");
    }

    /** No committed message has passed the number of R when its connection ends. */
    @ParameterizedTest
    @ValueSource(strings = {"before the move", "after the move", "no move"})
    void appliesARefusedReplaceOnceAcrossACloseIfItArrives(String arrival) {
        byte[] replace = encodeShedReplace(9, "R", "K", /* receiveTimeNs= */ EngineFixture.getTimestampNs(0));
        if (arrival.equals("after the move")) {
            fixture.applyRequests(
                    PRIMARY, encodeRequest(1, 5, "K", "", order -> order.timeInForce(TimeInForce.GOOD_TILL_CANCEL)));
            session.logOn(BACKUP, true);
        }
        assertThat(isSettled(replace)).isFalse();
        fixture.applyRequests(PRIMARY, replace);
        if (arrival.equals("before the move")) {
            session.logOn(BACKUP, true);
        }

        closeDay();
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        assertThat(isSettled(replace)).isTrue();
        assertThat(isSettled(encodeShedReplace(8, "S", "K"))).isFalse();
    }

    private boolean isSettled(byte[] heldRequest) {
        return fixture.engine.getSessions().isHeldRequestSettled(new UnsafeBuffer(heldRequest));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void linksAReplaceThatWasRefusedUnderOverloadBehindTheCopyOfALaterCancel(boolean hasMoved) {
        forwardCopies(heldCancelOfA);
        if (hasMoved) {
            fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 10, 99, false));
        }

        fixture.applyRequests(PRIMARY, encodeShedReplace(5, "R", "B"));
        fixture.applyRequests(hasMoved ? BACKUP : PRIMARY, encodeCancel(hasMoved ? 2 : 1, 11, "b", "R", false));

        assertThat(takeReports()).containsExactly("a:4", "b:4");
    }

    @ParameterizedTest
    @ValueSource(longs = {6, 60, 69, 200})
    void givesNoSecondOutcomeToTheResendOfARequestThatWasRefusedAheadOfALostOne(long firstSeqNum) {
        sendRefusedSeqNums(/* seqNum= */ 5, firstSeqNum, 0b1001 | 1L << 63);
        fixture.applyRequests(PRIMARY, encodeOrder(1, firstSeqNum - 1, "D"));
        sendRefusedSeqNums(/* seqNum= */ 6, firstSeqNum + 70, 0b11);
        fixture.applyRequests(BACKUP, TestMessages.encodeLogon(session.sessionId, 99, 1000, 99, false));
        takeReports();

        for (int index : new int[] {0, 1, 3, 4, 62, 63, 69, 70, 71, 72}) {
            fixture.applyRequests(
                    BACKUP,
                    encodeRequest(
                            2,
                            firstSeqNum + index,
                            "R" + index,
                            "",
                            request -> request.possDup(Flag.TRUE).refusal(Reason.RESENT_UNSEEN)));
        }

        assertThat(takeReports()).containsExactly("R1:8", "R4:8", "R62:8", "R69:8", "R72:8");
    }

    private void sendRefusedSeqNums(long seqNum, long firstRefusedSeqNum, long refusedBits) {
        session.sendRecord(record -> record.seqNum(seqNum)
                .reportIndex(3)
                .firstRefusedSeqNum(firstRefusedSeqNum)
                .refusedBits(refusedBits));
    }

    private byte[] encodeShedReplace(long seqNum, String clOrdId, String origClOrdId) {
        return encodeShedReplace(seqNum, clOrdId, origClOrdId, EngineFixture.getTimestampNs(1_000_000));
    }

    private byte[] encodeShedReplace(long seqNum, String clOrdId, String origClOrdId, long receiveTimeNs) {
        return encodeHeld(
                Messages.UNORDERED_FIRST_SEQ_NUM,
                encodeRequest(
                        1,
                        seqNum,
                        clOrdId,
                        origClOrdId,
                        request -> request.requestType(RequestType.REPLACE)
                                .refusal(Reason.BUSINESS_REJECTED)
                                .receipt(Receipt.packReceipt(receiveTimeNs, 0))));
    }

    private void closeDay() {
        fixture.applyOperatorCommand(TestMessages.encodeCloseDay(0));
        fixture.finishBackgroundWork();
        takeReports();
    }

    private void forwardCopies(byte[]... copies) {
        fixture.applyCommands(TestMessages.encodeBatch(SessionListener.NO_CLIENT, 0, 0, copies));
    }

    private List<String> takeReports() {
        List<String> reports = session.getReports().stream()
                .skip(takenCount)
                .map(bytes ->
                        new ReportDecoder().wrapAndApplyHeader(new UnsafeBuffer(bytes), 0, new MessageHeaderDecoder()))
                .map(report -> report.clOrdId() + ":" + (char) report.execType())
                .toList();
        takenCount += reports.size();
        return reports;
    }

    private byte[] encodeOrder(int epoch, long seqNum, String clOrdId) {
        return encodeRequest(epoch, seqNum, clOrdId, "", _ -> {});
    }

    private byte[] encodeCancel(int epoch, long seqNum, String clOrdId, String origClOrdId, boolean isResent) {
        return encodeRequest(
                epoch,
                seqNum,
                clOrdId,
                origClOrdId,
                request -> request.requestType(RequestType.CANCEL).possDup(Messages.toFlag(isResent)));
    }

    private byte[] encodeRequest(
            int epoch, long seqNum, String clOrdId, String origClOrdId, Consumer<OrderRequestEncoder> setFields) {
        byte[] bytes = Arrays.copyOf(
                TestMessages.encodeOrder(session.sessionId, epoch, seqNum, RequestType.NEW_ORDER, TestSession.BUY, 1),
                Messages.MAX_REQUEST_LENGTH);
        OrderRequestEncoder request = new OrderRequestEncoder().wrap(new UnsafeBuffer(bytes), HEADER_LENGTH);
        setFields.accept(request.clOrdId(clOrdId)
                .origClOrdId(origClOrdId)
                .symbol(TestMessages.SYMBOL)
                .account("")
                .attributes(""));
        return Arrays.copyOf(bytes, request.limit());
    }

    private byte[] encodeHeld(long firstSeqNum, byte[] request) {
        return encodeHeld(logonId, firstSeqNum, request);
    }

    private static byte[] encodeHeld(long logonId, long firstSeqNum, byte[] request) {
        byte[] bytes = new byte[Messages.MAX_REQUEST_LENGTH];
        HeldRequestEncoder held =
                new HeldRequestEncoder().wrapAndApplyHeader(new UnsafeBuffer(bytes), 0, new MessageHeaderEncoder());
        return Arrays.copyOf(
                bytes,
                held.logonId(logonId)
                        .firstSeqNum(firstSeqNum)
                        .putRequest(request, 0, request.length)
                        .limit());
    }
}
