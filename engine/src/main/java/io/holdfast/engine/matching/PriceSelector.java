package io.holdfast.engine.matching;

import org.agrona.collections.LongArrayList;

/** Applies the rules for an auction's price to candidates, which must arrive in ascending order. */
final class PriceSelector {
    /** The limit prices with the most volume and the least surplus, in ascending order. */
    private final LongArrayList bestPrices = new LongArrayList();

    private long volume;
    private long leastSurplus;
    private boolean hasOnlyBuySurplus;
    private boolean hasOnlySellSurplus;

    void clearCandidates() {
        startTie(0, Long.MAX_VALUE);
    }

    void addCandidate(long price, long demand, long supply) {
        long candidateVolume = Math.min(demand, supply);
        long surplus = Math.abs(demand - supply);
        if (candidateVolume > volume || (candidateVolume == volume && surplus < leastSurplus)) {
            startTie(candidateVolume, surplus);
        }
        if (candidateVolume == volume && surplus == leastSurplus) {
            bestPrices.addLong(price);
            hasOnlyBuySurplus &= demand > supply;
            hasOnlySellSurplus &= demand < supply;
        }
    }

    long getVolume() {
        return volume;
    }

    /** Returns 0 if nothing would trade. */
    long selectPrice(long referencePrice) {
        if (volume == 0) {
            return 0;
        }
        return hasOnlyBuySurplus || hasOnlySellSurplus
                ? bestPrices.getLong(hasOnlyBuySurplus ? bestPrices.size() - 1 : 0)
                : findNearestPrice(referencePrice);
    }

    private void startTie(long newVolume, long surplus) {
        bestPrices.clear();
        volume = newVolume;
        leastSurplus = surplus;
        hasOnlyBuySurplus = true;
        hasOnlySellSurplus = true;
    }

    /** Returns the lower one of two that are equally near, and the lowest if {@code referencePrice} is 0. */
    private long findNearestPrice(long referencePrice) {
        long nearestPrice = bestPrices.getLong(0);
        for (int index = 1; index < bestPrices.size(); index++) {
            if (Math.abs(bestPrices.getLong(index) - referencePrice) < Math.abs(nearestPrice - referencePrice)) {
                nearestPrice = bestPrices.getLong(index);
            }
        }
        return nearestPrice;
    }
}
