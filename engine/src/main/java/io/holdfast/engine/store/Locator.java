package io.holdfast.engine.store;

import io.holdfast.protocol.Messages;

/** A record's store position and message length, packed in one long. Locators sort by position. */
public final class Locator {
    private static final int LENGTH_BITS = 9;

    /** Each of the seven codes above this stands for a further {@link #LENGTH_STEP} bytes. They occur from cluster version 4. */
    private static final int MAX_EXACT_LENGTH = 504;

    private static final int LENGTH_STEP = 152;

    static {
        if (encodeLength(Messages.MAX_REQUEST_LENGTH) >> LENGTH_BITS != 0) {
            throw new IllegalStateException("MAX_REQUEST_LENGTH does not fit in a locator's " + LENGTH_BITS + " bits");
        }
    }

    private Locator() {}

    /** Returns the lowest length from {@code messageLength} on that a locator can hold. */
    static int roundUpLength(int messageLength) {
        return getMessageLength(encodeLength(messageLength));
    }

    public static long packLocator(long position, int messageLength) {
        return position << LENGTH_BITS | encodeLength(messageLength);
    }

    public static long getPosition(long locator) {
        return locator >>> LENGTH_BITS;
    }

    public static int getMessageLength(long locator) {
        int code = (int) locator & ((1 << LENGTH_BITS) - 1);
        return code <= MAX_EXACT_LENGTH ? code : MAX_EXACT_LENGTH + (code - MAX_EXACT_LENGTH) * LENGTH_STEP;
    }

    private static int encodeLength(int length) {
        return length <= MAX_EXACT_LENGTH
                ? length
                : MAX_EXACT_LENGTH + Math.ceilDiv(length - MAX_EXACT_LENGTH, LENGTH_STEP);
    }
}
