package io.holdfast.fix.session;

import static io.holdfast.fix.session.Transcript.POSS_DUP;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** Gaps and resends, in both directions. */
class FixSessionRecoveryTest {
    @Test
    void servesResendRequestAheadOfGapAndAsksOnceWhenBothSidesMissedMessages() {
        logOnWithGap()
                .receiveMessage("35=2|34=11|7=5|16=0|")
                .expectOutput("resend 5-21")
                .receiveGapFill(2, 10)
                .advanceClockMs(11_000)
                .receiveOrder(12, "")
                .expectOutput("request 12");
    }

    @Test
    void resendsOnlyAssignedNumbersForResendRequestThatRevealsGap() {
        Transcript.startLoggedOn()
                .receiveMessage("35=2|34=5|7=1|16=0|")
                .expectOutput("resend 1-1", "35=2|34=2|7=2|16=0|")
                .receiveMessage("35=0|34=6|")
                .advanceClockMs(5000)
                .expectOutput();
    }

    @Test
    void staysInRecoveryAfterPartialResend() {
        logOnWithGap()
                .receiveMessage("35=2|34=11|7=5|16=0|")
                .receiveOrder(2, POSS_DUP)
                .receiveOrder(12, "")
                .advanceClockMs(9000)
                .expectOutput("resend 5-21", "stale request 2")
                .receiveGapFill(3, 10)
                .expectOutput("request 12");
    }

    @Test
    void asksAgainOnNewConnection() {
        logOnWithGap().logOn("34=11|98=0|108=30|").expectOutput("35=A|34=22|98=0|108=30|", "35=2|34=23|7=2|16=0|");
    }

    @Test
    void servesResendRequestsInOrderAndWithinTheirRanges() {
        new Transcript(1, 500)
                .logOn("34=1|98=0|108=30|")
                .expectOutput("35=A|34=500|98=0|108=30|")
                .receiveMessage("35=2|34=2|7=100|16=199|")
                .receiveMessage("35=2|34=3|7=1|16=0|")
                .receiveMessage("35=2|34=4|7=499|16=999999|")
                .expectOutput("resend 100-199", "resend 1-500", "resend 499-500")
                .receiveMessage("35=2|34=5|7=501|16=0|")
                .expectOutput("35=3|34=501|45=5|371=7|372=2|373=5|58=Value is incorrect (out of range) for this tag|");
    }

    @Test
    void timesOutWhenBrokerIgnoresResendRequest() {
        Transcript transcript = logOnWithGap();
        for (int seqNum = 11; seqNum <= 20; seqNum++) {
            transcript.receiveOrder(seqNum, "").advanceClockMs(1000).expectOutput();
        }
        transcript
                .advanceClockMs(100)
                .expectOutput("35=5|34=22|58=Timed out waiting for the resend of MsgSeqNum 2|")
                .advanceClockMs(1000)
                .expectOutput("disconnect PROTOCOL_ERROR");
    }

    @Test
    void keepsBoundedNumberOfMessagesAheadOfGap() {
        Transcript transcript = logOnWithGap();
        for (int seqNum = 11; seqNum < 10_000; seqNum++) {
            transcript.receiveOrder(seqNum, "");
        }
        assertThat(transcript.receiveGapFill(2, 10).takeOutput())
                .startsWith("request 11", "request 12")
                .hasSizeBetween(1000, 2000);
    }

    @Test
    void asksForSecondGapAfterFirstIsFilled() {
        logOnWithGap()
                .receiveOrder(13, "")
                .receiveGapFill(2, 10)
                .expectOutput("35=2|34=22|7=11|16=0|")
                .receiveOrder(11, POSS_DUP)
                .receiveOrder(12, POSS_DUP)
                .receiveOrder(13, POSS_DUP)
                .expectOutput("request 11", "request 12", "request 13");
    }

    @Test
    void asksAgainAfterGapFillingItsOwnResendRequest() {
        logOnWithGap()
                .setResending(true)
                .receiveMessage("35=2|34=11|7=5|16=0|")
                .advanceClockMs(15_000)
                .expectOutput("resend 5-21")
                .setResending(false)
                .advanceClockMs(200)
                .expectOutput()
                .advanceClockMs(100)
                .expectOutput("35=2|34=22|7=2|16=0|")
                .advanceClockMs(5000)
                .receiveGapFill(2, 12)
                .receiveOrder(12, "")
                .expectOutput("request 12");
    }

    @Test
    void asksAgainEachTimeItsResendRequestIsGapFilled() {
        logOnWithGap()
                .receiveMessage("35=2|34=11|7=5|16=20|")
                .advanceClockMs(1000)
                .expectOutput("resend 5-20")
                .receiveMessage("35=2|34=12|7=21|16=0|")
                .advanceClockMs(1000)
                .expectOutput("resend 21-21", "35=2|34=22|7=2|16=0|")
                .receiveMessage("35=2|34=13|7=22|16=0|")
                .advanceClockMs(1000)
                .expectOutput("resend 22-22", "35=2|34=23|7=2|16=0|");
    }

    @Test
    void timesOutWhenBrokerAnswersEveryResendRequestWithItsOwn() {
        Transcript transcript = logOnWithGap();
        for (int seqNum = 11; seqNum < 40; seqNum++) {
            transcript.receiveMessage("35=2|34=" + seqNum + "|7=5|16=0|").advanceClockMs(1000);
        }
        assertThat(transcript.takeOutput()).endsWith("disconnect PROTOCOL_ERROR");
    }

    @Test
    void asksAgainAfterGapFillingLogonWithNextExpectedSeqNum() {
        new Transcript(2, 20)
                .logOn("34=10|98=0|108=30|789=5|")
                .advanceClockMs(1000)
                .expectOutput("35=A|34=20|98=0|108=30|789=2|", "resend 5-20")
                .receiveMessage("35=2|34=11|7=5|16=0|")
                .advanceClockMs(1000)
                .expectOutput("resend 5-20", "35=2|34=21|7=2|16=0|");
    }

    @Test
    void passesAnOrderThatWasStoredDuringTheLogonAsStale() {
        Transcript.startLoggedOn()
                .receiveMessage("35=0|34=4|")
                .expectOutput("35=2|34=2|7=2|16=0|")
                .receiveLateResend(2, /* delayS= */ 30)
                .receiveLateResend(3, /* delayS= */ 1)
                .expectOutput("stale request 2", "request 3")
                .receiveMessage("35=0|34=6|")
                .receiveLateResend(5, /* delayS= */ 30)
                .expectOutput("35=2|34=3|7=5|16=0|", "request 5");
    }

    @Test
    void executesReceivedRequestsThatBrokerGapFills() {
        logOnWithGap()
                .receiveOrder(11, "")
                .receiveMessage("35=1|34=12|112=X|")
                .receiveOrder(13, "")
                .receiveOrder(14, "")
                .receiveGapFill(2, 14)
                .expectOutput("request 11", "request 13", "request 14");
    }

    @Test
    void leavesTheNumberOfAnEmptyGapFillToTheNextMessage() {
        Transcript.startLoggedOn()
                .receiveGapFill(2, 2)
                .expectOutput("35=3|34=2|45=2|371=36|372=4|373=5|58=Value is incorrect (out of range) for this tag|")
                .receiveOrder(2, "")
                .expectOutput("request 2");
    }

    @Test
    void asksForMessagesThatItDroppedBehindAGapWithoutFurtherInput() {
        Transcript transcript = logOnWithGap();
        for (int seqNum = 11; seqNum < 3000; seqNum++) {
            transcript.receiveOrder(seqNum, "");
        }
        int keptCount = transcript.receiveGapFill(2, 10).takeOutput().size();

        transcript.advanceClockMs(1000).expectOutput("35=2|34=22|7=" + (11 + keptCount) + "|16=0|");
    }

    @Test
    void passesRequestsBehindAGapAsStaleBeforeAReset() {
        logOnWithGap()
                .receiveOrder(11, "")
                .receiveMessage("35=A|34=1|98=0|108=30|141=Y|")
                .expectOutput("stale request 11", "restart reset=true");
    }

    @Test
    void onlyCountsAResentLogonOrLogoutOfAnEarlierConnection() {
        logOnWithGap()
                .receiveMessage("35=A|34=2|" + POSS_DUP + "98=0|108=30|")
                .receiveMessage("35=5|34=3|" + POSS_DUP)
                .receiveGapFill(4, 10)
                .receiveOrder(11, "")
                .expectOutput("request 11");
    }

    /** The venue expects 2 and the broker logs on at 10. */
    private static Transcript logOnWithGap() {
        return new Transcript(2, 20)
                .logOn("34=10|98=0|108=30|")
                .expectOutput("35=A|34=20|98=0|108=30|", "35=2|34=21|7=2|16=0|");
    }
}
