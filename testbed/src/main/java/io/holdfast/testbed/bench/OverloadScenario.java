package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.OverloadSummary;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;

/** Confines the matchers to a few cores, finds their capacity, and offers multiples of it. */
final class OverloadScenario {
    private static final List<Overload> OVERLOADS = List.of(new Overload("x1_5", 1.5, 85), new Overload("x3", 3, 70));

    /** The rate before and after an overload, as a part of the capacity. */
    private static final double USUAL_SHARE = 0.6;

    private static final int LIGHT_FIRM_COUNT = 5;
    private static final long SECOND_NS = 1_000_000_000L;
    private static final Duration RECOVERY_TIME = Duration.ofSeconds(4);
    private static final Target MAX_WAIT_MS = Target.atMost(2000);
    private static final Target MAX_P99_MS = Target.atMost(250);

    private record Overload(String name, double rateFactor, double minAcceptedPercent) {}

    private OverloadScenario() {}

    static void runOverload(Bench bench, Figures figures) {
        findCapacity(bench, figures)
                .ifPresent(capacity -> OVERLOADS.forEach(
                        overload -> measureOverload(bench, figures.createGroup(overload.name()), overload, capacity)));
    }

    /** Starts the confined cluster. Returns nothing, and invalidates {@code figures}, if it holds no rate. */
    static OptionalLong findCapacity(Bench bench, Figures figures) {
        bench.startConfinedCluster();
        long capacity = bench.options.capacity > 0
                ? bench.options.capacity
                : CapacitySearch.findCapacity(bench, figures.createGroup("search"), planLoad(bench));
        if (capacity == 0) {
            figures.markInvalid("no rate held for --duration; lower --rate");
            return OptionalLong.empty();
        }
        figures.addFigure("capacity_per_s", (double) capacity);
        return OptionalLong.of(capacity);
    }

    private static LoadOptions.Builder planLoad(Bench bench) {
        BenchOptions options = bench.options;
        return bench.planLoad(options.warmUp.plus(options.duration).plus(RECOVERY_TIME.multipliedBy(2)))
                .setTraffic(TrafficShape.DEFAULT.withMix(
                        options.outageMix.toMix().withAcceptedTargets(!options.cancelsUnacknowledged)));
    }

    private static void measureOverload(Bench bench, Figures figures, Overload overload, long capacity) {
        double rate = overload.rateFactor() * capacity;
        Measurement measurement =
                bench.runLoad(figures, planLoad(bench).setWarmUp(Duration.ZERO).setRate(rate), steps -> {
                    LoadRun run = steps.getLoad().getRun();
                    run.setRate(USUAL_SHARE * capacity);
                    Polling.sleepFor(bench.options.warmUp);
                    run.setRate(rate);
                    LatencyWindow window = steps.timeWindow(() -> {
                        bench.killLeaderMidway(bench.options.duration);
                        Polling.sleepFor(bench.options.duration.dividedBy(2));
                    });
                    run.setRate(USUAL_SHARE * capacity);
                    Polling.sleepFor(RECOVERY_TIME);
                    steps.addAnalysis((recording, _) -> {
                        addFigures(figures, overload, capacity, window, recording.sessions());
                        bench.saveFile(figures, "seconds.csv", () -> formatSeconds(window, recording.sessions()));
                    });
                });
        if (bench.options.killsLeader) {
            bench.restartConfinedMatchers();
        }
        LoadResult result = measurement.result();
        Bench.checkCounters(figures, result, List.of(Counter.LOGOUTS, Counter.DISCONNECTS));
        figures.addDiagnostic("late_first_responses", (double)
                result.check().violationCounts().getOrDefault(ViolationKind.RESPONSE_TIMEOUT, 0L));
        figures.addDiagnostic("notices", (double) result.check().getCount(Counter.PENDING_NOTICES));
        figures.addDiagnostic("elections", measurement.failovers().elections().size());
    }

    /** Returns a CSV row for each second of {@code window}, by the requests' intended send time. */
    private static String formatSeconds(LatencyWindow window, List<SessionHistory> sessions) {
        List<SessionHistory> lightSessions = OverloadSummary.selectLightFirms(sessions, LIGHT_FIRM_COUNT);
        StringBuilder text = new StringBuilder("accepted,refused,cancels,cancel_p99_ms,light_refused,light_p99_ms\n");
        for (long startNs = window.startNs(); startNs + SECOND_NS <= window.endNs(); startNs += SECOND_NS) {
            LatencyWindow second = new LatencyWindow(startNs, startNs + SECOND_NS);
            OverloadSummary all = OverloadSummary.of(second, sessions);
            OverloadSummary light = OverloadSummary.of(second, lightSessions);
            text.append("%d,%d,%d,%d,%d,%d\n"
                    .formatted(
                            all.getAcceptedCount(),
                            all.getRefusedCount(),
                            all.getCancelLatency().count(),
                            all.getCancelLatency().p99Us() / 1000,
                            light.getRefusedCount(),
                            light.getLatency().p99Us() / 1000));
        }
        return text.toString();
    }

    private static void addFigures(
            Figures figures, Overload overload, long capacity, LatencyWindow window, List<SessionHistory> sessions) {
        double capacityCount = capacity * (double) (window.endNs() - window.startNs()) / 1e9;
        OverloadSummary all = OverloadSummary.of(window, sessions);
        if (!LoadResult.isCountReached((double) all.getRequestCount(), overload.rateFactor() * capacityCount)) {
            figures.markInvalid("the load was not offered: " + all.getRequestCount() + " requests");
        }
        figures.addFigure(
                "accepted_percent",
                100 * all.getAcceptedCount() / capacityCount,
                Target.atLeast(overload.minAcceptedPercent()));
        figures.addDiagnostic("answered_percent", 100 * all.getLatency().count() / capacityCount);
        figures.addDiagnostic("refusals", (double) all.getRefusedCount());
        figures.addFigure("outcome_max_ms", all.getMaxWaitUs() / 1e3, MAX_WAIT_MS);
        figures.addFigure("cancel_p99_ms", all.getCancelLatency().p99Us() / 1e3, MAX_P99_MS);
        figures.addFigure("cancel_max_ms", all.getCancelLatency().maxUs() / 1e3, MAX_WAIT_MS);

        OverloadSummary light =
                OverloadSummary.of(window, OverloadSummary.selectLightFirms(sessions, LIGHT_FIRM_COUNT));
        long firmCount = sessions.stream()
                .map(session -> session.getProfile().firm())
                .distinct()
                .count();
        // Above 1, even these firms send more than an equal share, and may be shed.
        figures.addDiagnostic(
                "light_equal_shares",
                light.getRequestCount() / capacityCount * firmCount / Math.min(firmCount, LIGHT_FIRM_COUNT));
        figures.addFigure("light_refusals", (double) light.getRefusedCount(), Target.atMost(0));
        figures.addFigure("light_p99_ms", light.getLatency().p99Us() / 1e3, MAX_P99_MS);

        long lastRefusalNs = OverloadSummary.of(new LatencyWindow(window.startNs(), Long.MAX_VALUE), sessions)
                .getLastRefusalNs();
        figures.addFigure(
                "refusals_end_s", (Math.max(lastRefusalNs, window.endNs()) - window.endNs()) / 1e9, Target.atMost(1));
    }
}
