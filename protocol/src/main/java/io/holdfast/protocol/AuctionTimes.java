package io.holdfast.protocol;

/** The special values of an auction's end time. */
public final class AuctionTimes {
    /** An operator has ended the auction. It precedes any log time, also after a step of the clock. */
    public static final long IMMEDIATELY = 1;

    /** Only an operator ends the auction. */
    public static final long NEVER = Long.MAX_VALUE;

    private AuctionTimes() {}
}
