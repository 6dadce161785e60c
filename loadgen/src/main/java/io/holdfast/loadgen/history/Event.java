package io.holdfast.loadgen.history;

import org.agrona.concurrent.UnsafeBuffer;

/**
 * Flyweight over one fixed-size event of a {@link SessionHistory}. The number in a ClOrdID is the index of the request
 * that introduced it, so a report leads to its request without a lookup table.
 */
@SuppressWarnings("EnumOrdinal") // The file version covers the order of the enum constants.
public final class Event {
    public static final int LENGTH = 80;

    /** A ClOrdID that this run did not issue. */
    public static final int FOREIGN_ID = -1;

    public static final int NO_SYMBOL = -1;

    /** An instrument's index has 16 bits, whose highest value is {@link #NO_SYMBOL}. */
    public static final int MAX_SYMBOL_COUNT = Character.MAX_VALUE;

    /** PossDupFlag(43) on a received message. On a request: it was resent with that flag. */
    public static final int POSS_DUP = 1;

    public static final int POSS_RESEND = 1 << 1;

    /** ResetSeqNumFlag(141) on a Logon. */
    public static final int RESET = 1 << 2;

    /** The broker skipped this request in a resend, so the venue may never have seen it. */
    public static final int GAP_FILLED = 1 << 3;

    /** The broker knows that this ClOrdID no longer names an open order. */
    public static final int CLOSED = 1 << 4;

    /** The Text(58) of a received message is longer than {@link Codes#MAX_TEXT_LENGTH}. */
    public static final int LONG_TEXT = 1 << 5;

    /** A cancel or replace that is sent with OrderID(37) in place of its OrigClOrdID(41). */
    public static final int BY_ORDER_ID = 1 << 6;

    /** A received Logout whose Text(58) announces a drain or a move. */
    public static final int MOVE_LOGOUT = 1 << 7;

    /** LastLiquidityInd(851) of a fill is 1, or 2. An auction's fill has neither. The bits are those of two requests' flags. */
    public static final int ADDED_LIQUIDITY = GAP_FILLED;

    public static final int REMOVED_LIQUIDITY = BY_ORDER_ID;

    private static final EventType[] TYPES = EventType.values();
    private static final Outcome[] OUTCOMES = Outcome.values();

    private static final int TYPE = 12;
    private static final int FLAGS = 13;
    private static final int TIME = 0;
    private static final int SEQ_NUM = 8;
    private static final int EXEC_TYPE = 14;
    private static final int ORD_STATUS = 15;
    private static final int CL_ORD_ID = 16;
    private static final int ORIG_CL_ORD_ID = 20;
    private static final int SYMBOL = 24;
    private static final int SIDE = 26;
    private static final int CODE = 27;
    private static final int ORDER_QUANTITY = 28;
    private static final int PRICE = 32;
    private static final int LINK = 36;
    private static final int EXEC_ID = 40;
    private static final int TRADE_ID = 48;
    private static final int ORDER_ID = 56;
    private static final int BODY_HASH = 60;
    private static final int CUMULATIVE_QUANTITY = 64;
    private static final int LEAVES_QUANTITY = 68;
    private static final int LAST_QUANTITY = 72;
    private static final int AVERAGE_PRICE = 76;

    private static final int TRANSACT_TIME = TRADE_ID;

    /** A fill has space only for the low 32 bits of its TransactTime in milliseconds. */
    private static final int FILL_TIME = ORIG_CL_ORD_ID;

    private static final long MILLISECOND_NS = 1_000_000;

    // Requests and session messages reuse the space of fields that only reports have.
    private static final int OUTCOME = CODE;
    private static final int ORD_TYPE = EXEC_TYPE;
    private static final int TIME_IN_FORCE = ORD_STATUS;
    private static final int WRITTEN_TIME = EXEC_ID;
    private static final int ANSWERED_TIME = TRADE_ID;
    private static final int REQUEST_ORDER_ID = CUMULATIVE_QUANTITY;
    private static final int REQUEST_FIELD_SET = LAST_QUANTITY;
    private static final int MAX_FLOOR = ORDER_ID;
    private static final int MIN_QUANTITY = BODY_HASH;
    private static final int IS_POST_ONLY = REQUEST_FIELD_SET + 1;
    private static final int EXPIRE_DATE = AVERAGE_PRICE;
    private static final int RANGE_BEGIN = CL_ORD_ID;
    private static final int RANGE_END = ORIG_CL_ORD_ID;

    private UnsafeBuffer buffer = new UnsafeBuffer();
    private int offset;
    private int index;

    Event wrap(UnsafeBuffer buffer, int offset, int index) {
        this.buffer = buffer;
        this.offset = offset;
        this.index = index;
        return this;
    }

    public int getIndex() {
        return index;
    }

    public EventType getType() {
        return TYPES[buffer.getByte(offset + TYPE)];
    }

    void setType(EventType type) {
        buffer.putByte(offset + TYPE, (byte) type.ordinal());
    }

    public Outcome getOutcome() {
        return OUTCOMES[buffer.getByte(offset + OUTCOME)];
    }

    public void setOutcome(Outcome outcome) {
        buffer.putByte(offset + OUTCOME, (byte) outcome.ordinal());
    }

    public DisconnectReason getDisconnectReason() {
        return DisconnectReason.values()[getCode()];
    }

    public void setDisconnectReason(DisconnectReason reason) {
        setCode((byte) reason.ordinal());
    }

    public boolean hasFlag(int flag) {
        return (buffer.getByte(offset + FLAGS) & flag) != 0;
    }

    public void addFlag(int flag) {
        buffer.putByte(offset + FLAGS, (byte) (buffer.getByte(offset + FLAGS) | flag));
    }

    /** Returns whether this request has the ClOrdID of an earlier one as its own. */
    public boolean reusesClOrdId() {
        return getType() != EventType.STATUS && getClOrdId() != index;
    }

    /** Meaningless for a venue that sends no LastLiquidityInd(851) at all. */
    public boolean isAuctionFill() {
        return getExecType() == Codes.TRADE && !hasFlag(ADDED_LIQUIDITY | REMOVED_LIQUIDITY);
    }

    public boolean isPendingNotice() {
        return getType() == EventType.EXECUTION_REPORT && Codes.isPending(getExecType());
    }

    /** Returns how this received application message ends the request at {@link #getLink}. */
    public Outcome getReportedOutcome() {
        return switch (getType()) {
            case BUSINESS_REJECT -> Outcome.BUSINESS_REJECTED;
            case CANCEL_REJECT -> Outcome.REJECTED;
            case MASS_CANCEL_REPORT -> getCode() == Codes.MASS_CANCEL_REJECTED ? Outcome.REJECTED : Outcome.ACCEPTED;
            default -> {
                if (isPendingNotice()) {
                    yield Outcome.UNANSWERED;
                }
                yield getExecType() == Codes.REJECTED ? Outcome.REJECTED : Outcome.ACCEPTED;
            }
        };
    }

    /** Returns the intended send time of a sent message, else the time of arrival. */
    public long getTimeNs() {
        return buffer.getLong(offset + TIME);
    }

    public void setTimeNs(long value) {
        buffer.putLong(offset + TIME, value);
    }

    public int getSeqNum() {
        return buffer.getInt(offset + SEQ_NUM);
    }

    public void setSeqNum(int value) {
        buffer.putInt(offset + SEQ_NUM, value);
    }

    public byte getExecType() {
        return buffer.getByte(offset + EXEC_TYPE);
    }

    public void setExecType(byte value) {
        buffer.putByte(offset + EXEC_TYPE, value);
    }

    public byte getOrdStatus() {
        return buffer.getByte(offset + ORD_STATUS);
    }

    public void setOrdStatus(byte value) {
        buffer.putByte(offset + ORD_STATUS, value);
    }

    /** Returns the index of the request that introduced the ClOrdID, 0 if absent, or {@link #FOREIGN_ID}. */
    public int getClOrdId() {
        return buffer.getInt(offset + CL_ORD_ID);
    }

    public void setClOrdId(int value) {
        buffer.putInt(offset + CL_ORD_ID, value);
    }

    public int getOrigClOrdId() {
        return buffer.getInt(offset + ORIG_CL_ORD_ID);
    }

    public void setOrigClOrdId(int value) {
        buffer.putInt(offset + ORIG_CL_ORD_ID, value);
    }

    /** Returns the index of the instrument, or {@link #NO_SYMBOL}. */
    public int getSymbol() {
        int symbol = buffer.getChar(offset + SYMBOL);
        return symbol == MAX_SYMBOL_COUNT ? NO_SYMBOL : symbol;
    }

    public void setSymbol(int value) {
        buffer.putChar(offset + SYMBOL, (char) value);
    }

    public byte getSide() {
        return buffer.getByte(offset + SIDE);
    }

    public void setSide(byte value) {
        buffer.putByte(offset + SIDE, value);
    }

    /** Returns the reject reason or MassCancelResponse of a report; see {@link EventType} for other events. */
    public byte getCode() {
        return buffer.getByte(offset + CODE);
    }

    public void setCode(byte value) {
        buffer.putByte(offset + CODE, value);
    }

    public int getOrderQuantity() {
        return buffer.getInt(offset + ORDER_QUANTITY);
    }

    public void setOrderQuantity(int value) {
        buffer.putInt(offset + ORDER_QUANTITY, value);
    }

    /** Returns the limit price of a request, or the LastPx of a fill. */
    public int getPriceTicks() {
        return buffer.getInt(offset + PRICE);
    }

    public void setPriceTicks(int value) {
        buffer.putInt(offset + PRICE, value);
    }

    /** Returns the request that a received message responds to, or that reuses the ClOrdID of a request; 0 if none. */
    public int getLink() {
        return buffer.getInt(offset + LINK);
    }

    public void setLink(int value) {
        buffer.putInt(offset + LINK, value);
    }

    public long getExecId() {
        return buffer.getLong(offset + EXEC_ID);
    }

    public void setExecId(long value) {
        buffer.putLong(offset + EXEC_ID, value);
    }

    public long getTradeId() {
        return buffer.getLong(offset + TRADE_ID);
    }

    public void setTradeId(long value) {
        buffer.putLong(offset + TRADE_ID, value);
    }

    /** Returns the TransactTime(60) of an ExecutionReport that is not a fill. */
    public long getTransactEpochNs() {
        return buffer.getLong(offset + TRANSACT_TIME);
    }

    public void setTransactEpochNs(long value) {
        buffer.putLong(offset + TRANSACT_TIME, value);
    }

    /** Returns the TransactTime(60) of a fill, which must be within 24 days of {@code referenceEpochNs}. */
    public long getFillEpochNs(long referenceEpochNs) {
        long referenceMs = referenceEpochNs / MILLISECOND_NS;
        int differenceMs = buffer.getInt(offset + FILL_TIME) - (int) referenceMs;
        return (referenceMs + differenceMs) * MILLISECOND_NS;
    }

    public void setFillEpochNs(long value) {
        buffer.putInt(offset + FILL_TIME, (int) (value / MILLISECOND_NS));
    }

    public int getOrderIdHash() {
        return buffer.getInt(offset + ORDER_ID);
    }

    public void setOrderIdHash(int value) {
        buffer.putInt(offset + ORDER_ID, value);
    }

    /** Returns a hash of the body without the value of OrdStatus(39). */
    public int getBodyHash() {
        return buffer.getInt(offset + BODY_HASH);
    }

    public void setBodyHash(int value) {
        buffer.putInt(offset + BODY_HASH, value);
    }

    public int getCumulativeQuantity() {
        return buffer.getInt(offset + CUMULATIVE_QUANTITY);
    }

    public void setCumulativeQuantity(int value) {
        buffer.putInt(offset + CUMULATIVE_QUANTITY, value);
    }

    public int getLeavesQuantity() {
        return buffer.getInt(offset + LEAVES_QUANTITY);
    }

    public void setLeavesQuantity(int value) {
        buffer.putInt(offset + LEAVES_QUANTITY, value);
    }

    public int getLastQuantity() {
        return buffer.getInt(offset + LAST_QUANTITY);
    }

    public void setLastQuantity(int value) {
        buffer.putInt(offset + LAST_QUANTITY, value);
    }

    public int getAveragePriceCentiticks() {
        return buffer.getInt(offset + AVERAGE_PRICE);
    }

    public void setAveragePriceCentiticks(int value) {
        buffer.putInt(offset + AVERAGE_PRICE, value);
    }

    public byte getOrdType() {
        return buffer.getByte(offset + ORD_TYPE);
    }

    public void setOrdType(byte value) {
        buffer.putByte(offset + ORD_TYPE, value);
    }

    public byte getTimeInForce() {
        return buffer.getByte(offset + TIME_IN_FORCE);
    }

    public void setTimeInForce(byte value) {
        buffer.putByte(offset + TIME_IN_FORCE, value);
    }

    /** Of a new order, or 0. */
    public int getMaxFloor() {
        return buffer.getInt(offset + MAX_FLOOR);
    }

    public void setMaxFloor(int value) {
        buffer.putInt(offset + MAX_FLOOR, value);
    }

    /** Of a new order, or 0. */
    public int getMinQuantity() {
        return buffer.getInt(offset + MIN_QUANTITY);
    }

    public void setMinQuantity(int value) {
        buffer.putInt(offset + MIN_QUANTITY, value);
    }

    /** Of a new order as YYYYMMDD, or 0. */
    public int getExpireDate() {
        return buffer.getInt(offset + EXPIRE_DATE);
    }

    public void setExpireDate(int value) {
        buffer.putInt(offset + EXPIRE_DATE, value);
    }

    public boolean isPostOnly() {
        return buffer.getByte(offset + IS_POST_ONLY) != 0;
    }

    public void setPostOnly() {
        buffer.putByte(offset + IS_POST_ONLY, (byte) 1);
    }

    /** Returns the OrderID that a request names or that its acceptance showed, or 0 if that was not recorded. */
    public long getRequestOrderId() {
        return buffer.getLong(offset + REQUEST_ORDER_ID);
    }

    public void setRequestOrderId(long value) {
        buffer.putLong(offset + REQUEST_ORDER_ID, value);
    }

    /** Returns the number of the regulatory fields of a request, or of an ExecutionReport that is no reject; 0 for none. */
    public byte getFieldSet() {
        return buffer.getByte(offset + (getType().isRequest() ? REQUEST_FIELD_SET : CODE));
    }

    public void setFieldSet(byte value) {
        buffer.putByte(offset + (getType().isRequest() ? REQUEST_FIELD_SET : CODE), value);
    }

    /** Returns when a request was first handed to a socket, or 0. */
    public long getWrittenNs() {
        return buffer.getLong(offset + WRITTEN_TIME);
    }

    public void setWrittenNs(long value) {
        buffer.putLong(offset + WRITTEN_TIME, value);
    }

    /** Returns when the outcome of a request arrived. */
    public long getAnsweredNs() {
        return buffer.getLong(offset + ANSWERED_TIME);
    }

    public void setAnsweredNs(long value) {
        buffer.putLong(offset + ANSWERED_TIME, value);
    }

    /** Returns BeginSeqNo(7), or the NextExpectedMsgSeqNum(789) of a Logon. */
    public int getRangeBegin() {
        return buffer.getInt(offset + RANGE_BEGIN);
    }

    public void setRangeBegin(int value) {
        buffer.putInt(offset + RANGE_BEGIN, value);
    }

    /** Returns EndSeqNo(16), or the NewSeqNo(36) of a gap fill. */
    public int getRangeEnd() {
        return buffer.getInt(offset + RANGE_END);
    }

    public void setRangeEnd(int value) {
        buffer.putInt(offset + RANGE_END, value);
    }

    @Override
    public String toString() {
        String common = "#%d %s 34=%d".formatted(index, getType(), getSeqNum());
        if (getType().isRequest()) {
            return common + " 11=#%d 41=#%d 38=%d".formatted(getClOrdId(), getOrigClOrdId(), getOrderQuantity());
        }
        if (getType() == EventType.CANCEL_REJECT) {
            return common
                    + " 11=#%d 41=#%d 39=%c 102=%d"
                            .formatted(getClOrdId(), getOrigClOrdId(), (char) getOrdStatus(), getCode());
        }
        if (getType() != EventType.EXECUTION_REPORT) {
            return common;
        }
        return common
                + " 11=#%d 17=%d 150=%c 39=%c 38=%d 14=%d 151=%d"
                        .formatted(
                                getClOrdId(),
                                getExecId(),
                                (char) getExecType(),
                                (char) getOrdStatus(),
                                getOrderQuantity(),
                                getCumulativeQuantity(),
                                getLeavesQuantity());
    }
}
