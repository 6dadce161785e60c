package io.holdfast.protocol;

import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Helpers and limits that apply to every message of the schema. */
public final class Messages {
    public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

    /** Size of the int32 length before each item of a log entry or batch. The length excludes itself. */
    public static final int LENGTH_PREFIX_SIZE = Integer.BYTES;

    /** A price of 1 in the schema's fixed-point units. */
    public static final long PRICE_SCALE = 100_000_000L;

    public static final int MAX_CL_ORD_ID_LENGTH = 40;
    public static final int MAX_SYMBOL_LENGTH = 32;
    public static final int MAX_ACCOUNT_LENGTH = 32;

    /** Upper bound on an encoded request or stored message. */
    public static final int MAX_REQUEST_LENGTH = 320;

    /** Upper bound on an encoded RequestBatch. */
    public static final int MAX_BATCH_LENGTH = 64 * 1024;

    private Messages() {}

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return buffer.getShort(offset + MessageHeaderDecoder.templateIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN)
                & 0xFFFF;
    }

    public static Flag toFlag(boolean value) {
        return value ? Flag.TRUE : Flag.FALSE;
    }
}
