package io.holdfast.config;

/** How far from the last trade an instrument may trade. {@code referencePrice} stands for that trade until there is one. */
public record PriceBand(int basisPoints, long referencePrice) {
    public static final PriceBand NONE = new PriceBand(0, 0);
}
