package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** The scenarios in which the leader hands over or a follower fails. */
final class MatcherScenarios {
    static final Target FOLLOWER_WAIT_MS = Target.atMost(20);

    private static final String KILL = "kill";
    private static final String RESTART = "restart";
    private static final String REPLACE = "empty_disk";
    private static final String TRANSFER = "transfer";
    private static final String TERMINATE = "sigterm";
    private static final String SNAPSHOT = "snapshot";
    private static final Pattern SNAPSHOT_LINE =
            Pattern.compile("Snapshot at entry \\d+ has .* took (\\d+) ms; the log starts after entry (\\d+)");
    private static final int FOLLOWER_FAULT_KIND_COUNT = 3;
    private static final Duration HANDOVER_WINDOW = LeaderFault.KILL.getWindow();
    private static final Target HANDOVER_MS = Target.atMost(10);

    private MatcherScenarios() {}

    /** Every other fault is a SIGTERM if {@code includesSigterm}, whose restart takes most of the run. */
    static void runHandover(Bench bench, Figures figures, boolean includesSigterm) {
        int faultCount = bench.options.faultCount;
        OperatorClient client = bench.getCluster().getNodes().getClient();
        Measurement measurement = bench.measureLoad(figures, bench.planLoadForFaults(faultCount), steps -> {
            for (int index = 0; index < faultCount; index++) {
                steps.runNoFaultSteps(HANDOVER_WINDOW);
                if (index % 2 == 0 || !includesSigterm) {
                    steps.runStep(TRANSFER, HANDOVER_WINDOW, () -> client.transferLeadership(null));
                } else {
                    NodeId oldLeader = client.findLeader();
                    steps.runStep(TERMINATE, HANDOVER_WINDOW, bench.getCluster().getProcess(oldLeader)::destroy);
                    bench.getCluster().getNodes().stopNode(oldLeader);
                    steps.recoverMatcher(RESTART, oldLeader);
                }
            }
        });
        figures.addEachWait(measurement.listImpacts(TRANSFER, TERMINATE));
        for (String kind : List.of(TRANSFER, TERMINATE)) {
            figures.addMedian(kind + ".median_ms", measurement.getWorstWaitsMs(kind), HANDOVER_MS);
            figures.addMaximum(kind + ".max_ms", measurement.getWorstWaitsMs(kind), HANDOVER_MS);
        }
        figures.addMedian("no_fault_median_ms", measurement.getWorstWaitsMs(Steps.NO_FAULT), null);
        figures.addMaximum("no_fault_max_ms", measurement.getWorstWaitsMs(Steps.NO_FAULT), null);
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
                    default -> steps.runStep(SNAPSHOT, () -> takeSnapshots(cluster, cluster.listMatchers()));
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

    static NodeId killFollower(TemporaryCluster cluster, Steps steps) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        NodeId follower =
                NodeId.ofMatcher((leader.index() + 1) % cluster.listMatchers().size());
        steps.runStep(KILL, () -> cluster.getNodes().killNode(follower));
        return follower;
    }

    static void takeSnapshots(TemporaryCluster cluster, List<NodeId> matchers) {
        Map<NodeId, Long> initialCounts = new HashMap<>();
        for (NodeId matcher : matchers) {
            initialCounts.put(matcher, countSnapshots(cluster, matcher));
            cluster.getNodes().getClient().sendCommand(matcher, Requests.createTakeSnapshot(), "the snapshot");
        }
        initialCounts.forEach((matcher, count) -> {
            if (!Polling.waitUntil(() -> countSnapshots(cluster, matcher) > count, TemporaryCluster.RECOVERY_TIMEOUT)) {
                throw new CommandException(matcher + " has not finished its snapshot");
            }
        });
    }

    /** Returns the last entry that {@code matcher} has dropped from its log. */
    static long readBaseIndex(TemporaryCluster cluster, NodeId matcher) {
        return SNAPSHOT_LINE
                .matcher(cluster.readLog(matcher))
                .results()
                .mapToLong(line -> Long.parseLong(line.group(2)))
                .max()
                .orElse(0);
    }

    /** Returns how long the last snapshot of {@code matcher} took, without its wait for a turn. */
    static Duration readSnapshotDuration(TemporaryCluster cluster, NodeId matcher) {
        return Duration.ofMillis(Long.parseLong(SNAPSHOT_LINE
                .matcher(cluster.readLog(matcher))
                .results()
                .toList()
                .getLast()
                .group(1)));
    }

    private static long countSnapshots(TemporaryCluster cluster, NodeId matcher) {
        return SNAPSHOT_LINE.matcher(cluster.readLog(matcher)).results().count();
    }

    private static void addRecovery(Measurement measurement, String kind, Figures figures) {
        Figures group = figures.createGroup(kind);
        group.addMaximum("worst_wait_ms", measurement.getWorstWaitsMs(kind), FOLLOWER_WAIT_MS);
        group.addMaximum(
                "catch_up_s", measurement.getDurationsS(kind), kind.equals(REPLACE) ? Target.atMost(30) : null);
    }
}
