package io.holdfast.gateway.session;

/** A limit on the bytes that all sessions hold for one purpose. */
final class ByteBudget {
    private final long limitBytes;
    private long usedBytes;

    ByteBudget(long limitBytes) {
        this.limitBytes = limitBytes;
    }

    boolean isExhausted() {
        return usedBytes >= limitBytes;
    }

    long getUsedBytes() {
        return usedBytes;
    }

    /** A negative {@code byteCount} frees bytes. */
    void addBytes(long byteCount) {
        usedBytes += byteCount;
    }
}
