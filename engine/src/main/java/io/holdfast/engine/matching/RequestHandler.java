package io.holdfast.engine.matching;

import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;

/** Deduplicates, validates, applies and answers one request. It leaves an order that may trade with the matcher. */
final class RequestHandler {
    private final MatchingState state;
    private final Orders orders;
    private final ClOrdIds clOrdIds;
    private final RequestValidator validator;
    private final OrderCloser closer;
    private final OrderMatcher matcher;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;

    RequestHandler(
            MatchingState state,
            OrderCloser closer,
            OrderMatcher matcher,
            SweepScheduler sweeps,
            ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.clOrdIds = state.clOrdIds;
        this.validator = new RequestValidator(state);
        this.closer = closer;
        this.matcher = matcher;
        this.sweeps = sweeps;
        this.reports = reports;
    }

    void handleRequest(Request request) {
        switch (request.type) {
            case NEW_ORDER, CANCEL, REPLACE, MASS_CANCEL -> handleUpdate(request);
            case STATUS, MASS_STATUS -> handleQuery(request);
            default -> {
                // No FIX message has this type, so there is nothing to answer.
            }
        }
    }

    private void handleUpdate(Request request) {
        if (request.isTruncated || clOrdIds.isFull() || state.texts.isFull()) {
            handleUnstorableUpdate(request);
            return;
        }
        int hash = request.clOrdIdHash;
        int firstUse = findClOrdId(request.sessionId, request.clOrdId, hash);
        if (firstUse != 0) {
            handleDuplicate(request, clOrdIds.getOrder(firstUse));
        } else if (request.type == RequestType.NEW_ORDER) {
            handleNewOrder(request, hash);
        } else if (request.type == RequestType.MASS_CANCEL) {
            handleMassCancel(request, hash);
        } else {
            handleAmendment(request, hash);
        }
    }

    private void handleUnstorableUpdate(Request request) {
        boolean isNewOrder = request.type == RequestType.NEW_ORDER;
        int order = findOrder(request, isNewOrder ? request.clOrdId : request.origClOrdId);
        refuseUpdate(request, order, Reason.CAPACITY_EXHAUSTED);
    }

    private void handleDuplicate(Request request, int firstOrder) {
        if (request.isPossResend && firstOrder != 0 && request.type != RequestType.MASS_CANCEL) {
            reportStatus(request, firstOrder);
        } else {
            int order = request.type == RequestType.NEW_ORDER ? firstOrder : findOrder(request, request.origClOrdId);
            refuseUpdate(request, order, Reason.DUPLICATE_CL_ORD_ID);
        }
    }

    private void handleNewOrder(Request request, int hash) {
        Instrument instrument = request.instrument;
        Reason reason = validator.validateNewOrder(request, instrument);
        long orderId = reason == Reason.NONE ? state.counters.allocateOrderId() : 0;
        int order = orders.createOrder(request, orderId, instrument == null ? 0 : instrument.index());
        clOrdIds.addClOrdId(request.sessionId, request.clOrdId, hash, order);
        if (reason != Reason.NONE || instrument == null) {
            orders.closeOrder(order, FixCodes.REJECTED, reason, state.counters.getDay());
            refuseUpdate(request, 0, reason);
        } else {
            reports.reportAnswer(request, order, FixCodes.NEW, Reason.NONE);
            matcher.setTaker(request.sessionId, order, instrument);
        }
    }

    private void handleAmendment(Request request, int hash) {
        int order = clOrdIds.getOrder(findClOrdId(request.sessionId, request.origClOrdId, request.origClOrdIdHash));
        Reason reason = validator.validateAmendment(request, order);
        clOrdIds.addClOrdId(request.sessionId, request.clOrdId, hash, reason == Reason.NONE ? order : 0);
        if (reason != Reason.NONE) {
            refuseUpdate(request, order, reason);
        } else if (request.type == RequestType.CANCEL) {
            closer.closeOrder(request.sessionId, order, FixCodes.CANCELED, Reason.NONE);
            reports.reportAnswer(request, order, FixCodes.CANCELED, Reason.NONE);
        } else {
            replaceOrder(request, order);
        }
    }

    private void replaceOrder(Request request, int order) {
        boolean keepsPriority = request.price == orders.getPrice(order) && request.quantity < orders.getQuantity(order);
        orders.setTerms(order, request);
        reports.reportAnswer(request, order, FixCodes.EXEC_REPLACED, Reason.NONE);
        if (!keepsPriority) {
            state.books.removeOrder(order);
            Instrument instrument = state.instruments.getInstrument(orders.getInstrumentIndex(order));
            matcher.setTaker(request.sessionId, order, instrument);
        }
    }

    private void handleMassCancel(Request request, int hash) {
        Instrument instrument = request.instrument;
        Reason reason = validator.validateMassRequest(request, instrument);
        clOrdIds.addClOrdId(request.sessionId, request.clOrdId, hash, 0);
        if (reason != Reason.NONE) {
            refuseUpdate(request, 0, reason);
            return;
        }
        long barrier = state.counters.allocateOrderId();
        int instrumentIndex = instrument == null ? 0 : instrument.index();
        state.barriers.addMassCancelBarrier(request.sessionId, instrumentIndex, request.side, barrier);
        reports.reportMassCancel(request, barrier, Reason.NONE);
        sweeps.startSweep(request.sessionId);
    }

    private void handleQuery(Request request) {
        // A refusal of a status request would carry 39=8, which is false for a live order and no cheaper than the
        // truth.
        if (request.type == RequestType.STATUS) {
            reportStatus(request, findOrder(request, request.clOrdId));
            return;
        }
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

    private void refuseUpdate(Request request, int order, Reason reason) {
        if (request.type == RequestType.MASS_CANCEL) {
            reports.reportMassCancel(request, 0, reason);
        } else {
            reports.reportAnswer(request, order, FixCodes.REJECTED, reason);
        }
    }

    private int findOrder(Request request, Text clOrdId) {
        if (request.isTruncated) {
            return 0;
        }
        int hash = clOrdIds.computeHash(request.sessionId, clOrdId);
        return clOrdIds.getOrder(findClOrdId(request.sessionId, clOrdId, hash));
    }

    /** Looks a ClOrdID up as if all background work were done, so an order's last report precedes any reuse of it. */
    private int findClOrdId(int sessionId, Text text, int hash) {
        int clOrdId = clOrdIds.findClOrdId(sessionId, text, hash);
        int order = clOrdIds.getOrder(clOrdId);
        if (clOrdId == 0 || (order != 0 && closer.applyBarriers(sessionId, order)) || !clOrdIds.isReleased(clOrdId)) {
            return clOrdId;
        }
        clOrdIds.removeFromIndex(clOrdId);
        return 0;
    }
}
