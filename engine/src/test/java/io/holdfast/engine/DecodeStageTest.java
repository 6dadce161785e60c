package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static io.holdfast.engine.TestMessages.encodeBatch;
import static io.holdfast.engine.TestMessages.encodeInstrument;
import static io.holdfast.engine.TestMessages.encodeJournalMark;
import static io.holdfast.engine.TestMessages.encodeLogon;
import static io.holdfast.engine.TestMessages.encodeOrder;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.RequestType;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Orders are decoded ahead across the batches of an entry, which must not change what the entry does. */
class DecodeStageTest {
    private static final int SESSION_ID = 0;
    private static final int EPOCH = 1;

    private final EngineFixture fixture = new EngineFixture(1);

    @BeforeEach
    void logOn() {
        fixture.addSession("FIRM");
        fixture.applyRequests(PRIMARY, encodeLogon(SESSION_ID, 1, 1, 1, false));
    }

    @Test
    void skipsOrdersOfStaleAndRepeatedBatches() {
        fixture.applyCommands(
                encodeBatch(PRIMARY, EPOCH, 2, encodeBuy(2), encodeJournalMark(5), encodeBuy(3)),
                encodeBatch(PRIMARY, EPOCH + 1, 5, encodeSell(4)),
                encodeBatch(PRIMARY, EPOCH, 4, encodeSell(5), encodeBuy(6)));

        assertThat(fixture.engine.getVenue().getCounters().orderRequestCount()).isEqualTo(3);
        assertThat(fixture.engine.getVenue().getCounters().restingOrderCount()).isEqualTo(3);
    }

    @Test
    void seesInstrumentHaltedEarlierInTheSameEntry() {
        byte[] halt = encodeInstrument();
        halt[Messages.HEADER_LENGTH + DefineInstrumentEncoder.haltedEncodingOffset()] = (byte) Flag.TRUE.value();

        fixture.applyCommands(
                encodeBatch(PRIMARY, EPOCH, 2, encodeBuy(2)), halt, encodeBatch(PRIMARY, EPOCH, 3, encodeBuy(3)));

        assertThat(fixture.engine.getVenue().getCounters().orderRequestCount()).isEqualTo(2);
        assertThat(fixture.engine.getVenue().getCounters().restingOrderCount()).isEqualTo(1);
    }

    @Test
    void appliesEntryOfSeveralGroupsAndSteps() {
        int orderCount = 3 * PipelineConfig.SINGLE_THREAD.groupSize() + 1;

        fixture.applyCommands(IntStream.range(2, 2 + orderCount)
                .mapToObj(number -> encodeBatch(PRIMARY, EPOCH, number, encodeBuy(number)))
                .toArray(byte[][]::new));

        assertThat(fixture.engine.getVenue().getCounters().restingOrderCount()).isEqualTo(orderCount);
    }

    private static byte[] encodeBuy(long inboundSeqNum) {
        return encodeOrder(SESSION_ID, EPOCH, inboundSeqNum, RequestType.NEW_ORDER, '1', 10);
    }

    private static byte[] encodeSell(long inboundSeqNum) {
        return encodeOrder(SESSION_ID, EPOCH, inboundSeqNum, RequestType.NEW_ORDER, '2', 10);
    }
}
