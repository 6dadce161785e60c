package io.holdfast.config;

/** How far from the last trade an instrument may trade, or 0 for no limit. {@code referencePrice} stands for that trade until there is one. */
public record PriceBand(int basisPoints, long referencePrice) {
    public static final PriceBand NONE = new PriceBand(0, 0);
}
