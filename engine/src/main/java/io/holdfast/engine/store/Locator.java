package io.holdfast.engine.store;

/** A record's store position and message length, packed in one long. Locators sort by position. */
public final class Locator {
    private static final int LENGTH_BITS = 9;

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
