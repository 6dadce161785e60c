package io.holdfast.engine.store;

import io.holdfast.protocol.Messages;

/** A record's store position and message length, packed in one long. Locators sort by position. */
public final class Locator {
    private static final int LENGTH_BITS = 9;

    static {
        if (Messages.MAX_REQUEST_LENGTH >> LENGTH_BITS != 0) {
            throw new IllegalStateException("MAX_REQUEST_LENGTH does not fit in a locator's " + LENGTH_BITS + " bits");
        }
    }

    private Locator() {}

    public static long packLocator(long position, int messageLength) {
        return position << LENGTH_BITS | messageLength;
    }

    public static long getPosition(long locator) {
        return locator >>> LENGTH_BITS;
    }

    public static int getMessageLength(long locator) {
        return (int) locator & ((1 << LENGTH_BITS) - 1);
    }
}
