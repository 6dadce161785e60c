package io.holdfast.gateway.order;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.PendingNoticeEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.function.LongPredicate;
import java.util.function.LongSupplier;
import java.util.function.LongUnaryOperator;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Keeps an {@link OrderCache} in step with the reports sent, and writes pending notices from it. */
public final class OrderTracker {
    private static final byte EXEC_TYPE_CANCELED = '4';
    private static final byte EXEC_TYPE_REPLACED = '5';
    private static final byte EXEC_TYPE_REJECTED = '8';
    private static final byte EXEC_TYPE_STATUS = 'I';
    private static final byte STATUS_EXPIRED = 'C';
    private static final byte PENDING_NEW = 'A';
    static final byte PENDING_CANCEL = '6';
    static final byte PENDING_REPLACE = 'E';

    private final ReportDecoder openOrder = new ReportDecoder();
    private final PendingNoticeEncoder notice = new PendingNoticeEncoder();
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final OrderState state = new OrderState();
    private final UnsafeBuffer clOrdId = new UnsafeBuffer();
    private final UnsafeBuffer origClOrdId = new UnsafeBuffer();
    private final UnsafeBuffer text = new UnsafeBuffer();
    private final LongSupplier dayStartNs;
    private final LongSupplier reportedDayStartNs;
    private final LongUnaryOperator shiftReportTime;
    private final LongPredicate precedesClose;

    /**
     * The first two supply the start of the current trading day, on the scale of {@code shiftReportTime}. Only {@code dayStartNs} assumes that a
     * close occurs on schedule. {@code precedesClose} takes an ExecID.
     */
    public OrderTracker(
            LongSupplier dayStartNs,
            LongSupplier reportedDayStartNs,
            LongUnaryOperator shiftReportTime,
            LongPredicate precedesClose) {
        this.precedesClose = precedesClose;
        this.shiftReportTime = shiftReportTime;
        this.dayStartNs = dayStartNs;
        this.reportedDayStartNs = reportedDayStartNs;
    }

    /** Records what {@code report}, of which no text has been read, says about its order. */
    public void trackReport(OrderCache cache, ReportDecoder report, long nowNs) {
        byte execType = report.execType();
        if (report.kind() != ReportKind.EXECUTION || execType == EXEC_TYPE_REJECTED || execType == EXEC_TYPE_STATUS) {
            if (!Messages.isQuery(report.requestType())) {
                trackRefusal(cache, report, nowNs);
            }
            return;
        }
        long key = readKey(cache, report);
        // The last ClOrdID of a finished order may be that of a late copy, and belong to another order.
        if (execType == TradeFields.EXEC_TYPE_TRADE_CANCEL
                && report.leavesQuantity() == 0
                && cache.containsOrder(key)
                && !leadsToOrder(cache, key, report.orderId())) {
            return;
        }
        readState(report);
        long origKey = report.origClOrdIdLength() == 0 ? 0 : readKey(cache, report);
        boolean isAmendment = origKey != 0 && (execType == EXEC_TYPE_CANCELED || execType == EXEC_TYPE_REPLACED);
        cache.putOrder(isAmendment ? origKey : key, state, state.leavesQuantity == 0, nowNs);
        if (!isAmendment || origKey == key) {
            return;
        }
        if (execType == EXEC_TYPE_REPLACED) {
            cache.supersedeKey(origKey, key, nowNs);
        } else if (takesClOrdId(cache, key, report)) {
            cache.addAlias(key, AliasType.COMMITTED, origKey, nowNs);
        }
    }

    /**
     * Adds an order from an earlier connection, unless a report on this one has already shown it. Returns true if the order has finished.
     */
    public boolean loadOrder(OrderCache cache, DirectBuffer buffer, int offset, long nowNs) {
        ReportDecoder report = openOrder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        long key = readListedKey(cache, report);
        if (report.orderId() == 0 ? !findCurrentOrder(cache, key) : !cache.containsOrder(key)) {
            readState(report);
            // A listed order has the time of the replica's own clock.
            state.finishTimeNs = Math.max(state.finishTimeNs, reportedDayStartNs.getAsLong());
            cache.putOrder(key, state, state.leavesQuantity == 0, nowNs);
        }
        tryAddListedAlias(cache, key, report, nowNs);
        return report.leavesQuantity() == 0;
    }

    /** Like {@link #loadOrder}, for a table without room: takes note only that the order's ClOrdIDs are in use. */
    public void loadMissingKeys(OrderCache cache, DirectBuffer buffer, int offset) {
        ReportDecoder report = openOrder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        cache.addMissingKey(readListedKey(cache, report));
        if (report.origClOrdIdLength() > 0) {
            cache.addMissingKey(readListedKey(cache, report));
        }
    }

    private long readListedKey(OrderCache cache, ReportDecoder report) {
        long key = readKey(cache, report);
        if (cache.isLoading()
                && report.reason() != Reason.EXPIRED
                && isPendingOrRefused(cache, key)
                && !leadsToOrder(cache, key, report.orderId())) {
            cache.onDuplicateLinked();
        }
        return key;
    }

    /**
     * Like {@link #loadOrder}, but adds no order, because the replica may be ahead of the reports sent. Returns false if
     * {@code cache} lacks the order of an alias.
     */
    public boolean tryLoadAlias(OrderCache cache, DirectBuffer buffer, int offset, long nowNs) {
        ReportDecoder report = openOrder.wrapAndApplyHeader(buffer, offset, headerDecoder);
        if (report.orderId() == 0) {
            // A ClOrdID without an order has no state that could be ahead.
            loadOrder(cache, buffer, offset, nowNs);
            return true;
        }
        return tryAddListedAlias(cache, readKey(cache, report), report, nowNs)
                || cache.hasDroppedOrders()
                || (report.leavesQuantity() == 0 && hasEvictedTodaysOrders(cache));
    }

    private boolean tryAddListedAlias(OrderCache cache, long key, ReportDecoder report, long nowNs) {
        if (report.origClOrdIdLength() == 0) {
            return true;
        }
        long aliasKey = readListedKey(cache, report);
        if (!leadsToOrder(cache, key, report.orderId())) {
            return false;
        }
        boolean isOpen = state.leavesQuantity > 0;
        // The late record of a refusal can give an order to a ClOrdID that had none. A finished one may be misdated.
        if (!findCurrentOrder(cache, aliasKey)
                || (isOpen ? state.leavesQuantity == 0 : report.orderId() != 0 && !isAcceptedOrPending())) {
            cache.addAlias(
                    aliasKey, report.reason() == Reason.EXPIRED ? AliasType.REUSABLE : AliasType.COMMITTED, key, nowNs);
        }
        return true;
    }

    /** Tells whether the other ClOrdID of the last {@link #loadOrder} belongs to an order whose end is not reported yet. */
    public boolean isLoadedAliasTaken(OrderCache cache) {
        openOrder.sbeRewind().skipClOrdId();
        return openOrder.origClOrdIdLength() > 0
                && isOrderOpen(cache, readKey(cache, openOrder))
                && state.orderId != openOrder.orderId();
    }

    /**
     * Takes note of a request that is refused without a stored report. Its ClOrdID leads to the order that it names, or to
     * none. Returns false if it is a duplicate.
     */
    public boolean trackRefusedRequest(
            OrderCache cache, OrderRequestDecoder request, boolean usesUpClOrdId, long nowNs) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        long key = computeKey(cache, clOrdId);
        if (isInUse(cache, key)) {
            return false;
        }
        if (mayBeMissing(cache, key)) {
            return true;
        }
        AliasType type = usesUpClOrdId ? AliasType.REFUSED : AliasType.REUSABLE;
        if (!isAmendment(request) || !tryLinkKey(cache, key, type, request, nowNs) || leadsToNoOrder(cache, key)) {
            // An alias of a ClOrdID without an order would end at that request's outcome.
            putKeyWithoutOrder(cache, key, request, nowNs);
            cache.addAlias(key, type, key, nowNs);
        }
        return true;
    }

    /**
     * Adds the ClOrdID of {@code request} to the {@link AmbiguousKeys} if it belongs there, and tells whether it does. It must
     * precede the tracking of the request, and rewinds it.
     *
     * @param isTransmitted whether a matcher may have seen the request
     */
    public boolean trackAmbiguity(OrderCache cache, OrderRequestDecoder request, boolean isTransmitted) {
        long targetKey = computeNoticeKey(cache, request);
        long key = computeKey(cache, clOrdId);
        boolean isAmbiguous = namesAmbiguousKey(cache, request);
        if (!Messages.isQuery(request.requestType()) && isInUse(cache, key)) {
            boolean isFreedByClose = !state.survivesClose;
            boolean mayHaveLiveOrder = isAmendment(request)
                    ? isAmbiguous || (isOrderOpen(cache, targetKey) && (state.survivesClose || state.orderId == 0))
                    : request.requestType() == RequestType.NEW_ORDER && isTransmitted;
            // With PossResend, the broker says that it repeats the first use.
            isAmbiguous = isFreedByClose && mayHaveLiveOrder && request.possResend() != Flag.TRUE;
        }
        if (isAmbiguous) {
            cache.getAmbiguousKeys().addKey(key);
        }
        return isAmbiguous;
    }

    /** Tells whether {@code request} is a cancel or replace whose order depends on a close that the gateway may have missed. */
    public boolean namesAmbiguousKey(OrderCache cache, OrderRequestDecoder request) {
        return isAmendment(request) && cache.getAmbiguousKeys().containsKey(computeNoticeKey(cache, request));
    }

    /** Tells whether an earlier request has had the ClOrdID of {@code request}, and no reported close has freed it. */
    public boolean hasKnownClOrdId(OrderCache cache, OrderRequestDecoder request) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        return findCurrentOrder(cache, computeKey(cache, clOrdId));
    }

    /** Tells whether {@code cache} has lost a ClOrdID of an order that finished on the current trading day. */
    public boolean hasEvictedTodaysOrders(OrderCache cache) {
        return cache.hasEvictedOrdersSince(dayStartNs.getAsLong());
    }

    /** Tells whether {@code cache} has evicted, dropped or not yet loaded a ClOrdID of the current trading day. */
    public boolean mayLackClOrdIds(OrderCache cache) {
        return cache.isLoading() || cache.hasDroppedOrders() || hasEvictedTodaysOrders(cache);
    }

    /** Tells whether only the matchers know where the ClOrdID of {@code request} leads. */
    public boolean hasMissingClOrdId(OrderCache cache, OrderRequestDecoder request) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        return mayBeMissing(cache, computeKey(cache, clOrdId));
    }

    /** Tells whether {@link #hasEvictedTodaysOrders} holds for any session, and so may soon hold for {@code cache}. */
    public boolean isTableEvicting(OrderCache cache) {
        return cache.hasTableEvictedOrdersSince(dayStartNs.getAsLong());
    }

    public long getReportedDayStartNs() {
        return reportedDayStartNs.getAsLong();
    }

    public boolean isOrderOpen(OrderCache cache, long key) {
        return cache.findOrder(key, state) && state.leavesQuantity > 0;
    }

    public boolean isLoading(OrderCache cache) {
        return cache.isLoading();
    }

    /** Tells whether a cancel or replace leads to an order that is open or pending. */
    public boolean namesOpenOrder(OrderCache cache, OrderRequestDecoder request) {
        return isOrderOpen(cache, computeNoticeKey(cache, request));
    }

    /** Returns the OrderID that a cancel or replace leads to, or 0 for a pending or unknown order. */
    public long findOrderId(OrderCache cache, OrderRequestDecoder request) {
        return isAmendment(request) && findCurrentOrder(cache, computeNoticeKey(cache, request)) ? state.orderId : 0;
    }

    /**
     * Tells whether the notice of {@code request} needs an order that only the matchers may have. With {@code mayLackAnyKey},
     * that holds for each cancel or replace of an order that {@code cache} lacks.
     */
    public boolean mayLackOrder(OrderCache cache, OrderRequestDecoder request, boolean mayLackAnyKey) {
        long key = computeNoticeKey(cache, request);
        boolean isIncomplete = request.requestType() == RequestType.NEW_ORDER ? cache.isLoading() : mayLackAnyKey;
        return key != 0 && (isIncomplete || cache.mayBeMissing(key)) && !findCurrentOrder(cache, key);
    }

    /** Tells whether the notice of {@code request} would rely on an earlier request that may be a duplicate. */
    public boolean mayFollowDuplicate(OrderCache cache, OrderRequestDecoder request) {
        long key = cache.mayHaveLinkedDuplicate() ? computeNoticeKey(cache, request) : 0;
        return key != 0 && cache.mayFollowDuplicate(key) && isPendingOrRefused(cache, key);
    }

    /**
     * Tells whether the order of the notice of {@code request} may have been filled, replaced or ended since its acknowledgement.
     * With {@code hasUnsentTradeCancel}, its quantities do not show that.
     */
    public boolean mayNameChangedOrder(OrderCache cache, OrderRequestDecoder request, boolean hasUnsentTradeCancel) {
        long key = computeNoticeKey(cache, request);
        return key != 0
                && findCurrentOrder(cache, key)
                && state.orderId != 0
                && (hasUnsentTradeCancel
                        || state.leavesQuantity != state.orderQuantity
                        || cache.hasSeveralKeys(key)
                        || cache.hasDroppedOrders());
    }

    /** Returns the key of the earlier order that the notice of {@code request} describes, or 0. It rewinds {@code request}. */
    private long computeNoticeKey(OrderCache cache, OrderRequestDecoder request) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        request.sbeRewind();
        return switch (request.requestType()) {
            case CANCEL, REPLACE -> computeTargetKey(cache, request);
            case NEW_ORDER -> request.possResend() == Flag.TRUE ? computeKey(cache, clOrdId) : 0;
            default -> 0;
        };
    }

    /** Takes note of a request that gets no notice, and whose report is still to come. */
    public void trackUnreportedRequest(OrderCache cache, OrderRequestDecoder request, long nowNs) {
        request.wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        trackRequest(cache, request, nowNs);
    }

    /** Encodes the PendingNotice that answers {@code request} under {@code seqNum}, and returns its length. */
    public int encodeNotice(
            OrderCache cache,
            PendingAmendments amendments,
            OrderRequestDecoder request,
            long seqNum,
            long nowNs,
            long epochNs,
            MutableDirectBuffer target) {
        request.sbeRewind().wrapClOrdId(clOrdId);
        request.wrapOrigClOrdId(origClOrdId);
        findState(cache, amendments, request);
        notice.wrapAndApplyHeader(target, 0, headerEncoder)
                .sessionId(request.sessionId())
                .sessionEpoch(request.sessionEpoch())
                .seqNum(seqNum)
                .requestType(request.requestType())
                .side(request.side())
                .ordStatus(state.ordStatus)
                .orderId(state.orderId)
                .transactTimeNs(epochNs)
                .orderQuantity(state.orderQuantity)
                .cumulativeQuantity(state.cumulativeQuantity)
                .leavesQuantity(state.leavesQuantity)
                .averagePrice(state.averagePrice)
                .putClOrdId(clOrdId, 0, clOrdId.capacity())
                .putOrigClOrdId(origClOrdId, 0, origClOrdId.capacity());
        request.wrapSymbol(text);
        notice.putSymbol(text, 0, text.capacity());
        request.wrapAccount(text);
        notice.putAccount(text, 0, text.capacity());
        request.wrapAttributes(text);
        notice.putAttributes(text, 0, text.capacity());
        trackRequest(cache, request, nowNs);
        long key = computeKey(cache, clOrdId);
        if (!cache.containsOrder(key)
                && !cache.mayBeMissing(key)
                && request.requestType() != RequestType.NEW_ORDER
                && request.possDup() != Flag.TRUE) {
            putKeyWithoutOrder(cache, key, request, nowNs);
        }
        return HEADER_LENGTH + notice.encodedLength();
    }

    private void findState(OrderCache cache, PendingAmendments amendments, OrderRequestDecoder request) {
        RequestType type = request.requestType();
        boolean isNew = type == RequestType.NEW_ORDER;
        if (isNew
                && request.possResend() == Flag.TRUE
                && isInUse(cache, computeKey(cache, clOrdId))
                && state.orderId != 0) {
            // Its outcome is the status of the first order.
            return;
        }
        // A repeated replace whose ClOrdID is known may have had its outcome long ago.
        long key = computeKey(cache, clOrdId);
        boolean mayHaveOutcome = request.possDup() == Flag.TRUE && (cache.containsOrder(key) || mayLackClOrdIds(cache));
        long origKey = computeTargetKey(cache, request);
        boolean known = !isNew && findCurrentOrder(cache, origKey) && isAcceptedOrPending();
        if (!known) {
            setUnreportedState(request);
        }
        if (!known || state.leavesQuantity > 0) {
            state.ordStatus = isNew ? PENDING_NEW : type == RequestType.REPLACE ? PENDING_REPLACE : PENDING_CANCEL;
        }
        boolean isAmendment = type == RequestType.CANCEL || (type == RequestType.REPLACE && !mayHaveOutcome);
        if (isAmendment && known && state.leavesQuantity > 0) {
            amendments.addAmendment(type == RequestType.CANCEL, request.inboundSeqNum(), state);
        }
    }

    private void trackRefusal(OrderCache cache, ReportDecoder reject, long nowNs) {
        long key = readKey(cache, reject);
        boolean isFirstUse = reject.reason() != Reason.DUPLICATE_CL_ORD_ID && reject.execType() != EXEC_TYPE_STATUS;
        boolean isLatestUse = isFirstUse && reject.inboundSeqNum() > 0;
        if (reject.kind() == ReportKind.CANCEL_REJECT
                && reject.orderId() != 0
                && isFirstUse
                && takesClOrdId(cache, key, reject)) {
            trackRefusedAmendment(cache, key, reject, nowNs);
        } else if (isLatestUse
                && (isPending(cache, key)
                        || cache.getAliasType(key) == AliasType.REUSABLE
                        || !isOrderOpen(cache, key))) {
            // A request without an order keeps its ClOrdID for the day.
            readState(reject);
            state.orderId = 0;
            state.leavesQuantity = 0;
            cache.putOrder(key, state, true, nowNs);
        } else if (isPending(cache, key)) {
            cache.removeKey(key, nowNs);
        }
    }

    /** The ClOrdID {@code key} leads to the order of {@code reject}, whose next field is its last accepted ClOrdID. */
    private void trackRefusedAmendment(OrderCache cache, long key, ReportDecoder reject, long nowNs) {
        long origKey = readKey(cache, reject);
        boolean isOpen = reject.leavesQuantity() > 0;
        // The last ClOrdID of a finished order may be that of a late copy, and belong to another order.
        long orderKey = isOpen || leadsToOrder(cache, origKey, reject.orderId()) ? origKey : key;
        readState(reject);
        cache.putOrder(orderKey, state, !isOpen, nowNs);
        cache.addAlias(key, AliasType.COMMITTED, orderKey, nowNs);
    }

    /** A later cancel or replace may name this request's ClOrdID before its outcome. */
    private void trackRequest(OrderCache cache, OrderRequestDecoder request, long nowNs) {
        long key = computeKey(cache, clOrdId);
        // A resend may have had its outcome on an earlier day.
        if (request.possDup() == Flag.TRUE ? cache.containsOrder(key) : isInUse(cache, key)) {
            return;
        }
        if (mayBeMissing(cache, key)) {
            return;
        }
        switch (request.requestType()) {
            case NEW_ORDER -> {
                setUnreportedState(request);
                cache.onKeyAssumed(key, /* targetKey= */ 0);
                cache.putOrder(key, state, false, nowNs);
            }
            case REPLACE -> tryLinkKey(cache, key, AliasType.PENDING_REPLACE, request, nowNs);
            case CANCEL -> tryLinkKey(cache, key, AliasType.PENDING_CANCEL, request, nowNs);
            case MASS_CANCEL -> putKeyWithoutOrder(cache, key, request, nowNs);
            default -> {
                // A query takes no ClOrdID.
            }
        }
    }

    private void putKeyWithoutOrder(OrderCache cache, long key, OrderRequestDecoder request, long nowNs) {
        setUnreportedState(request);
        state.finishTimeNs = Math.max(
                reportedDayStartNs.getAsLong(), shiftReportTime.applyAsLong(Receipt.getTimeNs(request.receipt())));
        cache.removeKey(key, nowNs);
        cache.onKeyAssumed(key, /* targetKey= */ 0);
        cache.putOrder(key, state, true, nowNs);
    }

    /** Makes {@code key} lead to the order that {@code request} names, or to none. Returns false if there certainly is none. */
    private boolean tryLinkKey(OrderCache cache, long key, AliasType type, OrderRequestDecoder request, long nowNs) {
        long targetKey = computeTargetKey(cache, request);
        if (findCurrentOrder(cache, targetKey)) {
            cache.onKeyAssumed(key, targetKey);
            cache.addAlias(key, type, targetKey, nowNs);
            return true;
        }
        cache.removeKey(key, nowNs);
        boolean mayLackTarget = mayLackClOrdIds(cache) || cache.mayBeMissing(targetKey);
        if (mayLackTarget) {
            cache.addMissingKey(key);
        }
        return mayLackTarget;
    }

    /** A request with such a ClOrdID may be a duplicate, so it must not make the ClOrdID lead to its own order. */
    private boolean mayBeMissing(OrderCache cache, long key) {
        return cache.mayBeMissing(key) && !findCurrentOrder(cache, key);
    }

    private boolean leadsToNoOrder(OrderCache cache, long key) {
        return cache.findOrder(key, state) && !isAcceptedOrPending();
    }

    private boolean isPendingOrRefused(OrderCache cache, long key) {
        AliasType type = cache.getAliasType(key);
        return cache.containsOrder(key)
                && (isPending(cache, key) || type == AliasType.REFUSED || type == AliasType.REUSABLE);
    }

    /** Tells whether {@link #state} is that of an order, and not of a rejected one or of a ClOrdID without one. */
    private boolean isAcceptedOrPending() {
        return state.orderId != 0 || state.leavesQuantity > 0;
    }

    private static boolean isAmendment(OrderRequestDecoder request) {
        return request.requestType() == RequestType.CANCEL || request.requestType() == RequestType.REPLACE;
    }

    /** Fills {@link #state} and returns true, unless the order is unknown or a reported close has removed it. */
    private boolean findCurrentOrder(OrderCache cache, long key) {
        return cache.findOrder(key, state)
                && (state.leavesQuantity > 0 || state.finishTimeNs >= reportedDayStartNs.getAsLong());
    }

    /** The late copy of an earlier connection's request may have a ClOrdID that another order has taken since a close. */
    private boolean takesClOrdId(OrderCache cache, long key, ReportDecoder answer) {
        return answer.inboundSeqNum() > 0 || isPending(cache, key) || !isInUse(cache, key);
    }

    private boolean leadsToOrder(OrderCache cache, long key, long orderId) {
        return cache.findOrder(key, state) && state.orderId == orderId;
    }

    /** Tells whether the ClOrdID belongs to an order that is open or has finished today. */
    private boolean isInUse(OrderCache cache, long key) {
        return cache.findOrder(key, state)
                && (state.leavesQuantity > 0 || state.finishTimeNs >= dayStartNs.getAsLong())
                && cache.getAliasType(key) != AliasType.REUSABLE;
    }

    private boolean isPending(OrderCache cache, long key) {
        return switch (cache.getAliasType(key)) {
            case NONE -> cache.findOrder(key, state) && state.ordStatus == PENDING_NEW;
            case PENDING_REPLACE, PENDING_CANCEL -> true;
            case COMMITTED, REFUSED, REUSABLE -> false;
        };
    }

    private void setUnreportedState(OrderRequestDecoder request) {
        state.orderId = 0;
        state.averagePrice = 0;
        state.orderQuantity = Math.clamp(request.quantity(), 0, Integer.MAX_VALUE);
        state.cumulativeQuantity = 0;
        state.leavesQuantity = request.requestType() == RequestType.NEW_ORDER ? state.orderQuantity : 0;
        state.ordStatus = PENDING_NEW;
        state.survivesClose = false;
        state.finishTimeNs = 0;
        state.pendingSeqNum = request.inboundSeqNum();
    }

    /** Returns the key of the order that a cancel or replace names, whose OrigClOrdID is wrapped. */
    private long computeTargetKey(OrderCache cache, OrderRequestDecoder request) {
        return origClOrdId.capacity() == 0 && request.orderId() > 0
                ? OrderTable.toOrderIdKey(request.orderId())
                : computeKey(cache, origClOrdId);
    }

    private static long computeKey(OrderCache cache, DirectBuffer text) {
        return cache.computeKey(text, 0, text.capacity());
    }

    private void readState(ReportDecoder report) {
        state.orderId = report.orderId();
        state.averagePrice = report.averagePrice();
        state.orderQuantity = (int) report.orderQuantity();
        state.cumulativeQuantity = report.cumulativeQuantity();
        state.leavesQuantity = report.leavesQuantity();
        state.ordStatus = report.ordStatus();
        state.survivesClose = report.timeInForceRaw() == TimeInForce.GOOD_TILL_CANCEL.value();
        // A day order's expiry is reported after the close of its day. A good-till-date order ends on the next day.
        state.finishTimeNs =
                (report.ordStatus() == STATUS_EXPIRED && !state.survivesClose) || precedesClose.test(report.execId())
                        ? 0
                        : shiftReportTime.applyAsLong(report.transactTimeNs());
    }

    /** Consumes the report's next text field, a ClOrdID, and returns its key. */
    private static long readKey(OrderCache cache, ReportDecoder report) {
        int offset = report.limit() + ReportDecoder.clOrdIdHeaderLength();
        return cache.computeKey(report.buffer(), offset, report.skipClOrdId());
    }
}
