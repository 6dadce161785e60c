package io.holdfast.marketdata.wire;

import io.holdfast.marketdata.sbe.FlagsDecoder;
import io.holdfast.marketdata.sbe.FlagsEncoder;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderAddedDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** Accesses the fields that every message of the schema has. {@code offset} is that of the message's header. */
public final class FeedMessages {
    public static final int MAX_LENGTH = 512;
    public static final int HEADER_LENGTH = MessageHeaderDecoder.ENCODED_LENGTH;

    private static final int FLAGS_OFFSET = HEADER_LENGTH + OrderAddedDecoder.flagsEncodingOffset();

    private FeedMessages() {}

    public static int getTemplateId(DirectBuffer buffer, int offset) {
        return buffer.getChar(offset + MessageHeaderDecoder.templateIdEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    public static long getTimestampNs(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + HEADER_LENGTH, ByteOrder.LITTLE_ENDIAN);
    }

    public static boolean isEndOfBatch(DirectBuffer buffer, int offset) {
        return FlagsDecoder.endOfBatch(buffer.getByte(offset + FLAGS_OFFSET));
    }

    public static void setCommonFields(MutableDirectBuffer buffer, int offset, long timestampNs, boolean isEndOfBatch) {
        buffer.putLong(offset + HEADER_LENGTH, timestampNs, ByteOrder.LITTLE_ENDIAN);
        buffer.putByte(offset + FLAGS_OFFSET, FlagsEncoder.endOfBatch((byte) 0, isEndOfBatch));
    }
}
