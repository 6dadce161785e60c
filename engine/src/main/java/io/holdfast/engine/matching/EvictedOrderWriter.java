package io.holdfast.engine.matching;

import io.holdfast.engine.matching.order.FinishedOrder;
import io.holdfast.engine.matching.order.Orders;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.table.AttributePool;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.engine.matching.table.TextPool;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Reason;

/** Describes an evicted order with the code that describes any other, through a table of one order outside the state. */
final class EvictedOrderWriter {
    private final TextPool clOrdIdTexts;
    private final Orders orders;
    private final ReportWriter reports;

    EvictedOrderWriter(MatchingState state) {
        StateMemory memory = StateMemory.onHeap(PagedRegion.PAGE_SIZE);
        new ActiveVersion(memory).raiseVersion(ClusterVersion.LATEST);
        clOrdIdTexts = new TextPool(memory, "clOrdIds");
        orders = new Orders(
                memory, clOrdIdTexts, new TextPool(memory, "accounts"), new AttributePool(memory, "attributes"));
        reports = new ReportWriter(
                state.rules, orders, state.instruments, state.counters, state.hours, state.bands, (_, _, _, _) -> {});
    }

    void describeOrder(
            int sessionId,
            FinishedOrder finished,
            Text accepted,
            Text alias,
            Reason reason,
            long nowNs,
            ReportSink target) {
        int order = orders.createFinishedOrder(sessionId, finished, /* day= */ 0);
        int clOrdId = clOrdIdTexts.addText(sessionId, accepted, order);
        orders.setClOrdId(order, clOrdId);
        reports.describeOrder(order, alias, reason, nowNs, target);
        orders.freeOrder(order);
        clOrdIdTexts.freeText(clOrdId);
    }
}
