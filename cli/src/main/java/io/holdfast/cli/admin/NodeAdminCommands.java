package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.control.CommandException;
import io.holdfast.control.NodeNames;
import io.holdfast.control.Output.Row;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that act on nodes rather than on the replicated state. */
public final class NodeAdminCommands {
    private NodeAdminCommands() {}

    private static ClusterStatus queryLeaderlessCluster(OperatorClient client) {
        ClusterStatus status = ClusterStatus.waitForElection(client::queryMatchers);
        if (status.findLeader().isPresent()) {
            throw new CommandException(CommandException.REFUSED, "the cluster has a leader; nothing was changed");
        }
        return status;
    }

    private static List<NodeId> listRecoveringMatchers(ClusterStatus status) {
        List<NodeId> matchers = status.nodes().stream()
                .filter(node -> node.state() == NodeState.RECOVERING)
                .map(NodeStatus::node)
                .toList();
        if (matchers.isEmpty()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "no matcher is recovering: " + status.describeProblems());
        }
        return matchers;
    }

    static String checkHost(String option, String host) {
        if (!ClusterFile.isHost(host)) {
            throw new IllegalArgumentException(option + " is '" + host + "'; expected a host name or an IP address");
        }
        return host;
    }

    private static NodeId parseMatcher(ClusterFile file, String name) {
        return NodeNames.parseNode(file.config(), NodeId.Kind.MATCHER, name);
    }

    /** {@code holdfast transfer-leader}. */
    @Command(name = "transfer-leader", description = "Hand leadership to another matcher, and wait until it leads.")
    public static final class TransferLeader extends AdminCommand {
        @Parameters(arity = "0..1", paramLabel = "MATCHER", description = "By default the most current follower.")
        private @Nullable String targetName;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            NodeStatus leader = client.transferLeadership(targetName == null ? null : parseMatcher(file, targetName));
            output.printResult(
                    "The leader is " + leader.node() + ", in term " + leader.term() + ".",
                    new Row().addValue("leader", leader.node().toString()).addValue("term", leader.term()));
        }
    }

    /** {@code holdfast snapshot}. */
    @Command(name = "snapshot", description = "Start a snapshot, after which the log is truncated.")
    public static final class Snapshot extends AdminCommand {
        @Parameters(arity = "0..1", paramLabel = "MATCHER", description = "By default every matcher.")
        private @Nullable String matcherName;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            List<NodeId> matchers = matcherName == null
                    ? file.config().listNodes(NodeId.Kind.MATCHER).stream()
                            .filter(node -> !file.config().isRetiredMatcher(node))
                            .toList()
                    : List.of(parseMatcher(file, matcherName));
            Broadcast broadcast = Broadcast.sendToNodes(client, matchers, Requests.createTakeSnapshot());
            output.printResult("Started a snapshot on " + broadcast.describeNodes() + ".", broadcast.toRow());
            broadcast.checkFailures();
        }
    }

    /** {@code holdfast confirm-disks}. */
    @Command(
            name = "confirm-disks",
            description = "State that no recovering matcher runs on a restored disk, so that a bare majority resumes.")
    public static final class ConfirmDisks extends AdminCommand {
        private static final Duration ELECTION_TIMEOUT = Duration.ofSeconds(5);

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            Broadcast broadcast = Broadcast.sendToNodes(
                    client, listRecoveringMatchers(queryLeaderlessCluster(client)), Requests.createConfirmDisk());
            output.printResult("Confirmed the disks of " + broadcast.describeNodes() + ".", broadcast.toRow());
            broadcast.checkFailures();
            ClusterStatus status = Polling.pollUntil(
                    client::queryMatchers, sample -> sample.findLeader().isPresent(), ELECTION_TIMEOUT);
            // A matcher that only replays its log has no note.
            if (status.findLeader().isEmpty()
                    && status.nodes().stream().anyMatch(node -> node.state() != null && node.note() != null)) {
                throw new CommandException(
                        CommandException.UNAVAILABLE, "there is still no leader: " + status.describeProblems());
            }
        }
    }

    /** {@code holdfast force-recovery}. */
    @Command(
            name = "force-recovery",
            description =
                    "Let a recovering matcher vote although absent disks may hold committed entries that it lacks.")
    public static final class ForceRecovery extends AdminCommand {
        private static final int MAX_ATTEMPT_COUNT = 10;
        private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);
        private static final Duration MINORITY_TIMEOUT = Duration.ofSeconds(5);

        private record Recovery(Broadcast broadcast, String note) {}

        @Parameters(arity = "0..1", paramLabel = "MATCHER", description = "By default every recovering matcher.")
        private @Nullable String matcherName;

        @Option(names = "--accept-data-loss", description = "Confirm that acknowledged orders may be lost.")
        private boolean isLossAccepted;

        @Override
        void runCommand(ClusterFile file, OperatorClient client) {
            NodeId namedMatcher = matcherName == null ? null : parseMatcher(file, matcherName);
            if (!isLossAccepted) {
                throw new IllegalArgumentException("force-recovery can lose acknowledged orders; start the absent "
                        + "matchers instead, or confirm with --accept-data-loss");
            }
            // A leader that was stalled or not yet elected in the first attempt would otherwise make the command fail.
            if (namedMatcher == null
                    && (tryRecoverThroughLeader(file, client)
                            || (client.queryMatchers().findLeader().isPresent()
                                    && tryRecoverThroughLeader(file, client)))) {
                return;
            }
            Recovery recovery = recoverCluster(file, client, namedMatcher, RECOVERY_TIMEOUT);
            output.printResult(
                    "Opened the recovery gate of " + recovery.broadcast.describeNodes() + ": " + recovery.note + ".",
                    recovery.broadcast.toRow().addValue("note", recovery.note));
        }

        /** Forces every recovering matcher of a cluster without a leader, and waits until a leader has recorded the loss. */
        public static void recoverCluster(ClusterFile file, OperatorClient client, Duration timeout) {
            recoverCluster(file, client, null, timeout);
        }

        private static Recovery recoverCluster(
                ClusterFile file, OperatorClient client, @Nullable NodeId namedMatcher, Duration timeout) {
            ClusterStatus status = queryLeaderlessCluster(client);
            List<NodeId> matchers = namedMatcher == null
                    ? listRecoveringMatchers(status)
                    : List.of(requireRecovering(status.getNode(namedMatcher)));
            Membership membership = file.config().getMembership();
            MatcherFencing fencing = new MatcherFencing(client, membership, status);
            fencing.requireReachableQuorum();
            try {
                fencing.fenceAbsentMatchers();
                Broadcast broadcast = forceMatchers(client, matchers, status, createRecoveryTerm(status));
                boolean isMajorityForced = membership.isQuorum(Membership.toSet(broadcast.confirmedNodes()));
                // The first matchers can elect a leader, after which the last one is no longer recovering.
                if (!isMajorityForced) {
                    broadcast.checkFailures();
                }
                return new Recovery(
                        broadcast, waitForRecovery(client, broadcast, isMajorityForced ? timeout : MINORITY_TIMEOUT));
            } catch (CommandException e) {
                throw fencing.getAbsentSet() == 0
                        ? e
                        : appendEffect(
                                e,
                                "The command may have fenced " + Membership.formatSet(fencing.getAbsentSet())
                                        + ": keep those data directories");
            }
        }

        private static NodeId requireRecovering(NodeStatus matcher) {
            if (matcher.state() != NodeState.RECOVERING) {
                throw new CommandException(
                        matcher.state() == null ? CommandException.UNAVAILABLE : CommandException.REFUSED,
                        "the state of " + matcher.node() + " is " + matcher.getStateName()
                                + ", expected recovering; restart it first. Nothing was changed");
            }
            return matcher.node();
        }

        /** The exit code REFUSED would state that nothing was changed. */
        private static CommandException appendEffect(CommandException failure, String effect) {
            return new CommandException(
                    failure.getExitCode() == CommandException.REFUSED
                            ? CommandException.UNAVAILABLE
                            : failure.getExitCode(),
                    failure.getMessage() + ". " + effect);
        }

        /** The time exceeds the terms that only lost disks know, also those of an earlier recovery from the same copy. */
        private static long createRecoveryTerm(ClusterStatus status) {
            return Math.max(
                    TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()),
                    status.getTerm() + 2 * ReplicatedLog.MIN_RECOVERY_TERM_STEP);
        }

        /** Old disks elect a leader by themselves once the gateways that contradicted them are stopped. */
        private boolean tryRecoverThroughLeader(ClusterFile file, OperatorClient client) {
            ClusterStatus status = findLeaderWithoutGateways(client).orElse(null);
            if (status == null) {
                return false;
            }
            ClusterStatus matchers = new ClusterStatus(
                    status.nodes().stream().filter(NodeStatus::isMatcher).toList());
            MatcherFencing fencing = new MatcherFencing(client, file.config().getMembership(), matchers);
            fencing.requireReachableQuorum();
            fencing.findLeaderDisconnectedFrom(fencing.getAbsentSet());
            // Only the leader knows whether it reaches a gateway, so the fence follows its record of the loss.
            Recovery recovery = recordLossThroughLeader(client, status, createRecoveryTerm(status), 1);
            try {
                fencing.fenceAbsentMatchers();
            } catch (CommandException e) {
                throw appendEffect(
                        e, "The loss is recorded, but the absent matchers may not be fenced: repeat the command");
            }
            // The fence closes the links between the matchers.
            ClusterStatus.waitForElection(client::queryMatchers);
            output.printResult(
                    "Recorded the loss through " + recovery.broadcast.describeNodes() + ": " + recovery.note + ".",
                    recovery.broadcast.toRow().addValue("note", recovery.note));
            return true;
        }

        private static Optional<ClusterStatus> findLeaderWithoutGateways(OperatorClient client) {
            return Optional.of(
                            ClusterStatus.waitForElection(() -> client.getStatus(OperatorClient.STOPPED_NODE_TIMEOUT)))
                    .filter(status -> status.findLeader().isPresent()
                            && status.listGateways().stream().allMatch(gateway -> gateway.state() == null));
        }

        /** A leader below {@code minTerm} only moves to that term, and the next attempt records the loss. */
        private static Recovery recordLossThroughLeader(
                OperatorClient client, ClusterStatus status, long minTerm, int attemptCount) {
            NodeStatus leader = status.findLeader().orElseThrow();
            Broadcast broadcast = forceMatchers(client, List.of(leader.node()), status, minTerm);
            // The disks may be a copy from before the `resume` of an earlier recovery. A repeated command changes no
            // note.
            Predicate<NodeStatus> hasNewNote = sample ->
                    sample.hasSuspensionNote() && !findSuspensionNote(sample).equals(findSuspensionNote(leader));
            NodeStatus lastLeader = Polling.pollUntil(
                    client::queryLeader,
                    hasNewNote.or(sample -> sample.term() != leader.term()
                            || !broadcast.failures().isEmpty()),
                    Duration.ofSeconds(10));
            if (lastLeader.term() != leader.term() && (leader.hasSuspensionNote() || !lastLeader.hasSuspensionNote())) {
                // The leader change may have dropped the record.
                Optional<ClusterStatus> nextStatus = findLeaderWithoutGateways(client);
                if (attemptCount == MAX_ATTEMPT_COUNT || nextStatus.isEmpty()) {
                    throw new CommandException(
                            CommandException.UNAVAILABLE,
                            "the leader changed in " + attemptCount
                                    + " attempts to record the loss; repeat the command");
                }
                return recordLossThroughLeader(client, nextStatus.get(), minTerm, attemptCount + 1);
            }
            broadcast.checkFailures();
            // The note of a leader that has kept its term is that of an earlier recovery.
            String note = findSuspensionNote(lastLeader)
                    .filter(_ -> lastLeader.term() >= minTerm || leader.maxVersion() < ClusterVersion.V6)
                    .orElseThrow(
                            () -> new CommandException(
                                    CommandException.REFUSED,
                                    "the cluster has a leader, which has recorded no loss; it does so only while it reaches no gateway"));
            return new Recovery(broadcast, note);
        }

        private static Optional<String> findSuspensionNote(NodeStatus leader) {
            // The suspension is the first note. The others change without a record of a loss.
            return Optional.of(leader)
                    .filter(NodeStatus::hasSuspensionNote)
                    .map(NodeStatus::note)
                    .map(note -> note.replaceFirst("; .*", ""));
        }

        private static Broadcast forceMatchers(
                OperatorClient client, List<NodeId> matchers, ClusterStatus status, long minTerm) {
            int reachedMatcherSet = Membership.toSet(status.listReachableNodes());
            return Broadcast.sendToNodes(
                    client,
                    matchers,
                    Requests.createForceRecovery(
                            reachedMatcherSet, TimeUnit.MILLISECONDS.toNanos(System.currentTimeMillis()), minTerm));
        }

        private static String waitForRecovery(OperatorClient client, Broadcast broadcast, Duration timeout) {
            String prefix = "opened the recovery gate of " + broadcast.describeNodes() + ", but ";
            NodeStatus leader = Polling.pollUntil(
                            () -> client.queryMatchers().findLeader(),
                            sample ->
                                    sample.filter(NodeStatus::hasSuspensionNote).isPresent(),
                            timeout)
                    .orElseThrow(
                            () -> new CommandException(
                                    CommandException.UNAVAILABLE,
                                    prefix
                                            + "there is no leader yet; `holdfast status` says what the matchers wait for, and later the time of the last entry that survived"));
            return findSuspensionNote(leader)
                    .orElseThrow(
                            () -> new CommandException(
                                    prefix
                                            + "the leader has recorded no loss, so trading is NOT suspended and IDs may be issued again"));
        }
    }
}
