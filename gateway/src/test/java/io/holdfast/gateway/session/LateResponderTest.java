package io.holdfast.gateway.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.HeldCopiesDecoder;
import io.holdfast.protocol.sbe.HeldCopiesStoredEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDeliveryEncoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Order X is open, with 30 of 100 filled. The broker continues with MsgSeqNum 3, and the venue with 4. */
class LateResponderTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final BrokerConnection broker = fixture.logOn(0);

    @BeforeEach
    void openOrder() {
        broker.sendOrder("X");
        fixture.waitForOrder(0);
        fixture.getLeader().sendReport(1, "X", report -> report.inboundSeqNum(2));
        broker.expectMessage("34=2|150=0");
        sendFill(2, "X", 30);
        broker.expectMessage("34=3|150=F|39=1");
    }

    @Test
    void givesTheLeaderTimeToAnswerAWaitingMassStatusAfterAGatewayPause() {
        broker.sendMessage("AF", "584=M|585=7");
        broker.sendOrder("Y");
        fixture.waitForOrder(2);
        fixture.getLeader().sendReport(3, "Y", report -> report.orderId(2).inboundSeqNum(4));
        broker.expectMessage("11=Y|150=0");

        fixture.gatewayNode.pause();
        fixture.runFor(1500);
        fixture.gatewayNode.resume();

        broker.expectSilence(400);
        broker.expectMessage("35=j|372=AF|380=4");
    }

    @Test
    void refusesAnOrderThatNoMatcherHasSeenAndNeverSubmitsIt() {
        fixture.loseMajority();
        broker.sendOrder("Y");
        broker.expectSilence(1000);
        broker.expectMessage("35=j|34=4|45=3|372=D|379=Y|380=4");

        endOutage();

        assertThat(listLaterRequests()).isEmpty();
    }

    @Test
    void givesANoticeForAnOrderInDoubtAndResubmitsItAsExpired() {
        fixture.getLeader().setCommitsOnReceipt(false);
        broker.sendOrder("Y");
        broker.expectMessage("35=8|34=4|11=Y|150=A|39=A|37=NONE|151=100");

        endOutage();

        assertThat(listLaterRequests()).isNotEmpty().allMatch(request -> request.refusal() == Reason.EXPIRED);
    }

    @Test
    void findsTheOrderOfACommittedResentReplaceThatHasNoReportYet() {
        broker.sendMessage("G", "43=Y|122=20200101-00:00:00.000|11=Y|41=X|55=SYM0|54=1|38=90|40=2|44=10");
        broker.sendCancel("C", "Y");

        broker.expectMessage("35=8|11=C|150=6|37=1|14=30|151=70");
    }

    @Test
    void givesANoticeForAPossibleRepeatThatItNeverTransmitted() {
        fixture.loseMajority();

        broker.sendMessage("D", "97=Y|11=Y|55=SYM0|54=1|38=100|40=2|44=10");

        broker.expectMessage("35=8|11=Y|150=A");
    }

    @Test
    void givesANoticeForACommittedRequestWhoseReportIsLate() {
        broker.sendReplace("Y", "X");

        broker.expectMessage("35=8|11=Y|41=X|150=E|39=E|37=1|38=100|14=30|151=70");
        assertThat(listLaterRequests()).extracting(OrderRequestDecoder::refusal).containsExactly(Reason.NONE);
    }

    @Test
    void givesATransmittedStatusRequestOnlyItsAnswerWhileTheLeaderCommits() {
        broker.sendMessage("H", "11=X|55=SYM0|54=1");
        broker.expectSilence(1700);

        fixture.getLeader()
                .sendReport(
                        3,
                        "X",
                        report -> report.requestType(RequestType.STATUS)
                                .execType((byte) 'I')
                                .inboundSeqNum(3));

        broker.expectMessage("35=8|150=I");
        broker.expectSilence(1000);
    }

    @Test
    void refusesAStatusRequestEvenInDoubt() {
        fixture.getLeader().setCommitsOnReceipt(false);

        broker.sendMessage("H", "11=X|55=SYM0|54=1");

        broker.expectMessage("35=j|45=3|372=H|379=X|380=4");
    }

    @Test
    void holdsACancelThroughAPowerLoss() {
        fixture.loseMajority();
        broker.sendCancel("C", "X");
        broker.expectMessage("35=8|34=4|11=C|41=X|150=6|39=6|37=1|14=30|151=70");

        fixture.gatewayNode.powerOff();
        fixture.electLeader(1);
        fixture.startGateway();

        assertThat(listLaterRequests())
                .extracting(request -> request.clOrdId() + " " + request.refusal())
                .containsExactly("C NONE");
    }

    @Test
    void bindsACancelToItsEpochIfTheBrokerLeftBeforeTheNotice() {
        fixture.loseMajority();
        broker.sendCancel("C", "X");
        fixture.runFor(100);
        broker.closeConnection();
        fixture.runFor(2000);

        endOutage();

        assertThat(listLaterRequests()).extracting(OrderRequestDecoder::clOrdId).containsExactly("C");
        assertThat(fixture.log.listHeldRequests()).isEmpty();
    }

    @Test
    void keepsTheFinalStatusInTheNoticeForAFilledOrder() {
        sendFill(3, "X", 100);
        broker.expectMessage("150=F|39=2");
        fixture.loseMajority();

        broker.sendCancel("C", "X");

        broker.expectMessage("150=6|39=2|14=100|151=0");
    }

    @Test
    void respondsAtOnceInALongOutage() {
        fixture.loseMajority();
        broker.expectSilence(11_000);

        broker.sendOrder("Y");

        expectPromptMessage("35=j|379=Y");
    }

    @Test
    void sendsTheNoticeOnceEveryMatcherHasStoredTheCopy() {
        fixture.loseMajority();
        broker.sendCancel("C", "X");

        for (ScriptedMatcher matcher : fixture.matchers) {
            long endPosition = fixture.waitForItem(() -> matcher.listMessages(HeldCopiesDecoder::new), 0)
                    .endPosition();
            broker.expectSilence(30);
            matcher.sendMessage(new HeldCopiesStoredEncoder(), stored -> stored.endPosition(endPosition));
        }

        expectPromptMessage("11=C|150=6");
    }

    @Test
    void marksFillsAsPendingUntilTheRequestIsAnswered() {
        broker.sendReplace("Y", "X");
        broker.expectMessage("150=E");
        sendFill(3, "X", 40);
        broker.expectMessage("150=F|39=E|14=40");
        fixture.getLeader()
                .sendReport(
                        4,
                        "other",
                        report -> report.orderId(2).execType((byte) 'F').ordStatus((byte) '1'));
        broker.expectMessage("11=other|39=1");

        refuseReplace(5, "Y", 3);
        sendFill(6, "X", 50);

        broker.expectMessage("150=F|39=1|14=50");
        assertThat(fixture.log.listRequests(SequenceRecordDecoder::new))
                .filteredOn(record -> record.pendingStatus() == 'E')
                .extracting(SequenceRecordDecoder::reportIndex)
                .containsExactly(3L);
    }

    @Test
    void marksAFillAsPendingAfterTheNoticeOfAResentReplace() {
        fixture.getLeader().setCommitsOnReceipt(false);
        broker.sendMessage("G", "43=Y|122=20200101-00:00:00.000|11=Y|41=X|55=SYM0|54=1|38=90|40=2|44=10");
        broker.expectMessage("11=Y|150=E");

        sendFill(3, "X", 40);

        broker.expectMessage("150=F|14=40|151=60|39=E");
    }

    @Test
    void marksNoFillAsPendingAfterTheOutcomeOfTheCopyOfAResentReplace() {
        fixture.getLeader().setCommitsOnReceipt(false);
        broker.sendMessage("G", "43=Y|122=20200101-00:00:00.000|11=Y|41=X|55=SYM0|54=1|38=90|40=2|44=10");
        broker.expectMessage("11=Y|150=E");

        refuseReplace(3, "Y", -3);
        sendFill(4, "X", 40);

        broker.expectMessage("150=F|14=40|151=60|39=1");
    }

    @Test
    void prefersAPendingCancelAndLeavesTheLastFillFinal() {
        broker.sendReplace("Y", "X");
        broker.sendCancel("C", "Y");
        broker.expectMessage("150=E");
        broker.expectMessage("150=6|37=1|151=70");

        sendFill(3, "X", 40);
        sendFill(4, "X", 100);

        broker.expectMessage("150=F|39=6");
        broker.expectMessage("150=F|39=2");
    }

    @Test
    void marksTheFillOfAnOrderThatWasPendingItself() {
        broker.sendOrder("N");
        broker.sendCancel("C", "N");
        broker.expectMessage("150=A");
        broker.expectMessage("150=6|37=NONE");

        fixture.getLeader().sendReport(3, "N", report -> report.orderId(2).inboundSeqNum(3));
        fixture.getLeader()
                .sendReport(
                        4, "N", report -> report.orderId(2).execType((byte) 'F').ordStatus((byte) '1'));

        broker.expectMessage("150=0|39=0");
        broker.expectMessage("150=F|39=6");
    }

    @Test
    void leadsACancelOfARejectedReplaceToItsOrder() {
        fixture.loseMajority();
        broker.sendReplace("Y1", "X");
        broker.sendReplace("Y22", "Y1");
        broker.sendCancel("held", "Y22");
        broker.expectMessage("35=j|379=Y1");
        broker.expectMessage("35=j|379=Y22");
        broker.expectMessage("150=6|11=held|41=Y22|37=1|14=30|151=70");

        endOutage();
        broker.sendCancel("later", "Y1");
        broker.sendOrder("Y1");
        broker.sendCancel("reused", "Y1");
        fixture.runFor(20);

        assertThat(listLaterRequests())
                .extracting(request -> request.clOrdId() + ":" + request.origClOrdId() + ":" + request.symbol())
                .containsExactly(
                        "later:Y1:SYM0", "Y1::SYM0", "reused:Y1:SYM0", "Y1:X:SYM0", "Y22:Y1:SYM0", "held:Y22:SYM0");
    }

    @Test
    void describesTheOrderForACancelOfARefusedReplace() {
        UnsafeBuffer reject = SbeMessages.encodeMessage(
                new ReportEncoder(),
                report -> report.kind(ReportKind.CANCEL_REJECT)
                        .requestType(RequestType.REPLACE)
                        .reason(Reason.EXPIRED)
                        .ordStatus((byte) '1')
                        .orderId(1)
                        .leavesQuantity(70)
                        .clOrdId("Y")
                        .origClOrdId("X"));
        fixture.getLeader()
                .sendMessage(
                        new ReportDeliveryEncoder(),
                        delivery -> delivery.reportIndex(3).putReport(reject, 0, reject.capacity()));
        sendFill(4, "X", 40);
        broker.expectMessage("35=9|11=Y");
        broker.expectMessage("150=F");

        broker.sendCancel("C", "Y");

        broker.expectMessage("150=6|37=1|14=40|151=60");
    }

    @Test
    void reversesTheRoutingFields() {
        fixture.loseMajority();

        broker.sendMessage("F", "50=desk|115=client|11=C|41=X|55=SYM0|54=1");
        broker.sendMessage("H", "50=risk|116=trader|11=X|55=SYM0|54=1");

        broker.expectMessage("150=6|57=desk|128=client");
        broker.expectMessage("35=j|57=risk|129=trader");
    }

    private void expectPromptMessage(String expectedFields) {
        long startNs = fixture.simulator.getNowNs();
        broker.expectMessage(expectedFields);
        assertThat(Duration.ofNanos(fixture.simulator.getNowNs() - startNs)).isLessThan(Duration.ofMillis(100));
    }

    private void refuseReplace(long reportIndex, String clOrdId, long inboundSeqNum) {
        fixture.getLeader()
                .sendReport(
                        reportIndex,
                        clOrdId,
                        report -> report.kind(ReportKind.CANCEL_REJECT)
                                .requestType(RequestType.REPLACE)
                                .reason(Reason.EXPIRED)
                                .inboundSeqNum(inboundSeqNum));
        broker.expectMessage("35=9|11=" + clOrdId);
    }

    private void sendFill(long reportIndex, String clOrdId, int cumulativeQuantity) {
        fixture.getLeader()
                .sendReport(
                        reportIndex,
                        clOrdId,
                        report -> report.requestType(RequestType.NONE)
                                .execType((byte) 'F')
                                .ordStatus((byte) (cumulativeQuantity == 100 ? '2' : '1'))
                                .tradeId(reportIndex)
                                .lastQuantity(10)
                                .cumulativeQuantity(cumulativeQuantity)
                                .leavesQuantity(100 - cumulativeQuantity));
    }

    private void endOutage() {
        fixture.electLeader(1);
        fixture.runFor(200);
    }

    /** Returns the committed order requests after X, and then the held ones. */
    private List<OrderRequestDecoder> listLaterRequests() {
        return Stream.concat(
                        fixture.log.listRequests(OrderRequestDecoder::new).stream()
                                .skip(1),
                        fixture.log.listHeldRequests().stream())
                .toList();
    }
}
