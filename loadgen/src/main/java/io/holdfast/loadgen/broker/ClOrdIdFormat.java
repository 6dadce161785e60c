package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.loadgen.history.Event;
import io.holdfast.protocol.Messages;
import java.util.Locale;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A ClOrdID is 8 characters that name the run, then an event index. All sessions use the same ones, as FIX allows. */
final class ClOrdIdFormat {
    private static final int PREFIX_LENGTH = Long.BYTES;
    private static final int MAX_DIGIT_COUNT = 9;

    /** 36 to the 6th power: the smallest number with 7 digits in base 36. */
    private static final long MIN_RUN_NUMBER = 2_176_782_336L;

    private final UnsafeBuffer text = new UnsafeBuffer(new byte[Messages.MAX_CL_ORD_ID_LENGTH]);
    private final boolean isLong;

    /** A long ID has the greatest length that the venue accepts, with zeros before its index. */
    ClOrdIdFormat(long runId, boolean isLong) {
        this.isLong = isLong;
        text.setMemory(0, text.capacity(), (byte) '0');
        long runNumber = MIN_RUN_NUMBER + Math.floorMod(runId, (Character.MAX_RADIX - 1) * MIN_RUN_NUMBER);
        text.putStringWithoutLengthAscii(
                0, Long.toString(runNumber, Character.MAX_RADIX).toUpperCase(Locale.ROOT) + "-");
    }

    void putId(FixWriter writer, int tag, int eventIndex) {
        if (isLong) {
            text.putNaturalPaddedIntAscii(text.capacity() - MAX_DIGIT_COUNT, MAX_DIGIT_COUNT, eventIndex);
            writer.putBytes(tag, text, 0, text.capacity());
        } else {
            writer.putBytes(tag, text, 0, PREFIX_LENGTH + text.putNaturalIntAscii(PREFIX_LENGTH, eventIndex));
        }
    }

    /** Returns the event index in {@code tag}, 0 if the field is absent, or {@link Event#FOREIGN_ID}. */
    int parseId(FixMessage message, int tag) {
        int length = message.getLength(tag);
        if (length == 0) {
            return 0;
        }
        DirectBuffer buffer = message.getBuffer();
        int offset = message.getOffset(tag);
        int digitCount = length - (isLong ? text.capacity() - MAX_DIGIT_COUNT : PREFIX_LENGTH);
        if (digitCount < 1 || digitCount > MAX_DIGIT_COUNT || buffer.getLong(offset) != text.getLong(0)) {
            return Event.FOREIGN_ID;
        }
        return (int) Math.max(0, Identifiers.parseDigits(buffer, offset + length - digitCount, digitCount));
    }
}
