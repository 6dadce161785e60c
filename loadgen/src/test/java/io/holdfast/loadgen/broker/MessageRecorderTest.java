package io.holdfast.loadgen.broker;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Two numberings each have a rejected status request with the same MsgSeqNum and ClOrdID. The second reject has MsgSeqNum 10. */
class MessageRecorderTest {
    private static final int REQUEST_SEQ_NUM = 7;
    private static final String CL_ORD_ID_PREFIX = "1000000-";

    private final SessionHistory history = new SessionHistory(
            new SessionProfile("S", "F", false, false, false, false, false, false, false), ChunkPool.createOnHeap(), 0);
    private final MessageRecorder recorder =
            new MessageRecorder(List.of(), new ClOrdIdFormat(0, false), new FieldSets(false, false));
    private int clOrdId;
    private int firstIndex;
    private int secondIndex;

    @BeforeEach
    void rejectTwoRequests() {
        clOrdId = history.appendEvent(EventType.NEW_ORDER, 0, new Event()).getIndex();
        firstIndex = rejectRequest(EventType.STATUS);
        logOnWithReset();
        secondIndex = rejectRequest(EventType.STATUS);
    }

    @Test
    void linksARepeatToTheLatestReject() {
        assertThat(receiveRepeat(11)).isEqualTo(secondIndex);
    }

    @Test
    void linksARepeatWithALowerNumberToTheEarlierReject() {
        assertThat(receiveRepeat(2)).isEqualTo(firstIndex);
    }

    @Test
    void linksTwoRepeatsAndTheirResendsToOneRejectEach() {
        logOnWithReset();

        assertThat(List.of(receiveRepeat(2), receiveRepeat(3), receiveRepeat(2), receiveRepeat(3)))
                .containsExactly(secondIndex, firstIndex, secondIndex, firstIndex);
    }

    @Test
    void linksNoRepeatToARequestOfAnotherType() {
        logOnWithReset();
        appendRequest(EventType.DUPLICATE_ORDER);

        assertThat(receiveRepeat(2)).isEqualTo(secondIndex);
    }

    private int rejectRequest(EventType type) {
        Event request = appendRequest(type);
        assertThat(receiveReject("34=10")).isEqualTo(request.getIndex());
        request.setOutcome(Outcome.BUSINESS_REJECTED);
        return request.getIndex();
    }

    private Event appendRequest(EventType type) {
        Event request = history.appendEvent(type, 0, new Event());
        request.setSeqNum(REQUEST_SEQ_NUM);
        request.setClOrdId(clOrdId);
        return request;
    }

    private void logOnWithReset() {
        history.appendEvent(EventType.LOGON, 0, new Event()).addFlag(Event.RESET);
    }

    private int receiveRepeat(int seqNum) {
        return receiveReject("34=" + seqNum + "|97=Y");
    }

    /** Returns the index of the request that the reject is linked to. */
    private int receiveReject(String headerFields) {
        byte[] frame = "8=FIX.4.4|9=0|35=j|%s|45=%d|372=H|379=%s%d|380=4|10=000|"
                .formatted(headerFields, REQUEST_SEQ_NUM, CL_ORD_ID_PREFIX, clOrdId)
                .replace('|', '\u0001')
                .getBytes(StandardCharsets.US_ASCII);
        FixMessage message = new FixMessage();
        assertThat(message.parse(new UnsafeBuffer(frame), 0, frame.length)).isTrue();
        return recorder.recordMessage(message, history, 0).getLink();
    }
}
