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
            34=445|98=0|108=30|789=71|;    NextExpectedMsgSeqNum too high, at most 70
            34=1|98=0|108=30|141=Y|789=70|; ResetSeqNumFlag=Y requires NextExpectedMsgSeqNum=1
            34=445|98=0|108=30|141=Y|;     ResetSeqNumFlag=Y requires MsgSeqNum=1
            34=1|43=Y|122=20270107-14:29:59|98=0|108=30|141=Y|; ResetSeqNumFlag=Y contradicts PossDupFlag=Y and PossResend=Y
            34=1|97=Y|98=0|108=30|141=Y|;  ResetSeqNumFlag=Y contradicts PossDupFlag=Y and PossResend=Y
            34=1|98=0|108=30|141=Y|789=0|; NextExpectedMsgSeqNum must be from 1 to 281474976710656
            34=445|98=0|108=30|789=-1|;    NextExpectedMsgSeqNum must be from 1 to 281474976710656
            34=445|98=0|108=30|789=281474976710657|; NextExpectedMsgSeqNum must be from 1 to 281474976710656
            34=281474976710657|98=0|108=30|;         MsgSeqNum must be from 1 to 281474976710656
            34=99999999999999999999|98=0|108=30|;    MsgSeqNum must be from 1 to 281474976710656
            34=445|98=0|108=30|384=2|372=D|; Tag 384: Incorrect NumInGroup count for repeating group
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

    @Test
    void refusesContradictoryResetWhileLoggedOn() {
        Transcript.startLoggedOn()
                .receiveMessage("35=A|34=1|98=0|108=30|141=Y|789=2|")
                .expectOutput("35=5|34=2|58=ResetSeqNumFlag=Y requires NextExpectedMsgSeqNum=1|");
    }

    @ParameterizedTest
    @CsvSource(delimiter = ';', textBlock = """
            98=0|108=30|141=Y|;               DefaultApplVerID(1137) must be 9
            98=0|108=30|141=Y|1137=6|;        DefaultApplVerID(1137) must be 9
            98=0|108=30|141=Y|1137=99|;       DefaultApplVerID(1137) must be 9
            1128=6|98=0|108=30|141=Y|1137=9|; Tag 1128: Value is incorrect (out of range) for this tag
            """)
    void refusesFixtLogonForAnotherApplicationVersion(String fields, String expectedText) {
        new Transcript(FixVersion.FIX_5_0_SP2, 445, 70)
                .logOn("34=1|" + fields)
                .expectOutput("35=5|34=70|58=" + expectedText + "|", "disconnect INVALID_LOGON")
                .logOn("34=445|98=0|108=30|1137=9|")
                .expectOutput("35=A|34=71|98=0|108=30|1137=9|");
    }

    @Test
    void namesBothNumbersWithinTextLimitWhenTheyAreLong() {
        new Transcript(281474976710656L, 281474976710655L)
                .logOn("34=281474976710655|98=0|108=30|")
                .expectOutput(
                        "35=5|34=281474976710655|58=MsgSeqNum too low: 281474976710655 < 281474976710656|",
                        "disconnect INVALID_LOGON");
    }
}
