package io.holdfast.config;

/**
 * An instrument's price bands. A width of 0 means no such band.
 *
 * @param basisPoints how far from the last trade the instrument may trade
 * @param referencePrice stands for that trade until there is one
 * @param staticBasisPoints a trade further from the price of the last auction or close starts an auction instead
 * @param volatilityAuctionSeconds how long that lasts, or 0 without a static band
 */
public record PriceBand(int basisPoints, long referencePrice, int staticBasisPoints, int volatilityAuctionSeconds) {
    public static final PriceBand NONE = new PriceBand(0, 0);

    /** Creates bands without a static one. */
    public PriceBand(int basisPoints, long referencePrice) {
        this(basisPoints, referencePrice, 0, 0);
    }

    public PriceBand withReferencePrice(long newPrice) {
        return new PriceBand(basisPoints, newPrice, staticBasisPoints, volatilityAuctionSeconds);
    }
}
