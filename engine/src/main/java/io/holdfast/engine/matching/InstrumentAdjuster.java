package io.holdfast.engine.matching;

import io.holdfast.engine.matching.book.AuctionOnlyOrders;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.Reason;
import java.math.BigDecimal;
import java.util.Collections;
import java.util.stream.Collectors;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Cancels an instrument's orders for a definition that asks for it. It uses no barrier: the keys of a book's levels are in ticks, so
 * the book must be empty before those change.
 */
public final class InstrumentAdjuster {
    private static final int ORDERS_PER_STEP = 64;

    private final MatchingState state;
    private final OrderCloser closer;
    private final ReportWriter reports;

    /** The orders that wait for their auction and are still to be cancelled, the next one last. Empty between commands. */
    private final IntArrayList parkedOrders = new IntArrayList();

    private long cancelledCount;

    InstrumentAdjuster(MatchingState state, OrderCloser closer, ReportWriter reports) {
        this.state = state;
        this.closer = closer;
        this.reports = reports;
    }

    /** Cancels some orders, and returns true once {@code definition} may be applied. Nothing else may change the state until then. */
    public boolean runCancelStep(DefineInstrumentDecoder definition, long timestampNs) {
        Instrument instrument = findAdjustedInstrument(definition);
        if (instrument == null) {
            return true;
        }
        reports.setTimestamp(timestampNs);
        for (int count = 0; count < ORDERS_PER_STEP; count++) {
            int order = findOrder(instrument);
            if (order == 0) {
                return true;
            }
            int sessionId = state.orders.getSessionId(order);
            if (closer.applyBarriers(sessionId, order)) {
                closer.cancelOrder(
                        sessionId,
                        order,
                        state.instruments.isDelisted(definition)
                                ? Reason.INSTRUMENT_DELISTED
                                : Reason.INSTRUMENT_ADJUSTED);
                cancelledCount++;
            }
        }
        return false;
    }

    /** Returns how many orders have been cancelled since the last call. */
    public long takeCancelledCount() {
        long count = cancelledCount;
        cancelledCount = 0;
        return count;
    }

    /** Returns the present values of the instrument, or an empty text unless {@code definition} cancels its orders. */
    public String describeValues(DefineInstrumentDecoder definition) {
        Instrument instrument = findAdjustedInstrument(definition);
        return instrument == null
                ? ""
                : "tick_size=" + formatPrice(instrument.tickSize())
                        + instrument.tickTable().rows().stream()
                                .map(row -> " " + formatPrice(row.minPrice()) + ":" + formatPrice(row.tickSize()))
                                .collect(Collectors.joining())
                        + " lot_size=" + instrument.lotSize()
                        + " reference_price=" + formatPrice(state.bands.getReferencePrice(instrument.index()))
                        + (instrument.isDelisted() ? " delisted=true" : "");
    }

    private @Nullable Instrument findAdjustedInstrument(DefineInstrumentDecoder definition) {
        return state.instruments.cancelsOrders(definition) ? state.instruments.findInstrument(definition) : null;
    }

    private int findOrder(Instrument instrument) {
        int order = state.books.getFirstOrder(instrument.bidBook(), Long.MAX_VALUE);
        order = order != 0 ? order : state.books.getFirstOrder(instrument.askBook(), Long.MAX_VALUE);
        return order != 0 ? order : takeParkedOrder(instrument);
    }

    private int takeParkedOrder(Instrument instrument) {
        if (parkedOrders.isEmpty()) {
            AuctionOnlyOrders.KINDS.forEach(
                    kind -> parkedOrders.addAll(state.auctionOnlyOrders.listOrders(instrument.index(), kind)));
            Collections.reverse(parkedOrders);
        }
        return parkedOrders.isEmpty() ? 0 : parkedOrders.popInt();
    }

    private static String formatPrice(long price) {
        return BigDecimal.valueOf(price)
                .divide(BigDecimal.valueOf(Messages.PRICE_SCALE))
                .toPlainString();
    }
}
