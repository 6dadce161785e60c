package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.sbe.Side;
import java.util.ArrayList;
import java.util.List;

/** An instrument that has subscriptions: its views, and its changes and trades since the last refresh. */
final class InstrumentChannel {
    final LevelBook book;
    final EntryBuffer trades;
    final LevelDiff bids;
    final LevelDiff offers;
    final List<DepthView> views = new ArrayList<>();

    /** The trades of the current refresh. */
    SharedEntries refreshTrades = SharedEntries.NONE;

    /** Whether the next refresh will visit this channel. */
    boolean isChanged;

    boolean hasDeferredPhase;

    /** All channels share {@code deletions} and {@code updates}, which are empty between two calls. */
    InstrumentChannel(LevelBook book, FixWriter writer, EntryBuffer deletions, EntryBuffer updates) {
        this.book = book;
        trades = new EntryBuffer(writer);
        bids = new LevelDiff(book, Side.BUY, deletions, updates);
        offers = new LevelDiff(book, Side.SELL, deletions, updates);
    }

    /** Requires that the channel is not changed. */
    DepthView findOrCreateView(int depth) {
        for (DepthView view : views) {
            if (view.depth == depth) {
                return view;
            }
        }
        DepthView view = new DepthView(this, depth);
        views.add(view);
        updateDepths();
        return view;
    }

    void removeView(DepthView view) {
        views.remove(view);
        updateDepths();
    }

    void onLevelChanged(Side side, long price, long previousQuantity) {
        (side == Side.BUY ? bids : offers).onLevelChanged(price, previousQuantity);
    }

    void beginRefresh() {
        refreshTrades = trades.takeEntries();
        bids.beginRefresh();
        offers.beginRefresh();
    }

    void endRefresh() {
        isChanged = false;
        refreshTrades = SharedEntries.NONE;
        bids.endRefresh();
        offers.endRefresh();
        views.forEach(DepthView::clearChanges);
    }

    private void updateDepths() {
        int maxPartialDepth = 0;
        boolean hasAllLevels = false;
        for (DepthView view : views) {
            if (view.depth == MarketDataRequest.ALL_LEVELS) {
                hasAllLevels = true;
            } else {
                maxPartialDepth = Math.max(maxPartialDepth, view.depth);
            }
        }
        bids.setDepths(maxPartialDepth, hasAllLevels);
        offers.setDepths(maxPartialDepth, hasAllLevels);
    }
}
