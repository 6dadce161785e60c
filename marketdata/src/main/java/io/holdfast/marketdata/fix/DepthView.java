package io.holdfast.marketdata.fix;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One instrument at one MarketDepth(264). Its changes are encoded once for all of its subscriptions. */
final class DepthView {
    final InstrumentChannel channel;

    /** See {@link MarketDataRequest#getViewDepth}. */
    final int depth;

    final Set<Subscription> subscriptions = new LinkedHashSet<>();

    // Both are null until a subscription needs them in the current refresh.
    private LevelDiff.@Nullable Changes bids;
    private LevelDiff.@Nullable Changes offers;

    DepthView(InstrumentChannel channel, int depth) {
        this.channel = channel;
        this.depth = depth;
    }

    /** Tells whether the current refresh may have entries for its subscriptions. */
    boolean hasChanges() {
        return depth != MarketDataRequest.INDICATIONS_ONLY
                && (channel.refreshTrades.entryCount > 0
                        || channel.bids.hasChanges(depth)
                        || channel.offers.hasChanges(depth));
    }

    /**
     * Appends to {@code parts}, and returns the length appended. The deletions of both sides come first, so the book is not
     * crossed even between two entries.
     */
    int collectChanges(MarketDataRequest request, List<SharedEntries> parts) {
        if (bids == null || offers == null) {
            bids = channel.bids.encodeChanges(depth);
            offers = channel.offers.encodeChanges(depth);
        }
        return addIfRequested(request.hasTrades(), channel.refreshTrades, parts)
                + addIfRequested(request.hasBids(), bids.deletions(), parts)
                + addIfRequested(request.hasOffers(), offers.deletions(), parts)
                + addIfRequested(request.hasBids(), bids.updates(), parts)
                + addIfRequested(request.hasOffers(), offers.updates(), parts);
    }

    void clearChanges() {
        bids = null;
        offers = null;
    }

    private static int addIfRequested(boolean isRequested, SharedEntries entries, List<SharedEntries> parts) {
        if (!isRequested || entries.entryCount == 0) {
            return 0;
        }
        parts.add(entries);
        return entries.getLength();
    }
}
