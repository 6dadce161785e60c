package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static io.holdfast.protocol.sbe.TimeInForce.FILL_OR_KILL;
import static io.holdfast.protocol.sbe.TimeInForce.GOOD_TILL_CANCEL;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.testsupport.KnownIssue;
import java.lang.management.ManagementFactory;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Counts what other requests wait for: a request's own reports, and its resumes, each of which visits 256 orders. */
class RequestCostTest {
    private static final int QUANTUM = 256;
    private static final int ORDER_COUNT = 50_000;
    private static final int RESUMES_PER_PASS = ORDER_COUNT / QUANTUM + 1;
    private static final int FLOOD_SIZE = 200;
    private static final int HIGHEST_PRICE = 2 * ORDER_COUNT;
    private static final int MAKER = 0;
    private static final int TAKER = 1;

    private final MatchingFixture fixture = new MatchingFixture(QUANTUM);

    @ParameterizedTest
    @ValueSource(ints = {1, 200, ORDER_COUNT})
    void killedOrdersTogetherVisitBookOnce(int levelCount) {
        enterSellOrders(MAKER, ORDER_COUNT, levelCount);
        for (int index = 1; index <= FLOOD_SIZE; index++) {
            assertKilled(ORDER_COUNT + 1, (long) index * HIGHEST_PRICE / FLOOD_SIZE, Reason.UNFILLED_REMAINDER);
            fixture.submitRequests(
                    createCancel(MAKER, "c" + index, "o" + index).withSide('2'), createSell(2, "n" + index, 1, index));
        }

        assertThat(fixture.resumeCount).isLessThan(2 * RESUMES_PER_PASS);
        assertFilled(ORDER_COUNT);
    }

    @ParameterizedTest
    @CsvSource({
        "1, CANCEL_INCOMING, SELF_TRADE",
        "1, CANCEL_BOTH, SELF_TRADE",
        "50000, CANCEL_INCOMING, SELF_TRADE",
        "1, CANCEL_RESTING, UNFILLED_REMAINDER",
        "50000, CANCEL_RESTING, UNFILLED_REMAINDER"
    })
    void ownOrderBehindDeepBookIsFoundWithoutVisitingIt(int levelCount, SelfTradePolicy policy, Reason expectedReason) {
        fixture.defineSession(TAKER, TestPolicy.createUnlimited(TAKER, policy));
        enterSellOrders(MAKER, ORDER_COUNT, levelCount);
        for (int index = 0; index < FLOOD_SIZE; index++) {
            fixture.submitRequests(createSell(TAKER, "own" + index, 1000, levelCount));
            assertKilled(ORDER_COUNT + 1, HIGHEST_PRICE, expectedReason);
            fixture.submitRequests(
                    createCancel(TAKER, "c" + index, "own" + index).withSide('2'));
        }

        assertThat(fixture.resumeCount).isLessThanOrEqualTo(2 * RESUMES_PER_PASS);
        assertFilled(ORDER_COUNT);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200, HIGHEST_PRICE})
    void veryDeepBookIsIndexedWhileItGrows(int levelCount) {
        int orderCount = WorkLimits.PRODUCTION.minDeepOrderCount() * 3 / 2;
        enterSellOrders(MAKER, orderCount, levelCount);
        fixture.resumeCount = 0;

        assertKilled(orderCount + 1, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
        assertThat(fixture.resumeCount).isZero();
        assertFilled(orderCount);
    }

    @Test
    void unreportedCancelsCostKilledOrdersNoFurtherPass() {
        enterSellOrders(MAKER, ORDER_COUNT, 200);
        for (int index = 0; index < FLOOD_SIZE; index++) {
            fixture.submitRequests(createSell(2, "large" + index, 1000, 200));
            fixture.engine.cancelOnDisconnect(2);
            assertKilled(ORDER_COUNT + 1, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
        }

        assertThat(fixture.resumeCount).isLessThanOrEqualTo(RESUMES_PER_PASS);
        assertFilled(ORDER_COUNT);
    }

    /** 2,000 orders between two FOK orders exceed the updates after which a small index is dropped. */
    @ParameterizedTest
    @ValueSource(ints = {33, 2000})
    void killedOrdersVisitNoCancelledLevelOfAnIndexedBook(int ordersPerRound) {
        enterSellOrders(MAKER, ORDER_COUNT, ORDER_COUNT);
        assertKilled(ORDER_COUNT + 1, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
        fixture.resumeCount = 0;
        for (int round = 0; round < 10; round++) {
            fixture.submitRequests(createMassCancel(MAKER, "m" + round));
            for (int index = 0; index < ordersPerRound; index++) {
                String clOrdId = "r" + round + "-" + index;
                fixture.submitRequests(createSell(MAKER, clOrdId, 1, 1));
                if (index > 32) {
                    fixture.submitRequests(
                            createCancel(MAKER, "c" + clOrdId, clOrdId).withSide('2'));
                }
            }
            assertKilled(34, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
        }
        assertThat(fixture.resumeCount).isLessThan(RESUMES_PER_PASS / 2);
        assertFilled(33);
    }

    @Test
    void ownOrderAmongCancelledOrdersIsFoundWithoutVisitingThemAgain() {
        fixture.defineSession(TAKER, TestPolicy.createUnlimited(TAKER, SelfTradePolicy.CANCEL_INCOMING));
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createSell(2 + index % 2, "o" + index, 1, 2));
        }
        fixture.engine.cancelFirmOrders(2);
        fixture.engine.cancelFirmOrders(3);
        enterSellOrders(MAKER, 33, 1);
        for (int index = 0; index < FLOOD_SIZE; index++) {
            fixture.submitRequests(createSell(TAKER, "own" + index, 1, 2));
            assertKilled(34, HIGHEST_PRICE, Reason.SELF_TRADE);
            fixture.submitRequests(
                    createCancel(TAKER, "c" + index, "own" + index).withSide('2'));
        }
        assertThat(fixture.resumeCount).isLessThanOrEqualTo(3 * RESUMES_PER_PASS);
    }

    @Test
    void replayOfVersion1KillsOrdersAsCheaply() {
        MatchingFixture replay = new MatchingFixture(WorkLimits.PRODUCTION, ClusterVersion.V1);
        for (int index = 0; index < ORDER_COUNT; index++) {
            replay.submitRequests(createSell(index % 100 == 0 ? 2 : MAKER, "o" + index, 1, 1 + index % 199));
        }
        replay.engine.cancelOnDisconnect(2);
        for (int index = 0; index < FLOOD_SIZE; index++) {
            assertThat(replay.submitRequests(
                            createBuy(TAKER, "k" + index, ORDER_COUNT, 0).withTimeInForce(FILL_OR_KILL)))
                    .hasSize(2);
        }

        assertThat(replay.resumeCount).isLessThanOrEqualTo(2 * RESUMES_PER_PASS);
    }

    @Test
    void orderThatFillsVisitsOnlyTheLevelsThatItNeeds() {
        enterSellOrders(MAKER, ORDER_COUNT, ORDER_COUNT);
        assertFilled(QUANTUM);
        assertThat(fixture.resumeCount).isLessThanOrEqualTo(2);
    }

    @Test
    void sweepVisitsEachMakerOnce() {
        enterSellOrders(MAKER, ORDER_COUNT, 200);
        assertThat(fixture.submitRequests(createBuy(TAKER, "t", ORDER_COUNT, 0)))
                .hasSize(1 + 2 * ORDER_COUNT);
        assertThat(fixture.resumeCount).isLessThanOrEqualTo(RESUMES_PER_PASS);
    }

    @Test
    void indexThatNobodyQueriesIsDropped() {
        enterSellOrders(MAKER, 2 * QUANTUM, 100);
        assertKilled(ORDER_COUNT, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
        int resumesPerBuild = fixture.resumeCount;
        for (int index = 0; index < 3000; index++) {
            fixture.submitRequests(
                    createSell(2, "n" + index, 1, 1),
                    createCancel(2, "c" + index, "n" + index).withSide('2'));
        }
        assertKilled(ORDER_COUNT, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);

        assertThat(fixture.resumeCount).isPositive().isEqualTo(2 * resumesPerBuild);
    }

    @Test
    void quantitiesStayExactWhenIndexIsDroppedAndBuiltAgain() {
        enterSellOrders(2, 100, 100);
        for (int round = 0; round < 3; round++) {
            assertKilled(101, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
            enterSellOrders(MAKER, 5000, 1000);
            assertKilled(5101, HIGHEST_PRICE, Reason.UNFILLED_REMAINDER);
            fixture.engine.cancelFirmOrders(MAKER);
        }
        assertFilled(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 200, ORDER_COUNT})
    void selfTradePreventionReportsDeepBookInBackground(int levelCount) {
        fixture.defineSession(TAKER, TestPolicy.createUnlimited(MAKER, SelfTradePolicy.CANCEL_RESTING));
        enterSellOrders(MAKER, ORDER_COUNT, levelCount);
        fixture.submitRequests(createSell(2, "foreign", 1, HIGHEST_PRICE));

        List<TestReport> reports = fixture.submitRequests(createBuy(TAKER, "t", 1, HIGHEST_PRICE));

        assertThat(reports).hasSizeLessThan(10 * QUANTUM);
        assertThat(reports.getLast().formatSummary()).isEqualTo("foreign F/2 1@" + HIGHEST_PRICE);
        assertThat(fixture.resumeCount).isLessThan(RESUMES_PER_PASS / 4);
        String lastClOrdId = "o" + (ORDER_COUNT - 1);
        MatchingFixture.assertReports(
                fixture.submitRequests(createBuy(3, "later", 1, HIGHEST_PRICE), createStatus(MAKER, lastClOrdId)),
                "later 0/0",
                lastClOrdId + " 4/4 SELF_TRADE",
                lastClOrdId + " I/4 SELF_TRADE");
        fixture.restoreFromSnapshot();
        assertThat(fixture.finishBackgroundWork())
                .hasSize(ORDER_COUNT - 1 - (reports.size() - 3))
                .allMatch(report -> report.reason() == Reason.SELF_TRADE);
    }

    @Test
    void burstOfMassCancelsReportsDeepBookInBackground() {
        enterSellOrders(MAKER, ORDER_COUNT, 200);
        int reportCount = 0;
        for (int index = 0; index < FLOOD_SIZE; index++) {
            reportCount +=
                    fixture.submitRequests(createMassCancel(MAKER, "m" + index)).size();
        }

        assertThat(reportCount).isLessThan(10 * QUANTUM);
        assertThat(fixture.finishBackgroundWork()).hasSize(ORDER_COUNT + FLOOD_SIZE - reportCount);
    }

    @Test
    void massCancelsWithoutMatchesAtOpenOrderLimitCauseBoundedWork() {
        enterSellOrders(MAKER, ORDER_COUNT, 200);
        fixture.defineSession(MAKER, TestPolicy.createLimited(ORDER_COUNT, 0, 0));
        for (int index = 0; index < FLOOD_SIZE; index++) {
            fixture.submitRequests(createMassCancel(MAKER, "m" + index).withSymbol("BBB"));
            assertThat(fixture.submitRequests(createSell(MAKER, "n" + index, 1, 1)))
                    .map(TestReport::reason)
                    .containsExactly(Reason.OPEN_ORDER_LIMIT);
        }

        assertThat(fixture.resumeCount).isLessThan(3 * RESUMES_PER_PASS);
    }

    @Test
    void continuousMassCancelsDoNotStopReclaimingOfClosedDay() {
        int keptOrderCount = 20 * QUANTUM;
        for (int index = 0; index < keptOrderCount; index++) {
            fixture.submitRequests(createSell(2, "g" + index, 1, 1).withTimeInForce(GOOD_TILL_CANCEL));
        }
        enterSellOrders(MAKER, keptOrderCount, 200);
        fixture.engine.closeDay();
        for (int index = 0; index < FLOOD_SIZE; index++) {
            fixture.submitRequests(createMassCancel(2, "m" + index).withSymbol("BBB"));
            fixture.runBackgroundStep();
        }

        assertThat(fixture.engine.getClOrdIdCount()).isEqualTo(keptOrderCount + FLOOD_SIZE);
        assertThat(fixture.engine.getRestingOrderCount()).isEqualTo(keptOrderCount);
    }

    @Test
    void icebergBeforeOwnOrderIsDecidedWithoutVisitingTheBook() {
        fixture.defineSession(TAKER, TestPolicy.createUnlimited(TAKER, SelfTradePolicy.CANCEL_INCOMING));
        enterSellOrders(MAKER, ORDER_COUNT, 1);
        fixture.submitRequests(createSell(MAKER, "iceberg", 1000, 1).withMaxFloor(10), createSell(TAKER, "own", 1, 1));
        for (int index = 0; index < FLOOD_SIZE; index++) {
            assertKilled(ORDER_COUNT + 11, 1, Reason.SELF_TRADE);
        }

        assertThat(fixture.resumeCount).isLessThan(4 * RESUMES_PER_PASS);
        assertThat(submitFillOrKill(ORDER_COUNT + 10, 1)).hasSize(1 + 2 * (ORDER_COUNT + 1));
    }

    @Test
    void makerBeyondThePriceBandIsOmittedWithoutVisitingTheBook() {
        fixture.defineSession(TAKER, TestPolicy.createUnlimited(TAKER, SelfTradePolicy.CANCEL_INCOMING));
        fixture.submitRequests(createSell(MAKER, "stranded", 1, 10), createSell(TAKER, "own", 1, 11));
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createSell(MAKER, "o" + index, 1, 100));
        }
        fixture.defineInstrument(
                "AAA", definition -> definition.bandBasisPoints(1000).referencePrice(100));
        for (int index = 0; index < FLOOD_SIZE; index++) {
            assertKilled(ORDER_COUNT + 1, 100, Reason.UNFILLED_REMAINDER);
        }

        assertThat(fixture.resumeCount).isLessThan(4 * RESUMES_PER_PASS);
        assertThat(submitFillOrKill(ORDER_COUNT, 100)).hasSize(1 + 2 + 2 * ORDER_COUNT);
    }

    /** An index of the session's carried-over orders would take over 16 bytes for each. */
    @Test
    void cancelByAnUnknownOrderIdIndexesNoOrders() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createSell(MAKER, "o" + index, 1, 1).withTimeInForce(GOOD_TILL_CANCEL));
        }
        fixture.engine.closeDay();
        enterSellOrders(TAKER, 1, 1);
        fixture.submitRequests(createCancel(2, "first", "").withOrderNumber(ORDER_COUNT + 1));
        long allocatedBytes = threads.getCurrentThreadAllocatedBytes();

        List<TestReport> reports =
                fixture.submitRequests(createCancel(MAKER, "c", "").withOrderNumber(ORDER_COUNT + 1));

        assertThat(threads.getCurrentThreadAllocatedBytes() - allocatedBytes).isLessThan(16L * ORDER_COUNT);
        assertThat(reports).map(TestReport::reason).containsExactly(Reason.UNKNOWN_ORDER);
    }

    @Test
    void firstCancelByAnEarlierDaysOrderIdIndexesNoOtherOrders() {
        ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        for (int index = 0; index < ORDER_COUNT; index++) {
            fixture.submitRequests(createSell(MAKER, "o" + index, 1, 1).withTimeInForce(GOOD_TILL_CANCEL));
        }
        fixture.engine.closeDay();
        fixture.submitRequests(createCancel(2, "first", "").withOrderNumber(1));
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        List<TestReport> reports = fixture.submitRequests(
                createCancel(MAKER, "c", "").withSide('2').withOrderNumber(1));

        long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
        assertThat(reports).map(TestReport::reason).containsExactly(Reason.NONE);
        KnownIssue.expectFailure(
                "the allocated bytes",
                () -> assertThat(allocatedBytes).as("the allocated bytes").isLessThan(16L * ORDER_COUNT));
    }

    private void enterSellOrders(int sessionId, int orderCount, int levelCount) {
        for (int index = 0; index < orderCount; index++) {
            fixture.submitRequests(createSell(sessionId, "o" + fixture.inboundSeqNum, 1, 1 + index % levelCount));
        }
    }

    private void assertKilled(int quantity, long price, Reason expectedReason) {
        assertThat(submitFillOrKill(quantity, price))
                .map(TestReport::reason)
                .containsExactly(Reason.NONE, expectedReason);
    }

    private void assertFilled(int quantity) {
        assertThat(submitFillOrKill(quantity, HIGHEST_PRICE)).hasSize(1 + 2 * quantity);
    }

    private List<TestReport> submitFillOrKill(int quantity, long price) {
        return fixture.submitRequests(
                createBuy(TAKER, "k" + fixture.inboundSeqNum, quantity, price).withTimeInForce(FILL_OR_KILL));
    }
}
