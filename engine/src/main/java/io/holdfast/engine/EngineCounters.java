package io.holdfast.engine;

/** Totals since the cluster's start, and present sizes. A report and its drop copies count once. */
public record EngineCounters(
        long orderRequestCount,
        long reportCount,
        long malformedMessageCount,
        long restingOrderCount,
        long clOrdIdCount,
        long stateBytes,
        long storeBytes) {}
