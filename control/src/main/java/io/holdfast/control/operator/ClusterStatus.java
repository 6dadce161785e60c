package io.holdfast.control.operator;

import io.holdfast.control.Polling;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** The answers of several nodes to one round of status queries. */
public record ClusterStatus(List<NodeStatus> nodes) {
    private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

    /** Returns the first status of {@code source} that is not taken during a leader change, or the last before a timeout. */
    public static ClusterStatus waitForElection(Supplier<ClusterStatus> source) {
        return Polling.pollUntil(source, status -> !status.isElecting(), ELECTION_TIMEOUT);
    }

    /** Returns the leader of the highest term. A deposed leader that has not noticed yet has a lower one. */
    public Optional<NodeStatus> findLeader() {
        return nodes.stream()
                .filter(node -> node.state() == NodeState.LEADER)
                .max(Comparator.comparingLong(NodeStatus::term));
    }

    /** Returns the leader's term, or without a leader the highest that any node knows. */
    public long getTerm() {
        return findLeader()
                .map(NodeStatus::term)
                .orElseGet(
                        () -> nodes.stream().mapToLong(NodeStatus::term).max().orElse(0));
    }

    public List<NodeId> listReachableNodes() {
        return nodes.stream()
                .filter(node -> node.state() != null)
                .map(NodeStatus::node)
                .toList();
    }

    /** Returns the replicas whose engine a request has stopped. */
    public List<NodeId> listStoppedNodes() {
        return nodes.stream()
                .filter(NodeStatus::hasFailedRequestNote)
                .map(NodeStatus::node)
                .toList();
    }

    public NodeStatus getNode(NodeId id) {
        return nodes.stream().filter(node -> node.node().equals(id)).findFirst().orElseThrow();
    }

    public List<NodeStatus> listGateways() {
        return nodes.stream().filter(NodeStatus::isGateway).toList();
    }

    /** Returns whether there is a leader and every gateway follows it. */
    public boolean canAcceptOrders() {
        return findLeader().isPresent() && listGateways().stream().allMatch(NodeStatus::isServing);
    }

    public boolean isShedding() {
        return nodes.stream().anyMatch(NodeStatus::isShedding);
    }

    /** Returns the reachable matchers: followers, so that a read spares the leader, and recovering ones last. */
    public List<NodeStatus> listMatchersForReading() {
        return nodes.stream()
                .filter(node -> node.state() != null)
                .sorted(Comparator.comparing((NodeStatus node) -> node.state() == NodeState.RECOVERING)
                        .thenComparing(node -> node.state() == NodeState.LEADER)
                        .thenComparingLong(node -> -node.appliedIndex()))
                .toList();
    }

    /** Returns whether, beyond {@link #canAcceptOrders}, every matcher has caught up. */
    public boolean isEveryNodeServing() {
        return findLeader().isPresent() && nodes.stream().allMatch(NodeStatus::isServing);
    }

    private boolean isElecting() {
        long voterCount = nodes.stream()
                .filter(node -> node.state() == NodeState.FOLLOWER || node.state() == NodeState.CANDIDATE)
                .count();
        return findLeader().isEmpty()
                && voterCount
                        >= Membership.getQuorumSize((int)
                                nodes.stream().filter(NodeStatus::isMatcher).count());
    }

    /** Lists the nodes that do not serve, for an error message. */
    public String describeProblems() {
        return nodes.stream()
                .filter(node -> !node.isServing())
                .map(node -> node.node() + " is " + node.getStateName()
                        + (node.note() == null ? "" : " (" + node.note() + ")"))
                .collect(Collectors.joining(", "));
    }
}
