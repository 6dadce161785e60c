package io.holdfast.engine.matching.order;

import io.holdfast.engine.matching.table.Attributes;

/** Estimates sums over all open orders from a sample, so that the order path need not maintain them. It changes no state. */
public final class OpenOrderSampler {
    private static final int MIN_SAMPLE_COUNT = 512;

    private final Orders orders;
    private final Attributes attributes = new Attributes();

    public OpenOrderSampler(Orders orders) {
        this.orders = orders;
    }

    /** Returns the length of the routing and regulatory fields, which the report of each order's cancel repeats. */
    public long estimateAttributeBytes() {
        // The stride changes only when the table has doubled, so the estimate is steady. It is odd, to sample
        // alternating orders evenly.
        int stride = Integer.highestOneBit(orders.getHighestOrder() / MIN_SAMPLE_COUNT) | 1;
        long sampleBytes = 0;
        for (int order = stride; order <= orders.getHighestOrder(); order += stride) {
            if (orders.isAllocated(order) && orders.isOpen(order) && orders.hasAccountOrAttributes(order)) {
                sampleBytes += orders.loadAttributes(order, attributes).getFieldLength();
            }
        }
        return sampleBytes * stride;
    }
}
