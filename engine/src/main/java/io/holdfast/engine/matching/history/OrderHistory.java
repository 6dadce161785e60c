package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.stage.ClOrdIdIndex;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The day's finished orders that have left the state. No matching rule knows about them: before a request is handled, {@link
 * #restoreNamedOrders} brings back all that it names, and they leave again with the session's next eviction.
 */
public final class OrderHistory {
    /** Each record that a lister passes has at most this many items. */
    public static final int MAX_ITEMS_PER_RECORD = 1 + HistoryRecord.MAX_ALIAS_COUNT;

    /** Each level lets a session evict a quarter of a record for each of its requests. A day starts with the highest. */
    public static final int MAX_EVICTION_LEVEL = 8;

    private static final int LEVELS_PER_RECORD = 4;

    /** Record numbers have 31 bits. Beyond this count, orders stay in the state, where the memory budget counts them. */
    private static final int MAX_RECORD_COUNT = Integer.MAX_VALUE - (1 << 20);

    private final StateMemory cacheMemory;
    private final HistoryConfig config;
    private final HistoryStore store;
    private final OrderTables state;
    private final HistoryTables tables;
    private final IndexLog log;
    private final ClOrdIdIndex clOrdIdIndex;

    /** Null until the day's first eviction. */
    private @Nullable Day day;

    private @Nullable OrderEvictor evictor;

    /** Whether the current request has set {@link #needsOrigClOrdId}, and waits for a block. */
    private boolean isRequestWaiting;

    private boolean needsOrigClOrdId;

    /** The local structures of one day's history. */
    private final class Day {
        final HistoryIndex index = new HistoryIndex(cacheMemory, config, tables, state.orderIds(), clOrdIdIndex);
        final BlockCache blocks = new BlockCache(index, store);
        final BlockWriter writer = new BlockWriter(tables, log, index, store);
        final OrderRestorer restorer = new OrderRestorer(state, tables, index, blocks);
        final HistoryLister lister = new HistoryLister(tables, index, blocks);

        @Nullable
        IndexLoader loader = tables.getBlockCount() == 0 ? null : new IndexLoader(index, log, store);

        Day() {
            if (loader == null) {
                index.publishKeys();
            }
        }
    }

    public OrderHistory(StateMemory memory, HistoryConfig config, HistoryStore store, OrderTables state) {
        this.cacheMemory = memory.getCacheMemory();
        this.config = config;
        this.store = store;
        this.state = state;
        clOrdIdIndex = state.clOrdIdMover().getIndex();
        tables = new HistoryTables(memory);
        log = new IndexLog(memory, store, config.blocksPerFlush());
        day = tables.getBlockCount() == 0 ? null : new Day();
    }

    public boolean isEmpty() {
        return day == null;
    }

    /** Returns how many orders have been evicted today, with repeats. A long chain of ClOrdIDs counts as several. */
    public int getRecordCount() {
        return tables.getRecordCount();
    }

    /** While this holds, as it does after a restore of the state, requests and listings wait for {@link #continueLoading}. */
    public boolean isLoading() {
        return day != null && day.loader != null;
    }

    /** Returns the work count. Only the completion of a store's task lets a load go on. */
    public int continueLoading() {
        if (day == null || day.loader == null || !day.loader.continueLoading()) {
            return 0;
        }
        day.loader = null;
        day.index.publishKeys();
        return 1;
    }

    /** Tells whether a wait may last longer than a read. */
    public boolean isUnavailable() {
        return isLoading() || isRepairing();
    }

    public boolean isRepairing() {
        return store.isRepairing();
    }

    /** Requires a history that is neither empty nor loading. */
    public HistoryLister getLister() {
        return Objects.requireNonNull(day).lister;
    }

    public boolean hasRecords(int sessionId) {
        return tables.getLastBlock(sessionId) != HistoryTables.NO_BLOCK;
    }

    public void prefetchGroup(RequestGroup group, PrefetchQueue queue) {
        tables.prefetchSessions(group.getSessionIds(), group.getSize(), queue);
    }

    /** Restores every order that the resolver may look up for {@code request}. Returns false if it must be called again. */
    public boolean restoreNamedOrders(Request request) {
        if (day == null) {
            return true;
        }
        int sessionId = request.sessionId;
        if (day.loader != null
                || (clOrdIdIndex.mayHaveEvicted(request.clOrdIdLongHash)
                        && !day.restorer.restoreClOrdId(sessionId, request.clOrdId, sessionId))) {
            return false;
        }
        // A restored record changes isOrigClOrdIdResolved, so a retry must not evaluate it again.
        if (!isRequestWaiting) {
            needsOrigClOrdId = request.isAmendment() && !request.hasOnlyOrderId() && !isOrigClOrdIdResolved(request);
        }
        isRequestWaiting =
                !((!needsOrigClOrdId || day.restorer.restoreClOrdId(sessionId, request.origClOrdId, sessionId))
                        && (request.type == RequestType.STATUS
                                || !request.origClOrdId.isEmpty()
                                || restoreOrderId(request.orderId, sessionId))
                        && restoreOrderId(request.noticeOrderId, sessionId));
        return !isRequestWaiting;
    }

    /** The history can only add a reusable ClOrdID to one in the state, and a request in order looks for none if that leads to an order. */
    private boolean isOrigClOrdIdResolved(Request request) {
        ClOrdIds clOrdIds = state.clOrdIds();
        int clOrdId = clOrdIds.findClOrdId(request.sessionId, request.origClOrdId, request.origClOrdIdHash);
        return clOrdId != 0
                && (clOrdIds.isSoleUse(clOrdId)
                        || (!request.isHeld
                                && !request.isPossDup
                                && request.maxOrderId == Long.MAX_VALUE
                                && clOrdIds.getOrder(clOrdId) != 0
                                && !clOrdIds.isReleased(clOrdId)));
    }

    /** Starts the reads for the orders that a later request names. Requires a history that is not loading, as the next three do. */
    public void prefetchNamedOrders(Request request) {
        prefetchClOrdId(request.sessionId, request.clOrdId, request.sessionId);
        if (request.isAmendment() && !request.hasOnlyOrderId()) {
            prefetchClOrdId(request.sessionId, request.origClOrdId, request.sessionId);
        } else if (request.isAmendment() && day != null) {
            day.restorer.prefetchOrderId(request.orderId, request.sessionId);
        }
    }

    public void prefetchClOrdId(int sessionId, Text clOrdId, int requesterId) {
        if (day != null) {
            day.restorer.prefetchClOrdId(sessionId, clOrdId, requesterId);
        }
    }

    /** Returns false if it must be called again. {@code requesterId} is the session that pays for the reads. */
    public boolean restoreClOrdId(int sessionId, Text clOrdId, int requesterId) {
        return day == null || day.restorer.restoreClOrdId(sessionId, clOrdId, requesterId);
    }

    /**
     * Like {@link #restoreClOrdId}, for the order of any session. The caller may then change the order, and its next eviction
     * stores the new values.
     */
    public boolean restoreOrderId(long orderId, int requesterId) {
        return day == null || orderId <= 0 || day.restorer.restoreOrderId(orderId, requesterId);
    }

    public int getEvictionLevel() {
        return tables.getEvictionLevel();
    }

    public void setEvictionLevel(int level) {
        tables.setEvictionLevel(Math.clamp(level, 0, MAX_EVICTION_LEVEL));
    }

    /** Tells whether the day has had enough requests for evictions. */
    public boolean hasEvictionStarted() {
        return tables.getRequestCount() > config.minDayRequestCount();
    }

    /** Returns about how many orders in the state are finished. */
    public long countFinishedOrders() {
        return state.orders().countAllocatedRecords() - state.counters().getRestingOrderCount();
    }

    /** Counts a finished request, and tells whether {@link #evictOrders} is due for its session. */
    public boolean countRequest(int sessionId) {
        return tables.countRequest() > config.minDayRequestCount()
                && tables.getEvictionLevel() > 0
                && tables.countSessionRequest(sessionId) >= config.requestsPerEviction();
    }

    /** Evicts a bounded number of the session's finished orders. No cursor may point at one of them. */
    public void evictOrders(int sessionId) {
        int level = tables.getEvictionLevel();
        int interval = config.requestsPerEviction();
        if (state.sessionOrders().getLastFinishedOrder(sessionId) != 0 && getRecordCount() < MAX_RECORD_COUNT) {
            day = day == null ? new Day() : day;
            evictor = evictor == null ? new OrderEvictor(state, config.requestsPerEviction()) : evictor;
            evictor.evictOrders(
                    sessionId, Math.min(interval, Math.ceilDiv(interval * level, LEVELS_PER_RECORD)), day.writer);
        }
        // A backlog, as after a mass cancel, goes at up to two records for each request. Any faster would delay all
        // sessions.
        boolean hasBacklog = state.sessionOrders().getLastFinishedOrder(sessionId) != 0;
        tables.setSessionRequestCount(
                sessionId, hasBacklog ? Math.max(0, interval - interval * LEVELS_PER_RECORD / level) : 0);
    }

    /** Forgets the day's history, whose ClOrdIDs are free from now on. The store reclaims its records with the day's reports. */
    public void closeDay(int sessionCount) {
        if (day != null) {
            state.clOrdIdMover().onEvictedClOrdIdsReleased();
            log.clearEntries();
            freeDay(day);
        }
        tables.clearDay(sessionCount);
    }

    /** Called after a forced recovery has skipped OrderIDs, so that the index must find all earlier ones by their hashes. */
    public void onOrderIdsSkipped() {
        if (day != null) {
            freeDay(day);
            day = new Day();
        }
    }

    private void freeDay(Day oldDay) {
        store.cancelReads();
        oldDay.index.freeMemory();
        day = null;
    }
}
