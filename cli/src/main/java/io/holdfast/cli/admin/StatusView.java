package io.holdfast.cli.admin;

import io.holdfast.cli.Output;
import io.holdfast.cli.Output.Row;
import io.holdfast.cli.operator.ClusterStatus;
import io.holdfast.cli.operator.NodeStatus;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Turns successive status samples into output. The order rate and the failover history need more than one sample. */
final class StatusView {
    private static final int MAX_FAILOVER_COUNT = 5;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    /** Gateways settle one failover at slightly different times. */
    private static final long SAME_FAILOVER_WINDOW_NS = NANOS_PER_SECOND / 2;

    private final Deque<Row> failovers = new ArrayDeque<>();
    private ClusterStatus status = new ClusterStatus(List.of());
    private long sampleTimeNs;
    private long lastFailoverTimeNs;
    private @Nullable Long requestsPerSecond;

    void addSample(ClusterStatus sample, long nowNs) {
        Optional<NodeStatus> previousLeader = status.findLeader();
        long elapsedNs = Math.max(1, nowNs - sampleTimeNs);
        requestsPerSecond = sample.findLeader()
                .flatMap(leader -> previousLeader.map(previous -> leader.requestCount() - previous.requestCount()))
                .map(count -> Math.round(Math.max(0, count) * (double) NANOS_PER_SECOND / elapsedNs))
                .orElse(null);
        status = sample;
        sampleTimeNs = nowNs;
        recordFailover();
    }

    Row toRow() {
        return new Row()
                .addValue("leader", getLeaderName())
                .addValue("term", status.getTerm())
                .addValue(
                        "cluster_version",
                        status.findLeader().map(NodeStatus::activeVersion).orElse(null))
                .addValue("sessions", countSessions())
                .addValue("requests_per_second", requestsPerSecond)
                .addRows("nodes", listNodeRows())
                .addRows("failovers", List.copyOf(failovers));
    }

    String formatText() {
        String leaderName = getLeaderName();
        return (leaderName == null ? "no leader" : "leader " + leaderName) + ", term " + status.getTerm() + ", "
                + countSessions() + " sessions logged on"
                + (requestsPerSecond == null ? "" : ", " + requestsPerSecond + " requests/s")
                + status.findLeader()
                        .map(leader -> ", cluster version " + leader.activeVersion())
                        .orElse("") + "\n\n"
                + Output.formatTable(listNodeRows())
                + (failovers.isEmpty() ? "" : "\n\nRecent failovers\n" + Output.formatTable(List.copyOf(failovers)));
    }

    private void recordFailover() {
        List<NodeStatus> witnesses = status.listGateways().stream()
                .filter(gateway -> gateway.lastFailoverTimeNs() > lastFailoverTimeNs + SAME_FAILOVER_WINDOW_NS)
                .toList();
        witnesses.stream()
                .max(Comparator.comparingLong(NodeStatus::lastFailoverTimeNs))
                .ifPresent(latest -> {
                    lastFailoverTimeNs = latest.lastFailoverTimeNs();
                    Instant time = Instant.EPOCH.plusNanos(lastFailoverTimeNs).truncatedTo(ChronoUnit.MILLIS);
                    failovers.addFirst(new Row()
                            .addValue("time", time.toString())
                            .addValue("term", latest.term())
                            .addValue("duration_ms", toMillis(getLongestDurationNs(witnesses))));
                });
        if (failovers.size() > MAX_FAILOVER_COUNT) {
            failovers.removeLast();
        }
    }

    /** A gateway whose last failover is an earlier one does not count. */
    private long getLongestDurationNs(List<NodeStatus> gateways) {
        return gateways.stream()
                .filter(gateway -> gateway.lastFailoverTimeNs() >= lastFailoverTimeNs - SAME_FAILOVER_WINDOW_NS)
                .mapToLong(NodeStatus::lastFailoverDurationNs)
                .max()
                .orElseThrow();
    }

    private @Nullable String getLeaderName() {
        return status.findLeader().map(leader -> leader.node().toString()).orElse(null);
    }

    private int countSessions() {
        return status.listGateways().stream().mapToInt(NodeStatus::sessionCount).sum();
    }

    private List<Row> listNodeRows() {
        return status.nodes().stream().map(this::createNodeRow).toList();
    }

    private Row createNodeRow(NodeStatus node) {
        boolean isReachable = node.state() != null;
        boolean isLiveMatcher = isReachable && node.isMatcher();
        boolean isLiveGateway = isReachable && !node.isMatcher();
        Optional<Long> lag = status.findLeader()
                .map(leader -> Math.max(0, leader.commitIndex() - Math.min(node.appliedIndex(), node.durableIndex())));
        return new Row()
                .addValue("name", node.node().toString())
                .addValue("state", node.getStateName())
                .addValue("term", isReachable ? node.term() : null)
                .addValue("applied_index", isLiveMatcher ? node.appliedIndex() : null)
                .addValue("lag_entries", isLiveMatcher ? lag.orElse(null) : null)
                .addValue("clock_skew_ms", isLiveMatcher ? TimeUnit.NANOSECONDS.toMillis(node.clockSkewNs()) : null)
                .addValue("max_version", isReachable ? node.maxVersion() : null)
                .addValue("sessions", isLiveGateway ? node.sessionCount() : null)
                .addValue("requests", isReachable ? node.requestCount() : null)
                .addValue("p50_ms", isLiveGateway ? toMillis(node.latencyP50Ns()) : null)
                .addValue("p99_ms", isLiveGateway ? toMillis(node.latencyP99Ns()) : null)
                .addValue("failovers", isLiveGateway ? node.failoverCount() : null)
                .addValue("note", node.isDraining() ? "draining" : node.note());
    }

    private static double toMillis(long durationNs) {
        return Math.round(durationNs / 1e4) / 100.0;
    }
}
