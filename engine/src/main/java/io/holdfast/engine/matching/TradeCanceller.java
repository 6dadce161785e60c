package io.holdfast.engine.matching;

import io.holdfast.engine.matching.history.HistoryStore;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.sbe.CancelTradeDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.util.Objects;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** Cancels trades of the open day, each once. The state holds only the cancelled ones. See journal/decisions/trade-cancel.md. */
public final class TradeCanceller {
    private static final int COUNT_ROW = 0;

    // The columns, as in CancelTrade.
    private static final int TRADE_ID = 0;
    private static final int PREVIOUS_TRADE_ID = 1;
    private static final int PREVIOUS_PRICE = 2;
    private static final int COLUMN_COUNT = 4;

    private final MatchingState state;
    private final Orders orders;
    private final OrderCloser closer;
    private final ReportWriter reports;

    /** The count, and then a row for each cancelled trade. */
    private final LongTable table;

    private final Long2LongHashMap rowsByTradeId = new Long2LongHashMap(COUNT_ROW);

    TradeCanceller(StateMemory memory, MatchingState state, OrderCloser closer, ReportWriter reports) {
        this.state = state;
        this.orders = state.orders;
        this.closer = closer;
        this.reports = reports;
        table = new LongTable(memory, "matching.cancelledTrades", COLUMN_COUNT);
        for (long row = 1; row <= table.getValue(COUNT_ROW, 0); row++) {
            rowsByTradeId.put(table.getValue(row, TRADE_ID), row);
        }
    }

    /** {@code command} must be of the open day. Returns null while an order is being read from the history. */
    public @Nullable CommandOutcome cancelTrade(CancelTradeDecoder command, long timestampNs) {
        if (rowsByTradeId.containsKey(command.tradeId())) {
            return CommandOutcome.CONFLICT;
        }
        if (!isWellFormed(command)) {
            return CommandOutcome.INVALID;
        }
        if (state.history.isLoading()
                || !state.history.restoreOrderId(command.buyOrderId(), HistoryStore.NO_SESSION)
                || !state.history.restoreOrderId(command.sellOrderId(), HistoryStore.NO_SESSION)) {
            return null;
        }
        int buyOrder = findFilledOrder(command.buySessionId(), command.buyOrderId(), command.quantity());
        int sellOrder = findFilledOrder(command.sellSessionId(), command.sellOrderId(), command.quantity());
        if (buyOrder == 0 || sellOrder == 0 || !orders.isBuy(buyOrder) || orders.isBuy(sellOrder)) {
            return CommandOutcome.NOT_FOUND;
        }
        storeCancel(command);
        revertReferencePrice(orders.getInstrumentIndex(buyOrder));
        reports.setTimestamp(timestampNs);
        cancelFill(buyOrder, command, command.buyExecId());
        cancelFill(sellOrder, command, command.sellExecId());
        state.bookEvents.onTradeCancelled(
                findListedInstrument(buyOrder), command.tradeId(), command.price(), command.quantity());
        return CommandOutcome.OK;
    }

    void closeDay() {
        if (!rowsByTradeId.isEmpty()) {
            table.setValue(COUNT_ROW, 0, 0);
            rowsByTradeId.clear();
        }
    }

    private void storeCancel(CancelTradeDecoder command) {
        long row = table.addValue(COUNT_ROW, 0, 1);
        table.setValue(row, TRADE_ID, command.tradeId());
        table.setValue(row, PREVIOUS_TRADE_ID, command.previousTradeId());
        table.setValue(row, PREVIOUS_PRICE, command.previousPrice());
        rowsByTradeId.put(command.tradeId(), row);
    }

    /** Goes back to the last trade that is not cancelled. The IDs fall, so the loop ends. */
    private void revertReferencePrice(int instrumentIndex) {
        while (rowsByTradeId.containsKey(state.bands.getLastTradeId(instrumentIndex))) {
            long row = rowsByTradeId.get(state.bands.getLastTradeId(instrumentIndex));
            state.bands.restoreLastTrade(
                    instrumentIndex, table.getValue(row, PREVIOUS_TRADE_ID), table.getValue(row, PREVIOUS_PRICE));
        }
    }

    private boolean isWellFormed(CancelTradeDecoder command) {
        return command.tradeId() > 0
                && command.tradeId() <= state.counters.getLastTradeId()
                && command.previousTradeId() < command.tradeId()
                && command.previousPrice() >= 0
                && command.price() > 0
                && command.quantity() > 0
                && state.policies.isDefined(command.buySessionId())
                && state.policies.isDefined(command.sellSessionId());
    }

    private int findFilledOrder(int sessionId, long orderId, int minFilledQuantity) {
        int order = state.heldCancelTargets.findOrder(sessionId, orderId);
        return order != 0 && orders.getFilledQuantity(order) >= minFilledQuantity ? order : 0;
    }

    private void cancelFill(int order, CancelTradeDecoder command, long execId) {
        // The report must not show an order as open that a bulk cancel covers.
        closer.applyBarriers(orders.getSessionId(order), order);
        orders.removeFill(order, command.quantity(), command.price());
        state.firms.addExecutedNotional(orders.getSessionId(order), -command.quantity(), command.price());
        reports.reportTradeCancel(order, command.tradeId(), command.quantity(), command.price(), execId);
    }

    /** The feed lacks an instrument that another one with its symbol has superseded. */
    private int findListedInstrument(int order) {
        Text symbol = state.instruments
                .getInstrument(orders.getInstrumentIndex(order))
                .symbol();
        return Objects.requireNonNull(state.instruments.findInstrument(symbol)).index();
    }
}
