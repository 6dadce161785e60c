package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.table.Text;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** An operator's view of the books and orders, and the interventions in them. */
public final class Supervision {
    private final MatchingState state;
    private final OrderCloser closer;
    private final SweepScheduler sweeps;
    private final ReportWriter reports;

    Supervision(MatchingState state, OrderCloser closer, SweepScheduler sweeps, ReportWriter reports) {
        this.state = state;
        this.closer = closer;
        this.sweeps = sweeps;
        this.reports = reports;
    }

    public @Nullable Instrument findInstrument(String symbol) {
        return state.instruments.findInstrument(Text.fromString(symbol));
    }

    public @Nullable Instrument findInstrument(int index) {
        return state.instruments.isSuperseded(index) ? null : state.instruments.getInstrument(index);
    }

    public int getHighestInstrumentIndex() {
        return state.instruments.getCount();
    }

    public List<Instrument> listInstruments() {
        return IntStream.rangeClosed(1, state.instruments.getCount())
                .filter(index -> !state.instruments.isSuperseded(index))
                .mapToObj(state.instruments::getInstrument)
                .toList();
    }

    public OperatorCancel startCancel(OrderFilter filter, long timestampNs) {
        reports.setTimestamp(timestampNs);
        return new OperatorCancel(state, closer, sweeps, filter);
    }

    public BookLister createBookLister(Instrument instrument, int maxVisitCount, BookLister.LevelSink sink) {
        return new BookLister(state, instrument, maxVisitCount, sink);
    }

    /**
     * Describes the selected orders among the next {@code maxVisitCount} records to {@code target}, and changes no state. An open
     * order keeps its record, so a listing has each order once that is open from its start to its end.
     *
     * @param cursor 0 to start, then the previous result
     * @return 0 at the end
     */
    public long listOrders(OrderFilter filter, long cursor, int maxVisitCount, int maxOrderCount, ReportSink target) {
        int highestOrder = state.orders.getHighestOrder();
        long order = Math.max(1, cursor);
        for (int visitCount = 0, orderCount = 0; order <= highestOrder; order++, visitCount++) {
            if (visitCount == maxVisitCount || orderCount == maxOrderCount) {
                return order;
            }
            if (filter.selectsOrder(state, (int) order)) {
                reports.describeOrder((int) order, 0, target);
                orderCount++;
            }
        }
        return 0;
    }
}
