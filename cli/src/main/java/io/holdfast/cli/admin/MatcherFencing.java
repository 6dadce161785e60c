package io.holdfast.cli.admin;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.Requests.NodeRequest;
import io.holdfast.platform.Generations;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/** Raises the {@link Generations} of the reachable nodes, so that data directories which an operator gives up never count again. */
final class MatcherFencing {
    private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(5);

    /** A matcher's status repeats what its log said up to 5 ms earlier. */
    private static final Duration MAX_STATUS_AGE = Duration.ofMillis(50);

    private final OperatorClient client;
    private final Membership membership;
    private final List<NodeId> reachableNodes;

    MatcherFencing(OperatorClient client, Membership membership, ClusterStatus status) {
        this.client = client;
        this.membership = membership;
        reachableNodes = status.listReachableNodes();
    }

    /** Returns the generation of {@code matcher} if it is reachable and is the latest replacement. */
    OptionalLong findRunningGeneration(NodeId matcher) {
        long generation =
                reachableNodes.contains(matcher) ? queryGenerations(matcher).getGeneration(matcher.index()) : 0;
        return generation > 0
                        && generation == queryHighestValue(generations -> generations.getGeneration(matcher.index()))
                ? OptionalLong.of(generation)
                : OptionalLong.empty();
    }

    /** The time makes the generations of concurrent commands differ, and exceed those that only lost disks knew. */
    long createGeneration() {
        return Generations.roundToReplacement(Math.max(
                queryHighestValue(Generations::findHighestValue) + 1,
                ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now())));
    }

    /** Returns once no quorum can include an earlier generation of the unreachable {@code matcher}, even beside a stale disk. */
    void fenceMatcher(NodeId matcher, long generation, NodeId leader) {
        if (!isFenceDurable(reachableNodes)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "a bare majority can fence " + matcher
                            + " only together with a gateway; start one. Nothing was changed");
        }
        NodeRequest request =
                Requests.createRaiseGenerations(matcher.index(), Generations.ofMatcher(matcher.index(), generation));
        // A gateway refuses matchers that know less than it does, so one of them is first.
        client.sendCommand(leader, request, "fencing " + matcher);
        // The matchers' confirmations are last: a disk that is restored after them meets a gateway that knows better.
        Broadcast broadcast = Broadcast.sendToNodes(
                client,
                Stream.concat(streamNodes(NodeId.Kind.GATEWAY), streamNodes(NodeId.Kind.MATCHER))
                        .toList(),
                request);
        if (!isFenceDurable(broadcast.confirmedNodes())) {
            broadcast.checkFailures();
        }
        if (queryGenerations(broadcast.confirmedNodes().getLast()).getGeneration(matcher.index()) != generation) {
            throw new CommandException(
                    CommandException.REFUSED,
                    "another command has replaced " + matcher + " at the same time; use its cluster.toml");
        }
    }

    /** A matcher that only this command cannot reach may be one that the leader needs for its majority. */
    NodeId findLeaderWithout(int matcherSet) {
        return waitForLeader(
                leader -> membership.isQuorum(leader.healthyMatcherSet() & ~matcherSet),
                "has no healthy majority without " + Membership.formatSet(matcherSet));
    }

    /**
     * Fences the unreachable {@code matchers} with {@code generation}, and then marks them as retired with the next one. In between, a quorum
     * of the others stores all that is committed, which is the condition of {@link Generations#isRetirement}.
     */
    void retireMatchers(List<NodeId> matchers, long generation) {
        int matcherSet = Membership.toSet(matchers);
        findLeaderWithout(matcherSet);
        // With an outdated cluster.toml, this command would not reach a replacement.
        NodeId leader = findLeaderDisconnectedFrom(matcherSet);
        matchers.forEach(matcher -> fenceMatcher(matcher, generation, leader));
        Polling.sleepFor(MAX_STATUS_AGE);
        if (!Polling.waitUntil(this::waitUntilQuorumHasCommits, CATCH_UP_TIMEOUT)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "fenced " + Membership.formatSet(matcherSet)
                            + ", but no majority has caught up; repeat the command");
        }
        matchers.forEach(matcher -> fenceMatcher(matcher, generation + 1, leader));
    }

    /** Returns the member set of the matchers that {@link #fenceAbsentMatchers} fences. */
    int getAbsentSet() {
        return membership.getComplement(Membership.toSet(reachableNodes));
    }

    /** A forced minority would fence nobody, and would suspend a healthy venue once it reaches that again. */
    void requireReachableQuorum() {
        if (!membership.isQuorum(Membership.toSet(reachableNodes))) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "no majority is reachable: start " + Membership.formatSet(getAbsentSet())
                            + ", on empty data directories if the disks are lost. Nothing was changed");
        }
    }

    /** Throws if the leader still replicates to one of {@code matcherSet}, and returns the leader otherwise. */
    NodeId findLeaderDisconnectedFrom(int matcherSet) {
        return waitForLeader(
                sample -> (sample.healthyMatcherSet() & matcherSet) == 0,
                "still replicates to one of " + Membership.formatSet(matcherSet));
    }

    /** Fences the data directory of every unreachable matcher. */
    void fenceAbsentMatchers() {
        long generation = createGeneration();
        // Each survivor is marked before any hears of the recovery, which it would pass on to the others.
        Broadcast marks = storeOnQuorum(
                streamNodes(NodeId.Kind.MATCHER).toList(), Generations.INITIAL.raiseSurvivedRecovery(generation));
        // A matcher whose disk hangs has the mark only in memory, which keeps it a survivor while it runs.
        if (streamNodes(NodeId.Kind.MATCHER)
                .anyMatch(matcher -> queryGenerations(matcher).survivedRecovery() < generation)) {
            marks.checkFailures();
        }
        storeOnQuorum(marks.confirmedNodes(), Generations.INITIAL.withRecovery(generation));
    }

    private Broadcast storeOnQuorum(List<NodeId> matchers, Generations generations) {
        Broadcast broadcast = Broadcast.sendToNodes(client, matchers, Requests.createRaiseGenerations(0, generations));
        if (!membership.isQuorum(Membership.toSet(broadcast.confirmedNodes()))) {
            broadcast.checkFailures();
        }
        return broadcast;
    }

    private NodeId waitForLeader(Predicate<NodeStatus> condition, String failure) {
        NodeStatus leader = Polling.pollUntil(client::queryLeader, condition, CATCH_UP_TIMEOUT);
        if (!condition.test(leader)) {
            throw new CommandException(
                    CommandException.REFUSED,
                    leader.node() + " " + failure + "; see 'holdfast status'. Nothing was changed");
        }
        return leader.node();
    }

    private boolean waitUntilQuorumHasCommits() {
        NodeStatus leader = client.queryLeader();
        return Polling.waitUntil(() -> hasQuorumCommits(leader), Duration.ofSeconds(1));
    }

    /** A quorum that is still in the term of {@code leader} also proves that no later leader has committed more. */
    private boolean hasQuorumCommits(NodeStatus leader) {
        return membership.isQuorum(Membership.toSet(streamNodes(NodeId.Kind.MATCHER)
                .map(client::queryNode)
                .filter(matcher -> matcher.isServing()
                        && matcher.term() == leader.term()
                        && Math.min(matcher.commitIndex(), matcher.durableIndex()) >= leader.commitIndex())
                .map(NodeStatus::node)
                .toList()));
    }

    private boolean isFenceDurable(List<NodeId> holders) {
        boolean hasGateway = holders.stream().anyMatch(node -> node.kind() == NodeId.Kind.GATEWAY);
        return membership.isQuorumWithout(
                Membership.toSet(holders), hasGateway ? 0 : membership.getToleratedStaleDiskCount());
    }

    private long queryHighestValue(ToLongFunction<Generations> selectValue) {
        return streamNodes(NodeId.Kind.MATCHER)
                .map(this::queryGenerations)
                .mapToLong(selectValue)
                .max()
                .orElse(0);
    }

    private Generations queryGenerations(NodeId node) {
        return Generations.decodeBytes(client.readBytes(node, Requests.createQueryGenerations()), 0);
    }

    private Stream<NodeId> streamNodes(NodeId.Kind kind) {
        return reachableNodes.stream().filter(node -> node.kind() == kind);
    }
}
