package io.holdfast.fix.session;

import io.holdfast.protocol.sbe.FixVersion;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FixSessionLogonTest {
    /** The Logout's number shows that no reset has happened. */
    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            34=111|98=0|108=30|;           MsgSeqNum too low, expecting 445 but received 111
            34=1|98=0|108=0|141=Y|;        HeartBtInt must be from 1 to 120
            34=1|98=1|108=30|141=Y|;       EncryptMethod must be 0
            """)
    void refusesLogonWithoutReset(String fields, String expectedText) {
        new Transcript(445, 70)
                .logOn(fields)
                .expectOutput("35=5|34=70|58=" + expectedText + "|", "disconnect INVALID_LOGON");
    }

    @Test
    void resetsBothDirections() {
        new Transcript(445, 70)
                .logOn("34=1|98=0|108=30|141=Y|789=1|")
                .receiveOrder(2, "")
                .expectOutput("35=A|34=1|98=0|108=30|141=Y|789=2|", "request 2");
    }

    @Test
    void resetsWhileLoggedOnOnceRequestsAreAnswered() {
        Transcript.startLoggedOn()
                .setUnansweredRequests(true)
                .receiveMessage("35=A|34=1|98=0|108=30|141=Y|")
                .advanceClockMs(100)
                .expectOutput()
                .setUnansweredRequests(false)
                .advanceClockMs(10)
                .expectOutput("restart reset=true");
    }

    @Test
    void omitsNextExpectedSeqNumFromFix42Reply() {
        new Transcript(FixVersion.FIX_4_2, 2, 20)
                .logOn("34=10|98=0|108=30|789=5|")
                .expectOutput("35=A|34=20|98=0|108=30|", "resend 5-20", "35=2|34=21|7=2|16=0|");
    }
}
