package io.holdfast.marketdata.builder;

import io.holdfast.protocol.InstrumentIdentifiers;
import io.holdfast.protocol.TickTable;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** One call of a {@link io.holdfast.protocol.BookListener}, on its way between two event loops. Each type uses some of the fields. */
final class BookEvent {
    static final int MAX_LENGTH = 640;

    static final byte BOOKS_DISCARDED = 1;
    static final byte SESSION_STARTED = 2;
    static final byte SESSION_RESTORED = 3;
    static final byte ENTRY_STARTED = 4;
    static final byte INSTRUMENT_DEFINED = 5;
    static final byte PHASE_CHANGED = 6;
    static final byte ORDER_ADDED = 7;
    static final byte ORDER_REDUCED = 8;
    static final byte ORDER_EXECUTED = 9;
    static final byte ORDER_REMOVED = 10;
    static final byte ORDERS_CANCELLED = 11;
    static final byte DAY_ORDERS_EXPIRED = 12;
    static final byte DAY_CLOSED = 13;
    static final byte BATCH_ENDED = 14;

    static final byte HIDDEN_TRADE = 30;
    static final byte AUCTION_INDICATED = 31;

    /** No call of the listener, and not the same on every replica. */
    static final byte CURRENT_AS_OF = 15;

    static final byte TRADE_CANCELLED = 20;
    static final byte EXPIRE_DATE_SET = 21;

    private static final int ID_OFFSET = 0;
    private static final int PRICE_OFFSET = 8;
    private static final int VALUE_OFFSET = 16;
    private static final int INSTRUMENT_ID_OFFSET = 24;
    private static final int SESSION_ID_OFFSET = 28;
    private static final int QUANTITY_OFFSET = 32;
    private static final int TYPE_OFFSET = 36;
    private static final int IS_BUY_OFFSET = 37;
    private static final int IS_GOOD_TILL_CANCEL_OFFSET = 38;
    private static final int IDENTIFIERS_OFFSET = 40;
    private static final int TICK_TABLE_OFFSET = IDENTIFIERS_OFFSET + InstrumentIdentifiers.ENCODED_LENGTH;

    byte type;

    /** An OrderID, or the ID of a feed session. */
    long id;

    /** A price or a tick size. */
    long price;

    /** The type's remaining argument: a trade ID, volume, lot size, market status, day, time or message count. */
    long value;

    int instrumentId;
    int sessionId;
    int quantity;
    boolean isBuy;
    boolean isGoodTillCancel;
    String symbol = "";
    InstrumentIdentifiers identifiers = InstrumentIdentifiers.NONE;
    TickTable tickTable = TickTable.NONE;

    /** Returns the length. */
    int encodeEvent(MutableDirectBuffer buffer) {
        buffer.putLong(ID_OFFSET, id);
        buffer.putLong(PRICE_OFFSET, price);
        buffer.putLong(VALUE_OFFSET, value);
        buffer.putInt(INSTRUMENT_ID_OFFSET, instrumentId);
        buffer.putInt(SESSION_ID_OFFSET, sessionId);
        buffer.putInt(QUANTITY_OFFSET, quantity);
        buffer.putByte(TYPE_OFFSET, type);
        buffer.putByte(IS_BUY_OFFSET, (byte) (isBuy ? 1 : 0));
        buffer.putByte(IS_GOOD_TILL_CANCEL_OFFSET, (byte) (isGoodTillCancel ? 1 : 0));
        if (type != INSTRUMENT_DEFINED) {
            return IDENTIFIERS_OFFSET;
        }
        buffer.putBytes(IDENTIFIERS_OFFSET, identifiers.encodeBytes());
        byte[] tickBytes = tickTable.encodeBytes();
        buffer.putInt(TICK_TABLE_OFFSET, tickBytes.length);
        buffer.putBytes(TICK_TABLE_OFFSET + Integer.BYTES, tickBytes);
        int symbolOffset = TICK_TABLE_OFFSET + Integer.BYTES + tickBytes.length;
        return symbolOffset + buffer.putStringUtf8(symbolOffset, symbol);
    }

    void decodeEvent(DirectBuffer buffer, int offset) {
        id = buffer.getLong(offset + ID_OFFSET);
        price = buffer.getLong(offset + PRICE_OFFSET);
        value = buffer.getLong(offset + VALUE_OFFSET);
        instrumentId = buffer.getInt(offset + INSTRUMENT_ID_OFFSET);
        sessionId = buffer.getInt(offset + SESSION_ID_OFFSET);
        quantity = buffer.getInt(offset + QUANTITY_OFFSET);
        type = buffer.getByte(offset + TYPE_OFFSET);
        isBuy = buffer.getByte(offset + IS_BUY_OFFSET) != 0;
        isGoodTillCancel = buffer.getByte(offset + IS_GOOD_TILL_CANCEL_OFFSET) != 0;
        if (type == INSTRUMENT_DEFINED) {
            byte[] identifierBytes = new byte[InstrumentIdentifiers.ENCODED_LENGTH];
            buffer.getBytes(offset + IDENTIFIERS_OFFSET, identifierBytes);
            identifiers = InstrumentIdentifiers.decodeBytes(identifierBytes);
            byte[] tickBytes = new byte[buffer.getInt(offset + TICK_TABLE_OFFSET)];
            buffer.getBytes(offset + TICK_TABLE_OFFSET + Integer.BYTES, tickBytes);
            tickTable = TickTable.decodeBytes(tickBytes);
            symbol = buffer.getStringUtf8(offset + TICK_TABLE_OFFSET + Integer.BYTES + tickBytes.length);
        }
    }
}
