package io.holdfast.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.ReportDecoder;
import org.agrona.MutableDirectBuffer;

/** The layout of a Report's {@code tradeFields} field. Its offsets count from the field's length byte. */
public final class TradeFields {
    /** ExecType(150) of a fill, and of its cancel. */
    public static final byte EXEC_TYPE_TRADE = 'F';

    public static final byte EXEC_TYPE_TRADE_CANCEL = 'H';

    /** Only a trade cancel has it. */
    private static final int EXEC_REF_ID_OFFSET = 1;

    private static final int CANCEL_FIELD_SIZE = EXEC_REF_ID_OFFSET + Long.BYTES;

    private TradeFields() {}

    public static boolean isTradeReport(byte execType) {
        return execType == EXEC_TYPE_TRADE || execType == EXEC_TYPE_TRADE_CANCEL;
    }

    /** Returns the offset after the field. */
    public static int encodeCancelField(MutableDirectBuffer buffer, int offset, long execRefId) {
        buffer.putByte(offset, (byte) (CANCEL_FIELD_SIZE - 1));
        buffer.putLong(offset + EXEC_REF_ID_OFFSET, execRefId, LITTLE_ENDIAN);
        return offset + CANCEL_FIELD_SIZE;
    }

    /** Returns the ExecID of the fill that {@code report} cancels, or 0. No getter changes the decoder's position. */
    public static long getExecRefId(ReportDecoder report) {
        return report.execType() == EXEC_TYPE_TRADE_CANCEL
                ? report.buffer().getLong(findField(report) + EXEC_REF_ID_OFFSET, LITTLE_ENDIAN)
                : 0;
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
