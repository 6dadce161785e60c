package io.holdfast.protocol;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Operations and limits that apply to every message of the schema. */
public final class Messages {
    /** Between the symbols of a SetInstrumentPhase. No symbol has a control character. */
    public static final String SYMBOL_SEPARATOR = "\t";

    public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

    /** Size of the int32 length before each item of a log entry or batch. The length excludes itself. */
    public static final int LENGTH_PREFIX_SIZE = Integer.BYTES;

    /** A price of 1 in the schema's fixed-point units. */
    public static final long PRICE_SCALE = 100_000_000L;

    /** A price band of 100%. */
    public static final int MAX_BAND_BASIS_POINTS = 10_000;

    public static final int MAX_CL_ORD_ID_LENGTH = 40;
    public static final int MAX_SYMBOL_LENGTH = 32;
    public static final int MAX_ACCOUNT_LENGTH = 32;
    public static final int MAX_ATTRIBUTES_LENGTH = 1280;
    public static final int MAX_APPLIED_SEQ_NUMS_LENGTH = 32 * 1024;

    /** Upper bound on an encoded request or stored message. */
    public static final int MAX_REQUEST_LENGTH = 1568;

    /** Upper bound on a row of a change set. A DefineCalendar is the longest. */
    public static final int MAX_ROW_LENGTH = 3900;

    /** Upper bound on an encoded RequestBatch. */
    public static final int MAX_BATCH_LENGTH = 64 * 1024;

    private static final byte EXEC_TYPE_ORDER_STATUS = 'I';

    /** The windowBytes with which a gateway transmits its record stream and no other request. */
    public static final int RECORDS_ONLY_WINDOW_BYTES = 1;

    /** The firstSeqNum of the HeldRequest for a replace that was refused under overload. */
    public static final long UNORDERED_FIRST_SEQ_NUM = 0;

    /** The orderId of a HeldRequest whose broker has left without a response. Only a reset lets it outlive its epoch. */
    public static final long NO_NOTICE_ORDER_ID = -1;

    private Messages() {}

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return buffer.getShort(offset + MessageHeaderDecoder.templateIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                & 0xFFFF;
    }

    public static int getSchemaVersion(DirectBuffer buffer, int offset) {
        return buffer.getChar(offset + MessageHeaderDecoder.versionEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    /** Writes one item of a log entry or batch behind its length, and returns the offset after it. */
    public static int putItem(MutableDirectBuffer target, int targetOffset, DirectBuffer item, int offset, int length) {
        target.putInt(targetOffset, length, ByteOrder.LITTLE_ENDIAN);
        target.putBytes(targetOffset + LENGTH_PREFIX_SIZE, item, offset, length);
        return targetOffset + LENGTH_PREFIX_SIZE + length;
    }

    /** Returns a view of each item in {@code items}. It allocates, so hot paths step through the items themselves. */
    public static List<UnsafeBuffer> splitItems(DirectBuffer items) {
        List<UnsafeBuffer> views = new ArrayList<>();
        for (int offset = 0; offset < items.capacity(); ) {
            int length = items.getInt(offset, ByteOrder.LITTLE_ENDIAN);
            views.add(new UnsafeBuffer(items, offset + LENGTH_PREFIX_SIZE, length));
            offset += LENGTH_PREFIX_SIZE + length;
        }
        return views;
    }

    /** Tells whether a request of this type only asks for state, and so changes no order. */
    public static boolean isQuery(RequestType type) {
        return type == RequestType.STATUS || type == RequestType.MASS_STATUS || MarketStatus.isMarketRequest(type);
    }

    /** Tells whether {@code report} goes to drop copies and exports, which an answer to a query does not. */
    public static boolean isOrderEvent(ReportDecoder report) {
        return report.execType() != EXEC_TYPE_ORDER_STATUS && !isQuery(report.requestType());
    }

    /** Tells whether cluster version 4 stores the answer to a request with these fields only if it cancels an order. */
    public static boolean hasUnstoredAnswer(RequestType type, Reason refusal) {
        return refusal == Reason.STORAGE_REJECTED
                || (refusal == Reason.STORAGE_BUDGET
                        && (type == RequestType.STATUS
                                || type == RequestType.CANCEL
                                || type == RequestType.MASS_CANCEL));
    }

    /** Tells whether {@code refusal} marks a replace that never executes, gets no stored report and leaves its ClOrdID reusable. */
    public static boolean isRefusedByGateway(Reason refusal) {
        return refusal == Reason.BUSINESS_REJECTED || refusal == Reason.STORAGE_REJECTED;
    }

    public static Flag toFlag(boolean value) {
        return value ? Flag.TRUE : Flag.FALSE;
    }
}
