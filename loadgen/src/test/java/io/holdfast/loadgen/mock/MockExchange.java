package io.holdfast.loadgen.mock;

import io.holdfast.platform.Clock;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;

/** A naive order book that gives correct reports, without price-time priority. Prices are in cents. */
final class MockExchange {
    /** Some replaces are refused, so that later requests name a refused ClOrdID. */
    private static final int REFUSED_REPLACE_PERIOD = 5;

    private static final DateTimeFormatter TIMESTAMP_FORMAT =
            DateTimeFormatter.ofPattern("yyyyMMdd-HH:mm:ss.SSS").withZone(ZoneOffset.UTC);

    private static final class Order {
        MockSession session;
        Message terms;
        long orderId;
        int filledQuantity;
        long notional;
        String status = "0";

        int getLeavesQuantity() {
            return "01".contains(status) ? terms.getInt(38) - filledQuantity : 0;
        }

        long getLimitPrice() {
            if (terms.get(44) == null) {
                return terms.has(54, "1") ? Long.MAX_VALUE : 0;
            }
            return new BigDecimal(terms.get(44)).movePointRight(2).longValueExact();
        }
    }

    private final BiConsumer<MockSession, Message> reportSink;
    private final Map<String, Order> ordersByClOrdId = new HashMap<>();
    private final List<Order> book = new ArrayList<>();
    private final Clock clock;
    private long lastId;
    private int replaceCount;

    MockExchange(BiConsumer<MockSession, Message> reportSink, Clock clock) {
        this.clock = clock;
        this.reportSink = reportSink;
    }

    void executeRequest(MockSession session, Message request) {
        Order order = ordersByClOrdId.get(session.name + request.get(request.get(41) == null ? 11 : 41));
        Predicate<Order> isInScope = other -> other.session == session && other.terms.has(55, request.get(55));
        switch (request.get(35)) {
            case "D" -> executeNewOrder(session, request, order);
            case "F", "G" -> executeChange(session, request, order);
            case "H" -> reportSink.accept(session, createStatus(order, request).set(790, request.get(790)));
            case "q" -> {
                reportSink.accept(
                        session, Message.ofType("r").set(11, request.get(11)).set(531, 1));
                findOpenOrders(isInScope).forEach(this::cancelOrder);
            }
            default -> {
                findOpenOrders(isInScope)
                        .forEach(open -> reportSink.accept(
                                session, createReport(open, "I").set(584, request.get(584))));
                reportSink.accept(session, createStatus(null, request).set(584, request.get(584)));
            }
        }
        book.removeIf(other -> other.getLeavesQuantity() == 0);
    }

    void cancelDayOrders(MockSession session) {
        findOpenOrders(order -> order.session == session && !order.terms.has(59, "1"))
                .forEach(this::cancelOrder);
    }

    private void executeNewOrder(MockSession session, Message request, Order first) {
        if (first != null) {
            Message answer = request.has(97, "Y")
                    ? createReport(first, "I")
                    : createReport(first, "8").set(103, 6);
            reportSink.accept(session, answer.set(11, request.get(11)).set(57, request.get(50)));
            return;
        }
        Order order = new Order();
        order.session = session;
        order.terms = request;
        order.orderId = ++lastId;
        ordersByClOrdId.put(session.name + request.get(11), order);
        reportSink.accept(session, createReport(order, "0"));
        matchOrder(order);
        book.add(order);
        if (order.getLeavesQuantity() > 0 && (request.has(40, "1") || "34".contains(request.get(59)))) {
            cancelOrder(order);
        }
    }

    private void executeChange(MockSession session, Message request, Order order) {
        boolean isCancel = request.has(35, "F");
        Message reject = Message.ofType("9").set(11, request.get(11)).set(57, request.get(50));
        boolean isDuplicate = ordersByClOrdId.containsKey(session.name + request.get(11));
        if (order == null) {
            reportSink.accept(
                    session,
                    reject.set(37, "NONE").set(41, request.get(41)).set(39, "8").set(102, isDuplicate ? 6 : 1));
            return;
        }
        ordersByClOrdId.putIfAbsent(session.name + request.get(11), order);
        boolean isRefused = (!isCancel && ++replaceCount % REFUSED_REPLACE_PERIOD == 0)
                || !order.terms.has(55, request.get(55))
                || !order.terms.has(54, request.get(54));
        if (order.getLeavesQuantity() == 0 || isRefused || isDuplicate) {
            reject.set(37, order.orderId).set(41, order.terms.get(11)).set(39, order.status);
            reportSink.accept(session, reject.set(102, isDuplicate ? 6 : isRefused ? 99 : 0));
            return;
        }
        order.terms = isCancel ? order.terms.set(11, request.get(11)) : request;
        if (isCancel) {
            order.status = "4";
        } else if (request.getInt(38) <= order.filledQuantity) {
            order.terms.set(38, order.filledQuantity);
            order.status = "2";
        }
        reportSink.accept(session, createReport(order, isCancel ? "4" : "5").set(41, request.get(41)));
        matchOrder(order);
    }

    private void matchOrder(Order order) {
        int sign = order.terms.has(54, "1") ? 1 : -1;
        List<Order> counterparts = findOpenOrders(other -> other.terms.has(55, order.terms.get(55))
                && !other.terms.has(54, order.terms.get(54))
                && sign * (order.getLimitPrice() - other.getLimitPrice()) >= 0);
        if (order.terms.has(59, "4")
                && counterparts.stream().mapToInt(Order::getLeavesQuantity).sum() < order.getLeavesQuantity()) {
            return;
        }
        for (Order resting : counterparts) {
            int quantity = Math.min(order.getLeavesQuantity(), resting.getLeavesQuantity());
            if (quantity > 0) {
                long tradeId = ++lastId;
                fillOrder(order, quantity, resting.getLimitPrice(), tradeId);
                fillOrder(resting, quantity, resting.getLimitPrice(), tradeId);
            }
        }
    }

    private void fillOrder(Order order, int quantity, long price, long tradeId) {
        order.filledQuantity += quantity;
        order.notional += quantity * price;
        order.status = order.filledQuantity == order.terms.getInt(38) ? "2" : "1";
        Message fill =
                createReport(order, "F").set(31, BigDecimal.valueOf(price, 2)).set(32, quantity);
        reportSink.accept(order.session, fill.set(527, tradeId));
    }

    private void cancelOrder(Order order) {
        order.status = "4";
        reportSink.accept(order.session, createReport(order, "4"));
    }

    private List<Order> findOpenOrders(Predicate<Order> filter) {
        return book.stream()
                .filter(order -> order.getLeavesQuantity() > 0 && filter.test(order))
                .toList();
    }

    private Message createStatus(Order order, Message request) {
        return order != null
                ? createReport(order, "I")
                : Message.ofType("8")
                        .set(11, request.get(11))
                        .set(17, ++lastId)
                        .set(150, "I")
                        .set(60, formatTime())
                        .set(39, "8");
    }

    private String formatTime() {
        return TIMESTAMP_FORMAT.format(Instant.EPOCH.plusNanos(clock.getEpochNanos()));
    }

    private Message createReport(Order order, String execType) {
        Message report =
                Message.ofType("8").set(37, order.orderId).set(17, ++lastId).set(150, execType);
        List.of(11, 55, 54, 38, 59).forEach(tag -> report.set(tag, order.terms.get(tag)));
        return report.set(39, order.status)
                .set(60, formatTime())
                .set(14, order.filledQuantity)
                .set(151, order.getLeavesQuantity())
                .set(6, BigDecimal.valueOf(order.notional * 10_000 / Math.max(1, order.filledQuantity), 6));
    }
}
