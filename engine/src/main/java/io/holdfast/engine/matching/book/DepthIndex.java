package io.holdfast.engine.matching.book;

import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.StateMemory;
import java.util.Arrays;
import java.util.function.IntUnaryOperator;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the quantities of the books that deep FOK orders have reached. It is a cache outside the replicated state: no
 * result depends on what it holds, and a book without it costs one comparison. See journal/decisions/fill-or-kill.md.
 */
public final class DepthIndex {
    private static final int RECORD_SIZE = 16;
    /** The other fields are valid, and the order is in its session's list, if this is its book's generation. */
    private static final int GENERATION = 0;

    private static final int NEXT_IN_LIST = 4;
    private static final int POSITION = 8;
    private static final int COUNTED_QUANTITY = 12;

    // The fields of a record in listLinks.
    /** The highest OrderID from the record to the end of its list, or a higher one that has left the list. */
    private static final int NEWEST_ORDER_ID = 0;

    private static final int PREVIOUS_IN_LIST = 8;

    /** The part of an iceberg's counted quantity that the positions omit, because it refills behind its level. */
    private static final int HIDDEN_QUANTITY = 12;

    /** Records exist for blocks of 2^6 consecutive order handles. */
    private static final int BLOCK_BITS = 6;

    /** A depth is dropped after this many updates without a query for each of its orders, and for a few more. */
    private static final int UPDATES_PER_ORDER_BEFORE_DROP = 8;

    private static final int MIN_UPDATES_BEFORE_DROP = 1024;

    private static final BookDepth[] NO_DEPTHS = {};

    public final QuantityTries tries;

    private final RecordTable records;

    private final RecordTable listLinks;

    private final RecordTable blocks;
    private final Orders orders;
    private final Instruments instruments;
    private final IntUnaryOperator firmIdOfSession;
    private final Barriers barriers;
    private final MatchingRules rules;

    private @Nullable BookDepth[] depths = NO_DEPTHS;
    private int lastGeneration;
    private int blockCount;

    public DepthIndex(
            StateMemory cacheMemory,
            Orders orders,
            Instruments instruments,
            IntUnaryOperator firmIdOfSession,
            Barriers barriers,
            MatchingRules rules) {
        this.rules = rules;
        this.tries = new QuantityTries(cacheMemory);
        this.records = new RecordTable(cacheMemory, "matching.depth.orders", RECORD_SIZE);
        this.listLinks = new RecordTable(cacheMemory, "matching.depth.listLinks", RECORD_SIZE);
        this.blocks = new RecordTable(cacheMemory, "matching.depth.blocks", Integer.BYTES);
        this.orders = orders;
        this.instruments = instruments;
        this.firmIdOfSession = firmIdOfSession;
        this.barriers = barriers;
    }

    public @Nullable BookDepth findDepth(int instrumentIndex, boolean isBuy) {
        int slot = toPairKey(instrumentIndex, isBuy);
        return slot < depths.length ? depths[slot] : null;
    }

    /** A new depth covers no key yet. */
    public BookDepth findOrCreateDepth(int instrumentIndex, boolean isBuy) {
        BookDepth existing = findDepth(instrumentIndex, isBuy);
        if (existing != null) {
            return existing;
        }
        int slot = toPairKey(instrumentIndex, isBuy);
        if (slot >= depths.length) {
            depths = Arrays.copyOf(depths, 2 * slot);
        }
        BookDepth depth = new BookDepth(
                ++lastGeneration,
                instruments.getInstrument(instrumentIndex),
                isBuy,
                tries.createTrie(),
                barriers.getAddedCount());
        depths[slot] = depth;
        return depth;
    }

    /** Required when order handles or firms change their meaning. */
    public void dropAllDepths() {
        for (BookDepth depth : depths) {
            if (depth != null) {
                dropDepth(depth);
            }
        }
        depths = NO_DEPTHS;
    }

    public void dropDepths(int instrumentIndex) {
        for (boolean isBuy : new boolean[] {true, false}) {
            BookDepth depth = findDepth(instrumentIndex, isBuy);
            if (depth != null) {
                dropDepth(depth);
            }
        }
    }

    public void dropDepthsWithOtherTickSize() {
        for (BookDepth depth : depths) {
            if (depth != null
                    && depth.instrument.tickSize()
                            != instruments
                                    .getInstrument(depth.instrument.index())
                                    .tickSize()) {
                dropDepth(depth);
            }
        }
    }

    /** Called after {@code order} has joined the end of the level with {@code key}. */
    void onOrderAdded(int sessionId, int order, long key) {
        BookDepth depth = findOrderDepth(order);
        if (depth != null && key <= depth.coveredKey) {
            countOrder(depth, sessionId, order, key);
            chargeUpdate(depth);
        }
    }

    /** Called while the order still has the price at which it rests, and after any reduction of its hidden quantity. */
    public void onQuantityLowered(int order, int leavesQuantity) {
        BookDepth depth = findOrderDepth(order);
        if (depth != null && lowerQuantity(depth, order, leavesQuantity)) {
            chargeUpdate(depth);
        }
    }

    /** Stops counting an order of a long series. It drops {@code depth} once building it again is cheaper. */
    public void removeCancelledOrder(BookDepth depth, int order) {
        if (lowerQuantity(depth, order, 0) && ++depth.bulkRemovalsSinceQuery > depth.getRebuildCost()) {
            dropDepth(depth);
        }
    }

    /** Must precede the reuse of a closed order's handle, because a list keeps it until its next pass. */
    public void removeClosedOrder(int sessionId, int order) {
        BookDepth depth = findOrderDepth(order);
        if (depth == null || records.getInt(findOrCreateRecord(order), GENERATION) != depth.generation) {
            return;
        }
        int record = findOrCreateRecord(order);
        int listKey = toPairKey(sessionId, orders.isGoodTillCancel(order));
        int previousOrder = listLinks.getInt(record, PREVIOUS_IN_LIST);
        int nextOrder = records.getInt(record, NEXT_IN_LIST);
        records.putInt(record, GENERATION, 0);
        depth.listLengths.decrementAndGet(listKey);
        if (nextOrder != 0) {
            listLinks.putInt(findOrCreateRecord(nextOrder), PREVIOUS_IN_LIST, previousOrder);
        }
        if (previousOrder != 0) {
            records.putInt(findOrCreateRecord(previousOrder), NEXT_IN_LIST, nextOrder);
        } else if (nextOrder != 0) {
            depth.listHeads.put(listKey, nextOrder);
        } else {
            depth.listHeads.remove(listKey);
        }
    }

    /** Counts a live order behind all counted orders of its level. */
    public void countOrder(BookDepth depth, int sessionId, int order, long key) {
        int record = findOrCreateRecord(order);
        if (records.getInt(record, GENERATION) != depth.generation) {
            addToList(depth, sessionId, order);
        }
        int firmId = firmIdOfSession.applyAsInt(sessionId);
        if (firmId != depth.lastFirmId) {
            depth.lastFirmId = firmId;
            depth.lastPosition++;
        }
        int quantity = orders.getLeavesQuantity(order);
        depth.orderCount++;
        records.putInt(record, POSITION, depth.lastPosition);
        records.putInt(record, COUNTED_QUANTITY, quantity);
        int hiddenQuantity = rules.indexesEveryFillOrKill() ? orders.getHiddenQuantity(order) : 0;
        listLinks.putInt(record, HIDDEN_QUANTITY, hiddenQuantity);
        addToTries(depth, order, key, depth.lastPosition, quantity, hiddenQuantity);
    }

    /** Adds what is counted of {@code order} to a new trie, under its level {@code key}. */
    public void copyByKey(BookDepth depth, int order, long key, int trie) {
        int quantity = getCountedQuantity(depth, order);
        if (quantity != 0) {
            tries.addQuantity(trie, key, quantity);
        }
    }

    /** Adds what is counted of {@code order}, without its hidden part, to a new nested trie. */
    public void copyByPosition(BookDepth depth, int order, int nestedTrie) {
        int record = findOrCreateRecord(order);
        int quantity = getCountedQuantity(depth, order);
        if (quantity != 0) {
            tries.addQuantity(
                    nestedTrie, records.getInt(record, POSITION), quantity - listLinks.getInt(record, HIDDEN_QUANTITY));
        }
    }

    /** Tells whether a barrier has been added for a session's list since its first order joined it. */
    public boolean hasNewBarrier(BookDepth depth, int sessionId, boolean isGoodTillCancel) {
        int listKey = toPairKey(sessionId, isGoodTillCancel);
        int firstOrder = depth.listHeads.get(listKey);
        return firstOrder != 0
                && barriers.findRunBarrier(sessionId, firstOrder, isGoodTillCancel) != depth.listBarriers.get(listKey);
    }

    /** Empties a list and returns its first order. The caller must pass each of its orders to {@link #purgeOrder}. */
    public int takeList(BookDepth depth, int listKey) {
        depth.listLengths.remove(listKey);
        return depth.listHeads.remove(listKey);
    }

    /**
     * Stops counting every order, and adds the first of each list to {@code firstOrders}. The caller must pass them to
     * {@link #recountOrder}. The covered keys stay, so nothing has to walk the book and its cancelled orders.
     */
    public void takeAllLists(BookDepth depth, IntArrayList firstOrders) {
        depth.listHeads.forEachInt((_, firstOrder) -> firstOrders.addInt(firstOrder));
        discardQuantities(depth);
        depth.generation = ++lastGeneration;
        depth.totalTrie = tries.createTrie();
        depth.triesByFirm.replaceAllInt((_, _) -> tries.createTrie());
        depth.cancelledOrderCount += depth.orderCount;
        depth.orderCount = 0;
        depth.cleanKey = -1;
    }

    /** Counts a live order again, at its former position. Returns the next order, or 0 if all further ones are cancelled. */
    public int recountOrder(BookDepth depth, int order) {
        int record = findOrCreateRecord(order);
        int nextOrder = records.getInt(record, NEXT_IN_LIST);
        int quantity = records.getInt(record, COUNTED_QUANTITY);
        if (quantity == 0) {
            return nextOrder;
        }
        int sessionId = orders.getSessionId(order);
        if (barriers.isCancelled(sessionId, order)) {
            long barrier = barriers.findRunBarrier(sessionId, order, orders.isGoodTillCancel(order));
            return listLinks.getLong(record, NEWEST_ORDER_ID) < barrier ? 0 : nextOrder;
        }
        addToList(depth, sessionId, order);
        depth.orderCount++;
        depth.cancelledOrderCount--;
        addToTries(
                depth,
                order,
                getLevelKey(depth, order),
                records.getInt(record, POSITION),
                quantity,
                listLinks.getInt(record, HIDDEN_QUANTITY));
        return nextOrder;
    }

    /** Lists a live order again, and stops counting any other. Returns the next order. */
    public int purgeOrder(BookDepth depth, int sessionId, int order) {
        int record = findOrCreateRecord(order);
        int nextOrder = records.getInt(record, NEXT_IN_LIST);
        if (records.getInt(record, COUNTED_QUANTITY) != 0) {
            if (!barriers.isCancelled(sessionId, order)) {
                addToList(depth, sessionId, order);
                return nextOrder;
            }
            depth.cleanKey = Math.min(depth.cleanKey, getLevelKey(depth, order) - 1);
            depth.cancelledOrderCount++;
            lowerQuantity(depth, order, 0);
        }
        records.putInt(record, GENERATION, 0);
        return nextOrder;
    }

    private @Nullable BookDepth findOrderDepth(int order) {
        return depths.length == 0 ? null : findDepth(orders.getInstrumentIndex(order), orders.isBuy(order));
    }

    private void addToList(BookDepth depth, int sessionId, int order) {
        boolean isGoodTillCancel = orders.isGoodTillCancel(order);
        int listKey = toPairKey(sessionId, isGoodTillCancel);
        int nextOrder = depth.listHeads.put(listKey, order);
        depth.listLengths.incrementAndGet(listKey);
        if (nextOrder == 0) {
            depth.listBarriers.put(listKey, barriers.findRunBarrier(sessionId, order, isGoodTillCancel));
        }
        int record = findOrCreateRecord(order);
        records.putInt(record, GENERATION, depth.generation);
        records.putInt(record, NEXT_IN_LIST, nextOrder);
        listLinks.putInt(record, PREVIOUS_IN_LIST, 0);
        long newestOrderId = orders.getOrderId(order);
        if (nextOrder != 0) {
            int nextRecord = findOrCreateRecord(nextOrder);
            listLinks.putInt(nextRecord, PREVIOUS_IN_LIST, order);
            newestOrderId = Math.max(newestOrderId, listLinks.getLong(nextRecord, NEWEST_ORDER_ID));
        }
        listLinks.putLong(record, NEWEST_ORDER_ID, newestOrderId);
    }

    private boolean lowerQuantity(BookDepth depth, int order, int quantity) {
        long key = getLevelKey(depth, order);
        int countedQuantity = key <= depth.coveredKey ? getCountedQuantity(depth, order) : 0;
        if (countedQuantity <= quantity) {
            return false;
        }
        int record = findOrCreateRecord(order);
        records.putInt(record, COUNTED_QUANTITY, quantity);
        depth.orderCount -= quantity == 0 ? 1 : 0;
        int countedHiddenQuantity = orders.hasExtendedTerms(order) ? listLinks.getInt(record, HIDDEN_QUANTITY) : 0;
        int hiddenDelta = 0;
        if (countedHiddenQuantity != 0) {
            hiddenDelta = Math.min(quantity, orders.getHiddenQuantity(order)) - countedHiddenQuantity;
            listLinks.putInt(record, HIDDEN_QUANTITY, countedHiddenQuantity + hiddenDelta);
        }
        addToTries(depth, order, key, records.getInt(record, POSITION), quantity - countedQuantity, hiddenDelta);
        return true;
    }

    private void addToTries(BookDepth depth, int order, long key, int position, int delta, int hiddenDelta) {
        boolean hasPositions = tries.addQuantity(
                depth.totalTrie, key, delta, position, delta - hiddenDelta, depth.splitKeys.contains(key));
        if (!depth.triesByFirm.isEmpty()) {
            int firmTrie = depth.triesByFirm.get(firmIdOfSession.applyAsInt(orders.getSessionId(order)));
            if (firmTrie != 0) {
                tries.addQuantity(firmTrie, key, delta, position, delta - hiddenDelta, hasPositions);
            }
        }
    }

    private void chargeUpdate(BookDepth depth) {
        if (++depth.updatesSinceQuery
                > MIN_UPDATES_BEFORE_DROP + UPDATES_PER_ORDER_BEFORE_DROP * depth.getRebuildCost()) {
            dropDepth(depth);
        }
    }

    private void dropDepth(BookDepth depth) {
        depths[toPairKey(depth.instrument.index(), depth.isBuy)] = null;
        discardQuantities(depth);
    }

    private void discardQuantities(BookDepth depth) {
        depth.listHeads.clear();
        depth.listLengths.clear();
        tries.discardTrie(depth.totalTrie);
        depth.triesByFirm.forEachInt((_, trie) -> tries.discardTrie(trie));
    }

    private int getCountedQuantity(BookDepth depth, int order) {
        int record = findOrCreateRecord(order);
        return records.getInt(record, GENERATION) == depth.generation ? records.getInt(record, COUNTED_QUANTITY) : 0;
    }

    private long getLevelKey(BookDepth depth, int order) {
        return depth.instrument.toLevelKey(depth.isBuy, orders.getPrice(order));
    }

    private int findOrCreateRecord(int order) {
        int block = blocks.getInt(order >>> BLOCK_BITS, 0);
        if (block == 0) {
            block = ++blockCount;
            blocks.putInt(order >>> BLOCK_BITS, 0, block);
        }
        return block << BLOCK_BITS | (order & ((1 << BLOCK_BITS) - 1));
    }

    public static int toPairKey(int index, boolean flag) {
        return 2 * index + (flag ? 1 : 0);
    }
}
