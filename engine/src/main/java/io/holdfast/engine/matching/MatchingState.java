package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.AuctionOnlyOrders;
import io.holdfast.engine.matching.book.AuctionTable;
import io.holdfast.engine.matching.book.DepthIndex;
import io.holdfast.engine.matching.book.Instruments;
import io.holdfast.engine.matching.book.OrderBooks;
import io.holdfast.engine.matching.book.PriceBands;
import io.holdfast.engine.matching.book.PriceLevels;
import io.holdfast.engine.matching.book.StaticBands;
import io.holdfast.engine.matching.bulk.CancelBarriers;
import io.holdfast.engine.matching.bulk.SelfTradeCancels;
import io.holdfast.engine.matching.bulk.SweepQueue;
import io.holdfast.engine.matching.clordid.ClOrdIdChains;
import io.holdfast.engine.matching.clordid.ClOrdIdMover;
import io.holdfast.engine.matching.clordid.ClOrdIdRecorder;
import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.clordid.HeldCancelTargets;
import io.holdfast.engine.matching.clordid.RefusedClOrdIds;
import io.holdfast.engine.matching.clordid.RequestPositions;
import io.holdfast.engine.matching.controls.Firms;
import io.holdfast.engine.matching.controls.SessionPolicies;
import io.holdfast.engine.matching.controls.TradingHours;
import io.holdfast.engine.matching.feed.BookEvents;
import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.matching.history.HistoryStore;
import io.holdfast.engine.matching.history.OrderHistory;
import io.holdfast.engine.matching.history.OrderTables;
import io.holdfast.engine.matching.order.Counters;
import io.holdfast.engine.matching.order.LostOrderIds;
import io.holdfast.engine.matching.order.MatchingRules;
import io.holdfast.engine.matching.order.OrderIdTable;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.SessionOrders;
import io.holdfast.engine.matching.order.SessionRecord;
import io.holdfast.engine.matching.report.StatusSubscriptions;
import io.holdfast.engine.matching.stage.RequestStages;
import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;

/** The tables that the matching logic shares. Constructing them writes nothing, so the memory may be a restored one. */
final class MatchingState {
    final Counters counters;
    /** Accounts, symbols and request IDs. */
    final TextPool texts;

    final AttributePool attributes;
    final SessionPolicies policies;
    final Firms firms;
    final TradingHours hours;
    final PriceBands bands;
    final StaticBands staticBands;
    final AuctionTable auctionTable;
    final AuctionOnlyOrders auctionOnlyOrders;
    final UncrossAllocation allocation;
    final RefillCredits refillCredits;
    final StatusSubscriptions subscriptions;
    final Instruments instruments;
    final Orders orders;
    final ClOrdIds clOrdIds;
    final ClOrdIdChains clOrdIdChains;
    final RequestPositions positions;
    final RefusedClOrdIds refusedClOrdIds;
    final PriceLevels levels;
    final OrderBooks books;
    final SessionOrders sessionOrders;
    final CancelBarriers barriers;
    final HeldCancelTargets heldCancelTargets;
    final OrderIdTable orderIds;
    final LostOrderIds lostOrderIds;
    final SelfTradeCancels selfTradeCancels;
    final SweepQueue sweepQueue;
    final DepthIndex depthIndex;
    final MatchingRules rules;
    final BookEvents bookEvents;
    final OrderHistory history;

    MatchingState(
            StateMemory memory,
            int minDeepOrderCount,
            RequestStages stages,
            HistoryConfig historyConfig,
            HistoryStore historyStore) {
        TextPool clOrdIdTexts = new TextPool(memory, "matching.clOrdIds.texts");
        RecordTable sessionRecords = new RecordTable(memory, SessionRecord.REGION_NAME, SessionRecord.SIZE);
        levels = new PriceLevels(memory);
        counters = new Counters(memory);
        texts = new TextPool(memory, "matching.texts");
        policies = new SessionPolicies(memory);
        hours = new TradingHours(memory);
        bands = new PriceBands(memory);
        auctionTable = new AuctionTable(memory);
        instruments = new Instruments(
                memory,
                texts,
                levels,
                bands,
                auctionTable,
                this::hasAuctionOnlyOrders,
                stages.getDecoder()::onInstrumentDefined);
        staticBands = instruments.getStaticBands();
        rules = new MatchingRules(new ActiveVersion(memory));
        attributes = new AttributePool(memory, "matching.attributes");
        orders = new Orders(memory, clOrdIdTexts, texts, attributes);
        auctionOnlyOrders = new AuctionOnlyOrders(memory, orders);
        clOrdIdChains = new ClOrdIdChains(memory, clOrdIdTexts, orders);
        positions = new RequestPositions(memory, orders);
        clOrdIds = new ClOrdIds(memory, stages.clOrdIdIndex, clOrdIdTexts, clOrdIdChains, positions, orders, counters);
        refusedClOrdIds = new RefusedClOrdIds(memory);
        sessionOrders = new SessionOrders(memory, orders, counters);
        firms = new Firms(memory, policies, orders, sessionOrders, counters, rules);
        subscriptions = new StatusSubscriptions(memory, texts, attributes);
        bookEvents = new BookEvents(memory, orders, instruments, hours.isOpen());
        barriers = new CancelBarriers(memory, sessionRecords, orders, counters, bookEvents);
        orderIds = new OrderIdTable(memory.getCacheMemory(), orders, counters);
        heldCancelTargets = new HeldCancelTargets(memory, orders, sessionOrders, counters, orderIds, rules);
        lostOrderIds = new LostOrderIds(memory);
        depthIndex = new DepthIndex(memory.getCacheMemory(), orders, instruments, policies::getFirmId, barriers, rules);
        books = new OrderBooks(orders, levels, instruments, barriers, depthIndex, minDeepOrderCount);
        allocation = new UncrossAllocation(memory, orders, books);
        refillCredits = new RefillCredits(memory, this);
        sweepQueue = new SweepQueue(memory);
        selfTradeCancels = new SelfTradeCancels(sessionRecords, orders, levels, depthIndex, sweepQueue, bookEvents);
        ClOrdIdMover mover = new ClOrdIdMover(clOrdIds, stages.clOrdIdIndex, clOrdIdTexts, clOrdIdChains, positions);
        history = new OrderHistory(
                memory,
                historyConfig,
                historyStore,
                new OrderTables(
                        counters, orders, sessionOrders, orderIds, heldCancelTargets, clOrdIds, mover, depthIndex));
    }

    ClOrdIdResolver createResolver(ClOrdIdResolver.BarrierApplier barrierApplier) {
        return new ClOrdIdResolver(
                rules, counters, orders, clOrdIds, positions, heldCancelTargets, lostOrderIds, barrierApplier);
    }

    ClOrdIdRecorder createRecorder(ClOrdIdResolver resolver) {
        return new ClOrdIdRecorder(rules, counters, orders, sessionOrders, clOrdIds, positions, resolver);
    }

    /** Tells whether an open order only waits for the report of its cancel. */
    boolean isCancelled(int order) {
        int sessionId = orders.getSessionId(order);
        return barriers.isCancelled(sessionId, order) || selfTradeCancels.isCancelled(sessionId, order);
    }

    boolean isAtOpenOrderLimit(int sessionId) {
        return policies.isAtOpenOrderLimit(sessionId, sessionOrders.getOrderCount(sessionId));
    }

    private boolean hasAuctionOnlyOrders(int instrumentIndex) {
        return AuctionOnlyOrders.KINDS.stream()
                .anyMatch(kind ->
                        !auctionOnlyOrders.listOrders(instrumentIndex, kind).isEmpty());
    }
}
