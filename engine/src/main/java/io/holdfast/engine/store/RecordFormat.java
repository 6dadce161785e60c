package io.holdfast.engine.store;

import io.holdfast.protocol.Messages;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** One record: an int32 checksum, an int32 length and the message. An instance belongs to one thread at a time. */
final class RecordFormat {
    static final int HEADER_SIZE = 8;
    static final int MAX_SIZE = HEADER_SIZE + Messages.MAX_REQUEST_LENGTH;
    static final long NO_RECORD = -1;
    private static final int CHECKSUM_OFFSET = 0;
    private static final int LENGTH_OFFSET = 4;

    private final CRC32C crc = new CRC32C();

    static int getSize(long locator) {
        return HEADER_SIZE + Locator.getMessageLength(locator);
    }

    static long getEndPosition(long locator) {
        return Locator.getPosition(locator) + getSize(locator);
    }

    private static int getMessageLength(DirectBuffer source, int offset) {
        return source.getInt(offset + LENGTH_OFFSET);
    }

    /** Writes a record at the start of {@code target}, which wraps an array, and returns its checksum. */
    int encodeRecord(UnsafeBuffer target, long locator, DirectBuffer message, int messageOffset) {
        int length = Locator.getMessageLength(locator);
        target.putBytes(HEADER_SIZE, message, messageOffset, length);
        int checksum = computeChecksum(target, 0, locator);
        target.putInt(CHECKSUM_OFFSET, checksum);
        target.putInt(LENGTH_OFFSET, length);
        return checksum;
    }

    /** Writes the header of the record at {@code offset}, whose message is in place, and returns its checksum. */
    int completeRecord(ByteBuffer target, int offset, long locator) {
        crc.reset();
        crc.update(target.limit(offset + getSize(locator)).position(offset + HEADER_SIZE));
        int checksum = finishChecksum(locator);
        target.putLong(
                offset,
                (long) Locator.getMessageLength(locator) << (LENGTH_OFFSET * Byte.SIZE)
                        | Integer.toUnsignedLong(checksum));
        return checksum;
    }

    /** Returns the locator of the intact record of {@code position} at {@code offset}, or NO_RECORD. */
    long findRecord(UnsafeBuffer source, int offset, long position) {
        int length = offset + HEADER_SIZE <= source.capacity() ? getMessageLength(source, offset) : 0;
        if (length <= 0 || length > Messages.MAX_REQUEST_LENGTH) {
            return NO_RECORD;
        }
        long locator = Locator.packLocator(position, length);
        return isIntact(source, offset, locator) ? locator : NO_RECORD;
    }

    boolean isIntact(UnsafeBuffer source, int offset, long locator) {
        return Locator.getMessageLength(locator) > 0
                && offset + getSize(locator) <= source.capacity()
                && getMessageLength(source, offset) == Locator.getMessageLength(locator)
                && source.getInt(offset + CHECKSUM_OFFSET) == computeChecksum(source, offset, locator);
    }

    private int computeChecksum(UnsafeBuffer buffer, int offset, long locator) {
        crc.reset();
        crc.update(buffer.byteArray(), offset + HEADER_SIZE, Locator.getMessageLength(locator));
        return finishChecksum(locator);
    }

    /** Includes the position, so that an intact record at another position does not pass. */
    private int finishChecksum(long locator) {
        return (int) crc.getValue() ^ Long.hashCode(Locator.getPosition(locator));
    }
}
