package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIdRecorder;
import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.clordid.ClOrdIds;
import io.holdfast.engine.matching.order.FixCodes;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;

/** Answers queries and duplicates, and passes every other request to the {@link OrderCommands}. */
final class RequestHandler {
    private final MatchingState state;
    private final ClOrdIdResolver resolver;
    private final ClOrdIdRecorder recorder;
    private final OrderCommands commands;
    private final RequestValidator validator;
    private final SweepScheduler sweeps;
    private final StatusPublisher statusPublisher;
    private final DropCopyStatus dropCopyStatus;
    private final ReportWriter reports;
    private final Orders orders;
    private final ClOrdIds clOrdIds;

    RequestHandler(
            MatchingState state,
            ClOrdIdResolver resolver,
            ClOrdIdRecorder recorder,
            OrderCommands commands,
            RequestValidator validator,
            SweepScheduler sweeps,
            StatusPublisher statusPublisher,
            DropCopyStatus dropCopyStatus,
            ReportWriter reports) {
        this.state = state;
        this.resolver = resolver;
        this.recorder = recorder;
        this.commands = commands;
        this.validator = validator;
        this.sweeps = sweeps;
        this.statusPublisher = statusPublisher;
        this.dropCopyStatus = dropCopyStatus;
        this.reports = reports;
        orders = state.orders;
        clOrdIds = state.clOrdIds;
    }

    /** Must return true before {@link #handleRequest}. Until then it waits for the disk, and must be called again. */
    boolean restoreNamedOrders(Request request) {
        return state.history.isEmpty()
                || (state.history.restoreNamedOrders(request)
                        && (request.type != RequestType.STATUS
                                || !isDropCopyQuery(request)
                                || dropCopyStatus.restoreNamedOrders(request)));
    }

    /** Returns the order of a cancel or replace, or 0. */
    int findAmendedOrder(Request request) {
        return request.isAmendment() && !request.isTruncated ? resolver.findAmendedOrder(request) : 0;
    }

    void handleRequest(Request request) {
        switch (request.type) {
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL -> handleUpdate(request);
            case STATUS -> handleStatus(request);
            case MASS_STATUS -> handleMassStatus(request);
            case TRADING_SESSION_STATUS, SECURITY_STATUS, SECURITY_LIST -> statusPublisher.handleRequest(request);
            default -> {
                // No FIX message has this type, so there is nothing to answer.
            }
        }
    }

    /** Refuses a request on a path that shares as little as possible with {@link #handleRequest}, which has failed on it. */
    void refuseRequest(Request request, Reason reason) {
        switch (request.type) {
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL -> refuseUpdate(request, reason);
            case STATUS -> reports.refuseStatusRequest(request, reason);
            case MASS_STATUS -> reports.reportEmptyMassStatus(request, reason);
            case TRADING_SESSION_STATUS, SECURITY_STATUS, SECURITY_LIST -> reports.refuseMarketRequest(request, reason);
            default -> {}
        }
    }

    /** A gateway has answered its own refusal, and a duplicate must not look like the refusal of its first use. */
    private void refuseUpdate(Request request, Reason reason) {
        if (Messages.isRefusedByGateway(request.refusal)) {
            return;
        }
        if (request.isTruncated || clOrdIds.isFull() || state.texts.isFull()) {
            handleUnstorableUpdate(request);
            return;
        }
        int firstUse = resolver.findFirstUse(request);
        if (resolver.isResendOfRefusal(request, firstUse)) {
            commands.refuseUpdate(request, clOrdIds.getOrder(firstUse), request.refusal);
        } else if (resolver.isDuplicate(request, firstUse)) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else {
            commands.rejectUpdate(request, reason);
        }
    }

    private void handleUpdate(Request request) {
        if (Messages.isRefusedByGateway(request.refusal)) {
            if (request.refusal == Reason.STORAGE_REJECTED && !request.isHeld) {
                answerWithoutStorage(request);
            }
            recorder.recordRefusal(request);
            return;
        }
        if (request.isTruncated || ((clOrdIds.isFull() || state.texts.isFull()) && !isAppliedAtCapacity(request))) {
            handleUnstorableUpdate(request);
            return;
        }
        int firstUse = resolver.findFirstUse(request);
        if (request.isOvertaken && (firstUse != 0 || state.counters.getEndOfDayBarrier() > request.maxOrderId)) {
            commands.applyVersion2OvertakenRequest(request, firstUse == 0);
        } else if (resolver.isResendOfRefusal(request, firstUse)) {
            commands.refuseUpdate(request, clOrdIds.getOrder(firstUse), request.refusal);
        } else if (resolver.isDuplicate(request, firstUse)) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else if (request.type == RequestType.NEW_ORDER) {
            commands.handleNewOrder(request);
        } else if (request.type == RequestType.MASS_CANCEL) {
            commands.handleMassCancel(request);
        } else {
            commands.handleAmendment(request);
        }
    }

    private boolean isAppliedAtCapacity(Request request) {
        return (request.type == RequestType.CANCEL || request.type == RequestType.MASS_CANCEL)
                && state.rules.appliesCancelsAtCapacity();
    }

    /** A repeat must not look like the refusal of its first use. */
    private void answerWithoutStorage(Request request) {
        int firstUse = request.isTruncated ? 0 : resolver.findFirstUse(request);
        if (firstUse != 0) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else {
            commands.refuseUpdate(request, findAmendedOrder(request), Reason.STORAGE_BUDGET);
        }
    }

    private void handleUnstorableUpdate(Request request) {
        boolean isNewOrder = request.type == RequestType.NEW_ORDER;
        int order = resolver.namesOnlyOrderId(request)
                ? resolver.findOrderById(request)
                : resolver.findOrder(request, isNewOrder ? request.clOrdId : request.origClOrdId);
        commands.refuseUpdate(request, order, Reason.CAPACITY_EXHAUSTED);
    }

    private void handleDuplicate(Request request, int firstOrder) {
        if (request.isPossResend && firstOrder != 0 && request.type != RequestType.MASS_CANCEL) {
            reportStatus(request, firstOrder);
        } else if (request.isAmendment() && state.rules.isVersion3Active()) {
            commands.refuseUpdate(request, resolver.findAmendedOrder(request), Reason.DUPLICATE_CL_ORD_ID);
        } else {
            int order = request.type == RequestType.NEW_ORDER
                    ? firstOrder
                    : resolver.findOrder(request, request.origClOrdId);
            commands.refuseUpdate(request, order, Reason.DUPLICATE_CL_ORD_ID);
        }
    }

    /** It ignores a gateway's refusal, whose 39=8 would be false for a live order and no cheaper than the truth. */
    private void handleStatus(Request request) {
        if (isDropCopyQuery(request)) {
            dropCopyStatus.answerRequest(request);
            return;
        }
        int order = request.isTruncated ? 0 : resolver.findNamedOrder(request, request.clOrdId, request.clOrdIdHash);
        if (order != 0 && request.namesOtherOrderId(orders.getOrderId(order))) {
            reports.reportAnswer(request, 0, FixCodes.EXEC_ORDER_STATUS, Reason.ORDER_ID_MISMATCH);
        } else {
            reportStatus(request, order);
        }
    }

    private boolean isDropCopyQuery(Request request) {
        return state.policies.isDropCopy(request.sessionId)
                && !request.isTruncated
                && state.rules.answersDropCopyQueries();
    }

    private void handleMassStatus(Request request) {
        Instrument instrument = request.instrument;
        Reason reason = request.isTruncated || state.texts.isFull()
                ? Reason.CAPACITY_EXHAUSTED
                : validator.validateMassRequest(request, instrument);
        if (reason == Reason.NONE) {
            sweeps.startMassStatus(request, instrument == null ? 0 : instrument.index());
        } else {
            reports.reportEmptyMassStatus(request, reason);
        }
    }

    private void reportStatus(Request request, int order) {
        Reason reason = order == 0 ? Reason.UNKNOWN_ORDER : orders.getClosingReason(order);
        reports.reportAnswer(request, order, FixCodes.EXEC_ORDER_STATUS, reason);
    }
}
