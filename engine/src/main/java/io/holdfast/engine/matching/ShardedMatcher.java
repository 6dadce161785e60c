package io.holdfast.engine.matching;

import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.List;
import java.util.function.BooleanSupplier;
import org.agrona.collections.IntArrayList;

/**
 * The match thread's part of matching in {@link SymbolShard}s. In the log's order it stores the ClOrdIDs and accepts new orders,
 * and later applies each request's {@link ShardOutput}. A request that it refuses is a barrier: the caller must first call
 * {@link #mergeOutputs}, as before any other access to the state. See journal/symbol-shards.md.
 */
public final class ShardedMatcher {
    /** A shard finishes each request in one step, so this bounds the makers of one. */
    private static final int MAX_LOT_COUNT = 1024;

    private final MatchingState state;
    private final RequestValidator validator;
    private final RequestHandler handler;
    private final BooleanSupplier areSymbolsIndependent;
    private final SymbolShard[] shards;
    private final PrefetchQueue queue = new PrefetchQueue(MatchingEngine.MAX_PREFETCH_LINE_COUNT);

    /** The shard of each request since the last merge. */
    private final IntArrayList pendingShardIndexes = new IntArrayList();

    private boolean isEnabled;
    private boolean isActive;

    ShardedMatcher(
            MatchingState state,
            RequestValidator validator,
            RequestHandler handler,
            BooleanSupplier areSymbolsIndependent,
            List<SymbolShard> shards) {
        this.state = state;
        this.validator = validator;
        this.handler = handler;
        this.areSymbolsIndependent = areSymbolsIndependent;
        this.shards = shards.toArray(SymbolShard[]::new);
    }

    public List<Stage> getStages() {
        return List.of(shards);
    }

    /** No request may be pending. The shards need a memory that neither moves nor is being captured while they run. */
    public void setEnabled(boolean isEnabled) {
        this.isEnabled = isEnabled;
    }

    /** Returns false, and changes nothing, if the request's result may depend on other symbols, or it is a rare kind. */
    public boolean trySubmitRequest(Request request, byte[] bytes, int offset, long timestampNs) {
        Instrument instrument = request.instrument;
        if (!isActive() || instrument == null || !isOrdinary(request) || isCoupled(request, instrument)) {
            return false;
        }

        int order;
        int clOrdId = 0;
        if (request.type == RequestType.NEW_ORDER) {
            if (mayReachOpenOrderLimit(request.sessionId)
                    || validator.validateNewOrder(request, instrument) != Reason.NONE) {
                return false;
            }
            order = handler.acceptOrder(request, instrument);
        } else {
            order = state.clOrdIds.getOrder(
                    state.clOrdIds.findClOrdId(request.sessionId, request.origClOrdId, request.origClOrdIdHash));
            if (order == 0 || !isWithinShard(request, order, instrument)) {
                return false;
            }
            clOrdId = state.clOrdIds.addUnlinkedClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash, order);
            state.positions.addClOrdId(request, clOrdId, order);
        }

        int shardIndex = instrument.index() % shards.length;
        shards[shardIndex].addRequest(bytes, offset, instrument.index(), order, clOrdId, timestampNs);
        pendingShardIndexes.addInt(shardIndex);
        return true;
    }

    /** Finishes every submitted request. */
    public void mergeOutputs() {
        if (pendingShardIndexes.isEmpty()) {
            return;
        }

        for (SymbolShard shard : shards) {
            shard.publishBatch();
        }
        for (int index = 0; index < pendingShardIndexes.size(); index++) {
            shards[pendingShardIndexes.getInt(index)].mergeNextRequest(queue);
        }
        pendingShardIndexes.clear();
    }

    /** Nothing that it depends on changes while a request is pending. */
    boolean isActive() {
        if (pendingShardIndexes.isEmpty()) {
            isActive = isEnabled && areSymbolsIndependent.getAsBoolean();
        }
        return isActive && pendingShardIndexes.size() < SymbolShard.MAX_PENDING_REQUESTS;
    }

    private boolean isOrdinary(Request request) {
        return (request.type == RequestType.NEW_ORDER || request.isAmendment())
                && request.refusal == Reason.NONE
                && request.hasFinalHashes
                && !request.isPossDup
                && handler.canStoreTexts(request)
                && state.clOrdIds.findClOrdId(request.sessionId, request.clOrdId, request.clOrdIdHash) == 0;
    }

    /** A band makes the next OrderID depend on the last trade. Firm limits, work credits and the depth index span symbols. */
    private boolean isCoupled(Request request, Instrument instrument) {
        return instrument.hasBand()
                || request.quantity / MAX_LOT_COUNT >= instrument.lotSize()
                || state.policies.hasFirmLimit(request.sessionId)
                || state.policies.getSelfTradePolicy(request.sessionId) == SelfTradePolicy.CANCEL_RESTING
                || state.depthIndex.findDepth(instrument.index(), true) != null
                || state.depthIndex.findDepth(instrument.index(), false) != null;
    }

    private boolean mayReachOpenOrderLimit(int sessionId) {
        return state.policies.isAtOpenOrderLimit(
                sessionId, state.sessionOrders.getOrderCount(sessionId) + pendingShardIndexes.size());
    }

    /** All symbols share the pools of accounts and attributes. */
    private boolean isWithinShard(Request request, int order, Instrument instrument) {
        return state.orders.getInstrumentIndex(order) == instrument.index()
                && (request.type == RequestType.CANCEL
                        || (request.attributes.isEmpty() && !state.orders.changesAccount(order, request)));
    }
}
