package io.holdfast.engine.session;

import io.holdfast.engine.store.Locator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportEncoder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/**
 * The stored record of one of the {@link IndexLeaves}: an SBE header, a byte with the number of locators, the distance of each position from the
 * previous one, and then each message length. Those are unsigned LEB128 numbers, so a record has about 4 bytes per locator.
 */
public final class LeafFormat {
    static final int MAX_LOCATOR_COUNT = 128;

    private static final int TEMPLATE_ID = 510;
    private static final int DIGIT_BITS = 7;
    private static final int CONTINUATION_FLAG = 1 << DIGIT_BITS;

    private LeafFormat() {}

    /** Writes a message at the start of {@code target}, and returns its length. {@code locators} rise. */
    static int encodeLocators(long[] locators, int locatorCount, MutableDirectBuffer target) {
        new MessageHeaderEncoder()
                .wrap(target, 0)
                .blockLength(Byte.BYTES)
                .templateId(TEMPLATE_ID)
                .schemaId(ReportEncoder.SCHEMA_ID)
                .version(ClusterVersion.V5);
        target.putByte(Messages.HEADER_LENGTH, (byte) locatorCount);
        int offset = Messages.HEADER_LENGTH + Byte.BYTES;
        long previousPosition = 0;
        for (int index = 0; index < locatorCount; index++) {
            offset = putNumber(target, offset, Locator.getPosition(locators[index]) - previousPosition);
            previousPosition = Locator.getPosition(locators[index]);
        }
        for (int index = 0; index < locatorCount; index++) {
            offset = putNumber(target, offset, Locator.getMessageLength(locators[index]));
        }
        return offset;
    }

    public static long[] decodeLocators(DirectBuffer source, int messageOffset) {
        int offset = messageOffset + Messages.HEADER_LENGTH;
        int locatorCount = Byte.toUnsignedInt(source.getByte(offset++));
        long[] numbers = new long[2 * locatorCount];
        for (int index = 0; index < numbers.length; index++) {
            for (int shift = 0, digit = CONTINUATION_FLAG; digit >= CONTINUATION_FLAG; shift += DIGIT_BITS) {
                digit = Byte.toUnsignedInt(source.getByte(offset++));
                numbers[index] |= (long) (digit % CONTINUATION_FLAG) << shift;
            }
        }
        long[] locators = new long[locatorCount];
        long position = 0;
        for (int index = 0; index < locatorCount; index++) {
            position += numbers[index];
            locators[index] = Locator.packLocator(position, (int) numbers[locatorCount + index]);
        }
        return locators;
    }

    private static int putNumber(MutableDirectBuffer target, int firstOffset, long number) {
        int offset = firstOffset;
        long rest = number;
        for (; rest >= CONTINUATION_FLAG; rest >>>= DIGIT_BITS) {
            target.putByte(offset++, (byte) (rest | CONTINUATION_FLAG));
        }
        target.putByte(offset, (byte) rest);
        return offset + 1;
    }
}
