package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.OverloadRun.CAPACITY;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.OverloadSummary;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** More requests than the matchers apply. All times are simulated. */
class OverloadScenarioTest {
    private static final long ONSET_NS = 3000 * MILLISECOND_NS;
    private static final int STEADY_SECONDS = 2;
    private static final long MAX_P99_US = 250_000;

    private final OverloadRun run = new OverloadRun(Duration.ofSeconds(20));
    private final List<LatencyWindow> windows = new ArrayList<>();

    @ParameterizedTest
    @CsvSource({"1.5, 85", "3, 70"})
    void rejectsOnlyTheHeaviestFirmsExcess(double capacityShare, int minAcceptedPercent) {
        run.runSteps(() -> {
            long term = run.getTerm();
            windows.add(run.offerLoad(capacityShare, ONSET_NS));
            windows.add(run.offerLoad(capacityShare, STEADY_SECONDS * SECOND_NS));
            assertThat(run.countNotices()).as("pending notices").isZero();
            assertThat(run.simulation.cluster.gateways).anyMatch(gateway -> gateway.getGauge("gateway_shedding") == 1);
            assertThat(run.simulation.cluster.findLeader().orElseThrow().getGauge("headroom_percent"))
                    .isLessThan(15);
            windows.add(run.offerLoad(0.5, 3 * SECOND_NS));
            assertThat(run.simulation.cluster.gateways).allMatch(gateway -> gateway.getGauge("gateway_shedding") == 0);
            assertThat(run.getTerm()).as("the term").isEqualTo(term);
        });

        LatencyWindow steady = windows.get(1);
        LatencyWindow whole = new LatencyWindow(
                windows.getFirst().startNs(), windows.getLast().endNs());
        OverloadSummary all = run.summarizeAll(steady);
        assertThat(all.getAcceptedCount()).isGreaterThan((long) STEADY_SECONDS * CAPACITY * minAcceptedPercent / 100);
        assertThat(all.getCancelLatency().p99Us()).isBetween(1L, MAX_P99_US);
        assertThat(run.summarizeAll(whole).getMaxWaitUs()).isLessThan(2_000_000);
        assertThat(run.summarizeAll(whole).getLastRefusalNs()).isLessThan(steady.endNs() + 500 * MILLISECOND_NS);
        assertThat(run.summarizeLightFirms(whole).getRefusedCount()).isZero();
        assertThat(run.summarizeLightFirms(steady).getLatency().p99Us()).isBetween(1L, MAX_P99_US);
    }

    /** Most of these sessions send fewer than three orders between two cancels, so their rejects would save no work. */
    @Test
    void acceptsMostOfTheCapacityFromManySlowSessions() {
        OverloadRun slowRun = new OverloadRun(
                Duration.ofSeconds(20),
                DeliveryLimits.DEFAULT,
                /* sessionCount= */ 400,
                index -> index / 10,
                /* hotSessionShare= */ 0,
                /* restingOrderCount= */ 2 * CAPACITY);
        slowRun.runSteps(() -> {
            slowRun.offerLoad(1.4, ONSET_NS);
            windows.add(slowRun.offerLoad(1.4, STEADY_SECONDS * SECOND_NS));
            assertThat(slowRun.countNotices()).as("pending notices").isZero();
        });

        OverloadSummary all = slowRun.summarizeAll(windows.getFirst());
        assertThat(all.getAcceptedCount()).isGreaterThan((long) STEADY_SECONDS * CAPACITY * 3 / 4);
        assertThat(all.getCancelLatency().p99Us()).isBetween(1L, MAX_P99_US);
        assertThat(slowRun.summarizeLightFirms(windows.getFirst()).getRefusedCount())
                .isZero();
    }

    /** The total window is as small for this capacity as the default one is for the venue's. */
    @Test
    void letsTheBusiestGatewayExceedAnEqualShareOfTheByteWindow() {
        DeliveryLimits defaults = DeliveryLimits.DEFAULT;
        OverloadRun limitedRun = new OverloadRun(
                Duration.ofSeconds(20),
                new DeliveryLimits(
                        defaults.maxWindowBytes(),
                        /* totalWindowBytes= */ 64 * 1024,
                        defaults.reportQueueBytes(),
                        defaults.bulkStepBytes(),
                        defaults.bulkBytesPerSecond()),
                /* sessionCount= */ 30,
                index -> index,
                /* hotSessionShare= */ 0.4,
                /* restingOrderCount= */ 2 * CAPACITY);

        limitedRun.runSteps(() -> {
            limitedRun.offerLoad(1.7, ONSET_NS);
            windows.add(limitedRun.offerLoad(1.7, SECOND_NS));
        });

        assertThat(limitedRun
                        .summarizeAll(windows.getFirst())
                        .getCancelLatency()
                        .p99Us())
                .isBetween(1L, 400_000L);
    }

    @Test
    void onlyDelaysABurstThatTakesLessThanASecond() {
        run.runSteps(() -> {
            windows.add(run.offerLoad(9, 100 * MILLISECOND_NS));
            run.offerLoad(0.05, 2 * SECOND_NS);
        });

        assertThat(run.summarizeAll(windows.getFirst()).getMaxWaitUs()).isGreaterThan(600_000);
        FloodScenarioTest.assertNoReject(run.simulation);
    }

    @Test
    void keepsSheddingThroughALeaderFailure() {
        run.runSteps(() -> {
            windows.add(run.offerLoad(2, ONSET_NS));
            Scenarios.forceSlowElection(run.simulation);
            windows.add(run.offerLoad(2, SECOND_NS));
        });

        LatencyWindow whole = new LatencyWindow(
                windows.getFirst().startNs(), windows.getLast().endNs());
        assertThat(run.summarizeAll(windows.getLast()).getRefusedCount()).isPositive();
        assertThat(run.summarizeLightFirms(whole).getRefusedCount()).isZero();
        assertThat(run.simulation.report.getCount("brokers PENDING_NOTICES")).isZero();
    }

    @Test
    void keepsTheLeaderIfEveryMatchersEgressIsSaturated() {
        List<Long> terms = new ArrayList<>();
        run.runSteps(() -> {
            run.simulation.cluster.matchers.forEach(matcher -> matcher.setApplyCost(0));
            setEgressConditions(LinkConditions.IDEAL.withBitsPerSecond(30_000_000));
            run.offerLoad(0.2, SECOND_NS / 2);
            terms.add(run.getTerm());
            run.offerLoad(1.5, 2 * SECOND_NS);
            setEgressConditions(LinkConditions.IDEAL);
            run.offerLoad(0.2, SECOND_NS / 2);
            terms.add(run.getTerm());
        });

        KnownIssue.expectFailure(
                "the term", () -> assertThat(terms.getLast()).as("the term").isEqualTo(terms.getFirst()));
    }

    private void setEgressConditions(LinkConditions conditions) {
        run.simulation.cluster.matchers.forEach(
                matcher -> run.simulation.simulator.getNetwork().setEgressConditions(matcher.node, conditions));
    }

    @Test
    void replacesALeaderWhoseEngineAloneIsSlow() {
        run.runSteps(() -> {
            MatcherMember leader = run.simulation.cluster.findLeader().orElseThrow();
            leader.setApplyCost(5 * OverloadRun.REQUEST_NS);
            run.offerLoad(0.5, 500 * MILLISECOND_NS);
            assertThat(run.simulation.cluster.findLeader().orElseThrow()).isNotSameAs(leader);
        });

        FloodScenarioTest.assertNoReject(run.simulation);
    }

    @Test
    void replacesASaturatedLeaderWhoseEngineIsHalfAsFastAsTheOthers() {
        List<Long> terms = new ArrayList<>();
        run.runSteps(() -> {
            terms.add(run.getTerm());
            run.simulation.cluster.findLeader().orElseThrow().setApplyCost(2 * OverloadRun.REQUEST_NS);
            run.offerLoad(0.7, SECOND_NS);
            terms.add(run.getTerm());
        });

        KnownIssue.expectFailure(
                "the term", () -> assertThat(terms.getLast()).as("the term").isGreaterThan(terms.getFirst()));
    }

    @Test
    void replacesALeaderWhoseEngineHangsDuringAnOverload() {
        run.runSteps(() -> {
            run.offerLoad(2, ONSET_NS);
            MatcherMember leader = run.simulation.cluster.findLeader().orElseThrow();
            leader.getStateMachine().setStalled(true);
            run.offerLoad(2, 500 * MILLISECOND_NS);
            assertThat(run.simulation.cluster.findLeader().orElseThrow()).isNotSameAs(leader);
            leader.getStateMachine().setStalled(false);
            run.offerLoad(2, SECOND_NS);
            assertThat(run.countNotices()).as("pending notices").isZero();
        });
    }
}
