package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;

class SupervisionTest {
    private final MatchingFixture fixture = new MatchingFixture(1);

    /** Compares with the orders that the reports have left open, at times when many cancels are not reported yet. */
    @Property(seed = "40", tries = 60, shrinking = ShrinkingMode.OFF)
    void listsAndCancelsExactlyTheSelectedOrders(@ForAll long seed) {
        MatchingFixture venue = new MatchingFixture(1);
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        Map<Long, TestReport> openOrders = new HashMap<>();
        for (int round = 0; round < 12; round++) {
            venue.defineSession(random.nextInt(MatchingFixture.SESSION_COUNT), generator.generatePolicy());
            if (random.nextInt(4) == 0) {
                venue.engine.closeDay();
            }
            for (int count = 0; count < 120; count++) {
                trackOrders(
                        openOrders,
                        venue.submitRequests(
                                random.nextBoolean()
                                        ? generator.generateRequest()
                                        : generator.generateDeepBookRequest()));
            }
            List<Long> orderIds = listOrderIds(venue, OrderFilter.ALL_ORDERS);
            OrderFilter filter = new OrderFilter(
                    OrderFilter.ANY_ID,
                    random.nextInt(-1, MatchingFixture.SESSION_COUNT),
                    random.nextInt(3),
                    orderIds.isEmpty() || random.nextBoolean() ? 0 : orderIds.get(random.nextInt(orderIds.size())));
            List<Long> selectedIds = listOrderIds(venue, filter);
            long cancelledCount = cancelOrders(venue, filter, 1 + random.nextInt(5));
            List<Long> remainingIds = listOrderIds(venue, OrderFilter.ALL_ORDERS);
            Map<String, Long> levels = listBook(venue, 1 + random.nextInt(30), () -> {});

            trackOrders(openOrders, venue.finishBackgroundWork());
            assertThat(cancelledCount).isEqualTo(selectedIds.size());
            assertThat(remainingIds)
                    .hasSize(openOrders.size())
                    .containsExactlyElementsOf(orderIds.stream()
                            .filter(id -> !selectedIds.contains(id))
                            .toList());
            assertThat(levels)
                    .isEqualTo(openOrders.values().stream()
                            .filter(report -> report.symbol().equals("AAA"))
                            .map(TestReport::order)
                            .collect(Collectors.toMap(
                                    order -> formatLevel(order.side() == '1', order.price()),
                                    TestReport.OrderState::leavesQuantity,
                                    Long::sum)));
        }
    }

    @Test
    void reportsTheEarliestOfSeveralBulkCancels() {
        fixture.submitRequests(
                createBuy(0, "a", 10, 5), createBuy(0, "b", 10, 5).withSymbol("BBB"), createSell(1, "c", 10, 9));

        assertThat(cancelOrders(fixture, new OrderFilter(0, OrderFilter.ANY_ID, 1, 0), 1))
                .isEqualTo(1);
        fixture.engine.cancelOnDisconnect(0);
        fixture.submitRequests(createBuy(0, "d", 10, 5));
        assertThat(cancelOrders(fixture, new OrderFilter(0, 0, 1, 0), 1)).isEqualTo(1);

        MatchingFixture.assertReports(
                fixture.finishBackgroundWork(), "a 4/4 OPERATOR", "b 4/4 DISCONNECT", "d 4/4 OPERATOR");
    }

    @Test
    void listsALevelAgainIfTheOrderAtTheCursorHasMoved() {
        IntStream.range(0, 10).forEach(index -> fixture.submitRequests(createBuy(index % 2, "b" + index, 1, 5)));
        Iterator<TestRequest> changes = List.of(
                        createReplace(0, "r", "b4", 2, 5), createCancel(1, "c", "b5"), createMassCancel(2, "m"))
                .iterator();

        assertThat(listBook(fixture, 4, () -> {
                    if (changes.hasNext()) {
                        fixture.submitRequests(changes.next());
                    }
                }))
                .containsExactly(Map.entry("buy 5", 10L));
    }

    private static void trackOrders(Map<Long, TestReport> openOrders, List<TestReport> reports) {
        for (TestReport report : reports) {
            if (report.kind() == ReportKind.EXECUTION && report.execType() != 'I' && report.execType() != '8') {
                openOrders.compute(
                        report.order().orderId(), (_, _) -> report.order().leavesQuantity() > 0 ? report : null);
            }
        }
    }

    static long cancelOrders(MatchingFixture venue, OrderFilter filter, int visitsPerStep) {
        OperatorCancel cancel = venue.engine.getSupervision().startCancel(filter, venue.timestampNs);
        while (!cancel.runStep(visitsPerStep)) {
            venue.resumeCount++;
        }
        return cancel.getOrderCount();
    }

    private static List<Long> listOrderIds(MatchingFixture venue, OrderFilter filter) {
        List<Long> orderIds = new ArrayList<>();
        long cursor = 0;
        do {
            cursor = venue.engine
                    .getSupervision()
                    .listOrders(
                            filter,
                            cursor,
                            20,
                            3,
                            (_, buffer, offset, _) -> orderIds.add(new ReportDecoder()
                                    .wrapAndApplyHeader(buffer, offset, new MessageHeaderDecoder())
                                    .orderId()));
        } while (cursor != 0);
        return orderIds;
    }

    /** Returns the quantities of AAA by side and price. */
    static Map<String, Long> listBook(MatchingFixture venue, int visitsPerPage, Runnable betweenPages) {
        record Level(boolean isBuy, long price) {}
        Supervision supervision = venue.engine.getSupervision();
        Map<String, Long> quantities = new LinkedHashMap<>();
        List<Level> levels = new ArrayList<>(List.of(new Level(true, 0)));
        long cursor = 0;
        do {
            cursor = supervision
                    .createBookLister(
                            supervision.findInstrument("AAA"),
                            visitsPerPage,
                            (isBuy, price, quantity, isContinuation) -> {
                                levels.add(new Level(isBuy, price));
                                quantities.merge(
                                        formatLevel(isBuy, price),
                                        quantity,
                                        (earlier, later) -> isContinuation ? earlier + later : later);
                            })
                    .listPage(cursor, levels.getLast().isBuy(), levels.getLast().price());
            betweenPages.run();
        } while (cursor != 0);
        quantities.values().removeIf(quantity -> quantity == 0);
        return quantities;
    }

    private static String formatLevel(boolean isBuy, long price) {
        return (isBuy ? "buy " : "sell ") + price;
    }
}
