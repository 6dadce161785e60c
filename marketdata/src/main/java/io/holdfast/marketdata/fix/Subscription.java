package io.holdfast.marketdata.fix;

import java.util.ArrayList;
import java.util.List;

/** An accepted MarketDataRequest. Each symbol gets its snapshot in turn, and from then on its refreshes, if those were requested. */
final class Subscription {
    final MarketDataRequest request;
    final FixOutput output;
    final List<DepthView> views = new ArrayList<>();

    /** The views whose changes the current refresh has yet to send. */
    final List<DepthView> changedViews = new ArrayList<>();

    int sentSnapshotCount;

    Subscription(MarketDataRequest request, FixOutput output) {
        this.request = request;
        this.output = output;
    }
}
