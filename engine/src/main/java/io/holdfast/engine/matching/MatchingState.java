package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.RecordTable;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;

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
    final LostOrderIds lostOrderIds;
    final SelfTradeCancels selfTradeCancels;
    final SweepQueue sweepQueue;
    final DepthIndex depthIndex;
    final ActiveVersion version;

    /** The version never falls, so the order path need not read it again. */
    private int seenVersion;

    MatchingState(StateMemory memory, int minDeepOrderCount, RequestStages stages) {
        TextPool clOrdIdTexts = new TextPool(memory, "matching.clOrdIds.texts");
        RecordTable sessionRecords = new RecordTable(memory, SessionRecord.REGION_NAME, SessionRecord.SIZE);
        levels = new PriceLevels(memory);
        counters = new Counters(memory);
        texts = new TextPool(memory, "matching.texts");
        policies = new SessionPolicies(memory);
        hours = new TradingHours(memory);
        bands = new PriceBands(memory);
        instruments = new Instruments(memory, texts, levels, bands, stages.getDecoder()::onInstrumentDefined);
        version = new ActiveVersion(memory);
        attributes = new AttributePool(memory, "matching.attributes");
        orders = new Orders(memory, clOrdIdTexts, texts, attributes);
        clOrdIdChains = new ClOrdIdChains(memory, clOrdIdTexts, orders);
        positions = new RequestPositions(memory, orders);
        clOrdIds = new ClOrdIds(memory, stages.clOrdIdIndex, clOrdIdTexts, clOrdIdChains, positions, orders, counters);
        refusedClOrdIds = new RefusedClOrdIds(memory);
        sessionOrders = new SessionOrders(memory, orders, counters);
        firms = new Firms(memory, policies, orders, sessionOrders);
        subscriptions = new StatusSubscriptions(memory, texts, attributes);
        barriers = new CancelBarriers(memory, sessionRecords, orders, counters);
        heldCancelTargets = new HeldCancelTargets(memory, orders, sessionOrders, counters);
        lostOrderIds = new LostOrderIds(memory);
        depthIndex = new DepthIndex(memory.getCacheMemory(), orders, instruments, policies, barriers);
        books = new OrderBooks(orders, levels, instruments, barriers, depthIndex, minDeepOrderCount);
        sweepQueue = new SweepQueue(memory);
        selfTradeCancels = new SelfTradeCancels(sessionRecords, orders, levels, depthIndex, sweepQueue);
    }

    boolean isVersion2Active() {
        return isActive(ClusterVersion.V2);
    }

    boolean isVersion3Active() {
        return isActive(ClusterVersion.V3);
    }

    boolean isVersion4Active() {
        return isActive(ClusterVersion.V4);
    }

    private boolean isActive(int clusterVersion) {
        if (seenVersion < clusterVersion) {
            seenVersion = version.getVersion();
        }
        return seenVersion >= clusterVersion;
    }

    boolean hasUnstoredAnswer(Request request) {
        return Messages.hasUnstoredAnswer(request.type, request.refusal) && isVersion3Active();
    }

    boolean isAtOpenOrderLimit(int sessionId) {
        return policies.isAtOpenOrderLimit(sessionId, sessionOrders.getOrderCount(sessionId));
    }
}
