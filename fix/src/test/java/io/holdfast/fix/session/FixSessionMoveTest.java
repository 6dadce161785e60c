package io.holdfast.fix.session;

import org.junit.jupiter.api.Test;

/** The venue has sent the Logout of a move, and waits at most 10 s for the answer. */
class FixSessionMoveTest {
    private final Transcript transcript =
            Transcript.startLoggedOn().logOutForMove(10_000).expectOutput("35=5|34=2|58=Moving|");

    @Test
    void readsOnWhileItHasSuspendedTheInput() {
        transcript
                .setInputSuspended(true)
                .advanceClockMs(3000)
                .setInputSuspended(false)
                .receiveOrder(2, "")
                .receiveMessage("35=5|34=3|")
                .expectOutput("request 2", "disconnect LOGOUT_BY_VENUE");
    }

    @Test
    void disconnectsOneSecondAfterTheLastRequest() {
        transcript
                .advanceClockMs(900)
                .receiveOrder(2, "")
                .advanceClockMs(990)
                .expectOutput("request 2")
                .advanceClockMs(10)
                .expectOutput("disconnect LOGOUT_BY_VENUE");
    }

    @Test
    void acceptsTheRequestsBehindAMalformedOne() {
        transcript.receiveMessage("35=D|34=2|11=A|").receiveOrder(3, "");

        transcript.expectOutput("business reject 2", "request 3");
    }

    @Test
    void acceptsNoRequestOnceTheSessionIsDisabled() {
        transcript.logOut().receiveOrder(2, "").advanceClockMs(1000).expectOutput("disconnect LOGOUT_BY_VENUE");
    }

    @Test
    void disconnectsALaggingReaderThatSendsNoHeartbeats() {
        Transcript.startLoggedOn()
                .setUnreadOutput(true)
                .logOutForMove(300_000)
                .advanceClockMs(71_000)
                .expectOutput("35=5|34=2|58=Moving|")
                .advanceClockMs(1000)
                .expectOutput("disconnect LOGOUT_BY_VENUE");
    }

    @Test
    void handlesRequestsBehindAGapBeforeAScheduledReset() {
        Transcript.startLoggedOn()
                .receiveOrder(3, "")
                .logOutForReset()
                .expectOutput("35=2|34=2|7=2|16=0|", "35=1|34=3|112=3|", "35=5|34=4|58=Reset|")
                .receiveMessage("35=4|34=2|43=Y|123=Y|36=3|")
                .receiveOrder(5, "")
                .receiveMessage("35=5|34=6|")
                .expectOutput("stale request 3", "stale request 5", "disconnect LOGOUT_BY_VENUE");
    }

    @Test
    void servesAResendRequestThatCrossesTheLogoutOfAScheduledReset() {
        Transcript.startLoggedOn()
                .logOutForReset()
                .expectOutput("35=1|34=2|112=2|", "35=5|34=3|58=Reset|")
                .receiveMessage("35=2|34=2|7=1|16=0|")
                .expectOutput("resend 1-1");
    }

    @Test
    void disconnectsAtTheLowestBound() {
        transcript
                .setInputSuspended(true)
                .logOutForMove(2000)
                .advanceClockMs(1990)
                .expectOutput()
                .advanceClockMs(10)
                .expectOutput("disconnect LOGOUT_BY_VENUE");
    }
}
