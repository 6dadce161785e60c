package io.holdfast.config;

/** Decides which firms get no more of a memory or disk budget. See journal/decisions/cost-model.md. */
public final class FairShare {
    /** From here on every firm is restricted. */
    public static final double EXHAUSTED_FRACTION = 0.95;

    /** A firm is suspended once its refusals have taken this many times the room that is left. */
    public static final int REFUSALS_TO_FREE_RATIO = 2;

    /** A firm with fewer refusals is never suspended. */
    public static final int MIN_REFUSAL_COUNT = 100;

    /** From here on every firm above its equal share is restricted. */
    private static final double FULL_FRACTION = 0.9;

    /** A firm may hold this many times what is free, so the heaviest one is restricted first, without any ranking. */
    private static final int FIRM_TO_FREE_RATIO = 4;

    /** Below this no firm is restricted. */
    public static final double FIRST_RESTRICTION_FRACTION =
            FULL_FRACTION * FIRM_TO_FREE_RATIO / (FIRM_TO_FREE_RATIO + 1);

    private FairShare() {}

    /** The firm uses {@code firmFraction} of the budget, and all {@code firmCount} firms use {@code usedFraction}. */
    public static boolean isExceeded(double firmFraction, double usedFraction, int firmCount) {
        return usedFraction >= EXHAUSTED_FRACTION
                || firmFraction
                        > Math.max(FULL_FRACTION / firmCount, FIRM_TO_FREE_RATIO * (FULL_FRACTION - usedFraction));
    }
}
