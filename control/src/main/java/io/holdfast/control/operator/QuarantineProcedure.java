package io.holdfast.control.operator;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.QuarantineReport;
import io.holdfast.protocol.sbe.QuarantinePhase;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One attempt of {@code holdfast quarantine}. A majority first promises not to apply the entry as it is, and only then does any
 * replica learn the marker. See journal/decisions/quarantine.md.
 */
public final class QuarantineProcedure {
    /** The operator's links. */
    public interface Nodes {
        /** Returns the reports of those of {@code nodes} that answer. */
        Map<NodeId, QuarantineReport> queryNodes(List<NodeId> nodes);

        /** Returns those of {@code replicas} that have stored {@code request}. */
        Set<NodeId> storeRequest(List<NodeId> replicas, FailedRequest request);
    }

    private final ClusterConfig config;
    private final Nodes nodes;
    private final long entryIndex;
    private Map<NodeId, QuarantineReport> reports = Map.of();

    public QuarantineProcedure(ClusterConfig config, Nodes nodes, long entryIndex) {
        this.config = config;
        this.nodes = nodes;
        this.entryIndex = entryIndex;
    }

    /**
     * Returns the marker, once a majority has stored it.
     *
     * @throws CommandException with UNAVAILABLE if a later attempt may succeed, and otherwise with REFUSED
     */
    public FailedRequest quarantineRequest() {
        reports = nodes.queryNodes(config.listNodes());
        FailedRequest request = selectRequest();
        if (request.phase() != QuarantinePhase.DECIDED) {
            requireNoContradiction(request);
            requireEvidence(request);
            storeOnMajority(request.withPhase(QuarantinePhase.PROPOSED));
            // A replica that had not yet reached the entry may have applied it meanwhile.
            reports = nodes.queryNodes(config.listNodes());
            requireNoContradiction(request);
        }
        FailedRequest marker = request.withPhase(QuarantinePhase.DECIDED);
        storeOnMajority(marker);
        return marker;
    }

    /** Of several failed requests in one entry, the last is the one that remains. */
    private FailedRequest selectRequest() {
        List<FailedRequest> requests = reports.entrySet().stream()
                .filter(report -> report.getKey().kind() == NodeId.Kind.MATCHER)
                .flatMap(report -> report.getValue().requests().stream())
                .toList();
        return requests.stream()
                .filter(request -> request.entryIndex() == entryIndex)
                .max(Comparator.comparingLong(FailedRequest::entryTerm)
                        .thenComparingInt(FailedRequest::requestOffset)
                        .thenComparing(request -> request.phase() == QuarantinePhase.DECIDED)
                        .thenComparing(FailedRequest::mayHaveSentReports))
                .orElseThrow(() -> new CommandException(
                        isQuorum(reports.keySet()) ? CommandException.REFUSED : CommandException.UNAVAILABLE,
                        "no request in entry " + entryIndex + " has stopped a reachable matcher"
                                + requests.stream()
                                        .filter(request -> request.phase() != QuarantinePhase.DECIDED)
                                        .map(request -> "; " + request.describeRequest() + " has")
                                        .findFirst()
                                        .orElse("")));
    }

    private void requireNoContradiction(FailedRequest request) {
        if (reports.values().stream()
                .anyMatch(report -> report.listMarkers().stream().anyMatch(request::isSameRequest))) {
            return;
        }
        Optional<String> contradiction = config.listNodes().stream()
                .filter(reports::containsKey)
                .flatMap(node -> findContradiction(node, request).stream())
                .findFirst();
        if (contradiction.isPresent()) {
            List<NodeId> promisers = listReachableReplicas().stream()
                    .filter(node -> hasPhase(node, request, QuarantinePhase.PROPOSED))
                    .toList();
            nodes.storeRequest(promisers, request.withPhase(QuarantinePhase.RETRYING));
            throw new CommandException(
                    CommandException.REFUSED,
                    "refusing " + request.describeRequest() + " could contradict what brokers have received: "
                            + contradiction.get() + ". Install a corrected build");
        }
    }

    private Optional<String> findContradiction(NodeId node, FailedRequest request) {
        QuarantineReport report = Objects.requireNonNull(reports.get(node));
        if (node.isReplica() && report.appliedIndex() >= entryIndex) {
            return Optional.of(node + " has applied that entry");
        }
        return report.receivedExecId() > request.precedingExecId()
                ? Optional.of(node + " has got the report with ExecID " + report.receivedExecId()
                        + ", and that request's begin at " + (request.precedingExecId() + 1))
                : Optional.empty();
    }

    /** Either every matcher or every gateway must show that no result of the request has left. */
    private void requireEvidence(FailedRequest request) {
        List<NodeId> matchers = config.listNodes(NodeId.Kind.MATCHER).stream()
                .filter(node -> !config.isRetiredMatcher(node))
                .toList();
        List<NodeId> otherMatchers = matchers.stream()
                .filter(node -> !hasPhase(node, request, QuarantinePhase.FAILED)
                        && !hasPhase(node, request, QuarantinePhase.PROPOSED))
                .toList();
        List<NodeId> silentGateways = config.listNodes(NodeId.Kind.GATEWAY).stream()
                .filter(node -> !reports.containsKey(node)
                        || reports.get(node).receivedExecId() == QuarantineReport.UNKNOWN_EXEC_ID
                        || reports.get(node).appliedIndex() >= entryIndex)
                .toList();
        if (!isQuorum(
                matchers.stream().filter(node -> !otherMatchers.contains(node)).toList())) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "entry " + entryIndex + " has not stopped a majority of the matchers: " + formatNodes(otherMatchers)
                            + " cannot confirm it");
        }
        if (request.mayHaveSentReports() && silentGateways.stream().anyMatch(reports::containsKey)) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "brokers may have received reports of " + request.describeRequest()
                            + ": a matcher has failed only in a replay or after some reports, and the present process of "
                            + formatNodes(silentGateways)
                            + " cannot rule it out. Install a corrected build, or the previous one");
        }
        if (!silentGateways.isEmpty() && (request.mayHaveSentReports() || !otherMatchers.isEmpty())) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    formatNodes(silentGateways) + " cannot tell what brokers have received, and "
                            + (request.mayHaveSentReports() ? "a matcher" : formatNodes(otherMatchers))
                            + " may have sent reports of the request. Start or reconnect those nodes, or install a corrected build");
        }
    }

    private void storeOnMajority(FailedRequest request) {
        Set<NodeId> storers = nodes.storeRequest(listReachableReplicas(), request);
        if (!isQuorum(storers)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "no majority of the matchers has stored the phase " + request.phase() + "; repeat the command");
        }
    }

    private boolean hasPhase(NodeId node, FailedRequest request, QuarantinePhase phase) {
        return Optional.ofNullable(reports.get(node))
                .flatMap(QuarantineReport::findFailure)
                .filter(failure -> failure.isSameRequest(request) && failure.phase() == phase)
                .isPresent();
    }

    private List<NodeId> listReachableReplicas() {
        return config.listNodes().stream()
                .filter(node -> node.isReplica() && reports.containsKey(node))
                .toList();
    }

    private boolean isQuorum(Collection<NodeId> members) {
        return config.getMembership().isQuorum(Membership.toSet(members));
    }

    private static String formatNodes(List<NodeId> nodeIds) {
        return nodeIds.stream().map(NodeId::toString).collect(Collectors.joining(", "));
    }
}
