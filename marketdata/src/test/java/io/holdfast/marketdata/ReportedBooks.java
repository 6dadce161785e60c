package io.holdfast.marketdata;

import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;

/** The books and trades that follow from the brokers' execution reports. They are complete once no sweep is pending. */
final class ReportedBooks {
    private final Map<Long, RestingOrder> ordersInTimePriority = new LinkedHashMap<>();
    private final Map<Long, Trade> tradesById = new TreeMap<>();

    synchronized void applyReport(DirectBuffer buffer, int offset) {
        ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder());
        if (report.kind() != ReportKind.EXECUTION || report.execType() == '8') {
            return;
        }
        if (report.execType() == 'F') {
            tradesById.put(report.tradeId(), new Trade(report.tradeId(), report.lastPrice(), report.lastQuantity()));
        }
        report.skipClOrdId();
        report.skipOrigClOrdId();
        RestingOrder order = new RestingOrder(
                report.orderId(),
                report.symbol(),
                report.side() == TestLog.BUY ? Side.BUY : Side.SELL,
                report.price(),
                report.leavesQuantity());
        RestingOrder previous = ordersInTimePriority.get(order.orderId());
        if (order.quantity() == 0
                || (previous != null
                        && (previous.price() != order.price() || previous.quantity() <= order.quantity()))) {
            ordersInTimePriority.remove(order.orderId());
        }
        if (order.quantity() > 0) {
            ordersInTimePriority.put(order.orderId(), order);
        }
    }

    /** Returns the orders by symbol, side and priority. */
    synchronized List<RestingOrder> listOrders() {
        return ordersInTimePriority.values().stream()
                .sorted(Comparator.comparing(RestingOrder::symbol)
                        .thenComparing(RestingOrder::side)
                        .thenComparingLong(order -> order.side() == Side.BUY ? -order.price() : order.price()))
                .toList();
    }

    synchronized List<Trade> listTrades() {
        return List.copyOf(tradesById.values());
    }
}
