package io.holdfast.loadgen.flood;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.Messages;

/** The messages of a flood. Resting orders sell, and every buy order crosses all of them and exceeds their quantity. */
enum Request {
    RESTING_SELL(MsgTypes.NEW_ORDER_SINGLE),
    /** Fills the gap that the Logon before it has left. */
    RESENT_SELL(MsgTypes.NEW_ORDER_SINGLE),
    /** Has the ClOrdID of one of the session's first orders, as many as its step has requests, in a scattered order. */
    DUPLICATE_BUY(MsgTypes.NEW_ORDER_SINGLE),
    FOK_BUY(MsgTypes.NEW_ORDER_SINGLE),
    IOC_BUY(MsgTypes.NEW_ORDER_SINGLE),
    /** Names the request that precedes it by the length of its step. */
    CANCEL(MsgTypes.ORDER_CANCEL_REQUEST),
    // These two name the session's first order.
    REPLACE(MsgTypes.ORDER_CANCEL_REPLACE_REQUEST),
    STATUS(MsgTypes.ORDER_STATUS_REQUEST),
    RESEND_REQUEST(MsgTypes.RESEND_REQUEST),
    MASS_CANCEL(MsgTypes.ORDER_MASS_CANCEL_REQUEST),
    MASS_STATUS(MsgTypes.ORDER_MASS_STATUS_REQUEST),
    TEST_REQUEST(MsgTypes.TEST_REQUEST),
    LOGOUT(MsgTypes.LOGOUT);

    static final int BUY_QUANTITY = 1_000_000;
    static final int RESEND_LENGTH = 250;

    private static final String LONG_SUB_ID = "S".repeat(200);
    private static final int LEVEL_COUNT = 100_000;
    private static final int ORDERS_PER_LEVEL = 5;
    private static final long SCATTER_PRIME = 2_654_435_761L;
    private static final char BUY = '1';
    private static final char SELL = '2';
    private static final char LIMIT = '2';
    private static final char GOOD_TILL_CANCEL = '1';
    private static final char IMMEDIATE_OR_CANCEL = '3';
    private static final char FILL_OR_KILL = '4';
    private static final char ALL_ORDERS = '7';

    final int msgType;

    Request(int msgType) {
        this.msgType = msgType;
    }

    /** Writes the body. {@code requestId} is unique in the session. */
    void writeBody(FixWriter writer, long requestId, long stepLength, String symbol, long epochNs) {
        switch (this) {
            case RESTING_SELL, RESENT_SELL -> {
                if (this == RESENT_SELL) {
                    writer.putFlag(Tags.POSS_DUP_FLAG, true);
                    writer.putTimestamp(Tags.ORIG_SENDING_TIME, epochNs);
                }
                writeOrderIdentity(writer, requestId, symbol, SELL, epochNs);
                writeOrderTerms(writer, 1, 1 + requestId / ORDERS_PER_LEVEL % LEVEL_COUNT, GOOD_TILL_CANCEL);
            }
            case FOK_BUY, IOC_BUY -> {
                writeOrderIdentity(writer, requestId, symbol, BUY, epochNs);
                writeOrderTerms(
                        writer, BUY_QUANTITY, LEVEL_COUNT, this == FOK_BUY ? FILL_OR_KILL : IMMEDIATE_OR_CANCEL);
            }
            case DUPLICATE_BUY ->
                IOC_BUY.writeBody(writer, 1 + requestId * SCATTER_PRIME % stepLength, stepLength, symbol, epochNs);
            case CANCEL -> {
                writeOrderIdentity(writer, requestId, symbol, SELL, epochNs);
                writer.putLong(Tags.ORIG_CL_ORD_ID, Math.max(0, requestId - stepLength));
            }
            case REPLACE -> {
                writeOrderIdentity(writer, requestId, symbol, SELL, epochNs);
                writer.putLong(Tags.ORIG_CL_ORD_ID, 1);
                writeOrderTerms(writer, 1, 1 + requestId % 2, GOOD_TILL_CANCEL);
            }
            case STATUS -> {
                writer.putText(Tags.SENDER_SUB_ID, LONG_SUB_ID);
                writer.putLong(Tags.CL_ORD_ID, 1);
                writer.putText(Tags.SYMBOL, symbol);
                writer.putChar(Tags.SIDE, SELL);
            }
            case RESEND_REQUEST -> {
                writer.putLong(Tags.BEGIN_SEQ_NO, 1);
                writer.putLong(Tags.END_SEQ_NO, RESEND_LENGTH);
            }
            case MASS_CANCEL -> {
                writer.putLong(Tags.CL_ORD_ID, requestId);
                writer.putChar(Tags.MASS_CANCEL_REQUEST_TYPE, ALL_ORDERS);
                writer.putTimestamp(Tags.TRANSACT_TIME, epochNs);
            }
            case MASS_STATUS -> {
                writer.putLong(Tags.MASS_STATUS_REQ_ID, requestId);
                writer.putChar(Tags.MASS_STATUS_REQ_TYPE, ALL_ORDERS);
            }
            case TEST_REQUEST -> writer.putLong(Tags.TEST_REQ_ID, requestId);
            case LOGOUT -> {}
        }
    }

    private static void writeOrderIdentity(FixWriter writer, long clOrdId, String symbol, char side, long epochNs) {
        writer.putLong(Tags.CL_ORD_ID, clOrdId);
        writer.putText(Tags.SYMBOL, symbol);
        writer.putChar(Tags.SIDE, side);
        writer.putTimestamp(Tags.TRANSACT_TIME, epochNs);
    }

    private static void writeOrderTerms(FixWriter writer, int quantity, long wholePrice, char timeInForce) {
        writer.putLong(Tags.ORDER_QTY, quantity);
        writer.putChar(Tags.ORD_TYPE, LIMIT);
        writer.putPrice(Tags.PRICE, wholePrice * Messages.PRICE_SCALE);
        writer.putChar(Tags.TIME_IN_FORCE, timeInForce);
    }
}
