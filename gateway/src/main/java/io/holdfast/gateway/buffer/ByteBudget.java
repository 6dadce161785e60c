package io.holdfast.gateway.buffer;

/** A limit on the bytes that all sessions hold for one purpose. */
public final class ByteBudget {
    /** What one buffer may hold when the budget is exhausted, so that every session still makes progress. */
    private static final int GUARANTEED_BYTES = 4 * 1024;

    private final long limitBytes;
    private long usedBytes;

    public ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    public boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    public boolean isHalfUsed() {
        return usedBytes >= limitBytes / 2;
    }

    public long getLimitBytes() {
        return limitBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    /** Returns how many bytes a buffer may hold now, if it may hold {@code usualMaxBytes} within the budget. */
    public int limitSize(int usualMaxBytes) {
        return isExhausted() ? GUARANTEED_BYTES : usualMaxBytes;
    }

    /** A negative {@code byteCount} frees bytes. */
    public void addBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
