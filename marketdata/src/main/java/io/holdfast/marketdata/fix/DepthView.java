package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.marketdata.sbe.Side;
import java.util.ArrayList;
import java.util.List;

/** One instrument at one MarketDepth(264). Its changes are encoded once for all of its subscriptions. */
final class DepthView {
    final InstrumentChannel channel;
    final int depth;
    final List<Subscription> subscriptions = new ArrayList<>();

    private final LevelDiff bids;
    private final LevelDiff offers;

    DepthView(InstrumentChannel channel, int depth, FixWriter writer) {
        this.channel = channel;
        this.depth = depth;
        bids = LevelDiff.createDiff(channel.book, Side.BUY, depth, writer);
        offers = LevelDiff.createDiff(channel.book, Side.SELL, depth, writer);
    }

    void onLevelChanged(Side side, long price, long previousQuantity) {
        (side == Side.BUY ? bids : offers).onLevelChanged(price, previousQuantity);
    }

    void encodeChanges() {
        bids.encodeChanges();
        offers.encodeChanges();
    }

    /** The deletions of both sides come first, so the book is not crossed even between two entries. */
    void copyChanges(MarketDataRequest request, EntryBuffer target) {
        copyIfRequested(request.hasTrades(), channel.trades, target);
        copyIfRequested(request.hasBids(), bids.deletions, target);
        copyIfRequested(request.hasOffers(), offers.deletions, target);
        copyIfRequested(request.hasBids(), bids.updates, target);
        copyIfRequested(request.hasOffers(), offers.updates, target);
    }

    void clearChanges() {
        bids.clearChanges();
        offers.clearChanges();
    }

    private static void copyIfRequested(boolean isRequested, EntryBuffer source, EntryBuffer target) {
        if (isRequested && source.getEntryCount() > 0) {
            target.addEntries(source);
        }
    }
}
