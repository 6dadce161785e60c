package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createMassStatus;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static io.holdfast.protocol.sbe.TimeInForce.FILL_OR_KILL;
import static io.holdfast.protocol.sbe.TimeInForce.GOOD_TILL_CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BulkOperationsTest {
    private static final int QUANTUM = 4;

    private final MatchingFixture fixture = new MatchingFixture(QUANTUM);

    @Test
    void massCancelSelectsBySymbolAndSide() {
        fixture.submitRequests(
                createBuy(0, "a", 10, 5),
                createSell(0, "b", 10, 10),
                createBuy(0, "c", 10, 5).withSymbol("BBB"));
        assertReports(
                fixture.submitRequests(
                        createMassCancel(0, "m").withSymbol("AAA").withSide('1')),
                "MASS_CANCEL m 4/4",
                "a 4/4 MASS_CANCEL");
        assertReports(
                fixture.submitRequests(createMassCancel(0, "n")),
                "MASS_CANCEL n 4/4",
                "b 4/4 MASS_CANCEL",
                "c 4/4 MASS_CANCEL");
        assertThat(fixture.engine.hasBackgroundWork()).isFalse();
    }

    @Test
    void massCancelTakesEffectBeforeItsSweep() {
        enterBuyOrders(40);
        assertThat(fixture.submitRequests(createMassCancel(0, "m"))).hasSize(1 + QUANTUM);
        assertReports(fixture.submitRequests(createStatus(0, "20")), "20 4/4 MASS_CANCEL", "20 I/4 MASS_CANCEL");
        assertReports(
                fixture.submitRequests(createSell(1, "k", 1, 1).withTimeInForce(FILL_OR_KILL)),
                "k 0/0",
                "k 4/4 UNFILLED_REMAINDER");
        assertReports(fixture.submitRequests(createSell(1, "t", 1, 40)), "t 0/0");
        fixture.submitRequests(createBuy(0, "later", 1, 1));
        assertThat(fixture.runBackgroundStep()).hasSize(QUANTUM);
        assertThat(fixture.finishBackgroundWork()).hasSize(40 - 1 - 2 * QUANTUM);
        assertReports(fixture.scanOpenOrders(0), "later I/0");
    }

    @ParameterizedTest
    @CsvSource({"false, DAY", "false, FILL_OR_KILL", "true, DAY"})
    void takerSkipsCancelledRunsOfDeepLevel(boolean closesDay, TimeInForce timeInForce) {
        int orderCount = 40_000;
        for (int index = 0; index < orderCount; index++) {
            fixture.submitRequests(createBuy(closesDay ? index % 2 : 0, "o" + index, 1, 7));
            if (index == orderCount / 2) {
                fixture.submitRequests(createBuy(2, "g", 1, 7).withTimeInForce(GOOD_TILL_CANCEL));
            }
        }
        int reportedCount = 0;
        if (closesDay) {
            fixture.engine.closeDay();
        } else {
            reportedCount = fixture.submitRequests(createMassCancel(0, "m")).size() - 1;
        }
        fixture.submitRequests(createBuy(0, "later", 1, 7));

        assertReports(
                fixture.submitRequests(createSell(3, "t", 2, 7).withTimeInForce(timeInForce)),
                "t 0/0",
                "t F/1 1@7",
                "g F/2 1@7",
                "t F/2 1@7",
                "later F/2 1@7");
        assertThat(fixture.resumeCount * QUANTUM).as("visited makers").isLessThan(orderCount / 20);
        assertThat(fixture.finishBackgroundWork()).hasSize(orderCount - reportedCount);
        assertThat(fixture.engine.getRestingOrderCount()).isZero();
    }

    @ParameterizedTest
    @CsvSource({"false, DAY", "false, FILL_OR_KILL", "true, DAY"})
    void takerRemovesCancelledLevelsInBulk(boolean closesDay, TimeInForce timeInForce) {
        int levelCount = 20_000;
        for (int price = 1; price <= levelCount; price++) {
            fixture.submitRequests(createBuy(price % 2, "o" + price, 1, price));
        }
        fixture.submitRequests(createBuy(2, "g", 1, 9000).withTimeInForce(GOOD_TILL_CANCEL));
        if (closesDay) {
            fixture.engine.closeDay();
        } else {
            fixture.submitRequests(createMassCancel(0, "m"), createMassCancel(1, "m"));
        }
        fixture.submitRequests(createBuy(0, "later", 1, 500), createBuy(0, "below", 1, 99));

        assertReports(
                fixture.submitRequests(createSell(3, "t", 2, 100).withTimeInForce(timeInForce)),
                "t 0/0",
                "t F/1 1@9000",
                "g F/2 1@9000",
                "t F/2 1@500",
                "later F/2 1@500");
        assertThat(fixture.resumeCount).as("steps").isBetween(levelCount / 300, levelCount / 200);
        fixture.restoreFromSnapshot();
        fixture.finishBackgroundWork();
        assertReports(fixture.submitRequests(createSell(3, "u", 2, 1)), "u 0/0", "u F/1 1@99", "below F/2 1@99");
        assertThat(fixture.engine.getRestingOrderCount()).isOne();
    }

    @Test
    void bulkRemovalStopsAtGoodTillCancelLevelOfDisconnectedSession() {
        enterBuyOrders(40);
        fixture.submitRequests(createBuy(0, "g", 1, 50).withTimeInForce(GOOD_TILL_CANCEL), createBuy(0, "a", 1, 60));
        fixture.engine.cancelOnDisconnect(0);

        assertReports(fixture.submitRequests(createSell(1, "t", 2, 1)), "t 0/0", "t F/1 1@50", "g F/2 1@50");
    }

    /** Existing logs depend on this outcome, so a taker must remove exactly the cancelled levels that it crosses. */
    @ParameterizedTest
    @CsvSource({"100, OK", "101, CONFLICT"})
    void tickSizeCanChangeOnceTakerHasCrossedEveryCancelledLevel(long takerPrice, CommandOutcome expectedOutcome) {
        for (int price = 1000; price >= 100; price--) {
            fixture.submitRequests(createBuy(0, "o" + price, 1, price));
        }
        fixture.submitRequests(
                createMassCancel(0, "m"), createSell(1, "t", 1, takerPrice).withTimeInForce(FILL_OR_KILL));

        assertThat(fixture.defineInstrument("AAA", 0, 2, 1, false)).isEqualTo(expectedOutcome);
    }

    @Test
    void deepLevelKeepsTimePriorityWhileRunsEmpty() {
        Random random = new Random(1);
        List<String> expected = new ArrayList<>();
        for (int round = 0; round < 30; round++) {
            for (int index = random.nextInt(1500); index >= 0; index--) {
                expected.add(round + "-" + index);
                fixture.submitRequests(createBuy(0, expected.getLast(), 1, 7));
            }
            int start = random.nextInt(expected.size());
            int end = Math.min(expected.size(), start + 800);
            List<String> cancelled = round % 3 == 0 ? expected.subList(0, end - start) : expected.subList(start, end);
            cancelled.forEach(clOrdId -> fixture.submitRequests(createCancel(0, "c" + clOrdId, clOrdId)));
            cancelled.clear();
        }

        assertThat(fixture.submitRequests(createSell(1, "t", expected.size(), 7).withTimeInForce(FILL_OR_KILL)))
                .filteredOn(report -> report.sessionId() == 0)
                .map(TestReport::clOrdId)
                .isNotEmpty()
                .isEqualTo(expected);
    }

    @Test
    void unsweptOrdersDoNotCountTowardOpenOrderLimit() {
        enterBuyOrders(40);
        fixture.defineSession(0, TestPolicy.createLimited(1, 0, 0));
        List<TestReport> reports = fixture.submitRequests(createMassCancel(0, "m"), createBuy(0, "a", 1, 1));
        assertThat(reports.getLast().formatSummary()).isEqualTo("a 0/0");
    }

    @Test
    void massStatusEndsWithLastFlagWhenOrdersCloseDuringIt() {
        assertReports(fixture.submitRequests(createMassStatus(0, "r")), " I/8 NO_MATCHING_ORDERS");
        enterBuyOrders(QUANTUM + 1);
        List<TestReport> first = fixture.submitRequests(createMassStatus(0, "r"));
        assertReports(first, "1 I/0", "2 I/0", "3 I/0");
        assertThat(first)
                .noneMatch(TestReport::isLast)
                .allMatch(report -> report.origClOrdId().equals("r"));
        fixture.submitRequests(createCancel(0, "c4", "4"), createCancel(0, "c5", "5"), createBuy(0, "later", 1, 1));
        List<TestReport> rest = fixture.finishBackgroundWork();
        assertReports(rest, "c4 I/4");
        assertThat(rest).allMatch(TestReport::isLast);
    }

    @Test
    void boundsPendingMassStatusRequests() {
        enterBuyOrders(MassStatusSweeper.MAX_JOBS_PER_SESSION * QUANTUM * 2);
        for (int count = 0; count < MassStatusSweeper.MAX_JOBS_PER_SESSION; count++) {
            fixture.submitRequests(createMassStatus(0, "r").withSide('2'));
        }
        assertReports(fixture.submitRequests(createMassStatus(0, "r")), " I/8 THROTTLED");
    }

    @Test
    void disconnectSparesGoodTillCancelOrdersAndFirmCancelDoesNot() {
        fixture.submitRequests(createBuy(0, "a", 1, 1), createBuy(0, "g", 1, 1).withTimeInForce(GOOD_TILL_CANCEL));
        fixture.engine.cancelOnDisconnect(0);
        assertReports(fixture.finishBackgroundWork(), "a 4/4 DISCONNECT");
        fixture.engine.cancelFirmOrders(0);
        assertReports(fixture.finishBackgroundWork(), "g 4/4 OPERATOR");
    }

    @Test
    void endOfDayKeepsOnlyGoodTillCancelOrdersAndTheirClOrdIds() {
        fixture.submitRequests(
                createBuy(0, "a", 1, 1),
                createBuy(0, "b", 1, 1),
                createBuy(0, "g", 1, 1).withTimeInForce(GOOD_TILL_CANCEL),
                createReplace(0, "h", "g", 2, 1));
        fixture.engine.closeDay();
        assertReports(fixture.submitRequests(createBuy(0, "b", 1, 1)), "b C/C END_OF_DAY", "b 0/0");
        assertReports(fixture.finishBackgroundWork(), "a C/C END_OF_DAY");
        assertReports(
                fixture.submitRequests(createStatus(0, "a"), createStatus(0, "b"), createBuy(0, "g", 1, 1)),
                "a I/8 UNKNOWN_ORDER",
                "b I/0",
                "g 8/0 DUPLICATE_CL_ORD_ID");
    }

    @Test
    void laterDaysReuseMemoryOfEarlierOnes() {
        long[] allocatedBytes = new long[4];
        for (int day = 0; day < allocatedBytes.length; day++) {
            enterBuyOrders(3000);
            fixture.engine.closeDay();
            assertThat(fixture.finishBackgroundWork()).hasSize(3000);
            allocatedBytes[day] = fixture.getAllocatedBytes();
        }
        assertThat(allocatedBytes).containsOnly(allocatedBytes[0]);
    }

    @Test
    void orderThatSweepsBookIsResumable() {
        enterBuyOrders(40);
        assertThat(fixture.submitRequests(createSell(1, "t", 40, 0))).hasSize(1 + 2 * 40);
        assertThat(fixture.resumeCount).isEqualTo(40 / QUANTUM - 1);
    }

    @Test
    void scanContinuesPastClosedCursorOrder() {
        enterBuyOrders(5);
        List<TestReport> orders = new ArrayList<>();
        long cursor = fixture.scanPage(0, 0, 2, orders);
        fixture.submitRequests(createCancel(0, "c3", "3"), createCancel(0, "c4", "4"));
        assertThat(fixture.scanPage(0, cursor, 10, orders)).isZero();
        assertReports(orders, "1 I/0", "2 I/0", "5 I/0", "c4 I/4", "c4 I/4", "c3 I/4", "c3 I/4");
    }

    @Test
    void scanRestartsAfterCursorOrderIsReclaimed() {
        enterBuyOrders(2);
        fixture.submitRequests(createBuy(0, "g", 1, 1).withTimeInForce(GOOD_TILL_CANCEL));
        List<TestReport> orders = new ArrayList<>();
        long cursor = fixture.scanPage(0, 0, 1, orders);
        fixture.engine.closeDay();
        fixture.finishBackgroundWork();
        fixture.submitRequests(createBuy(0, "later", 1, 1));
        assertThat(fixture.scanPage(0, cursor, 10, orders)).isZero();
        assertReports(orders, "1 I/0", "g I/0", "later I/0");
    }

    /** Each order's ClOrdID is its price. */
    private void enterBuyOrders(int count) {
        for (int price = 1; price <= count; price++) {
            fixture.submitRequests(createBuy(0, Integer.toString(price), 1, price));
        }
    }
}
