package io.holdfast.matcher.budget;

import io.holdfast.config.FairShare;

/** What one firm's <em>refusals</em> have stored during its restriction: the responses to it that changed no order. */
final class RefusalAccount {
    /** A firm whose refusals are this part of all that the venue stores is no part of ordinary flow. */
    private static final double FLOOD_FRACTION = 0.75;

    /** The firms share this part of a budget equally, above {@link StorageDemand#MAX_REQUIRED_FRACTION}. */
    private static final double LAST_FRACTION = 0.01;

    private final long initialVenueBytes;
    private long refusalCount;
    private long memoryBytes;
    private long storeBytes;

    /** {@code venueBytes} counts the stored messages of all firms. */
    RefusalAccount(long venueBytes) {
        initialVenueBytes = venueBytes;
    }

    void addRefusal(int addedMemoryBytes, int addedStoreBytes) {
        refusalCount++;
        memoryBytes += addedMemoryBytes;
        storeBytes += addedStoreBytes;
    }

    /** Tells whether half as many refusals again would not fit. So the firm with the most goes first, without any ranking. */
    boolean wouldFillBudget(StorageDemand demand, StorageSize budget, int firmCount) {
        return exceedsMinimum(budget, LAST_FRACTION / firmCount)
                && !projectDemand(demand).fitsWithin(budget);
    }

    /** Tells whether the firm floods the venue alone, and half as many refusals again would restrict every firm. */
    boolean wouldRestrictAllFirms(StorageDemand demand, StorageSize budget, long venueBytes) {
        return exceedsMinimum(budget, LAST_FRACTION / 2)
                && storeBytes >= FLOOD_FRACTION * (venueBytes - initialVenueBytes)
                && projectDemand(demand).estimateUsage(budget).computeFractionOf(budget)
                        >= FairShare.EXHAUSTED_FRACTION;
    }

    private boolean exceedsMinimum(StorageSize budget, double minFraction) {
        return refusalCount >= FairShare.MIN_REFUSAL_COUNT
                && new StorageSize(memoryBytes, storeBytes).computeFractionOf(budget) >= minFraction;
    }

    private StorageDemand projectDemand(StorageDemand demand) {
        return demand.addResponses(
                memoryBytes / FairShare.REFUSALS_TO_FREE_RATIO,
                (long) (storeBytes * demand.reportGrowthRatio()) / FairShare.REFUSALS_TO_FREE_RATIO);
    }
}
