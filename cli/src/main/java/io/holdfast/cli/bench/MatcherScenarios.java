package io.holdfast.cli.bench;

import io.holdfast.cli.local.Signal;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.stream.DoubleStream;

/** The scenarios in which a matcher fails or hands over. */
final class MatcherScenarios {
    private static final String KILL = "kill";
    private static final String PAUSE = "pause";
    private static final String RESTART = "restart";
    private static final String RESUME = "resume";
    private static final Target MEDIAN_FAILOVER_MS = Target.atMost(25);
    private static final Target MAX_FAILOVER_MS = Target.atMost(50);
    private static final Target FOLLOWER_WAIT_MS = Target.atMost(20);

    private MatcherScenarios() {}

    static void runFailover(Bench bench, Figures figures) {
        int faultCount = bench.options.faultCount;
        Measurement measurement = bench.measureLoad(figures, bench.planLoadForFaults(faultCount), steps -> {
            for (int index = 0; index < faultCount; index++) {
                if (index % 2 == 0) {
                    steps.recoverMatcher(RESTART, steps.signalLeader(KILL, Signal.KILL));
                } else {
                    steps.recoverMatcher(RESUME, steps.signalLeader(PAUSE, Signal.STOP));
                }
            }
        });
        List<Steps.Impact> faults = measurement.listImpacts(KILL, PAUSE);
        addEachWait(faults, figures);
        figures.addFigure("first_ms", faults.getFirst().worstWaitMs(), MAX_FAILOVER_MS);
        figures.addMedian("median_ms", measurement.getWorstWaitsMs(KILL, PAUSE), MEDIAN_FAILOVER_MS);
        figures.addMaximum("max_ms", measurement.getWorstWaitsMs(KILL, PAUSE), MAX_FAILOVER_MS);
        for (String kind : List.of(KILL, PAUSE)) {
            Figures group = figures.createGroup(kind);
            group.addMedian("median_ms", measurement.getWorstWaitsMs(kind), MEDIAN_FAILOVER_MS);
            group.addMaximum("max_ms", measurement.getWorstWaitsMs(kind), MAX_FAILOVER_MS);
            addPhases(measurement, kind, group);
        }
        addRecovery(measurement, RESTART, figures);
        addRecovery(measurement, RESUME, figures);
        figures.addFigure("false_elections", measurement.failovers().elections().size() - faultCount, Target.atMost(0));
        bench.saveFile(
                figures,
                "svg",
                () -> FailoverPlot.formatSvg(measurement.result().timeline(), faults));
    }

    private static void addEachWait(List<Steps.Impact> faults, Figures figures) {
        for (int index = 0; index < faults.size(); index++) {
            Steps.Impact fault = faults.get(index);
            figures.addFigure("fault_" + (index + 1) + "." + fault.kind() + "_ms", fault.worstWaitMs());
        }
    }

    private static void addRecovery(Measurement measurement, String kind, Figures figures) {
        Figures group = figures.createGroup(kind);
        group.addMaximum("worst_wait_ms", measurement.getWorstWaitsMs(kind), FOLLOWER_WAIT_MS);
        group.addMaximum("catch_up_s", measurement.getDurationsMs(kind).map(ms -> ms / 1e3), null);
    }

    /**
     * Adds the median of each phase. The election's phases follow one another. The times of the slowest gateway count
     * from its last progress under the old leader, so they contain the election.
     */
    private static void addPhases(Measurement measurement, String kind, Figures figures) {
        FailoverLogs logs = measurement.failovers();
        List<MatchResult> elections = measurement.listImpacts(kind).stream()
                .flatMap(impact -> logs.findElectionAfter(impact.term()).stream())
                .toList();
        for (String phase : FailoverLogs.ELECTION_PHASES) {
            DoubleStream durationsMs = elections.stream().mapToDouble(line -> FailoverLogs.getValue(line, phase) / 1e3);
            figures.addMedian("election_" + phase + "_ms", durationsMs, null);
        }
        figures.addMedian("gateway_repointed_ms", getSlowestGatewayMs(logs, elections, "repoint"), null);
        figures.addMedian("gateway_settled_ms", getSlowestGatewayMs(logs, elections, "took"), null);
        for (String outcome : List.of("committed", "resubmitted", "expired")) {
            long count = elections.stream()
                    .flatMapToLong(election -> logs.getGatewayValues(election, outcome))
                    .sum();
            figures.addFigure("in_doubt_" + outcome, (double) count);
        }
    }

    private static DoubleStream getSlowestGatewayMs(FailoverLogs logs, List<MatchResult> elections, String field) {
        return elections.stream()
                .flatMapToLong(election -> logs.getGatewayValues(election, field).max().stream())
                .mapToDouble(durationUs -> durationUs / 1e3);
    }
}
