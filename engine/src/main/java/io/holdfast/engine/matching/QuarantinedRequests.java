package io.holdfast.engine.matching;

import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import java.util.function.IntConsumer;

/**
 * The requests that an operator has quarantined, one row each. While a row is active, it also keeps the likely retries from the
 * code that has failed. See docs/quarantine.md.
 */
public final class QuarantinedRequests {
    private static final int ENTRY_INDEX = 0;
    private static final int REQUEST_OFFSET = 1;
    private static final int IS_ACTIVE = 2;
    private static final int SESSION_ID = 3;
    private static final int REQUEST_TYPE = 4;
    private static final int INSTRUMENT_INDEX = 5;
    private static final int ORDER_ID = 6;
    private static final int DAY = 7;
    private static final int COLUMN_COUNT = 8;

    private final LongTable rows;
    private final MatchingState state;
    private final ClOrdIdResolver resolver;
    private final IntConsumer haltInstrument;
    private int rowCount;
    private boolean isActive;
    private boolean isNextRequestMarked;

    QuarantinedRequests(StateMemory memory, MatchingState state, ClOrdIdResolver resolver, IntConsumer haltInstrument) {
        rows = new LongTable(memory, "quarantine.requests", COLUMN_COUNT);
        this.state = state;
        this.resolver = resolver;
        this.haltInstrument = haltInstrument;
        for (; rows.getFlag(rowCount, ENTRY_INDEX); rowCount++) {
            isActive |= rows.getFlag(rowCount, IS_ACTIVE);
        }
    }

    /** Quarantines the request that the engine handles next. */
    public void markNextRequest(long entryIndex, int requestOffset) {
        rows.setValue(rowCount, ENTRY_INDEX, entryIndex);
        rows.setValue(rowCount, REQUEST_OFFSET, requestOffset);
        rowCount++;
        isNextRequestMarked = true;
        isActive = true;
    }

    public boolean hasRequest(long entryIndex, int requestOffset) {
        for (int row = 0; row < rowCount; row++) {
            if (rows.getValue(row, ENTRY_INDEX) == entryIndex && rows.getValue(row, REQUEST_OFFSET) == requestOffset) {
                return true;
            }
        }
        return false;
    }

    /** Ends the rows that no instrument's resumption can end. */
    public void endRowsWithoutInstrument() {
        for (int row = 0; row < rowCount; row++) {
            if (rows.getValue(row, INSTRUMENT_INDEX) == 0) {
                rows.setFlag(row, IS_ACTIVE, false);
            }
        }
    }

    /** Tells whether a request must pass {@link #screenRequest}. */
    boolean isActive() {
        return isActive;
    }

    /** Returns the reason for which {@code request} must be refused without being handled, or NONE. */
    Reason screenRequest(Request request) {
        if (isNextRequestMarked) {
            isNextRequestMarked = false;
            activateRow(rowCount - 1, request);
            return Reason.QUARANTINED;
        }
        Reason reason = Reason.NONE;
        isActive = false;
        for (int row = 0; row < rowCount; row++) {
            if (rows.getFlag(row, IS_ACTIVE) && hasEnded(row)) {
                rows.setFlag(row, IS_ACTIVE, false);
            }
            if (rows.getFlag(row, IS_ACTIVE)) {
                isActive = true;
                reason = reason == Reason.NONE ? screenRetry(row, request) : reason;
            }
        }
        return reason;
    }

    private void activateRow(int row, Request request) {
        rows.setFlag(row, IS_ACTIVE, true);
        rows.setValue(row, SESSION_ID, request.sessionId);
        rows.setValue(row, REQUEST_TYPE, request.type.value());
        rows.setValue(row, INSTRUMENT_INDEX, getInstrumentIndex(request));
        rows.setValue(
                row, ORDER_ID, request.isAmendment() || request.type == RequestType.STATUS ? findOrderId(request) : 0);
        rows.setValue(row, DAY, state.counters.getDay());
        if (request.instrument != null) {
            haltInstrument.accept(request.instrument.index());
        }
    }

    /** A row ends with its instrument's halt. Without an instrument, it ends with its trading day at the latest. */
    private boolean hasEnded(int row) {
        int instrumentIndex = (int) rows.getValue(row, INSTRUMENT_INDEX);
        return instrumentIndex == 0
                ? rows.getValue(row, DAY) != state.counters.getDay()
                : !state.instruments.getInstrument(instrumentIndex).halted();
    }

    private Reason screenRetry(int row, Request request) {
        if (Messages.isRefusedByGateway(request.refusal)) {
            return Reason.NONE;
        }
        long type = rows.getValue(row, REQUEST_TYPE);
        boolean isSameSession = request.sessionId == rows.getValue(row, SESSION_ID);
        boolean isSameInstrument = getInstrumentIndex(request) == rows.getValue(row, INSTRUMENT_INDEX);
        if (type == RequestType.CANCEL.value()
                ? request.isAmendment()
                : type == RequestType.STATUS.value() && request.type == RequestType.STATUS) {
            return isSameSession && findOrderId(request) == rows.getValue(row, ORDER_ID)
                    ? Reason.QUARANTINED
                    : Reason.NONE;
        }
        if (type != request.type.value() || !isSameInstrument) {
            return Reason.NONE;
        }
        // The halt would refuse these anyway, but only after their handling has begun.
        if (request.instrument != null
                && (request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE)) {
            return Reason.INSTRUMENT_HALTED;
        }
        return isSameSession ? Reason.QUARANTINED : Reason.NONE;
    }

    private long findOrderId(Request request) {
        int order = request.isAmendment() && !request.isTruncated
                ? resolver.findAmendedOrder(request)
                : resolver.findOrder(request, request.clOrdId);
        return order == 0 ? 0 : state.orders.getOrderId(order);
    }

    private static int getInstrumentIndex(Request request) {
        Instrument instrument = request.instrument;
        return instrument == null ? 0 : instrument.index();
    }
}
