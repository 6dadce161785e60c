package io.holdfast.testbed.driver;

import static io.holdfast.loadgen.workload.NumberedClOrdIds.parseClOrdId;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.workload.OrderRequestGenerator.Probe;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Follows a sample of the first orders through all their reports, and checks the responses to <i>probes</i>: later status
 * requests and duplicates with a ClOrdID of their chains. Its memory does not grow once the sampling has ended.
 */
final class SampledOrders {
    private static final int SAMPLING_INTERVAL = 16;

    private static final class Order {
        private final long orderId;
        private final int sessionId;
        private final String symbol;
        private final byte side;
        private byte ordStatus;
        private long cumulativeQuantity;
        private long leavesQuantity;

        private Order(ReportDecoder report) {
            orderId = report.orderId();
            sessionId = report.sessionId();
            side = report.side();
            report.skipClOrdId();
            report.skipOrigClOrdId();
            symbol = report.symbol();
            report.sbeRewind();
        }
    }

    private final Long2ObjectHashMap<Order> ordersById = new Long2ObjectHashMap<>();
    private final Int2ObjectHashMap<Order> ordersByClOrdId = new Int2ObjectHashMap<>();
    private final List<Integer> clOrdIds = new ArrayList<>();
    private boolean isSampling;
    private long lastOrderId;
    private boolean isDayClosed;
    private long probeCount;

    void setSampling(boolean isSampling) {
        this.isSampling = isSampling;
    }

    /** The close frees the ClOrdIDs of the finished orders, so a duplicate is then a new order. */
    void onDayClosed() {
        isDayClosed = true;
    }

    boolean isDayClosed() {
        return isDayClosed;
    }

    long getProbeCount() {
        return probeCount;
    }

    /** Takes note of a report that answers no probe. */
    void onReport(ReportDecoder report) {
        if (isSampling && report.execType() == Codes.NEW && report.orderId() % SAMPLING_INTERVAL == 0) {
            ordersById.put(report.orderId(), new Order(report));
            lastOrderId = report.orderId();
        }
        Order order = report.orderId() > lastOrderId ? null : ordersById.get(report.orderId());
        if (order == null || report.execType() == Codes.REJECTED) {
            return;
        }
        order.ordStatus = report.ordStatus();
        order.cumulativeQuantity = report.cumulativeQuantity();
        order.leavesQuantity = report.leavesQuantity();
        int clOrdId = parseClOrdId(report.buffer(), report.limit());
        if (isSampling && ordersByClOrdId.put(clOrdId, order) == null) {
            clOrdIds.add(clOrdId);
        }
    }

    Probe drawProbe(RandomGenerator random) {
        if (clOrdIds.isEmpty()) {
            throw new CommandException("a gateway has sampled no order; expected a higher --rate or --warm-up");
        }
        int clOrdId = clOrdIds.get(random.nextInt(clOrdIds.size()));
        Order order = Objects.requireNonNull(ordersByClOrdId.get(clOrdId));
        RequestType type = isDayClosed || random.nextBoolean() ? RequestType.STATUS : RequestType.NEW_ORDER;
        return new Probe(type, order.sessionId, clOrdId, order.symbol, order.side);
    }

    /** Tells whether {@code report} is the right response to a probe. */
    boolean checkProbeResponse(ReportDecoder report, int clOrdId) {
        probeCount++;
        Order order = Objects.requireNonNull(ordersByClOrdId.get(clOrdId));
        if (report.requestType() == RequestType.NEW_ORDER) {
            return report.execType() == Codes.REJECTED
                    && report.reason() == Reason.DUPLICATE_CL_ORD_ID
                    && report.ordStatus() == order.ordStatus;
        }
        if (isDayClosed && order.leavesQuantity == 0) {
            return report.execType() == Codes.ORDER_STATUS && report.reason() == Reason.UNKNOWN_ORDER;
        }
        return report.execType() == Codes.ORDER_STATUS
                && report.orderId() == order.orderId
                && report.ordStatus() == order.ordStatus
                && report.cumulativeQuantity() == order.cumulativeQuantity
                && report.leavesQuantity() == order.leavesQuantity;
    }
}
