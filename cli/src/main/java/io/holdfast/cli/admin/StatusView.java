package io.holdfast.cli.admin;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.config.Sites;
import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.FailedRequest;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Turns successive status samples into output. The order rate needs more than one sample. */
final class StatusView {
    private static final int MAX_INCIDENT_COUNT = 5;
    private static final long NANOS_PER_SECOND = 1_000_000_000;

    private final Sites sites;
    private List<Row> outages = List.of();
    private List<Row> failovers = List.of();
    private ClusterStatus status = new ClusterStatus(List.of());
    private Optional<FailedRequest> failedRequest = Optional.empty();
    private long sampleTimeNs;

    private @Nullable Long requestsPerSecond;

    StatusView(Sites sites) {
        this.sites = sites;
    }

    void addSample(ClusterStatus sample, long nowNs) {
        Optional<NodeStatus> previousLeader = status.findLeader();
        long elapsedNs = Math.max(1, nowNs - sampleTimeNs);
        requestsPerSecond = sample.findLeader()
                .flatMap(leader -> previousLeader.map(previous -> leader.requestCount() - previous.requestCount()))
                .map(count -> Math.round(Math.max(0, count) * (double) NANOS_PER_SECOND / elapsedNs))
                .orElse(null);
        status = sample;
        sampleTimeNs = nowNs;
    }

    void setFailedRequest(Optional<FailedRequest> request) {
        failedRequest = request;
    }

    void setIncidents(List<HistoryEvent> outageEvents, List<HistoryEvent> failoverEvents) {
        outages = HistoryRows.mergeEvents(History.Topic.OUTAGES, outageEvents, MAX_INCIDENT_COUNT)
                .reversed();
        failovers = HistoryRows.mergeEvents(History.Topic.FAILOVERS, failoverEvents, MAX_INCIDENT_COUNT)
                .reversed();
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
                .addValue("warnings", listWarnings())
                .addValue("headroom_percent", findHeadroomPercent().orElse(null))
                .addValue("shedding", status.isShedding())
                .addValue(
                        "failed_request",
                        failedRequest
                                .map(request ->
                                        QuarantineCommand.createRow(request).getValues())
                                .orElse(null))
                .addRows("nodes", listNodeRows())
                .addRows("outages", outages)
                .addRows("failovers", failovers);
    }

    String formatText() {
        String leaderName = getLeaderName();
        return (leaderName == null ? "no leader" : "leader " + leaderName) + ", term " + status.getTerm() + ", "
                + countSessions() + " sessions logged on"
                + (requestsPerSecond == null ? "" : ", " + requestsPerSecond + " requests/s")
                + status.findLeader()
                        .map(leader -> ", cluster version " + leader.activeVersion())
                        .orElse("")
                + findHeadroomPercent()
                        .map(percent -> ", " + percent + "% headroom")
                        .orElse("")
                + (status.isShedding() ? ", SHEDDING LOAD" : "") + "\n\n"
                + Output.formatTable(listNodeRows())
                + listWarnings().stream().map(warning -> "\n\n" + warning).collect(Collectors.joining())
                + formatSection("Recent outages", outages) + formatSection("Recent failovers", failovers);
    }

    private List<String> listWarnings() {
        return Stream.concat(
                        sites.findMajorityWarning().stream(),
                        sites.listNames().stream()
                                .filter(this::canBeRetired)
                                .map(site -> "Site " + site
                                        + " is unreachable. If it is gone, run `holdfast retire-site " + site
                                        + "` now: until then, the restart of another matcher may stop the venue."))
                .toList();
    }

    private boolean canBeRetired(String site) {
        List<NodeId> nodes = sites.listTradingNodes(site);
        return status.findLeader().isPresent()
                && !nodes.isEmpty()
                && Collections.disjoint(nodes, status.listReachableNodes());
    }

    private static String formatSection(String title, List<Row> rows) {
        return rows.isEmpty() ? "" : "\n\n" + title + "\n" + Output.formatTable(rows);
    }

    private @Nullable String getLeaderName() {
        return status.findLeader().map(leader -> leader.node().toString()).orElse(null);
    }

    private Optional<Integer> findHeadroomPercent() {
        return status.findLeader().map(NodeStatus::headroomPercent).filter(percent -> percent >= 0);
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
        boolean isLiveGateway = isReachable && node.isGateway();
        boolean isLiveReplica = isReachable && !node.isGateway();
        Optional<Long> lag = status.findLeader()
                .map(leader -> Math.max(0, leader.commitIndex() - Math.min(node.appliedIndex(), node.durableIndex())));
        return new Row()
                .addValue("name", node.node().toString())
                .addValue("state", node.getStateName())
                .addValue("term", isReachable ? node.term() : null)
                .addValue("applied_index", isLiveReplica ? node.appliedIndex() : null)
                .addValue("lag_entries", isLiveReplica ? lag.orElse(null) : null)
                .addValue("clock_skew_ms", isLiveMatcher ? TimeUnit.NANOSECONDS.toMillis(node.clockSkewNs()) : null)
                .addValue("max_version", isReachable ? node.maxVersion() : null)
                .addValue("sessions", isLiveGateway ? node.sessionCount() : null)
                .addValue("requests", isReachable ? node.requestCount() : null)
                .addValue("p50_ms", isLiveGateway ? toMillis(node.latencyP50Ns()) : null)
                .addValue("p99_ms", isLiveGateway ? toMillis(node.latencyP99Ns()) : null)
                .addValue("failovers", isLiveGateway ? node.failoverCount() : null)
                .addValue("site", sites.findName(node.node()))
                .addValue("note", node.isDraining() ? "draining" : node.note());
    }

    static double toMillis(long durationNs) {
        return Math.round(durationNs / 1e4) / 100.0;
    }
}
