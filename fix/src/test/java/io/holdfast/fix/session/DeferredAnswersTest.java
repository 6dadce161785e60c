package io.holdfast.fix.session;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.Frames;
import io.holdfast.protocol.sbe.FixVersion;
import org.junit.jupiter.api.Test;

class DeferredAnswersTest {
    private static final String MALFORMED_FIELD = "97=X|";

    private final Transcript transcript = Transcript.startLoggedOn().setResending(true);

    @Test
    void keepsReadingWithoutRoomInTheBufferBudget() {
        for (int seqNum = 2; seqNum < 1000; seqNum++) {
            transcript.receiveOrder(seqNum, MALFORMED_FIELD);
        }
        int answerCount = transcript.takeOutput().size();

        transcript
                .receiveOrder(1000, MALFORMED_FIELD)
                .receiveMessage("35=1|34=1001|112=PROBE|")
                .receiveOrder(1002, "")
                .expectOutput("business reject 1000", "35=0|34=2|112=PROBE|", "request 1002");

        assertThat(transcript.closeConnection().takeOutput())
                .startsWith("business reject 2")
                .hasSize(998 - answerCount);
    }

    @Test
    void sendsNoBusinessRejectForTheDuplicateOfAnAcceptedRequest() {
        transcript
                .receiveOrder(2, "")
                .receiveOrder(2, "43=Y|")
                .receiveOrder(3, "43=Y|")
                .closeConnection()
                .expectOutput("request 2", "business reject 3");
    }

    @Test
    void sendsNoBusinessRejectForARequestThatTheBrokerCanResend() {
        transcript
                .receiveBytes(Frames.createFrame(
                        FixVersion.FIX_4_4, "35=D|49=B|56=V|52=20200107-14:30:00|34=3|" + Frames.ORDER))
                .closeConnection()
                .expectOutput();
    }
}
