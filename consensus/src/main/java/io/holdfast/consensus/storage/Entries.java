package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.EntryHeaderDecoder;
import io.holdfast.platform.link.MalformedMessageException;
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

    /**
     * Checks that a member's entries follow {@code previousIndex} with ascending terms, and returns the last index.
     *
     * @throws MalformedMessageException otherwise
     */
    public static long validateEntries(
            DirectBuffer buffer,
            int start,
            int end,
            long previousIndex,
            long minTerm,
            long maxTerm,
            int maxEntryLength) {
        long index = previousIndex;
        long term = minTerm;
        for (int offset = start; offset < end; offset += getEncodedLength(buffer, offset)) {
            int maxLength = Math.min(end - offset - HEADER_LENGTH, maxEntryLength);
            index++;
            if (maxLength < 0
                    || Integer.compareUnsigned(getPayloadLength(buffer, offset), maxLength) > 0
                    || getIndex(buffer, offset) != index
                    || getTerm(buffer, offset) < term
                    || getTerm(buffer, offset) > maxTerm) {
                throw new MalformedMessageException("a message has a malformed entry at index " + index);
            }
            term = getTerm(buffer, offset);
        }
        return index;
    }
}
