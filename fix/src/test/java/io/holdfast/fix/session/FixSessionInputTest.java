package io.holdfast.fix.session;

import static io.holdfast.fix.codec.Frames.ORDER;
import static io.holdfast.fix.session.Transcript.POSS_DUP;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a session that is logged on does with each message, and with silence. */
class FixSessionInputTest {
    @Test
    void handlesEachMessageOnceDespiteStrayBytesAndAnySplit() {
        Transcript frames = new Transcript(1, 1);
        String stream =
                "8=FI" + frames.createFrame("35=D|34=2|" + ORDER) + "|10=\n" + frames.createFrame("35=D|34=3|" + ORDER);
        for (int splitIndex = 0; splitIndex < stream.length(); splitIndex++) {
            Transcript.startLoggedOn()
                    .receiveBytes(stream.substring(0, splitIndex))
                    .receiveBytes(stream.substring(splitIndex))
                    .expectOutput("request 2", "request 3");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"caf\u00e9", "caf\u00c3\u00a9"})
    void treatsTextAsRawBytes(String text) {
        Transcript.startLoggedOn()
                .receiveMessage("35=D|34=2|" + ORDER + "58=" + text + "|")
                .receiveMessage("35=1|34=3|112=" + text + "|")
                .expectOutput("request 2", "35=0|34=2|112=" + text + "|");
    }

    @Test
    void ignoresPossibleDuplicateAndLogsOutForOtherLowNumber() {
        Transcript.startLoggedOn()
                .receiveOrder(2, "")
                .receiveOrder(2, POSS_DUP)
                .expectOutput("request 2")
                .receiveOrder(2, "")
                .expectOutput("35=5|34=2|58=MsgSeqNum too low, expecting 3 but received 2|")
                .receiveMessage("35=5|34=3|")
                .expectOutput("disconnect PROTOCOL_ERROR");
    }

    @Test
    void answersLogoutOnceRequestsAreAnswered() {
        Transcript.startLoggedOn()
                .setUnansweredRequests(true)
                .receiveMessage("35=5|34=2|")
                .expectOutput()
                .setUnansweredRequests(false)
                .advanceClockMs(10)
                .expectOutput("35=5|34=2|", "disconnect LOGOUT_BY_BROKER");
    }

    @Test
    void disconnectsSilentBrokerAfterTestRequest() {
        Transcript.startLoggedOn()
                .advanceClockMs(30_000)
                .expectOutput("35=0|34=2|")
                .advanceClockMs(15_000)
                .expectOutput("35=1|34=3|112=3|")
                .advanceClockMs(27_000)
                .expectOutput("disconnect HEARTBEAT_TIMEOUT");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "35=D|34=281474976710657|" + ORDER,
                "35=0|34=99999999999999999999|",
                "35=4|34=2|36=281474976710657|",
                "35=4|34=2|" + POSS_DUP + "123=Y|36=281474976710657|"
            })
    void logsOutForNumberAboveLimit(String fields) {
        Transcript.startLoggedOn()
                .receiveMessage(fields)
                .expectOutput("35=5|34=2|58=MsgSeqNum must be from 1 to 281474976710656|");
    }

    @Test
    void acceptsHighestNumberAndLogsOutForNext() {
        Transcript.startLoggedOn()
                .receiveGapFill(2, 1L << 48)
                .receiveOrder(1L << 48, "")
                .receiveOrder((1L << 48) + 1, "")
                .expectOutput("request 281474976710656", "35=5|34=2|58=MsgSeqNum must be from 1 to 281474976710656|");
    }

    @Test
    void reversesRoutingFieldsInReject() {
        Transcript.startLoggedOn()
                .receiveMessage(
                        "35=D|34=2|50=a|57=b|142=c|143=d|115=e|128=f|116=g|129=h|144=i|145=j|" + ORDER + "21=4|")
                .expectOutput("35=3|34=2|57=a|50=b|143=c|142=d|128=e|115=f|129=g|116=h|145=i|144=j|"
                        + "45=2|371=21|372=D|373=5|58=Value is incorrect (out of range) for this tag|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"U", "U1", "U100", "UCustom"})
    void passesUserDefinedMessageTypeToApplication(String msgType) {
        Transcript.startLoggedOn()
                .receiveMessage("35=" + msgType + "|34=2|55=X|9000=1|")
                .expectOutput("request 2");
    }
}
