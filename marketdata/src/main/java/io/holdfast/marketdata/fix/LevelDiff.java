package io.holdfast.marketdata.fix;

import io.holdfast.marketdata.book.BookSide;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.sbe.Side;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongLongConsumer;

/**
 * Finds the entries that take one side of a book from its last published levels to its present ones, at any depth. For all
 * levels it tracks the changed ones, so that its work does not grow with the book. The other depths share one copy of the best
 * levels.
 */
final class LevelDiff {
    private static final long UNCHANGED = -1;

    /** {@code updates} has the new and the changed levels. */
    record Changes(SharedEntries deletions, SharedEntries updates) {
        static final Changes NONE = new Changes(SharedEntries.NONE, SharedEntries.NONE);
    }

    private final String symbol;
    private final Side side;
    private final BookSide levels;
    private final EntryBuffer deletions;
    private final EntryBuffer updates;
    private final LongArrayList changedPrices = new LongArrayList();
    private final Long2LongHashMap publishedQuantities = new Long2LongHashMap(UNCHANGED);
    private final LongLongConsumer appendLevel = this::appendLevel;
    private boolean hasAllLevels;
    private int maxPartialDepth;

    // Each has a price and a quantity for every level, best first.
    private LongArrayList published = new LongArrayList();
    private LongArrayList present = new LongArrayList();

    /** The count of best levels that the current refresh leaves as they are, or Integer.MAX_VALUE if it leaves the whole copy. */
    private int unchangedDepth;

    LevelDiff(LevelBook book, Side side, EntryBuffer deletions, EntryBuffer updates) {
        this.side = side;
        this.deletions = deletions;
        this.updates = updates;
        symbol = book.getSymbol();
        levels = book.getSide(side);
    }

    /** If {@code newPartialDepth} is greater than before, the present levels count as published. */
    void setDepths(int newPartialDepth, boolean newHasAllLevels) {
        if (newPartialDepth > maxPartialDepth) {
            present.clear();
            levels.forEachLevel(newPartialDepth, appendLevel);
        }
        maxPartialDepth = newPartialDepth;
        hasAllLevels = newHasAllLevels;
    }

    void onLevelChanged(long price, long previousQuantity) {
        if (hasAllLevels && publishedQuantities.putIfAbsent(price, previousQuantity) == UNCHANGED) {
            changedPrices.addLong(price);
        }
    }

    void beginRefresh() {
        LongArrayList spare = published;
        published = present;
        present = spare;
        present.clear();
        levels.forEachLevel(maxPartialDepth, appendLevel);
        int index = 0;
        while (index < Math.min(published.size(), present.size())
                && published.getLong(index) == present.getLong(index)) {
            index++;
        }
        unchangedDepth = index == published.size() && index == present.size() ? Integer.MAX_VALUE : index / 2;
    }

    boolean hasChanges(int depth) {
        return depth == MarketDataRequest.ALL_LEVELS ? !changedPrices.isEmpty() : depth > unchangedDepth;
    }

    Changes encodeChanges(int depth) {
        if (!hasChanges(depth)) {
            return Changes.NONE;
        }
        if (depth == MarketDataRequest.ALL_LEVELS) {
            for (int index = 0; index < changedPrices.size(); index++) {
                long price = changedPrices.getLong(index);
                encodeChange(price, publishedQuantities.get(price), levels.getQuantity(price));
            }
        } else {
            encodeBestLevels(Math.min(published.size(), 2 * depth), Math.min(present.size(), 2 * depth));
        }
        return new Changes(deletions.takeEntries(), updates.takeEntries());
    }

    void endRefresh() {
        for (int index = 0; index < changedPrices.size(); index++) {
            publishedQuantities.remove(changedPrices.getLong(index));
        }
        changedPrices.clear();
    }

    /** A level that leaves the best ones is deleted, and one that enters them is new. The end of a list is worse than any price. */
    private void encodeBestLevels(int oldLimit, int newLimit) {
        for (int oldIndex = 2 * unchangedDepth, newIndex = oldIndex; oldIndex < oldLimit || newIndex < newLimit; ) {
            int comparison = oldIndex < oldLimit && newIndex < newLimit
                    ? levels.comparePrices(published.getLong(oldIndex), present.getLong(newIndex))
                    : Boolean.compare(oldIndex == oldLimit, newIndex == newLimit);
            boolean isPublished = comparison <= 0;
            boolean isPresent = comparison >= 0;
            encodeChange(
                    isPublished ? published.getLong(oldIndex) : present.getLong(newIndex),
                    isPublished ? published.getLong(oldIndex + 1) : 0,
                    isPresent ? present.getLong(newIndex + 1) : 0);
            oldIndex += isPublished ? 2 : 0;
            newIndex += isPresent ? 2 : 0;
        }
    }

    /** A quantity of 0 stands for an absent level. */
    private void encodeChange(long price, long publishedQuantity, long quantity) {
        if (quantity == publishedQuantity) {
            return;
        }
        if (quantity == 0) {
            deletions.addLevelUpdate(EntryBuffer.DELETE, symbol, side, price, 0);
        } else {
            updates.addLevelUpdate(
                    publishedQuantity == 0 ? EntryBuffer.NEW : EntryBuffer.CHANGE, symbol, side, price, quantity);
        }
    }

    private void appendLevel(long price, long quantity) {
        present.addLong(price);
        present.addLong(quantity);
    }
}
