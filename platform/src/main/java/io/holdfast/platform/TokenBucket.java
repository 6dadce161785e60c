package io.holdfast.platform;

/**
 * A token bucket that starts full and may be overdrawn, so that its user need not know a cost in advance. Its only state is the
 * time at which it is empty.
 */
public final class TokenBucket {
    private static final long SECOND_NS = 1_000_000_000L;

    private long capacityNs;
    private final double tokenIntervalNs;
    private long emptyNs = Long.MIN_VALUE;

    /** Creates a bucket whose tokens are nanoseconds. */
    public TokenBucket(long capacityNs) {
        this(SECOND_NS, capacityNs);
    }

    /** The bucket holds the tokens of {@code capacityNs}. */
    public TokenBucket(long tokensPerSecond, long capacityNs) {
        this.capacityNs = capacityNs;
        tokenIntervalNs = (double) SECOND_NS / tokensPerSecond;
    }

    public void setCapacityNs(long capacityNs) {
        this.capacityNs = capacityNs;
    }

    /** Returns the time at which an overdraft ends. */
    public long getEmptyNs() {
        return emptyNs;
    }

    public void setEmptyNs(long emptyNs) {
        this.emptyNs = emptyNs;
    }

    public boolean isOverdrawn(long nowNs) {
        return emptyNs > nowNs;
    }

    /** Returns the whole tokens, or a negative count during an overdraft. */
    public long countTokens(long nowNs) {
        return (long) Math.floor((nowNs - Math.max(emptyNs, nowNs - capacityNs)) / tokenIntervalNs);
    }

    /** Cancels the part of an overdraft beyond {@code maxOverdraftNs}, and returns whether there was one. */
    public boolean limitOverdraft(long maxOverdraftNs, long nowNs) {
        boolean isExceeded = isOverdrawn(nowNs + maxOverdraftNs);
        emptyNs = Math.min(emptyNs, nowNs + maxOverdraftNs);
        return isExceeded;
    }

    /** A negative {@code tokenCount} returns tokens. */
    public void takeTokens(long tokenCount, long nowNs) {
        takeTime((long) (tokenCount * tokenIntervalNs), nowNs);
    }

    /** Takes the tokens that accrue in {@code durationNs}. */
    public void takeTime(long durationNs, long nowNs) {
        emptyNs = Math.max(emptyNs, nowNs - capacityNs) + durationNs;
    }
}
