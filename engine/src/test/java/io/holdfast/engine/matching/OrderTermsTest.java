package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OrderTermsTest {
    private final MatchingFixture fixture = new MatchingFixture(1);

    @Test
    void postOnlyOrderNeverTakesAlsoAfterAReplace() {
        fixture.submitRequests(createSell(0, "S", 10, 100));

        assertReports(fixture.submitRequests(createBuy(1, "A", 5, 100).withPostOnly()), "A 8/8 POST_ONLY_WOULD_TRADE");
        assertReports(fixture.submitRequests(createBuy(1, "B", 5, 99).withPostOnly()), "B 0/0");
        assertReports(
                fixture.submitRequests(createReplace(1, "C", "B", 5, 100)),
                "CANCEL_REJECT C 8/0 POST_ONLY_WOULD_TRADE");
    }

    @Test
    void postOnlyOrderPassesOrdersWhoseCancelIsNotReportedYet() {
        for (int index = 0; index < 50; index++) {
            fixture.submitRequests(createSell(0, "S" + index, 10, 100));
        }
        fixture.submitRequests(createMassCancel(0, "M"));

        assertThat(fixture.engine.hasBackgroundWork()).isTrue();
        assertReports(fixture.submitRequests(createBuy(1, "A", 5, 100).withPostOnly()), "A 0/0");
    }

    @Test
    void refillGoesBehindItsLevelAlsoAfterARestore() {
        fixture.submitRequests(
                createSell(0, "I", 25, 100).withMaxFloor(10), createSell(2, "P", 4, 100), createBuy(1, "A", 7, 100));
        fixture.restoreFromSnapshot();

        assertThat(fixture.submitRequests(createBuy(1, "B", 30, 100)))
                .filteredOn(report -> report.sessionId() != 1)
                .map(TestReport::formatSummary)
                .containsExactly("I F/1 3@100", "P F/2 4@100", "I F/1 10@100", "I F/2 5@100");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void fillOrKillCountsHiddenQuantityUnlessItRefillsBehindAnOwnOrder(int maxCountedMakers) {
        MatchingFixture counting = new MatchingFixture(new WorkLimits(1, maxCountedMakers, 100), ClusterVersion.LATEST);
        counting.defineSession(1, TestPolicy.createUnlimited(1, SelfTradePolicy.CANCEL_INCOMING));
        counting.submitRequests(
                createSell(0, "I", 50, 100).withMaxFloor(10),
                createSell(2, "J", 50, 100).withMaxFloor(10),
                createSell(1, "OWN", 1, 100));

        assertReports(
                counting.submitRequests(createBuy(1, "A", 21, 100).withTimeInForce(TimeInForce.FILL_OR_KILL)),
                "A 0/0",
                "A 4/4 SELF_TRADE");
        assertThat(counting.submitRequests(createBuy(2, "B", 101, 100).withTimeInForce(TimeInForce.FILL_OR_KILL)))
                .anyMatch(report -> report.formatSummary().startsWith("B F/2"));
    }

    @Test
    void minQuantityTradesAtLeastThatOrNothing() {
        fixture.submitRequests(createSell(0, "S", 10, 100));

        assertReports(
                fixture.submitRequests(createBuy(1, "A", 50, 100).withMinQuantity(11)),
                "A 0/0",
                "A 4/4 UNFILLED_REMAINDER");
        assertReports(
                fixture.submitRequests(createBuy(1, "B", 50, 100).withMinQuantity(10)),
                "B 0/0",
                "B F/1 10@100",
                "S F/2 10@100",
                "B 4/4 UNFILLED_REMAINDER");
    }

    @Test
    void uncrossFillsHiddenQuantityAtTheOrdersPosition() {
        fixture.setPhase(InstrumentPhase.AUCTION);
        fixture.submitRequests(
                createSell(0, "I", 100, 100).withMaxFloor(10),
                createSell(2, "P", 40, 100),
                createBuy(1, "B", 60, 100).withPostOnly());

        assertReports(fixture.uncrossBook(), "B F/2 60@100", "I F/1 60@100");
    }

    @Test
    void sliceCountIsBounded() {
        assertReports(fixture.submitRequests(createSell(0, "A", 2001, 100).withMaxFloor(2)), "A 8/8 INVALID_MAX_FLOOR");
        assertReports(fixture.submitRequests(createSell(0, "B", 2000, 100).withMaxFloor(2)), "B 0/0");
        assertReports(
                fixture.submitRequests(createReplace(0, "C", "B", 2001, 100).withSide('2')),
                "CANCEL_REJECT C 8/0 INVALID_MAX_FLOOR");
    }
}
