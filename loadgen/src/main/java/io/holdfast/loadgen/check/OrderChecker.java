package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Replays the reports of one session against a model of its orders. A status answer is part of the same stream, so it
 * must equal the model at its position: that exposes lost orders, lost reports and executions without a report.
 */
final class OrderChecker {
    private final SessionHistory history;
    private final boolean isVersion1;
    private final IntPredicate isQuarantinedCancel;
    private final ClOrdIdChains chains;
    private final PendingRequests pendingRequests;
    private final CancelChecker cancelChecker;
    private final Findings findings;
    private final Event request = new Event();

    /** The order whose OrderID the pending notice of {@link #request} had. */
    private @Nullable OrderState noticeOrder;

    private boolean isHeldCancel;

    OrderChecker(
            SessionHistory history,
            boolean isVersion1,
            IntPredicate isQuarantinedCancel,
            ClOrdIdChains chains,
            PendingRequests pendingRequests,
            CancelChecker cancelChecker,
            Findings findings) {
        this.history = history;
        this.isVersion1 = isVersion1;
        this.isQuarantinedCancel = isQuarantinedCancel;
        this.chains = chains;
        this.pendingRequests = pendingRequests;
        this.cancelChecker = cancelChecker;
        this.findings = findings;
    }

    /** Takes the next application message on this run's orders. */
    void checkReport(Event report) {
        history.getEvent(report.getLink(), request);
        chains.addResponse(report);
        noticeOrder = pendingRequests.findIdentifiedOrder(request.getIndex());
        isHeldCancel = request.getType() == EventType.CANCEL && pendingRequests.isPending(request.getIndex());
        if (!report.isPendingNotice()) {
            pendingRequests.removeRequest(request.getIndex());
        }
        switch (report.getType()) {
            case EXECUTION_REPORT -> checkExecutionReport(report);
            case CANCEL_REJECT -> checkCancelReject(report);
            case MASS_CANCEL_REPORT -> {
                if (isAnswerTo(report, EventType.MASS_CANCEL) && report.getCode() != Codes.MASS_CANCEL_REJECTED) {
                    cancelChecker.addAcceptedMassCancel(
                            request, report, pendingRequests.mayBeOvertaken(request, report));
                }
            }
            default -> {
                if (report.getLink() == 0) {
                    findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "refers to no request");
                }
            }
        }
    }

    /** Checks the orders that are open once all reports are in. */
    void checkOpenOrders(Consumer<OrderState> consumer) {
        chains.forEachOrder(order -> {
            if (order.isOpen()) {
                findings.incrementCounter(Counter.OPEN_ORDERS);
                cancelChecker.checkSurvivor(order);
                consumer.accept(order);
                if (order.isImmediate()) {
                    findings.addViolation(ViolationKind.TIME_IN_FORCE_IGNORED, () -> order + " and must not rest");
                }
            }
        });
    }

    private void checkExecutionReport(Event report) {
        if (report.isPendingNotice()) {
            checkPendingNotice(report);
        } else if (request.getType() == EventType.DUPLICATE_ORDER && report.getExecType() != Codes.NEW) {
            checkDuplicateAnswer(report);
        } else {
            switch (report.getExecType()) {
                case Codes.NEW -> checkAcknowledgement(report);
                case Codes.TRADE -> checkFill(report);
                case Codes.TRADE_CANCEL -> checkTradeCancel(report);
                case Codes.CANCELED, Codes.EXPIRED -> checkCancel(report);
                case Codes.REPLACED -> checkReplace(report);
                case Codes.REJECTED -> checkReject(report);
                case Codes.ORDER_STATUS -> checkStatus(report);
                default -> findings.addViolation(ViolationKind.PROTOCOL_ERROR, report, "unknown ExecType");
            }
        }
    }

    private void checkAcknowledgement(Event report) {
        if ((request.getType() == EventType.DUPLICATE_ORDER || isAnswerTo(report, EventType.NEW_ORDER))
                && chains.getOrder(request.getIndex()) == null) {
            findings.incrementCounter(Counter.ACCEPTED_ORDERS);
            OrderState order = new OrderState(request, report);
            addAcceptedRequest(report, order);
            compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
        }
    }

    private void checkFill(Event report) {
        findings.incrementCounter(Counter.FILLS);
        OrderState order = findOpenOrder(report, report.getClOrdId());
        if (order == null) {
            return;
        }
        if (report.getClOrdId() != order.currentClOrdId) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, order);
        }
        if (report.getLastQuantity() <= 0 || report.getLastQuantity() > order.getLeavesQuantity()) {
            findings.addViolation(
                    ViolationKind.WRONG_ARITHMETIC, report, "32=" + report.getLastQuantity() + ", " + order);
        }
        if (!order.allowsPrice(report.getPriceTicks())) {
            findings.addViolation(
                    ViolationKind.LIMIT_PRICE_EXCEEDED,
                    report,
                    "filled at " + report.getPriceTicks() + " ticks, limit " + order.priceTicks);
        }
        checkTermsOfFill(report, order);
        order.applyFill(report);
        if (Codes.isOpen(report.getOrdStatus()) && pendingRequests.followsNotice(report, order)) {
            findings.addViolation(ViolationKind.PENDING_STATUS_MISSING, report, order);
        }
        compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
    }

    private void checkTermsOfFill(Event fill, OrderState order) {
        if (Codes.isAuctionOnly(order.timeInForce)) {
            findings.incrementCounter(Counter.AUCTION_ONLY_FILLS);
            if (!fill.isAuctionFill()) {
                findings.addViolation(
                        ViolationKind.TIME_IN_FORCE_IGNORED, fill, "is a continuous trade of an order for an auction");
            }
        }
        if (order.isPostOnly || order.peak != null || order.minQuantity != 0) {
            findings.incrementCounter(Counter.FILLS_WITH_ORDER_TERMS);
        }
        if (order.isPostOnly && fill.hasFlag(Event.REMOVED_LIQUIDITY)) {
            findings.addViolation(ViolationKind.ORDER_TERMS_IGNORED, fill, "a post-only order removed liquidity");
        } else if (order.peak != null
                && fill.hasFlag(Event.ADDED_LIQUIDITY)
                && fill.getLastQuantity() > order.getVisibleQuantity()) {
            findings.addViolation(
                    ViolationKind.ORDER_TERMS_IGNORED, fill, "exceeds the visible " + order.getVisibleQuantity());
        }
    }

    private void checkTradeCancel(Event report) {
        findings.incrementCounter(Counter.CANCELLED_FILLS);
        OrderState order = findOrder(report, report.getClOrdId());
        if (order == null) {
            findings.addViolation(ViolationKind.REPORT_OUT_OF_ORDER, report, "the order is not acknowledged");
        } else {
            order.removeFill(report);
            compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
        }
    }

    private void checkCancel(Event report) {
        boolean isRequested = request.getType() == EventType.CANCEL;
        OrderState order = findOpenOrder(report, isRequested ? request.getOrigClOrdId() : report.getClOrdId());
        if (order == null) {
            return;
        }
        if (isRequested) {
            addToChain(report, order);
            if (order.termsRequestIndex > request.getIndex()) {
                findings.addViolation(ViolationKind.REQUEST_OUT_OF_ORDER, report, "follows a later replace, " + order);
            }
        } else if (!order.isImmediate()) {
            cancelChecker.checkUnsolicitedCancel(order, report);
        } else if (order.timeInForce == Codes.FILL_OR_KILL && order.cumulativeQuantity > 0) {
            findings.addViolation(ViolationKind.TIME_IN_FORCE_IGNORED, report, "fill-or-kill order filled in part");
        } else if (order.cumulativeQuantity > 0 && order.cumulativeQuantity < order.minQuantity) {
            findings.addViolation(
                    ViolationKind.ORDER_TERMS_IGNORED, report, "filled below MinQty " + order.minQuantity);
        }
        order.status = report.getExecType();
        compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
    }

    private void checkReplace(Event report) {
        OrderState order =
                isAnswerTo(report, EventType.REPLACE) ? findOpenOrder(report, request.getOrigClOrdId()) : null;
        if (order == null) {
            return;
        }
        addToChain(report, order);
        order.applyTerms(request);
        compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
    }

    private void addAcceptedRequest(Event report, OrderState order) {
        if (request.reusesClOrdId()) {
            findings.incrementCounter(Counter.ACCEPTED_REUSES);
            if (isClOrdIdInUse(report)) {
                findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "the ClOrdID is in use");
            }
        }
        chains.addAcceptedRequest(request, report, order);
    }

    private boolean isClOrdIdInUse(Event report) {
        return request.reusesClOrdId() && !chains.mayBeReused(request.getClOrdId(), request.getIndex(), report);
    }

    private boolean mayBeDuplicate(Event report) {
        return request.reusesClOrdId()
                ? !chains.mustBeFree(request.getClOrdId())
                : chains.mayFollowItsReuse(request, report);
    }

    private void addToChain(Event report, OrderState order) {
        addAcceptedRequest(report, order);
        if (report.getOrigClOrdId() != request.getOrigClOrdId() && report.getOrigClOrdId() != order.currentClOrdId) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrigClOrdID for " + request);
        }
        order.currentClOrdId = request.getClOrdId();
    }

    private void checkReject(Event report) {
        findings.incrementCounter(Counter.ORDER_REJECTS);
        if (!isAnswerTo(report, EventType.NEW_ORDER)) {
            return;
        }
        if (report.getCode() == Codes.DUPLICATE_CL_ORD_ID) {
            if (!mayBeDuplicate(report)) {
                findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "the ClOrdID was sent once");
            }
        } else if (report.getSymbol() != request.getSymbol() || report.getSide() != request.getSide()) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong symbol or side for " + request);
        }
    }

    private void checkCancelReject(Event report) {
        if (request.getType() != EventType.CANCEL && !isAnswerTo(report, EventType.REPLACE)) {
            return;
        }
        OrderState order = findOrder(report, request.getOrigClOrdId());
        boolean isOpen = order != null && order.isOpen();
        boolean isDuplicate = report.getCode() == Codes.DUPLICATE_CL_ORD_ID;
        if (isDuplicate) {
            findings.incrementCounter(Counter.DUPLICATE_REJECTS);
        } else {
            findings.incrementCounter(isOpen ? Counter.OTHER_CANCEL_REJECTS : Counter.TOO_LATE_CANCEL_REJECTS);
        }
        if (isDuplicate ? !mayBeDuplicate(report) : isClOrdIdInUse(report)) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "wrong CxlRejReason for " + request);
        } else if (report.getOrdStatus() == Codes.REJECTED || report.getCode() == Codes.CANCEL_UNKNOWN_ORDER) {
            checkUnknownOrder(report, request.getOrigClOrdId());
        } else if (order == null) {
            findings.addViolation(ViolationKind.STATUS_MISMATCH, report, "the order was never acknowledged");
        } else if (!isVersion1) {
            checkRejectForOrder(report, order, isDuplicate);
        }
    }

    private void checkRejectForOrder(Event report, OrderState order, boolean isDuplicate) {
        chains.addRefusedRequest(request, order);
        order.hasQuarantinedCancel |= isQuarantinedCancel.test(request.getClOrdId());
        if (!order.hasOrderIdOf(report) || report.getOrigClOrdId() != order.currentClOrdId) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrderID or OrigClOrdID, " + order);
        } else if (!pendingRequests.hasValidStatus(report, order)
                || (order.isOpen() && report.getCode() == Codes.CANCEL_TOO_LATE)) {
            findings.addViolation(ViolationKind.STATUS_MISMATCH, report, order);
        } else if (isHeldCancel
                && !isDuplicate
                && !order.hasQuarantinedCancel
                && order.isOpen()
                && order.hasSymbolAndSideOf(request)
                && order.termsRequestIndex < request.getIndex()) {
            findings.addViolation(ViolationKind.HELD_CANCEL_LOST, report, "rejected although " + order);
        }
    }

    /** Takes an answer that finds no order by {@code clOrdId}. */
    private void checkUnknownOrder(Event report, int clOrdId) {
        // Without its records, a resent cancel has no OrderID, and the resend of a refused first use can take the
        // ClOrdID.
        boolean mayFollowResend = request.hasFlag(Event.POSS_DUP)
                && pendingRequests.mayBeOvertaken(request, report)
                && chains.mayFollowItsReuse(history.getEvent(clOrdId, new Event()), report);
        OrderState order = isHeldCancel && noticeOrder != null && !mayFollowResend
                ? noticeOrder
                : findRequiredOrder(report, clOrdId);
        if (order != null && !chains.mayBeForgotten(order)) {
            findings.addViolation(ViolationKind.ORDER_LOST, report, order);
        }
    }

    private void checkStatus(Event report) {
        findings.incrementCounter(Counter.STATUS_ANSWERS);
        if (request.getType() != EventType.MASS_STATUS && !isAnswerTo(report, EventType.STATUS)) {
            return;
        }
        int clOrdId = request.getType() == EventType.STATUS ? request.getClOrdId() : Math.max(0, report.getClOrdId());
        OrderState order = findOrder(report, clOrdId);
        if (report.getOrdStatus() == Codes.REJECTED) {
            checkUnknownOrder(report, clOrdId);
        } else if (order != null) {
            compareWithModel(report, order, ViolationKind.STATUS_MISMATCH);
        } else if (clOrdId != 0) {
            findings.addViolation(ViolationKind.STATUS_MISMATCH, report, "the order was never acknowledged");
        }
    }

    private void checkDuplicateAnswer(Event report) {
        findings.incrementCounter(Counter.DUPLICATE_REJECTS);
        OrderState order = chains.getOrder(request.getClOrdId());
        boolean hasExpectedType = request.hasFlag(Event.POSS_RESEND)
                ? report.getExecType() == Codes.ORDER_STATUS
                : report.getExecType() == Codes.REJECTED && report.getCode() == Codes.DUPLICATE_CL_ORD_ID;
        if (report.getExecType() == Codes.REJECTED
                && report.getCode() != Codes.DUPLICATE_CL_ORD_ID
                && !isClOrdIdInUse(report)) {
            return;
        }
        if (!mayBeDuplicate(report)) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "the ClOrdID is free");
        } else if (order != null && !(hasExpectedType && pendingRequests.hasValidStatus(report, order))) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, order);
        } else if (order != null && report.getExecType() == Codes.ORDER_STATUS) {
            compareWithModel(report, order, ViolationKind.STATUS_MISMATCH);
        }
    }

    private void checkPendingNotice(Event notice) {
        EventType type = request.getType();
        boolean hasExpectedType = switch (notice.getExecType()) {
            case Codes.PENDING_NEW -> type.isNewOrder();
            case Codes.PENDING_CANCEL -> type == EventType.CANCEL || type == EventType.MASS_CANCEL;
            default -> type == EventType.REPLACE;
        };
        OrderState order = findOrder(notice, request.getOrigClOrdId());
        if (type == EventType.CANCEL || type == EventType.REPLACE) {
            pendingRequests.addNotice(request, notice, order);
        }
        if (!hasExpectedType) {
            findings.addViolation(ViolationKind.WRONG_PENDING_NOTICE, notice, "does not fit " + request);
        } else if (order != null && !isTrueNotice(notice, order)) {
            findings.addViolation(ViolationKind.WRONG_PENDING_NOTICE, notice, order);
        }
    }

    private boolean isTrueNotice(Event notice, OrderState order) {
        if (order.hasOrderIdOf(notice)) {
            return notice.getCumulativeQuantity() == order.cumulativeQuantity
                    && notice.getLeavesQuantity() == order.getLeavesQuantity();
        }
        if (notice.getCumulativeQuantity() != 0) {
            return false;
        }
        int origClOrdId = request.getOrigClOrdId();
        return (chains.mayBeForgotten(order) || findRequiredOrder(notice, origClOrdId) == null)
                && (notice.getLeavesQuantity() == 0
                        || chains.mayNameUnacknowledgedOrder(origClOrdId, request.getIndex()));
    }

    private boolean isAnswerTo(Event report, EventType expectedType) {
        if (request.getType() != expectedType) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "does not answer " + request);
        }
        return request.getType() == expectedType;
    }

    private @Nullable OrderState findOrder(Event report, int clOrdId) {
        boolean isNamedByRequest = report.getLink() != 0 && request.getType() != EventType.MASS_STATUS;
        return chains.findOrder(clOrdId, isNamedByRequest ? report.getLink() : ClOrdIdChains.UNSOLICITED, report);
    }

    /** Returns the order of {@code clOrdId} if the venue had to find it. Cluster version 1 kept no refused ClOrdID. */
    private @Nullable OrderState findRequiredOrder(Event report, int clOrdId) {
        if (isVersion1) {
            return chains.getOrder(clOrdId);
        }
        return chains.mustLeadToOrder(clOrdId, request.getIndex(), report) ? findOrder(report, clOrdId) : null;
    }

    private @Nullable OrderState findOpenOrder(Event report, int clOrdId) {
        OrderState order = findOrder(report, clOrdId);
        if (order != null && order.isOpen()) {
            return order;
        }
        findings.addViolation(
                ViolationKind.REPORT_OUT_OF_ORDER, report, order == null ? "the order is not acknowledged" : order);
        return null;
    }

    private void compareWithModel(Event report, OrderState order, ViolationKind kind) {
        if (!order.hasOrderIdOf(report) || !order.hasSymbolAndSideOf(report)) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrderID, symbol or side, " + order);
        } else if (!order.isDescribedBy(report) || !pendingRequests.hasValidStatus(report, order)) {
            findings.addViolation(kind, report, order);
        } else if (report.getFieldSet() != order.fieldSet) {
            findings.addViolation(
                    ViolationKind.WRONG_REGULATORY_FIELDS,
                    report,
                    "has field set " + report.getFieldSet() + ", expected " + order.fieldSet);
        }
    }
}
