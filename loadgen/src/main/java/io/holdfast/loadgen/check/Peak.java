package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Event;

/** The visible part of one order, as its MaxFloor and its reports determine it. */
final class Peak {
    private static final long NO_UNCROSS = Long.MIN_VALUE;

    private final int maxFloor;

    /** What incoming orders may take before the next refill. */
    private int remainingQuantity;

    /** The TransactTime of the last uncross that has used up the visible part. Its refill follows all of that uncross's fills. */
    private long refillingUncrossNs = NO_UNCROSS;

    /** {@code request} is the new order. */
    Peak(Event request) {
        maxFloor = request.getMaxFloor();
        remainingQuantity = maxFloor;
    }

    int getVisibleQuantity(int leavesQuantity) {
        return Math.min(remainingQuantity, leavesQuantity);
    }

    /** The order has lost its priority through a replace. */
    void refill() {
        remainingQuantity = maxFloor;
    }

    /** Tells whether {@code fill} has caused a refill. An incoming order takes nothing from the visible part. */
    boolean applyFill(Event fill) {
        // It is only compared for equality, so any constant reference will do.
        long fillNs = fill.getFillEpochNs(/* referenceEpochNs= */ 0);
        if (fill.isAuctionFill() && fillNs == refillingUncrossNs) {
            return true;
        }
        remainingQuantity -= fill.hasFlag(Event.ADDED_LIQUIDITY) || fill.isAuctionFill() ? fill.getLastQuantity() : 0;
        boolean isUsedUp = remainingQuantity <= 0;
        if (isUsedUp) {
            refillingUncrossNs = fill.isAuctionFill() ? fillNs : NO_UNCROSS;
            refill();
        }
        return isUsedUp;
    }
}
