package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Replays the reports of one session against a model of its orders. A status answer is part of the same stream, so it
 * must equal the model at its position: that exposes lost orders, lost reports and executions without a report.
 */
final class OrderChecker {
    private final SessionHistory history;
    private final CheckOptions options;
    private final boolean isVersion1;
    private final CancelChecker cancelChecker;
    private final PendingRequests pendingRequests;
    private final Findings findings;
    private final Event request = new Event();
    private final Event target = new Event();

    /** By each ClOrdID of the order's chain, accepted or refused. */
    private final @Nullable OrderState[] orders;

    /** The cancels and replaces that got a BusinessMessageReject. */
    private final BitSet businessRejects = new BitSet();

    OrderChecker(
            SessionHistory history,
            CheckOptions options,
            boolean isVersion1,
            CancelChecker cancelChecker,
            Findings findings) {
        this.history = history;
        this.options = options;
        this.isVersion1 = isVersion1;
        this.cancelChecker = cancelChecker;
        this.pendingRequests = new PendingRequests(history);
        this.findings = findings;
        this.orders = new OrderState[history.getEventCount()];
    }

    /** Takes the next application message on this run's orders. */
    void checkReport(Event report) {
        history.getEvent(report.getLink(), request);
        if (isChangeRequest() && !report.isPendingNotice()) {
            pendingRequests.removeRequest(request.getIndex());
        }
        switch (report.getType()) {
            case EXECUTION_REPORT -> checkExecutionReport(report);
            case CANCEL_REJECT -> checkCancelReject(report);
            case MASS_CANCEL_REPORT -> {
                if (isAnswerTo(report, EventType.MASS_CANCEL) && report.getCode() != Codes.MASS_CANCEL_REJECTED) {
                    cancelChecker.addAcceptedMassCancel(request);
                }
            }
            default -> {
                if (report.getLink() == 0) {
                    findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "refers to no request");
                } else if (isChangeRequest() && !isVersion1) {
                    businessRejects.set(request.getIndex());
                }
            }
        }
    }

    /** Checks the orders that are open once all reports are in. */
    void checkOpenOrders() {
        for (int index = 0; index < orders.length; index++) {
            OrderState order = orders[index];
            if (order != null && order.requestIndex == index && order.isOpen()) {
                findings.incrementCounter(Counter.OPEN_ORDERS);
                cancelChecker.checkSurvivor(order);
                if (order.isImmediate()) {
                    findings.addViolation(ViolationKind.TIME_IN_FORCE_IGNORED, () -> order + " and must not rest");
                }
            }
        }
    }

    /** The close of the day forgets the finished orders. */
    boolean mayBeForgotten(int clOrdId) {
        OrderState order = findOrder(clOrdId);
        return options.allowOperatorActions() && (order == null || !order.isOpen());
    }

    private void checkExecutionReport(Event report) {
        if (report.isPendingNotice()) {
            checkPendingNotice(report);
        } else if (request.getType() == EventType.DUPLICATE_ORDER) {
            checkDuplicateAnswer(report);
        } else {
            switch (report.getExecType()) {
                case Codes.NEW -> checkAcknowledgement(report);
                case Codes.TRADE -> checkFill(report);
                case Codes.CANCELED, Codes.EXPIRED -> checkCancel(report);
                case Codes.REPLACED -> checkReplace(report);
                case Codes.REJECTED -> checkReject(report);
                case Codes.ORDER_STATUS -> checkStatus(report);
                default -> findings.addViolation(ViolationKind.PROTOCOL_ERROR, report, "unknown ExecType");
            }
        }
    }

    private void checkAcknowledgement(Event report) {
        if (isAnswerTo(report, EventType.NEW_ORDER) && orders[request.getIndex()] == null) {
            findings.incrementCounter(Counter.ACCEPTED_ORDERS);
            OrderState order = new OrderState(request, report);
            orders[request.getIndex()] = order;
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
        order.applyFill(report);
        if (Codes.isOpen(report.getOrdStatus()) && pendingRequests.followsNotice(report, order)) {
            findings.addViolation(ViolationKind.PENDING_STATUS_MISSING, report, order);
        }
        compareWithModel(report, order, ViolationKind.WRONG_ARITHMETIC);
    }

    private void checkCancel(Event report) {
        boolean isRequested = request.getType() == EventType.CANCEL;
        OrderState order = findOpenOrder(report, isRequested ? request.getOrigClOrdId() : report.getClOrdId());
        if (order == null) {
            return;
        }
        if (isRequested) {
            addToChain(report, order);
        } else if (!order.isImmediate()) {
            cancelChecker.checkUnsolicitedCancel(order, report);
        } else if (order.timeInForce == Codes.FILL_OR_KILL && order.cumulativeQuantity > 0) {
            findings.addViolation(ViolationKind.TIME_IN_FORCE_IGNORED, report, "fill-or-kill order filled in part");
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

    private void addToChain(Event report, OrderState order) {
        orders[request.getIndex()] = order;
        if (report.getOrigClOrdId() != request.getOrigClOrdId() && report.getOrigClOrdId() != order.currentClOrdId) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrigClOrdID for " + request);
        }
        order.currentClOrdId = request.getIndex();
    }

    private void checkReject(Event report) {
        findings.incrementCounter(Counter.ORDER_REJECTS);
        if (!isAnswerTo(report, EventType.NEW_ORDER)) {
            return;
        }
        if (report.getCode() == Codes.DUPLICATE_CL_ORD_ID) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "the ClOrdID was sent once");
        } else if (report.getSymbol() != request.getSymbol() || report.getSide() != request.getSide()) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong symbol or side for " + request);
        }
    }

    private void checkCancelReject(Event report) {
        if (request.getType() != EventType.CANCEL && !isAnswerTo(report, EventType.REPLACE)) {
            return;
        }
        OrderState order = findOrder(request.getOrigClOrdId());
        boolean isOpen = order != null && order.isOpen();
        findings.incrementCounter(isOpen ? Counter.OTHER_CANCEL_REJECTS : Counter.TOO_LATE_CANCEL_REJECTS);
        if (report.getCode() == Codes.DUPLICATE_CL_ORD_ID) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, "the ClOrdID was sent once");
        } else if (report.getOrdStatus() == Codes.REJECTED || report.getCode() == Codes.CANCEL_UNKNOWN_ORDER) {
            checkUnknownOrder(report, request.getOrigClOrdId());
        } else if (order == null) {
            findings.addViolation(ViolationKind.STATUS_MISMATCH, report, "the order was never acknowledged");
        } else if (!isVersion1) {
            orders[request.getIndex()] = order;
            if (report.getOrderIdHash() != order.orderIdHash || report.getOrigClOrdId() != order.currentClOrdId) {
                findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrderID or OrigClOrdID, " + order);
            } else if (!pendingRequests.hasValidStatus(report, order)
                    || (isOpen && report.getCode() == Codes.CANCEL_TOO_LATE)) {
                findings.addViolation(ViolationKind.STATUS_MISMATCH, report, order);
            }
        }
    }

    /** Takes an answer that finds no order by {@code clOrdId}. */
    private void checkUnknownOrder(Event report, int clOrdId) {
        OrderState order = findOrder(clOrdId);
        if (order != null && mustLeadToOrder(clOrdId) && !mayBeForgotten(clOrdId)) {
            findings.addViolation(ViolationKind.ORDER_LOST, report, order);
        }
    }

    private void checkStatus(Event report) {
        findings.incrementCounter(Counter.STATUS_ANSWERS);
        if (request.getType() != EventType.MASS_STATUS && !isAnswerTo(report, EventType.STATUS)) {
            return;
        }
        int clOrdId = request.getType() == EventType.STATUS ? request.getClOrdId() : Math.max(0, report.getClOrdId());
        OrderState order = findOrder(clOrdId);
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
        OrderState order = orders[request.getClOrdId()];
        boolean hasExpectedType = request.hasFlag(Event.POSS_RESEND)
                ? report.getExecType() == Codes.ORDER_STATUS
                : report.getExecType() == Codes.REJECTED && report.getCode() == Codes.DUPLICATE_CL_ORD_ID;
        if (order != null && !(hasExpectedType && pendingRequests.hasValidStatus(report, order))) {
            findings.addViolation(ViolationKind.WRONG_DUPLICATE_HANDLING, report, order);
        } else if (order != null && report.getExecType() == Codes.ORDER_STATUS) {
            compareWithModel(report, order, ViolationKind.STATUS_MISMATCH);
        }
    }

    private void checkPendingNotice(Event notice) {
        EventType type = request.getType();
        boolean hasExpectedType = switch (notice.getExecType()) {
            case Codes.PENDING_NEW -> type == EventType.NEW_ORDER || type == EventType.DUPLICATE_ORDER;
            case Codes.PENDING_CANCEL -> type == EventType.CANCEL || type == EventType.MASS_CANCEL;
            default -> type == EventType.REPLACE;
        };
        OrderState order = findOrder(request.getOrigClOrdId());
        if (isChangeRequest()) {
            pendingRequests.addNotice(notice);
        }
        if (!hasExpectedType) {
            findings.addViolation(ViolationKind.WRONG_PENDING_NOTICE, notice, "does not fit " + request);
        } else if (order != null
                && order.isOpen()
                && !(!mustLeadToOrder(request.getOrigClOrdId()) && notice.getLeavesQuantity() == 0)
                && !hasQuantitiesOf(notice, order)) {
            findings.addViolation(ViolationKind.WRONG_PENDING_NOTICE, notice, order);
        }
    }

    private static boolean hasQuantitiesOf(Event notice, OrderState order) {
        return notice.getCumulativeQuantity() == order.cumulativeQuantity
                && notice.getLeavesQuantity() == order.getLeavesQuantity();
    }

    private boolean isChangeRequest() {
        return request.getType() == EventType.CANCEL || request.getType() == EventType.REPLACE;
    }

    private boolean isAnswerTo(Event report, EventType expectedType) {
        if (request.getType() != expectedType) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "does not answer " + request);
        }
        return request.getType() == expectedType;
    }

    /** Follows OrigClOrdID through the requests that no matcher has answered. */
    private @Nullable OrderState findOrder(int clOrdId) {
        int index = clOrdId;
        while (orders[index] == null && index > 0) {
            index = history.getEvent(index, target).getOrigClOrdId();
        }
        return orders[index];
    }

    /** Only its connection knows a ClOrdID with a BusinessMessageReject, for the requests that are already on their way. */
    private boolean mustLeadToOrder(int clOrdId) {
        int index = clOrdId;
        int firstRejectedIndex = request.getIndex();
        while (orders[index] == null
                && businessRejects.get(index)
                && isChangeRequest()
                && !request.hasFlag(Event.POSS_DUP)) {
            firstRejectedIndex = index;
            index = history.getEvent(index, target).getOrigClOrdId();
        }
        return orders[index] != null && pendingRequests.isOneConnection(firstRejectedIndex, request.getIndex());
    }

    private @Nullable OrderState findOpenOrder(Event report, int clOrdId) {
        OrderState order = clOrdId > 0 ? findOrder(clOrdId) : null;
        if (order != null && order.isOpen()) {
            return order;
        }
        findings.addViolation(
                ViolationKind.REPORT_OUT_OF_ORDER, report, order == null ? "the order is not acknowledged" : order);
        return null;
    }

    private void compareWithModel(Event report, OrderState order, ViolationKind kind) {
        if (!order.isNamedBy(report)) {
            findings.addViolation(ViolationKind.REPORT_MISMATCH, report, "wrong OrderID, symbol or side, " + order);
        } else if (!order.isDescribedBy(report) || !pendingRequests.hasValidStatus(report, order)) {
            findings.addViolation(kind, report, order);
        }
    }
}
