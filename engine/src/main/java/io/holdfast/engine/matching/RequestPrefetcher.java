package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Arrays;

/**
 * Warms the cache for a group of requests, and changes no state. One request follows a chain of about ten pointers, each
 * a cache miss. Here all chains of the group advance one pointer per round, so that the misses of a round overlap.
 */
final class RequestPrefetcher {
    static final int MAX_GROUP_SIZE = 32;

    private static final int MAX_RECORDS_PER_REQUEST = 12;
    private static final int MAX_ROUND_COUNT = 8;

    private final MatchingState state;
    private final PrefetchQueue queue = new PrefetchQueue(MAX_GROUP_SIZE * MAX_RECORDS_PER_REQUEST);
    private final Request request = new Request();
    private final Chains[] group = new Chains[MAX_GROUP_SIZE];
    private int groupSize;

    /** The positions of one request. A handle is 0 where its chain has not arrived or has ended. */
    private static final class Chains {
        int sessionId;
        int clOrdIdHash;
        boolean hasTarget;
        int targetHash;
        int targetClOrdId;
        int order;

        int makerBook;
        long maxMakerKey;
        int makerLevel;

        int restingBook;
        long restingKey;
        int trieChild;
    }

    RequestPrefetcher(MatchingState state) {
        this.state = state;
        Arrays.setAll(group, _ -> new Chains());
    }

    /** Does nothing if the group is full. */
    void addRequest(OrderRequestDecoder decoder) {
        request.decodeRequest(decoder);
        if (groupSize == MAX_GROUP_SIZE || !SessionPolicies.isInRange(request.sessionId)) {
            return;
        }
        Chains chains = group[groupSize++];
        chains.sessionId = request.sessionId;
        chains.clOrdIdHash = state.clOrdIds.computeHash(request.sessionId, request.clOrdId);
        chains.hasTarget = request.type == RequestType.CANCEL || request.type == RequestType.REPLACE;
        state.clOrdIds.prefetchHomeBucket(chains.clOrdIdHash, queue);
        if (chains.hasTarget) {
            chains.targetHash = state.clOrdIds.computeHash(request.sessionId, request.origClOrdId);
            state.clOrdIds.prefetchHomeBucket(chains.targetHash, queue);
        }
        state.policies.prefetchPolicy(request.sessionId, queue);
        state.sessionOrders.prefetchList(request.sessionId, queue);
        state.barriers.prefetchSession(request.sessionId, queue);
        addBooks(chains);
    }

    void prefetchGroup() {
        queue.readLines();
        for (int index = 0; index < groupSize; index++) {
            startChains(group[index]);
        }
        for (int round = 0; queue.readLines() && round < MAX_ROUND_COUNT; round++) {
            for (int index = 0; index < groupSize; index++) {
                advanceOrderChain(group[index]);
                advanceTrieChain(group[index]);
            }
        }
        groupSize = 0;
    }

    private void addBooks(Chains chains) {
        boolean hasPrice = request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE;
        Instrument instrument = hasPrice ? state.instruments.findInstrument(request.symbol) : null;
        chains.makerBook = 0;
        if (instrument != null) {
            boolean isBuy = request.side == FixCodes.BUY;
            chains.restingBook = instrument.getBook(isBuy);
            chains.restingKey = instrument.toLevelKey(isBuy, request.price);
            chains.makerBook = instrument.getBook(!isBuy);
            chains.maxMakerKey = request.orderType == OrderType.MARKET
                    ? Long.MAX_VALUE
                    : instrument.toLevelKey(!isBuy, request.price);
            state.levels.prefetchChild(chains.restingBook, queue);
            state.levels.prefetchChild(chains.makerBook, queue);
        }
    }

    private void startChains(Chains chains) {
        state.clOrdIds.prefetchOverflowBucket(chains.clOrdIdHash, queue);
        chains.targetClOrdId = chains.hasTarget ? state.clOrdIds.prefetchText(chains.targetHash, queue) : 0;
        chains.order = 0;
        chains.makerLevel = 0;
        chains.trieChild = 0;
        if (chains.makerBook == 0) {
            return;
        }
        if (state.levels.hasLevelUpTo(chains.makerBook, chains.maxMakerKey)) {
            chains.makerLevel = state.levels.getBestLevel(chains.makerBook);
            state.levels.prefetchChild(-chains.makerLevel, queue);
        } else {
            chains.trieChild = state.levels.getRoot(chains.restingBook);
            state.levels.prefetchChild(chains.trieChild, queue);
            state.orders.prefetchOrder(state.sessionOrders.getLastOrder(chains.sessionId), queue);
        }
    }

    /** Goes from a ClOrdID or the best level to the order that will be removed, and from there to its neighbors. */
    private void advanceOrderChain(Chains chains) {
        if (chains.order != 0) {
            state.orders.prefetchReferences(chains.order, queue);
            chains.order = 0;
        } else if (chains.targetClOrdId != 0) {
            chains.order = state.clOrdIds.getOrder(chains.targetClOrdId);
            chains.targetClOrdId = 0;
        } else if (chains.makerLevel != 0) {
            chains.order = state.levels.getOrder(chains.makerLevel, PriceLevels.FIRST_ORDER);
            chains.makerLevel = 0;
        }
        state.orders.prefetchOrder(chains.order, queue);
    }

    /** Descends to the level at which the order will rest, and from there to that level's last order. */
    private void advanceTrieChain(Chains chains) {
        if (chains.trieChild > 0) {
            chains.trieChild = state.levels.getChild(chains.trieChild, chains.restingKey);
            state.levels.prefetchChild(chains.trieChild, queue);
        } else if (chains.trieChild < 0) {
            state.orders.prefetchOrder(state.levels.getOrder(-chains.trieChild, PriceLevels.LAST_ORDER), queue);
            chains.trieChild = 0;
        }
    }
}
