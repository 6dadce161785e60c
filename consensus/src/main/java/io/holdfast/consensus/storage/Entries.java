package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.EntryHeaderDecoder;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;

/** Accessors for an encoded entry: an EntryHeader and then the payload. */
public final class Entries {
    public static final int HEADER_LENGTH = EntryHeaderDecoder.ENCODED_LENGTH;

    private Entries() {}

    public static long getIndex(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + EntryHeaderDecoder.indexEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    public static long getTerm(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + EntryHeaderDecoder.termEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    public static long getTimestampNs(DirectBuffer buffer, int offset) {
        return buffer.getLong(offset + EntryHeaderDecoder.timestampNsEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    public static int getPayloadLength(DirectBuffer buffer, int offset) {
        return buffer.getInt(offset + EntryHeaderDecoder.payloadLengthEncodingOffset(), ByteOrder.LITTLE_ENDIAN);
    }

    public static int getEncodedLength(DirectBuffer buffer, int offset) {
        return HEADER_LENGTH + getPayloadLength(buffer, offset);
    }
}
