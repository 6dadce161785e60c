package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PrefetchQueue;

/**
 * Warms the cache for a group of requests, and changes no state. One request follows chains of up to seven pointers,
 * each a cache miss. Here all chains of the group advance one pointer per round, so that the misses of a round overlap.
 * A chain waits in the list of the record that it has queued, so the loops have few unpredictable branches.
 */
final class RequestPrefetcher {
    private static final int MAX_ROUND_COUNT = 9;

    private final MatchingState state;
    private final Orders orders;
    private final PriceLevels levels;
    private final LevelRuns runs;
    private final ReportSink sink;

    // The order that a cancel or a replace removes.

    private final Chains targetClOrdIds = new Chains();
    private final Chains targetOrders = new Chains();

    // The orders that a taker trades with. The value is the taker's remaining quantity.
    private final Chains makerLevels = new Chains();
    private final Chains makers = new Chains();
    private final Chains makerClOrdIds = new Chains();
    private final Chains makerSessions = new Chains();

    // The path to a level that is joined or removed. The value is the level's key.
    private final Chains books = new Chains();
    private final Chains trieNodes = new Chains();
    private final Chains joinedLevels = new Chains();
    private final Chains joinedRuns = new Chains();

    /** Keeps the compiler from removing the reads of heap objects. */
    @SuppressWarnings("UnusedVariable")
    private long checksum;

    /** Handles of records that the next round reads, each with a value. A full list drops further ones. */
    private static final class Chains {
        final int[] handles = new int[RequestGroup.MAX_SIZE];
        final long[] values = new long[RequestGroup.MAX_SIZE];
        int count;

        void addChain(int handle, long value) {
            if (count < handles.length) {
                handles[count] = handle;
                values[count++] = value;
            }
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
        this.runs = new LevelRuns(levels);
        this.sink = sink;
    }

    void prefetchGroup(RequestGroup group, PrefetchQueue queue) {
        checksum += group.readLines() + state.instruments.readInstruments(group);
        queueFirstRecords(group, queue);
        queue.readLines();
        for (int index = 0; index < group.size; index++) {
            if (state.policies.isDefined(group.getSessionIds()[index])) {
                sink.prefetchStreamEnd(group.getSessionIds()[index], queue);
            }
        }
        for (int index = 0; index < group.bookVisits.count; index++) {
            startBookChain(group.bookVisits, index, queue);
        }
        advanceTargetChains(queue);
        // Later stages come first, so that no chain advances twice in one round.
        for (int round = 0; queue.readLines() && round < MAX_ROUND_COUNT; round++) {
            advanceTrieChains(queue);
            advanceMakerChains(queue);
            advanceTargetChains(queue);
        }
        dropChains();
    }

    private void queueFirstRecords(RequestGroup group, PrefetchQueue queue) {
        for (int index = 0; index < group.targetCount; index++) {
            state.clOrdIds.prefetchText(group.targetClOrdIds[index], queue);
            targetClOrdIds.addChain(group.targetClOrdIds[index], 0);
        }
        for (int index = 0; index < group.size; index++) {
            state.policies.prefetchSession(group.getSessionIds()[index], queue);
            sink.prefetchStream(group.getSessionIds()[index], queue);
            state.positions.prefetchSession(group.getSessionIds()[index], queue);
        }
        for (int index = 0; index < group.bookVisits.count; index++) {
            levels.prefetchChild(group.bookVisits.getOwnBook(index), queue);
            levels.prefetchChild(group.bookVisits.getMakerBook(index), queue);
        }
        state.clOrdIds.prefetchNewTexts(group.size, queue);
        orders.prefetchNewOrders(group.size / 2 + 1, queue);
    }

    private void startBookChain(BookVisits visits, int index, PrefetchQueue queue) {
        int makerBook = visits.getMakerBook(index);
        if (levels.hasLevelUpTo(makerBook, visits.getMaxMakerKey(index))) {
            int level = levels.getBestLevel(makerBook);
            levels.prefetchChild(-level, queue);
            makerLevels.addChain(level, visits.getQuantity(index));
        } else if (state.policies.isDefined(visits.getSessionId(index))) {
            addTrieChild(levels.getRoot(visits.getOwnBook(index)), visits.getOwnKey(index), queue);
            orders.prefetchOrder(state.sessionOrders.getLastOrder(visits.getSessionId(index)), queue);
        }
    }

    private void advanceTrieChains(PrefetchQueue queue) {
        for (int index = 0, count = joinedRuns.takeCount(); index < count; index++) {
            orders.prefetchOrder(levels.getOrder(joinedRuns.handles[index], PriceLevels.LAST_ORDER), queue);
        }
        for (int index = 0, count = joinedLevels.takeCount(); index < count; index++) {
            int run = runs.getLastRun(joinedLevels.handles[index]);
            levels.prefetchChild(-run, queue);
            joinedRuns.addChain(run, 0);
        }
        for (int index = 0, count = trieNodes.takeCount(); index < count; index++) {
            long key = trieNodes.values[index];
            addTrieChild(levels.getChild(trieNodes.handles[index], key), key, queue);
        }
        for (int index = 0, count = books.takeCount(); index < count; index++) {
            addTrieChild(levels.getRoot(books.handles[index]), books.values[index], queue);
        }
    }

    private void advanceMakerChains(PrefetchQueue queue) {
        for (int index = 0, count = makerSessions.takeCount(); index < count; index++) {
            sink.prefetchStreamEnd(makerSessions.handles[index], queue);
        }
        for (int index = 0, count = makerClOrdIds.takeCount(); index < count; index++) {
            int sessionId = orders.getSessionId(makerClOrdIds.handles[index]);
            state.policies.prefetchSession(sessionId, queue);
            sink.prefetchStream(sessionId, queue);
            makerSessions.addChain(sessionId, 0);
        }
        for (int index = 0, count = makers.takeCount(); index < count; index++) {
            int maker = makers.handles[index];
            long remainingQuantity = makers.values[index] - orders.getLeavesQuantity(maker);
            int next = orders.getLink(maker, Orders.NEXT_IN_LEVEL);
            prefetchRemoval(maker, queue);
            makerClOrdIds.addChain(maker, 0);
            if (remainingQuantity > 0 && next > 0) {
                makers.addChain(next, remainingQuantity);
            }
        }
        for (int index = 0, count = makerLevels.takeCount(); index < count; index++) {
            int maker = levels.getOrder(makerLevels.handles[index], PriceLevels.FIRST_ORDER);
            orders.prefetchOrder(maker, queue);
            makers.addChain(maker, makerLevels.values[index]);
        }
    }

    private void advanceTargetChains(PrefetchQueue queue) {
        for (int index = 0, count = targetOrders.takeCount(); index < count; index++) {
            prefetchRemoval(targetOrders.handles[index], queue);
        }
        for (int index = 0, count = targetClOrdIds.takeCount(); index < count; index++) {
            int order = state.clOrdIds.getOrder(targetClOrdIds.handles[index]);
            if (order != 0) {
                orders.prefetchOrder(order, queue);
                targetOrders.addChain(order, 0);
            }
        }
    }

    private void prefetchRemoval(int order, PrefetchQueue queue) {
        if (!orders.isOpen(order)) {
            return;
        }
        orders.prefetchReferences(order, queue);
        state.clOrdIdChains.prefetchLink(order, queue);
        int previous = orders.getLink(order, Orders.PREVIOUS_IN_LEVEL);
        int next = orders.getLink(order, Orders.NEXT_IN_LEVEL);
        if (previous == next) {
            Instrument instrument = state.instruments.getInstrument(orders.getInstrumentIndex(order));
            boolean isBuy = orders.isBuy(order);
            levels.prefetchChild(instrument.getBook(isBuy), queue);
            books.addChain(instrument.getBook(isBuy), instrument.toLevelKey(isBuy, orders.getPrice(order)));
        } else {
            levels.prefetchChild(Math.min(0, Math.min(previous, next)), queue);
        }
    }

    private void addTrieChild(int child, long key, PrefetchQueue queue) {
        levels.prefetchChild(child, queue);
        if (child > 0) {
            trieNodes.addChain(child, key);
        } else if (child < 0) {
            joinedLevels.addChain(-child, 0);
        }
    }

    /** A handle may be freed before the next group. */
    private void dropChains() {
        targetClOrdIds.takeCount();
        targetOrders.takeCount();
        makerLevels.takeCount();
        makers.takeCount();
        makerClOrdIds.takeCount();
        makerSessions.takeCount();
        books.takeCount();
        trieNodes.takeCount();
        joinedLevels.takeCount();
        joinedRuns.takeCount();
    }
}
