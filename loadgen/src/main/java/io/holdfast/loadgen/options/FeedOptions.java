package io.holdfast.loadgen.options;

import io.holdfast.config.FeedEntry;
import java.util.List;

/**
 * The subscribers of market data in a run. The run must have all sessions of a venue whose books start empty.
 *
 * @param feeds each subscriber starts at the next of these learners, and moves on when it fails
 * @param fixDepth MarketDepth(264), which is 0 for all levels
 * @param fixSymbolCount how many symbols each FIX subscriber requests
 */
public record FeedOptions(List<FeedEntry> feeds, int binaryCount, int fixCount, int fixDepth, int fixSymbolCount) {
    public FeedOptions {
        Ranges.checkRange("the number of learners", feeds.size(), 1, Integer.MAX_VALUE);
        Ranges.checkRange("binaryCount", binaryCount, 1, Integer.MAX_VALUE);
    }

    /** Returns one subscriber of each kind for every learner, with all levels of up to 1,000 symbols. */
    public static FeedOptions forEachLearner(List<FeedEntry> feeds) {
        return new FeedOptions(feeds, feeds.size(), feeds.size(), 0, 1000);
    }
}
