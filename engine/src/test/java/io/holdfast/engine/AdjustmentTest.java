package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.stream.LongStream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Tick tables, and the definitions that cancel an instrument's orders. Prices are whole currency units. */
class AdjustmentTest {
    private static final int ORDER_COUNT = 300;
    private static final TickTable TABLE = new TickTable(List.of(
            new TickTable.Row(10 * Messages.PRICE_SCALE, 2 * Messages.PRICE_SCALE),
            new TickTable.Row(50 * Messages.PRICE_SCALE, 5 * Messages.PRICE_SCALE)));

    private final EngineFixture fixture = new EngineFixture(1);
    private final TestSession session = fixture.addSession("F");

    @BeforeEach
    void logOn() {
        session.logOn(PRIMARY);
    }

    @Test
    void tickSizeDependsOnThePriceAlsoAfterRestore() {
        assertThat(fixture.applyOperatorCommand(encodeInstrument(1, TABLE, Flag.FALSE)))
                .isEqualTo(CommandOutcome.OK);
        assertThat(fixture.restoreSnapshot(fixture.takeSnapshot())).isTrue();

        LongStream.of(9, 10, 11, 48, 52, 55).forEach(price -> session.sendOrders(1, TestSession.BUY, price));

        assertThat(listReasons())
                .containsExactly(
                        Reason.NONE, Reason.NONE, Reason.INVALID_PRICE, Reason.NONE, Reason.INVALID_PRICE, Reason.NONE);
    }

    @Test
    void tableWhoseTickIsNoMultipleOfTheTickSizeIsInvalid() {
        assertThat(fixture.applyOperatorCommand(encodeInstrument(2, TABLE, Flag.TRUE)))
                .isEqualTo(CommandOutcome.INVALID);
    }

    @Test
    void changeOfTicksCancelsEveryOrderFirstOrIsRefused() {
        for (int count = 0; count < ORDER_COUNT; count += 2) {
            session.sendOrders(1, TestSession.BUY, 3 + count % 5);
            session.sendOrders(1, TestSession.SELL, 11 + count % 7);
        }
        assertThat(fixture.applyOperatorCommand(encodeInstrument(1, TABLE, Flag.FALSE)))
                .isEqualTo(CommandOutcome.CONFLICT);

        assertThat(fixture.applyOperatorCommand(encodeInstrument(4, TickTable.NONE, Flag.TRUE)))
                .isEqualTo(CommandOutcome.OK);

        assertThat(listReasons().subList(ORDER_COUNT, 2 * ORDER_COUNT)).containsOnly(Reason.INSTRUMENT_ADJUSTED);
        session.sendOrders(1, TestSession.BUY, 20);
        session.sendOrders(1, TestSession.SELL, 20);
        assertThat(listReasons()).hasSize(2 * ORDER_COUNT + 4);
    }

    @Test
    void orderOfAnUnreportedBulkCancelKeepsThatReason() {
        session.sendOrders(2);
        fixture.applyOperatorCommand(TestMessages.encodeCancelFirmOrders("F"));

        fixture.applyOperatorCommand(encodeInstrument(4, TickTable.NONE, Flag.TRUE));

        assertThat(listReasons()).containsExactly(Reason.NONE, Reason.NONE, Reason.OPERATOR, Reason.OPERATOR);
    }

    @Test
    void orderThatWaitsForItsAuctionIsCancelledToo() {
        for (int count = 0; count < ORDER_COUNT; count++) {
            session.sendOrder(TimeInForce.AT_THE_CLOSE);
        }
        assertThat(fixture.applyOperatorCommand(encodeInstrument(1, TABLE, Flag.FALSE)))
                .isEqualTo(CommandOutcome.CONFLICT);

        fixture.applyOperatorCommand(encodeInstrument(4, TickTable.NONE, Flag.TRUE));

        assertThat(listReasons().subList(ORDER_COUNT, 2 * ORDER_COUNT)).containsOnly(Reason.INSTRUMENT_ADJUSTED);
    }

    private List<Reason> listReasons() {
        return session.getReports().stream()
                .map(report -> new ReportDecoder()
                        .wrapAndApplyHeader(new UnsafeBuffer(report), 0, new MessageHeaderDecoder())
                        .reason())
                .toList();
    }

    private static byte[] encodeInstrument(long tickSize, TickTable table, Flag cancelsOrders) {
        return TestMessages.encodeMessage(buffer -> table.encodeField(new DefineInstrumentEncoder()
                        .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                        .tickSize(tickSize * Messages.PRICE_SCALE)
                        .lotSize(1)
                        .maxPrice(1000 * Messages.PRICE_SCALE)
                        .maxQuantity(1000)
                        .cancelsOrders(cancelsOrders)
                        .symbol(TestMessages.SYMBOL))
                .reason("split")
                .limit());
    }
}
