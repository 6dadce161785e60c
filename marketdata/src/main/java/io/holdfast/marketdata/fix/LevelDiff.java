package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.marketdata.book.BookSide;
import io.holdfast.marketdata.book.LevelBook;
import io.holdfast.marketdata.sbe.Side;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;
import org.agrona.collections.LongLongConsumer;

/** Finds the entries that take one side of a book from its last published levels to its present ones. */
abstract sealed class LevelDiff {
    final EntryBuffer deletions;

    /** The new and the changed levels. */
    final EntryBuffer updates;

    final BookSide levels;

    private final String symbol;
    private final Side side;

    private LevelDiff(LevelBook book, Side side, FixWriter writer) {
        this.side = side;
        symbol = book.getSymbol();
        levels = book.getSide(side);
        deletions = new EntryBuffer(writer);
        updates = new EntryBuffer(writer);
    }

    /** The present levels count as published. */
    static LevelDiff createDiff(LevelBook book, Side side, int depth, FixWriter writer) {
        return depth == MarketDataRequest.ALL_LEVELS
                ? new AllLevels(book, side, writer)
                : new BestLevels(book, side, depth, writer);
    }

    void onLevelChanged(long price, long previousQuantity) {}

    /** Appends to {@link #deletions} and {@link #updates}. */
    abstract void encodeChanges();

    final void clearChanges() {
        deletions.clearEntries();
        updates.clearEntries();
    }

    /** A quantity of 0 stands for an absent level. */
    final void encodeChange(long price, long publishedQuantity, long quantity) {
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

    /** Tracks the changed levels, so that its work does not grow with the book. */
    private static final class AllLevels extends LevelDiff {
        private static final long UNCHANGED = -1;

        private final LongArrayList changedPrices = new LongArrayList();
        private final Long2LongHashMap publishedQuantities = new Long2LongHashMap(UNCHANGED);

        AllLevels(LevelBook book, Side side, FixWriter writer) {
            super(book, side, writer);
        }

        @Override
        void onLevelChanged(long price, long previousQuantity) {
            if (publishedQuantities.putIfAbsent(price, previousQuantity) == UNCHANGED) {
                changedPrices.addLong(price);
            }
        }

        @Override
        void encodeChanges() {
            for (int index = 0; index < changedPrices.size(); index++) {
                long price = changedPrices.getLong(index);
                encodeChange(price, publishedQuantities.remove(price), levels.getQuantity(price));
            }
            changedPrices.clear();
        }
    }

    /** Compares the best levels with a copy. A level that leaves them is deleted, and one that enters them is new. */
    private static final class BestLevels extends LevelDiff {
        private final int depth;
        private final LongLongConsumer appendLevel = this::appendLevel;

        // Each has a price and a quantity for every level, best first.
        private LongArrayList published = new LongArrayList();
        private LongArrayList present = new LongArrayList();

        BestLevels(LevelBook book, Side side, int depth, FixWriter writer) {
            super(book, side, writer);
            this.depth = depth;
            levels.forEachLevel(depth, appendLevel);
        }

        @Override
        void encodeChanges() {
            LongArrayList spare = published;
            published = present;
            present = spare;
            present.clear();
            levels.forEachLevel(depth, appendLevel);
            for (int oldIndex = 0, newIndex = 0; oldIndex < published.size() || newIndex < present.size(); ) {
                int comparison = compareLevels(oldIndex, newIndex);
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

        /** The end of a list is worse than any price. */
        private int compareLevels(int oldIndex, int newIndex) {
            if (oldIndex == published.size()) {
                return 1;
            }
            return newIndex == present.size()
                    ? -1
                    : levels.comparePrices(published.getLong(oldIndex), present.getLong(newIndex));
        }

        private void appendLevel(long price, long quantity) {
            present.addLong(price);
            present.addLong(quantity);
        }
    }
}
