package io.holdfast.platform.link;

/**
 * The framing of a link, in little-endian order.
 *
 * <pre>
 * frame:      prefix (4) | message | CRC-32C of the message XOR the count of earlier frames (4)
 * keep-alive: prefix (4)
 * block:      prefix (4) with BLOCK_BASE plus the length of the data | Zstandard data of whole frames
 * prefix:     length (20 bits) | parity of the length (12 bits)
 * </pre>
 *
 * The prefix has its own check, because a damaged length would make the receiver wait for bytes that never come.
 */
final class Frames {
    static final int PREFIX_LENGTH = Integer.BYTES;
    static final int OVERHEAD_LENGTH = PREFIX_LENGTH + Integer.BYTES;
    static final int DAMAGED = -1;

    private static final int LENGTH_BITS = 20;
    private static final int PARITY_BITS = Integer.SIZE - LENGTH_BITS;
    private static final int LENGTH_MASK = (1 << LENGTH_BITS) - 1;

    /** Makes a prefix of all zeros or all ones invalid. */
    private static final int PARITY_SEED = 0xA5A;

    static final int KEEP_ALIVE = LENGTH_MASK;

    /** The first cluster version whose nodes read blocks. The checksums of the frames also cover their block. */
    static final int FIRST_VERSION_WITH_BLOCKS = 3;

    static final int BLOCK_BASE = Link.MAX_MESSAGE_LENGTH;
    static final int MAX_BLOCK_DATA_LENGTH = KEEP_ALIVE - 1 - BLOCK_BASE;

    /** A block ends with the frame that reaches this length. */
    static final int FULL_BLOCK_LENGTH = 64 * 1024;

    static final int MAX_EXPANDED_LENGTH = FULL_BLOCK_LENGTH + OVERHEAD_LENGTH + Link.MAX_MESSAGE_LENGTH;

    private Frames() {}

    static void checkMessageLength(int length) {
        if (length < 0 || length > Link.MAX_MESSAGE_LENGTH) {
            throw new IllegalArgumentException(
                    "message length is " + length + ", expected 0 to " + Link.MAX_MESSAGE_LENGTH);
        }
    }

    static int encodePrefix(int length) {
        return length | ((length ^ (length >>> PARITY_BITS) ^ PARITY_SEED) << LENGTH_BITS);
    }

    /** Returns a message length, a value above {@link #BLOCK_BASE} for a block, {@link #KEEP_ALIVE} or {@link #DAMAGED}. */
    static int decodePrefix(int prefix) {
        int length = prefix & LENGTH_MASK;
        return encodePrefix(length) == prefix ? length : DAMAGED;
    }
}
