package io.holdfast.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.MutableDirectBuffer;

/** The layout of a Report's {@code tradeFields} field. Its offsets count from the field's length byte. */
public final class TradeFields {
    /** ExecType(150) of a fill, and of its cancel. */
    public static final byte EXEC_TYPE_TRADE = 'F';

    public static final byte EXEC_TYPE_TRADE_CANCEL = 'H';

    // The values of LastLiquidityInd(851). A trade cancel has none, nor has a fill from before cluster version 5.
    public static final byte NO_LIQUIDITY = 0;
    public static final byte ADDED_LIQUIDITY = 1;
    public static final byte REMOVED_LIQUIDITY = 2;
    public static final byte AUCTION = 4;

    public static final int NO_TRADE_DATE = -1;

    private static final int LIQUIDITY_OFFSET = 1;

    /** A uint16 of days since 1970. */
    private static final int TRADE_DATE_OFFSET = 2;

    /** Only a trade cancel has it. */
    private static final int EXEC_REF_ID_OFFSET = 4;

    // Only the buyer's fill has these: what the trade has replaced as its instrument's last trade and reference price.
    private static final int PREVIOUS_TRADE_ID_OFFSET = 4;
    private static final int PREVIOUS_PRICE_OFFSET = 12;

    private TradeFields() {}

    public static boolean isTradeReport(byte execType) {
        return execType == EXEC_TYPE_TRADE || execType == EXEC_TYPE_TRADE_CANCEL;
    }

    /** Returns the offset after the field. {@code execRefId} is 0 for a fill. */
    public static int encodeField(
            MutableDirectBuffer buffer, int offset, byte liquidity, int tradeEpochDay, long execRefId) {
        int size = EXEC_REF_ID_OFFSET + (execRefId == 0 ? 0 : Long.BYTES);
        buffer.putByte(offset, (byte) (size - 1));
        buffer.putByte(offset + LIQUIDITY_OFFSET, liquidity);
        buffer.putChar(offset + TRADE_DATE_OFFSET, (char) tradeEpochDay, LITTLE_ENDIAN);
        if (execRefId != 0) {
            buffer.putLong(offset + EXEC_REF_ID_OFFSET, execRefId, LITTLE_ENDIAN);
        }
        return offset + size;
    }

    /** Extends the field of a buyer's fill, and returns the offset after it. */
    public static int appendPreviousTrade(MutableDirectBuffer buffer, int offset, long tradeId, long referencePrice) {
        int size = PREVIOUS_PRICE_OFFSET + Long.BYTES;
        buffer.putByte(offset, (byte) (size - 1));
        buffer.putLong(offset + PREVIOUS_TRADE_ID_OFFSET, tradeId, LITTLE_ENDIAN);
        buffer.putLong(offset + PREVIOUS_PRICE_OFFSET, referencePrice, LITTLE_ENDIAN);
        return offset + size;
    }

    /** Like the other getters, it takes any report, and keeps the decoder's position. */
    public static byte getLiquidity(ReportDecoder report) {
        return hasField(report) ? report.buffer().getByte(findField(report) + LIQUIDITY_OFFSET) : NO_LIQUIDITY;
    }

    public static int getTradeEpochDay(ReportDecoder report) {
        return hasField(report)
                ? report.buffer().getChar(findField(report) + TRADE_DATE_OFFSET, LITTLE_ENDIAN)
                : NO_TRADE_DATE;
    }

    /** Returns the ExecID of the fill that {@code report} cancels, or 0. */
    public static long getExecRefId(ReportDecoder report) {
        return report.execType() == EXEC_TYPE_TRADE_CANCEL
                ? report.buffer().getLong(findField(report) + EXEC_REF_ID_OFFSET, LITTLE_ENDIAN)
                : 0;
    }

    /** Returns 0 if no trade had set the reference price before that of {@code buyFill}. */
    public static long getPreviousTradeId(ReportDecoder buyFill) {
        return getLongOrZero(buyFill, PREVIOUS_TRADE_ID_OFFSET);
    }

    /** Returns the reference price before the trade of {@code buyFill}, or 0. */
    public static long getPreviousPrice(ReportDecoder buyFill) {
        return getLongOrZero(buyFill, PREVIOUS_PRICE_OFFSET);
    }

    private static long getLongOrZero(ReportDecoder report, int offset) {
        return hasField(report) && report.buffer().getByte(findField(report)) >= offset
                ? report.buffer().getLong(findField(report) + offset, LITTLE_ENDIAN)
                : 0;
    }

    private static boolean hasField(ReportDecoder report) {
        return isTradeReport(report.execType())
                && report.actingVersion() >= ReportDecoder.tradeFieldsSinceVersion()
                && report.buffer().getByte(findField(report)) != 0;
    }

    private static int findField(ReportDecoder report) {
        int limit = report.limit();
        report.sbeRewind();
        report.skipClOrdId();
        report.skipOrigClOrdId();
        report.skipSymbol();
        report.skipAccount();
        report.skipAttributes();
        int offset = report.limit();
        report.limit(limit);
        return offset;
    }
}
