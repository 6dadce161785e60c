package io.holdfast.marketdata.builder;

import static io.holdfast.marketdata.builder.OrderRecords.ORDER_ID;
import static io.holdfast.marketdata.builder.OrderRecords.PRICE;
import static io.holdfast.marketdata.builder.OrderRecords.QUANTITY;
import static io.holdfast.marketdata.builder.OrderRecords.SCOPE;

import io.holdfast.marketdata.sbe.AuctionIndicatedEncoder;
import io.holdfast.marketdata.sbe.DayEndedEncoder;
import io.holdfast.marketdata.sbe.DayStartedEncoder;
import io.holdfast.marketdata.sbe.HiddenTradeExecutedEncoder;
import io.holdfast.marketdata.sbe.InstrumentDefinedEncoder;
import io.holdfast.marketdata.sbe.MessageHeaderEncoder;
import io.holdfast.marketdata.sbe.OrderAddedEncoder;
import io.holdfast.marketdata.sbe.OrderExecutedEncoder;
import io.holdfast.marketdata.sbe.OrderReducedEncoder;
import io.holdfast.marketdata.sbe.OrderRemovedEncoder;
import io.holdfast.marketdata.sbe.PhaseChangedEncoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.sbe.SnapshotEndedEncoder;
import io.holdfast.marketdata.sbe.SnapshotStartedEncoder;
import io.holdfast.marketdata.sbe.TradeCancelledEncoder;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.marketdata.wire.FeedPosition;
import org.agrona.concurrent.UnsafeBuffer;

/** Encodes messages for a consumer. It holds back the latest one, until it knows whether that ends its batch. */
final class FeedEncoder {
    private final FeedMessageConsumer consumer;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FeedMessages.MAX_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final OrderAddedEncoder added = new OrderAddedEncoder();
    private final OrderReducedEncoder reduced = new OrderReducedEncoder();
    private final OrderExecutedEncoder executed = new OrderExecutedEncoder();
    private final OrderRemovedEncoder removed = new OrderRemovedEncoder();
    private long timestampNs;
    private int heldLength;

    FeedEncoder(FeedMessageConsumer consumer) {
        this.consumer = consumer;
    }

    /** Sets the time of the next batches. */
    void setTimestampNs(long newTimestampNs) {
        timestampNs = newTimestampNs;
    }

    boolean isInBatch() {
        return heldLength != 0;
    }

    void endBatch() {
        releaseMessage(/* isEndOfBatch= */ true);
    }

    void abortBatch() {
        heldLength = 0;
    }

    void encodeDayStarted(int day) {
        heldLength = new DayStartedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .day(day)
                .limit();
    }

    void encodeDayEnded(int day) {
        heldLength = new DayEndedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .day(day)
                .limit();
    }

    void encodeDefinition(ListedInstrument instrument) {
        byte[] tickTable = instrument.tickTable().encodeBytes();
        heldLength = new InstrumentDefinedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(instrument.id())
                .tickSize(instrument.tickSize())
                .lotSize(instrument.lotSize())
                .isin(instrument.identifiers().isin())
                .currency(instrument.identifiers().currency())
                .mic(instrument.identifiers().mic())
                .symbol(instrument.symbol())
                .putTickTable(tickTable, 0, tickTable.length)
                .limit();
    }

    void encodePhase(ListedInstrument instrument) {
        heldLength = new PhaseChangedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(instrument.id())
                .phase(instrument.phase())
                .limit();
    }

    void encodeAdded(OrderRecords records, int slot) {
        heldLength = added.wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(getInstrumentId(records, slot))
                .side(getSide(records, slot))
                .orderId(records.getLong(slot, ORDER_ID))
                .price(records.getLong(slot, PRICE))
                .quantity(records.getInt(slot, QUANTITY))
                .limit();
    }

    /** The record already has the remaining quantity. */
    void encodeReduced(OrderRecords records, int slot, int quantity) {
        heldLength = reduced.wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(getInstrumentId(records, slot))
                .side(getSide(records, slot))
                .orderId(records.getLong(slot, ORDER_ID))
                .price(records.getLong(slot, PRICE))
                .quantity(quantity)
                .remainingQuantity(records.getInt(slot, QUANTITY))
                .limit();
    }

    /** The record already has the remaining quantity. */
    void encodeExecuted(OrderRecords records, int slot, int quantity, long tradeId, long tradePrice) {
        heldLength = executed.wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(getInstrumentId(records, slot))
                .side(getSide(records, slot))
                .orderId(records.getLong(slot, ORDER_ID))
                .price(records.getLong(slot, PRICE))
                .quantity(quantity)
                .remainingQuantity(records.getInt(slot, QUANTITY))
                .tradeId(tradeId)
                .tradePrice(tradePrice)
                .limit();
    }

    void encodeTradeCancelled(int instrumentId, long tradeId, long tradePrice, int quantity) {
        heldLength = new TradeCancelledEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(instrumentId)
                .tradeId(tradeId)
                .tradePrice(tradePrice)
                .quantity(quantity)
                .limit();
    }

    void encodeHiddenTrade(int instrumentId, long tradeId, long tradePrice, int quantity) {
        heldLength = new HiddenTradeExecutedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(instrumentId)
                .tradeId(tradeId)
                .tradePrice(tradePrice)
                .quantity(quantity)
                .limit();
    }

    void encodeIndication(int instrumentId, long price, long volume) {
        heldLength = new AuctionIndicatedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(instrumentId)
                .price(price)
                .volume(volume)
                .limit();
    }

    void encodeRemoved(OrderRecords records, int slot) {
        heldLength = removed.wrapAndApplyHeader(claimBuffer(), 0, header)
                .instrumentId(getInstrumentId(records, slot))
                .side(getSide(records, slot))
                .orderId(records.getLong(slot, ORDER_ID))
                .price(records.getLong(slot, PRICE))
                .quantity(records.getInt(slot, QUANTITY))
                .limit();
    }

    void encodeSnapshotStarted(FeedPosition position, int day, int orderCount) {
        heldLength = new SnapshotStartedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .session(position.session())
                .nextSequenceNumber(position.sequenceNumber())
                .day(day)
                .orderCount(orderCount)
                .limit();
    }

    void encodeSnapshotEnded() {
        heldLength = new SnapshotEndedEncoder()
                .wrapAndApplyHeader(claimBuffer(), 0, header)
                .limit();
    }

    private UnsafeBuffer claimBuffer() {
        releaseMessage(/* isEndOfBatch= */ false);
        return buffer;
    }

    private void releaseMessage(boolean isEndOfBatch) {
        if (heldLength != 0) {
            FeedMessages.setCommonFields(buffer, 0, timestampNs, isEndOfBatch);
            consumer.onMessage(buffer, heldLength);
            heldLength = 0;
        }
    }

    private static int getInstrumentId(OrderRecords records, int slot) {
        return Scopes.getInstrumentId(records.getInt(slot, SCOPE));
    }

    private static Side getSide(OrderRecords records, int slot) {
        return Scopes.isBuy(records.getInt(slot, SCOPE)) ? Side.BUY : Side.SELL;
    }
}
