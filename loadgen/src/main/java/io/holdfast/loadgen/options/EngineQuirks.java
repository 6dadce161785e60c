package io.holdfast.loadgen.options;

import java.util.random.RandomGenerator;

/**
 * How the brokers' FIX engines imitate stock engines that a venue must allow for.
 *
 * @param logoutCountingRatio the part of the sessions that raise their expected MsgSeqNum for every Logout, like QuickFIX C++
 * @param discardingRatio the part that discard each message above a gap and ask again, like Philadelphia
 * @param invalidLogonRatio the probability that a Logon without ResetSeqNumFlag(141) has an invalid HeartBtInt
 */
public record EngineQuirks(double logoutCountingRatio, double discardingRatio, double invalidLogonRatio) {
    public static final EngineQuirks NONE = new EngineQuirks(0, 0, 0);

    public EngineQuirks {
        Ranges.checkRange("logoutCountingRatio", logoutCountingRatio, 0, 1);
        Ranges.checkRange("discardingRatio", discardingRatio, 0, 1);
        Ranges.checkRange("invalidLogonRatio", invalidLogonRatio, 0, 1);
    }

    public boolean drawCountsLogouts(RandomGenerator random) {
        return drawFlag(logoutCountingRatio, random);
    }

    public boolean drawDiscardsAboveGap(RandomGenerator random) {
        return drawFlag(discardingRatio, random);
    }

    public boolean drawInvalidLogon(RandomGenerator random) {
        return drawFlag(invalidLogonRatio, random);
    }

    /** A {@code ratio} of 0 leaves {@code random} unchanged, and with it the rest of a seeded run. */
    private static boolean drawFlag(double ratio, RandomGenerator random) {
        return ratio > 0 && random.nextDouble() < ratio;
    }
}
