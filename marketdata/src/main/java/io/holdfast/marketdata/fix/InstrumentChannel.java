package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.sbe.Side;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An instrument that has subscriptions: its views, and its trades since the last refresh. */
final class InstrumentChannel {
    final LevelBook book;
    final EntryBuffer trades;
    final List<DepthView> views = new ArrayList<>();

    /** Whether the next refresh will visit this channel. */
    boolean isChanged;

    private final FixWriter writer;
    private @Nullable DepthView fullView;

    InstrumentChannel(LevelBook book, FixWriter writer) {
        this.book = book;
        this.writer = writer;
        trades = new EntryBuffer(writer);
    }

    DepthView findOrCreateView(int depth) {
        for (DepthView view : views) {
            if (view.depth == depth) {
                return view;
            }
        }
        DepthView view = new DepthView(this, depth, writer);
        views.add(view);
        if (depth == MarketDataRequest.ALL_LEVELS) {
            fullView = view;
        }
        return view;
    }

    void removeView(DepthView view) {
        views.remove(view);
        if (view.depth == MarketDataRequest.ALL_LEVELS) {
            fullView = null;
        }
    }

    void onLevelChanged(Side side, long price, long previousQuantity) {
        if (fullView != null) {
            fullView.onLevelChanged(side, price, previousQuantity);
        }
    }
}
