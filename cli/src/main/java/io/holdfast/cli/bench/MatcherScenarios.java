package io.holdfast.cli.bench;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Polling;
import io.holdfast.cli.local.Signal;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.cli.operator.Requests;
import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.DoubleStream;

/** The scenarios in which a matcher fails or hands over. */
final class MatcherScenarios {
    private static final String KILL = "kill";
    private static final String PAUSE = "pause";
    private static final String RESTART = "restart";
    private static final String RESUME = "resume";
    private static final String REPLACE = "empty_disk";
    private static final String TRANSFER = "transfer";
    private static final String TERMINATE = "sigterm";
    private static final String SNAPSHOT = "snapshot";
    private static final Pattern SNAPSHOT_LINE = Pattern.compile("Snapshot at entry \\d+ has");
    private static final int FOLLOWER_FAULT_KIND_COUNT = 3;
    private static final Duration QUIET_WARM_UP = Duration.ofSeconds(1);
    private static final Target HANDOVER_MS = Target.atMost(10);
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
        figures.addFalseElections(measurement, faultCount);
        bench.saveFile(
                figures,
                "svg",
                () -> FailoverPlot.formatSvg(measurement.result().timeline(), faults));
    }

    static void runHandover(Bench bench, Figures figures) {
        int faultCount = bench.options.faultCount;
        OperatorClient client = bench.getCluster().getNodes().getClient();
        Measurement measurement = bench.measureLoad(figures, bench.planLoadForFaults(faultCount), steps -> {
            for (int index = 0; index < faultCount; index++) {
                if (index % 2 == 0) {
                    steps.runStep(TRANSFER, () -> client.transferLeadership(null));
                } else {
                    NodeId oldLeader = steps.signalLeader(TERMINATE, Signal.TERM);
                    bench.getCluster().getNodes().stopNode(oldLeader);
                    steps.recoverMatcher(RESTART, oldLeader);
                }
            }
        });
        addEachWait(measurement.listImpacts(TRANSFER, TERMINATE), figures);
        for (String kind : List.of(TRANSFER, TERMINATE)) {
            figures.addMedian(kind + ".median_ms", measurement.getWorstWaitsMs(kind), HANDOVER_MS);
            figures.addMaximum(kind + ".max_ms", measurement.getWorstWaitsMs(kind), HANDOVER_MS);
        }
        addRecovery(measurement, RESTART, figures);
        figures.addFalseElections(measurement, faultCount);
    }

    /** In turn: a follower restarts on its disk, one restarts on an empty disk, and all matchers take a snapshot. */
    static void runFollower(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        int faultCount = bench.options.faultCount;
        Measurement measurement = bench.measureLoad(figures, bench.planLoadForFaults(faultCount + 2), steps -> {
            for (int index = 0; index < faultCount; index++) {
                switch (index % FOLLOWER_FAULT_KIND_COUNT) {
                    case 0 -> steps.recoverMatcher(RESTART, killFollower(cluster, steps));
                    case 1 -> {
                        NodeId follower = killFollower(cluster, steps);
                        // Deleting the files burdens the disk that all nodes share, which is not the venue's doing.
                        steps.runStep("wipe", () -> cluster.getNodes().wipeNode(follower));
                        steps.recoverMatcher(REPLACE, follower);
                    }
                    default -> steps.runStep(SNAPSHOT, () -> takeSnapshots(cluster));
                }
            }
        });
        figures.addMaximum("death.worst_wait_ms", measurement.getWorstWaitsMs(KILL), FOLLOWER_WAIT_MS);
        addRecovery(measurement, RESTART, figures);
        addRecovery(measurement, REPLACE, figures);
        figures.addMaximum("snapshot.worst_wait_ms", measurement.getWorstWaitsMs(SNAPSHOT), FOLLOWER_WAIT_MS);
        figures.addMaximum("snapshot.duration_s", measurement.getDurationsS(SNAPSHOT), null);
        figures.addFalseElections(measurement, 0);
    }

    /** The cluster trades, stays idle, and loses its leader a second after the load has resumed. */
    static void runQuietFailover(Bench bench, Figures figures) {
        bench.runLoad(figures.createGroup("before"), bench.planLoad(Duration.ZERO), Steps::waitUntilLoadEnds);
        Polling.sleepFor(bench.options.soakTime);
        Measurement measurement = bench.measureLoad(
                figures,
                bench.planLoadForFaults(1).setWarmUp(QUIET_WARM_UP),
                steps -> steps.recoverMatcher(RESTART, steps.signalLeader(KILL, Signal.KILL)));
        figures.addMaximum("wait_ms", measurement.getWorstWaitsMs(KILL), MAX_FAILOVER_MS);
        addPhases(measurement, KILL, figures);
    }

    private static NodeId killFollower(TemporaryCluster cluster, Steps steps) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        NodeId follower =
                NodeId.ofMatcher((leader.index() + 1) % cluster.listMatchers().size());
        steps.runStep(KILL, () -> cluster.getNodes().killNode(follower));
        return follower;
    }

    private static void takeSnapshots(TemporaryCluster cluster) {
        Map<NodeId, Long> initialCounts = new HashMap<>();
        for (NodeId matcher : cluster.listMatchers()) {
            initialCounts.put(matcher, countSnapshots(cluster, matcher));
            cluster.getNodes().getClient().sendCommand(matcher, Requests.createTakeSnapshot(), "the snapshot");
        }
        initialCounts.forEach((matcher, count) -> {
            if (!Polling.waitUntil(() -> countSnapshots(cluster, matcher) > count, TemporaryCluster.RECOVERY_TIMEOUT)) {
                throw new CommandException(matcher + " has not finished its snapshot");
            }
        });
    }

    private static long countSnapshots(TemporaryCluster cluster, NodeId matcher) {
        return SNAPSHOT_LINE.matcher(cluster.readLog(matcher)).results().count();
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
        group.addMaximum(
                "catch_up_s", measurement.getDurationsS(kind), kind.equals(REPLACE) ? Target.atMost(30) : null);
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
