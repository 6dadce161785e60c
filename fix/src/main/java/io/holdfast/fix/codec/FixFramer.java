package io.holdfast.fix.codec;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import org.agrona.DirectBuffer;

/** Finds message boundaries in a byte stream. The frames found do not depend on how the stream is split into reads. */
public final class FixFramer {
    /** The highest BodyLength(9) accepted. */
    public static final int MAX_MESSAGE_LENGTH = 8 * 1024;

    /** Upper bound on a frame with its first two fields and CheckSum. A receive buffer must hold this much. */
    public static final int MAX_FRAME_LENGTH = MAX_MESSAGE_LENGTH + 64;

    /** The result for a BodyLength above {@link #MAX_MESSAGE_LENGTH}. Test for it before other negative results. */
    public static final int OVERSIZED = Integer.MIN_VALUE;

    /** The length of {@code 10=nnn} and its SOH. */
    static final int TRAILER_LENGTH = 7;

    private static final int INCOMPLETE = 0;
    private static final int MISMATCH = -1;
    private static final byte[] BEGIN_STRING_PREFIX = {'8', '=', 'F', 'I', 'X'};
    private static final byte[] BODY_LENGTH_PREFIX = {Bytes.SOH, '9', '='};
    private static final int MAX_BEGIN_STRING_FIELD_LENGTH = 16;
    private static final int MAX_BODY_LENGTH_DIGITS = 32;

    private FixFramer() {}

    /**
     * Examines the bytes from {@code offset} to {@code limit}.
     *
     * @return the length of the frame at {@code offset} if it is complete and its CheckSum is correct; 0 if more bytes
     *     are needed; {@link #OVERSIZED}; or the negated count of garbled bytes to skip before the next call
     */
    public static int findFrame(DirectBuffer buffer, int offset, int limit) {
        int digitsOffset = findBodyLengthValue(buffer, offset, limit);
        if (digitsOffset <= 0) {
            return digitsOffset == INCOMPLETE ? INCOMPLETE : skipToNextCandidate(buffer, offset, limit);
        }
        int bodyLength = 0;
        for (int index = digitsOffset; index < limit; index++) {
            byte character = buffer.getByte(index);
            if (character == Bytes.SOH && index > digitsOffset) {
                return bodyLength > MAX_MESSAGE_LENGTH
                        ? OVERSIZED
                        : checkTrailer(buffer, offset, index + 1 + bodyLength, limit);
            }
            if (!Bytes.isDigit(character) || index - digitsOffset == MAX_BODY_LENGTH_DIGITS) {
                return skipToNextCandidate(buffer, offset, limit);
            }
            bodyLength = Math.min(bodyLength * 10 + character - '0', MAX_MESSAGE_LENGTH + 1);
        }
        return INCOMPLETE;
    }

    /** Returns the index after {@code 8=FIX...|9=}, or INCOMPLETE or MISMATCH. */
    private static int findBodyLengthValue(DirectBuffer buffer, int offset, int limit) {
        int index = matchPrefix(buffer, offset, limit, BEGIN_STRING_PREFIX);
        if (index <= 0) {
            return index;
        }
        int versionLimit = Math.min(limit, offset + MAX_BEGIN_STRING_FIELD_LENGTH);
        while (index < versionLimit && isVersionCharacter(buffer.getByte(index))) {
            index++;
        }
        return matchPrefix(buffer, index, limit, BODY_LENGTH_PREFIX);
    }

    private static boolean isVersionCharacter(byte character) {
        return character != Bytes.SOH && character != '=';
    }

    private static int matchPrefix(DirectBuffer buffer, int offset, int limit, byte[] prefix) {
        for (int index = 0; index < prefix.length; index++) {
            if (offset + index >= limit) {
                return INCOMPLETE;
            }
            if (buffer.getByte(offset + index) != prefix[index]) {
                return MISMATCH;
            }
        }
        return offset + prefix.length;
    }

    /** A garbled frame is skipped with its whole declared body, so no byte is summed twice or read as a nested frame. */
    private static int checkTrailer(DirectBuffer buffer, int offset, int bodyLimit, int limit) {
        if (bodyLimit + TRAILER_LENGTH > limit) {
            return INCOMPLETE;
        }
        long expectedTrailer = Bytes.encodeTrailer(Bytes.computeChecksum(buffer, offset, bodyLimit));
        return buffer.getLong(bodyLimit - 1, LITTLE_ENDIAN) == expectedTrailer
                ? bodyLimit + TRAILER_LENGTH - offset
                : offset - bodyLimit;
    }

    private static int skipToNextCandidate(DirectBuffer buffer, int offset, int limit) {
        int index = offset + 1;
        while (matchPrefix(buffer, index, limit, BEGIN_STRING_PREFIX) == MISMATCH) {
            index++;
        }
        return offset - index;
    }
}
