package io.holdfast.engine;

import io.holdfast.engine.matching.BookLister;
import io.holdfast.engine.matching.OrderFilter;
import io.holdfast.engine.matching.Supervision;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ListBookDecoder;
import io.holdfast.protocol.sbe.ListOrdersDecoder;
import java.util.OptionalLong;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Lists books and open orders, in pages that each take well under a millisecond. See {@link Engine} for the rules of all queries.
 * Each listing returns the next cursor or 0, or nothing if the request names an unknown firm, session or symbol.
 */
public final class SupervisionQueries {
    /** The records are read in the order of their addresses. */
    private static final int MAX_RECORDS_PER_PAGE = 8192;

    /** Each order of a book may be a cache miss. */
    private static final int MAX_BOOK_VISITS_PER_PAGE = 4096;

    private final Supplier<EngineState> stateSource;

    SupervisionQueries(Supplier<EngineState> stateSource) {
        this.stateSource = stateSource;
    }

    public long getLastTradeId() {
        return stateSource.get().matching.getLastTradeId();
    }

    public int getHighestInstrumentIndex() {
        return stateSource.get().matching.getSupervision().getHighestInstrumentIndex();
    }

    /** Returns null if a later instrument has replaced the one at {@code index}, which counts from 1. */
    public @Nullable Instrument findInstrument(int index) {
        return stateSource.get().matching.getSupervision().findInstrument(index);
    }

    public OptionalLong listOrders(ListOrdersDecoder request, int maxOrderCount, ReportSink target) {
        EngineState state = stateSource.get();
        OrderFilter filter =
                resolveFilter(state, request.firm(), request.senderCompId(), request.symbol(), request.orderId());
        return filter == null
                ? OptionalLong.empty()
                : OptionalLong.of(state.matching
                        .getSupervision()
                        .listOrders(filter, request.cursor(), MAX_RECORDS_PER_PAGE, maxOrderCount, target));
    }

    public OptionalLong listBook(ListBookDecoder request, BookLister.LevelSink sink) {
        Supervision supervision = stateSource.get().matching.getSupervision();
        Instrument instrument = supervision.findInstrument(request.symbol());
        return instrument == null
                ? OptionalLong.empty()
                : OptionalLong.of(supervision
                        .createBookLister(instrument, MAX_BOOK_VISITS_PER_PAGE, sink)
                        .listPage(
                                request.cursor(),
                                request.isBuyRaw() == Flag.TRUE.value(),
                                Math.max(0, request.price())));
    }

    /** An empty name selects all. Returns null if another one is unknown. */
    static @Nullable OrderFilter resolveFilter(
            EngineState state, String firm, String senderCompId, String symbol, long orderId) {
        int firmId = state.directory.findFirmId(firm);
        int sessionId = state.directory.findSessionId(senderCompId);
        Instrument instrument = state.matching.getSupervision().findInstrument(symbol);
        if ((!firm.isEmpty() && firmId == SessionDirectory.NOT_FOUND)
                || (!senderCompId.isEmpty() && sessionId == SessionDirectory.NOT_FOUND)
                || (!symbol.isEmpty() && instrument == null)) {
            return null;
        }
        return new OrderFilter(
                firm.isEmpty() ? OrderFilter.ANY_ID : firmId,
                senderCompId.isEmpty() ? OrderFilter.ANY_ID : sessionId,
                instrument == null ? 0 : instrument.index(),
                orderId);
    }
}
