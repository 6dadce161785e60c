package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.LevelRuns;
import io.holdfast.engine.matching.book.PriceLevels;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.matching.stage.BookVisits;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.memory.PrefetchQueue;

/**
 * Warms the cache for a group of requests, and changes no state. One request follows chains of up to seven pointers,
 * each a cache miss. Here all chains of the group advance one pointer per round, so that the misses of a round overlap.
 * A chain waits in the list of the record that it has prefetched, so the loops have few unpredictable branches.
 */
final class RequestPrefetcher {
    private static final int MAX_ROUND_COUNT = 9;

    private final MatchingState state;
    private final Orders orders;
    private final PriceLevels levels;
    private final RecordTable levelRecords;
    private final RecordTable nodeRecords;
    private final LevelRuns runs;
    private final ReportSink sink;

    /** The orders that cancels and replaces remove. */
    private final Chains targetOrders = new Chains();

    /** The records of the removed orders' attributes. */
    private final Chains attributeRecords = new Chains();

    // The orders that a taker trades with. The value is the taker's remaining quantity.
    private final Chains makerLevels = new Chains();
    private final Chains makers = new Chains();
    private final Chains makerClOrdIds = new Chains();
    private final int[] makerSessionIds = new int[RequestGroup.MAX_SIZE];
    private int makerSessionCount;

    // The path to a level that is joined or removed. The value is the low half of the level's key, which is enough
    // below 2^31 ticks.
    private final Chains books = new Chains();
    private final Chains trieNodes = new Chains();
    private final Chains joinedLevels = new Chains();
    private final Chains joinedRuns = new Chains();

    /** Keeps the compiler from removing the reads of heap objects. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Handles of records that the next round reads, each packed with a value. A full list drops further ones. */
    private static final class Chains {
        private final long[] chains = new long[RequestGroup.MAX_SIZE + 1];
        private int count;

        /** Does nothing unless {@code handle} is positive. */
        void addChain(int handle, int value) {
            chains[count] = (long) value << Integer.SIZE | Integer.toUnsignedLong(handle);
            count = Math.min(count + (-handle >>> (Integer.SIZE - 1)), RequestGroup.MAX_SIZE);
        }

        int getHandle(int index) {
            return (int) chains[index];
        }

        int getValue(int index) {
            return (int) (chains[index] >> Integer.SIZE);
        }

        /** Empties the list and returns its count. The loop over it may add one chain for each that it has read. */
        int takeCount() {
            int takenCount = count;
            count = 0;
            return takenCount;
        }
    }

    RequestPrefetcher(MatchingState state, ReportSink sink) {
        this.state = state;
        this.orders = state.orders;
        this.levels = state.levels;
        this.levelRecords = levels.getLevelRecords();
        this.nodeRecords = levels.getNodeRecords();
        this.runs = new LevelRuns(levels);
        this.sink = sink;
    }

    void prefetchGroup(RequestGroup group, PrefetchQueue queue) {
        checksum += group.readLines();
        prefetchFirstRecords(group, queue);
        queue.readLines();
        checksum += group.readInstruments(state.instruments);
        state.sessionOrders.prefetchSessions(group.getSessionIds(), group.size);

        startTargetChains(group, queue);
        sink.prefetchStreamEnds(group.getSessionIds(), group.size, queue);
        startBookChains(group.bookVisits, queue);
        prefetchControls(group, queue);
        queue.readLines();

        prefetchTargetRemovals(queue);

        // Later steps come first, so that no chain advances twice in one round.
        int round = 0;
        do {
            advanceAttributeChains(queue);
            advanceLevelChains(queue);
            advanceTrieChains(queue);
            advanceMakerSessions(queue);
            advanceMakerChains(queue);
        } while (queue.readLines() && ++round < MAX_ROUND_COUNT);
        dropChains();
    }

    private void prefetchFirstRecords(RequestGroup group, PrefetchQueue queue) {
        state.clOrdIds.prefetchTexts(group.targetClOrdIds, group.targetCount, queue);
        for (int index = 0; index < group.targetOrderIdCount; index++) {
            state.orderIds.prefetchOrderId(group.targetOrderIds[index], queue);
        }
        state.policies.prefetchRecords(group.getSessionIds(), group.size, queue);
        sink.prefetchStreams(group.getSessionIds(), group.size, queue);
        state.positions.prefetchSessions(group.getSessionIds(), group.size, queue);
        nodeRecords.prefetchRecords(group.bookVisits.books, 2 * group.bookVisits.count, queue);
        state.clOrdIds.prefetchSessions(group.getSessionIds(), group.size, queue);
        state.clOrdIds.prefetchNewTexts(group.size, queue);
        state.history.prefetchGroup(group, queue);
        state.attributes.prefetchNewAttributes(2 * group.size, queue);
        state.texts.prefetchNewTexts(group.size, queue, (_, _) -> {});
        orders.prefetchNewRecords(group.size / 2 + 1, queue);
    }

    private void prefetchControls(RequestGroup group, PrefetchQueue queue) {
        state.firms.prefetchFirms(group.getSessionIds(), group.size, queue);
        for (int index = 0; index < group.size; index++) {
            int instrumentIndex = group.getInstrumentIndex(index);
            if (state.instruments.getInstrument(instrumentIndex).hasBand()) {
                state.bands.prefetchBand(instrumentIndex, queue);
                state.staticBands.prefetchBand(instrumentIndex, queue);
            }
        }
    }

    private void startTargetChains(RequestGroup group, PrefetchQueue queue) {
        ClOrdIds clOrdIds = state.clOrdIds;
        for (int index = 0, count = group.targetCount; index < count; index++) {
            startTargetChain(clOrdIds.getOrder(group.targetClOrdIds[index]), queue);
        }
        for (int index = 0; index < group.targetOrderIdCount; index++) {
            startTargetChain(state.orderIds.getElement(group.targetOrderIds[index]), queue);
        }
        for (int index = 0, count = group.hasHeldRequest() ? group.targetCount : 0; index < count; index++) {
            state.positions.prefetchPosition(group.targetClOrdIds[index], queue);
        }
    }

    private void startTargetChain(int order, PrefetchQueue queue) {
        orders.prefetchRecord(order, queue);
        targetOrders.addChain(order, 0);
    }

    private void startBookChains(BookVisits visits, PrefetchQueue queue) {
        for (int index = 0, count = visits.count; index < count; index++) {
            int makerBook = visits.getMakerBook(index);
            if (levels.hasLevelUpTo(makerBook, visits.getMaxMakerKey(index))) {
                int level = levels.getBestLevel(makerBook);
                levelRecords.prefetchRecord(level, queue);
                state.firms.prefetchFirm(Math.max(0, visits.getSessionId(index)), queue);
                makerLevels.addChain(level, visits.getQuantity(index));
            } else {
                addTrieChild(levels.getRoot(visits.getOwnBook(index)), (int) visits.getOwnKey(index), queue);
                orders.prefetchRecord(state.sessionOrders.getLastOrder(Math.max(0, visits.getSessionId(index))), queue);
            }
        }
    }

    private void prefetchTargetRemovals(PrefetchQueue queue) {
        for (int index = 0, count = targetOrders.takeCount(); index < count; index++) {
            prefetchRemoval(targetOrders.getHandle(index), queue);
        }
    }

    private void advanceAttributeChains(PrefetchQueue queue) {
        for (int index = 0, count = attributeRecords.takeCount(); index < count; index++) {
            // A value of 0 marks a record that is only queued.
            int record = attributeRecords.getHandle(index);
            attributeRecords.addChain(
                    attributeRecords.getValue(index) == 0 ? record : orders.prefetchNextAttributes(record, queue), 1);
        }
    }

    private void advanceLevelChains(PrefetchQueue queue) {
        int runCount = joinedRuns.takeCount();
        for (int index = 0; index < runCount; index++) {
            orders.prefetchRecord(levels.getOrder(joinedRuns.getHandle(index), PriceLevels.LAST_ORDER), queue);
        }
        int levelCount = joinedLevels.takeCount();
        for (int index = 0; index < levelCount; index++) {
            int run = runs.getLastRun(joinedLevels.getHandle(index));
            levelRecords.prefetchRecord(run, queue);
            joinedRuns.addChain(run, 0);
        }
    }

    private void advanceTrieChains(PrefetchQueue queue) {
        int nodeCount = trieNodes.takeCount();
        for (int index = 0; index < nodeCount; index++) {
            int key = trieNodes.getValue(index);
            addTrieChild(levels.getChild(trieNodes.getHandle(index), key), key, queue);
        }
        int bookCount = books.takeCount();
        for (int index = 0; index < bookCount; index++) {
            addTrieChild(levels.getRoot(books.getHandle(index)), books.getValue(index), queue);
        }
    }

    private void advanceMakerSessions(PrefetchQueue queue) {
        if (makerSessionCount != 0) {
            sink.prefetchStreamEnds(makerSessionIds, makerSessionCount, queue);
            for (int index = 0; index < makerSessionCount; index++) {
                state.firms.prefetchFirm(makerSessionIds[index], queue);
            }
        }
        makerSessionCount = makerClOrdIds.takeCount();
        if (makerSessionCount != 0) {
            for (int index = 0; index < makerSessionCount; index++) {
                makerSessionIds[index] = orders.getSessionId(makerClOrdIds.getHandle(index));
            }
            state.policies.prefetchRecords(makerSessionIds, makerSessionCount, queue);
            sink.prefetchStreams(makerSessionIds, makerSessionCount, queue);
        }
    }

    private void advanceMakerChains(PrefetchQueue queue) {
        int makerCount = makers.takeCount();
        for (int index = 0; index < makerCount; index++) {
            int maker = makers.getHandle(index);
            int remainingQuantity = makers.getValue(index) - orders.getLeavesQuantity(maker);
            prefetchRemoval(maker, queue);
            makerClOrdIds.addChain(maker, 0);
            if (remainingQuantity > 0) {
                makers.addChain(orders.getLink(maker, Orders.NEXT_IN_LEVEL), remainingQuantity);
            }
        }
        int levelCount = makerLevels.takeCount();
        for (int index = 0; index < levelCount; index++) {
            int maker = levels.getOrder(makerLevels.getHandle(index), PriceLevels.FIRST_ORDER);
            orders.prefetchRecord(maker, queue);
            makers.addChain(maker, makerLevels.getValue(index));
        }
    }

    private void prefetchRemoval(int order, PrefetchQueue queue) {
        if (!orders.isOpen(order) || !orders.isAllocated(order)) {
            return;
        }
        orders.prefetchReferences(order, queue);
        attributeRecords.addChain(orders.getAttributesHandle(order), 0);
        state.clOrdIdChains.prefetchLink(order, queue);

        int previous = orders.getLink(order, Orders.PREVIOUS_IN_LEVEL);
        int next = orders.getLink(order, Orders.NEXT_IN_LEVEL);
        levelRecords.prefetchRecord(-Math.min(previous, next), queue);
        if (previous == next) {
            startLevelRemovalChain(order, queue);
        }
    }

    private void startLevelRemovalChain(int order, PrefetchQueue queue) {
        Instrument instrument = state.instruments.getInstrument(orders.getInstrumentIndex(order));
        boolean isBuy = orders.isBuy(order);
        nodeRecords.prefetchRecord(instrument.getBook(isBuy), queue);
        books.addChain(instrument.getBook(isBuy), (int) instrument.toLevelKey(isBuy, orders.getPrice(order)));
    }

    private void addTrieChild(int child, int key, PrefetchQueue queue) {
        levels.prefetchChild(child, queue);
        trieNodes.addChain(child, key);
        joinedLevels.addChain(-child, 0);
    }

    /** A handle may be freed before the next group. */
    private void dropChains() {
        attributeRecords.takeCount();
        makerLevels.takeCount();
        makers.takeCount();
        makerClOrdIds.takeCount();
        books.takeCount();
        trieNodes.takeCount();
        joinedLevels.takeCount();
        joinedRuns.takeCount();
    }
}
