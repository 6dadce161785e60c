package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.gateway.cluster.Fetch;
import io.holdfast.gateway.cluster.FetchScheduler;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.gateway.order.PendingAmendments;
import io.holdfast.protocol.Deadlines;
import io.holdfast.protocol.sbe.FetchOpenOrdersEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OpenOrdersDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** A session's orders as its broker knows them: those of earlier connections, and those reported since. */
final class ReportedOrders implements Fetch {
    /** The Logon reply waits for the day's finished orders until the load has taken this long. */
    private static final long FINISHED_ORDERS_TIMEOUT_NS = 250_000_000L;

    private static final long RELOAD_INTERVAL_NS = 250_000_000L;

    private final LoopClock clock;
    private final FetchScheduler fetches;
    private final OrderTracker orderTracker;
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private FetchOwner session;
    private final OrderCache cache;
    private final PendingAmendments amendments;

    private @Nullable OrderLookup lookup;
    private long lookupSeqNum;

    private long cursor;
    private long loadStartNs;
    /** A page from a replica that lacks this report is fetched again. */
    private long minReportIndex;

    /** Nor may it lack this log entry. */
    private long minAppliedIndex = Long.MIN_VALUE;

    /** The lowest log index at which a page was read, or Long.MAX_VALUE before the first. */
    private long oldestPageIndex = Long.MAX_VALUE;

    /** The Logon reply waits for no further page. */
    private boolean complete;

    private boolean hasOlderOrders;

    /** The matchers may know a ClOrdID that neither the last load nor a report has shown. */
    private boolean needsReload;

    private boolean isReloading;

    /** A page came from a replica that could not list finished orders. */
    private boolean lacksFinishedOrders;

    private boolean loadsOnlyAliases;

    /** The MsgSeqNum of the first message after the last request that a reload must show. */
    private long awaitedSeqNum;

    /** The start of the day at the first refusal since there last was a leader. */
    private long refusalDayStartNs = Long.MAX_VALUE;

    /** The last report that was sent before the reload began. */
    private long reloadReportIndex;

    /** A replica has every refusal from before the reload once the session's records have reached this number. */
    private long minNextSeqNum;

    /** The newest report whose effect the loaded orders may show. */
    private long lastReportIndex;

    /** The newest trade cancel among those reports. */
    private long tradeCancelReportIndex;

    ReportedOrders(
            LoopClock clock,
            FetchScheduler fetches,
            OrderTracker orderTracker,
            FetchOwner session,
            OrderCache cache,
            PendingAmendments amendments) {
        this.clock = clock;
        this.fetches = fetches;
        this.orderTracker = orderTracker;
        this.session = session;
        this.cache = cache;
        this.amendments = amendments;
    }

    /** Passes preloaded orders to the session's connection. */
    void setOwner(FetchOwner owner) {
        session = owner;
    }

    /**
     * Makes a preload the load of a Logon that was committed after the report {@code reportIndex}. Returns false if a page precedes
     * the entry {@code refusalIndex}, because a replace that a gateway refuses adds a ClOrdID without a report.
     */
    boolean tryContinueLoad(long refusalIndex, long reportIndex) {
        if (oldestPageIndex == Long.MAX_VALUE || oldestPageIndex < refusalIndex) {
            return false;
        }
        minAppliedIndex = refusalIndex;
        minReportIndex = reportIndex;
        lastReportIndex = Math.max(lastReportIndex, reportIndex);
        return true;
    }

    /** Starts loading the orders as of the report {@code reportIndex} or later, unless that is 0. */
    void startLoading(long reportIndex) {
        minReportIndex = reportIndex;
        loadStartNs = clock.getNowNs();
        complete = reportIndex == 0;
        cache.setLoading(!complete);
        if (!complete) {
            fetches.schedule(this);
        }
    }

    /** Fetches one more page of the day's finished orders, unless a Logon or a resend would wait for it. */
    void loadOlderOrders() {
        if (hasOlderOrders && !fetches.hasWaitingFetches()) {
            hasOlderOrders = false;
            fetches.schedule(this);
        }
    }

    /** Takes note of a replace whose reject has {@code seqNum} at most. Returns false if it is a duplicate. */
    boolean trackRefusedReplace(OrderRequestDecoder request, boolean usesUpClOrdId, long seqNum) {
        trackAmbiguity(request, /* isTransmitted= */ false, seqNum);
        boolean isFirstUse = orderTracker.trackRefusedRequest(cache, request, usesUpClOrdId, clock.getNowNs());
        awaitedSeqNum = seqNum;
        // Only the matchers know whether a close has freed a ClOrdID that is in use here.
        needsReload |= !isFirstUse || orderTracker.hasMissingClOrdId(cache, request);
        refusalDayStartNs = Math.min(refusalDayStartNs, orderTracker.getReportedDayStartNs());
        return isFirstUse;
    }

    /** Takes note of a refused new order, if a cancel that names an unknown ClOrdID would get no notice. */
    void trackRefusedOrder(OrderRequestDecoder request, long sentReportIndex) {
        if ((mayLackClOrdIds(sentReportIndex) || orderTracker.isTableEvicting(cache))
                && !orderTracker.hasKnownClOrdId(cache, request)) {
            orderTracker.trackRefusedRequest(cache, request, /* usesUpClOrdId= */ false, clock.getNowNs());
        }
    }

    /** See {@link OrderTracker#trackAmbiguity}. {@code nextSeqNum} is the session's next outbound MsgSeqNum. */
    void trackAmbiguity(OrderRequestDecoder request, boolean isTransmitted, long nextSeqNum) {
        if (orderTracker.trackAmbiguity(cache, request, isTransmitted)) {
            awaitedSeqNum = nextSeqNum;
            needsReload = true;
        }
    }

    void requestReload() {
        needsReload = true;
    }

    /** Adds the ClOrdIDs that the cache lacks. Requires a leader. */
    void reloadIfNeeded(long sentReportIndex) {
        cache.getAmbiguousKeys().onReportsSent(sentReportIndex);
        // After a missed close, the cache has dated the refusals without an order by the wrong day.
        needsReload |= refusalDayStartNs < orderTracker.getReportedDayStartNs();
        refusalDayStartNs = Long.MAX_VALUE;
        if (needsReload
                && complete
                && cursor == 0
                && !isReloading
                && clock.getNowNs() - loadStartNs >= RELOAD_INTERVAL_NS) {
            needsReload = false;
            isReloading = true;
            loadsOnlyAliases = !lacksFinishedOrders;
            lacksFinishedOrders = false;
            minNextSeqNum = awaitedSeqNum + 1;
            reloadReportIndex = sentReportIndex;
            loadStartNs = clock.getNowNs();
            fetches.schedule(this);
        }
    }

    /** Tells whether the cache holds every order that is open after the report {@code sentReportIndex}. */
    boolean hasAllOpenOrders(long sentReportIndex) {
        return complete && !cache.hasDroppedOrders() && sentReportIndex >= lastReportIndex;
    }

    /** Tells whether the cache may lack a ClOrdID of an order that is open or has finished today. */
    boolean mayLackClOrdIds(long sentReportIndex) {
        return !hasAllOpenOrders(sentReportIndex) || orderTracker.mayLackClOrdIds(cache);
    }

    /** Tells whether the cache certainly has the order of {@code request} as of the report {@code sentReportIndex}, or none exists. */
    boolean canDescribeOrder(OrderRequestDecoder request, long sentReportIndex) {
        return hasLoadedOrder(request, sentReportIndex) && !orderTracker.namesAmbiguousKey(cache, request);
    }

    /** If {@code request} names an ambiguous ClOrdID, returns the OrderID that it leads to without a close. Otherwise returns 0. */
    long findOrderIdBeforeClose(OrderRequestDecoder request, long sentReportIndex) {
        return orderTracker.namesAmbiguousKey(cache, request) && hasLoadedOrder(request, sentReportIndex)
                ? orderTracker.findOrderId(cache, request)
                : 0;
    }

    private boolean hasLoadedOrder(OrderRequestDecoder request, long sentReportIndex) {
        return !orderTracker.mayLackOrder(cache, request, mayLackClOrdIds(sentReportIndex))
                && !orderTracker.mayFollowDuplicate(cache, request)
                && !(sentReportIndex < lastReportIndex
                        && orderTracker.mayNameChangedOrder(cache, request, sentReportIndex < tradeCancelReportIndex));
    }

    /** Fetches the order that {@code request} names if the cache may lack it. Returns true while the response must wait for it. */
    boolean pollLookup(OrderRequestDecoder request, long arrivalNs, OutboundSequence outbound) {
        if (lookup != null && lookupSeqNum == request.inboundSeqNum()) {
            return lookup.isNeeded();
        }
        if (!orderTracker.mayLackOrder(cache, request, mayLackClOrdIds(outbound.getReportIndex()))) {
            return false;
        }
        String ownClOrdId = request.clOrdId();
        String origClOrdId = request.requestType() == RequestType.NEW_ORDER ? ownClOrdId : request.origClOrdId();
        request.sbeRewind();
        OrderLookup next = new OrderLookup(
                clock,
                session,
                outbound,
                origClOrdId,
                arrivalNs + Deadlines.ORDER_LOOKUP_TIMEOUT_NS,
                order -> orderTracker.loadOrder(cache, order, 0, clock.getNowNs()));
        if (origClOrdId.isEmpty() || !next.isNeeded()) {
            return false;
        }
        lookup = next;
        lookupSeqNum = request.inboundSeqNum();
        fetches.schedule(next);
        return true;
    }

    boolean mayLeadToOpenOrder(long key) {
        return orderTracker.isOrderOpen(cache, key) || cache.getAmbiguousKeys().containsKey(key);
    }

    OrderCache getCache() {
        return cache;
    }

    PendingAmendments getAmendments() {
        return amendments;
    }

    void releaseOrders() {
        cache.releaseOrders();
        amendments.releaseBudget();
    }

    boolean hasPagesToLoad() {
        return !complete || (cursor != 0 && !orderTracker.hasEvictedTodaysOrders(cache));
    }

    boolean isComplete() {
        return complete;
    }

    /** Takes note of one of the session's own reports, which has just been numbered. */
    void trackReport(ReportDecoder report) {
        orderTracker.trackReport(cache, report, clock.getNowNs());
    }

    @Override
    public boolean hasCredit() {
        return session.hasCredit();
    }

    @Override
    public boolean isNeeded() {
        return session.isConnected();
    }

    @Override
    public int encodeRequest(MutableDirectBuffer buffer, long fetchId) {
        return HEADER_LENGTH
                + new FetchOpenOrdersEncoder()
                        .wrapAndApplyHeader(buffer, 0, headerEncoder)
                        .fetchId(fetchId)
                        .sessionId(session.getSessionId())
                        .cursor(cursor)
                        .sessionEpoch(session.getEpoch())
                        .minNextSeqNum(minNextSeqNum)
                        .clOrdId("")
                        .encodedLength();
    }

    @Override
    public boolean onReply(DirectBuffer buffer, int offset) {
        OpenOrdersDecoder reply = new OpenOrdersDecoder().wrapAndApplyHeader(buffer, offset, headerDecoder);
        if (reply.status() != FetchStatus.OK
                || reply.lastReportIndex() < minReportIndex
                || reply.appliedIndex() < minAppliedIndex) {
            return false;
        }
        oldestPageIndex = Math.min(oldestPageIndex, reply.appliedIndex());
        if (!complete) {
            lastReportIndex = Math.max(lastReportIndex, reply.lastReportIndex());
            tradeCancelReportIndex = Math.max(tradeCancelReportIndex, reply.tradeCancelReportIndex());
        }
        int position = reply.limit() + OpenOrdersDecoder.ordersHeaderLength();
        int limit = position + reply.ordersLength();
        boolean hasReachedFinishedOrders = false;
        for (; position < limit; position += LENGTH_PREFIX_SIZE + buffer.getInt(position)) {
            if (loadsOnlyAliases) {
                needsReload |=
                        !orderTracker.tryLoadAlias(cache, buffer, position + LENGTH_PREFIX_SIZE, clock.getNowNs())
                                && reply.lastReportIndex() > reloadReportIndex;
            } else if (complete && orderTracker.hasEvictedTodaysOrders(cache)) {
                orderTracker.loadMissingKeys(cache, buffer, position + LENGTH_PREFIX_SIZE);
            } else {
                hasReachedFinishedOrders |=
                        orderTracker.loadOrder(cache, buffer, position + LENGTH_PREFIX_SIZE, clock.getNowNs());
            }
            needsReload |= isReloading && orderTracker.isLoadedAliasTaken(cache);
        }
        cursor = reply.cursor();
        complete |= cursor == 0
                || (hasReachedFinishedOrders && clock.getNowNs() - loadStartNs >= FINISHED_ORDERS_TIMEOUT_NS);
        if (!complete) {
            fetches.schedule(this);
        }
        cache.setLoading(cursor != 0 && !loadsOnlyAliases);
        hasOlderOrders = complete && cursor != 0 && !(loadsOnlyAliases && orderTracker.hasEvictedTodaysOrders(cache));
        if (isReloading && cursor == 0 && !needsReload) {
            cache.getAmbiguousKeys().onReloadCompleted(reply.lastReportIndex());
        }
        isReloading &= hasOlderOrders;

        lacksFinishedOrders |= reply.lacksClOrdIds() == Flag.TRUE;
        needsReload |= lacksFinishedOrders;
        loadOlderOrders();
        session.onOpenOrdersLoaded();
        return true;
    }
}
