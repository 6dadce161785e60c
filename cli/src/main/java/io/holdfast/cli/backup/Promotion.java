package io.holdfast.cli.backup;

import io.holdfast.cli.admin.NodeAdminCommands;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.VenueSettings;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.SubscribersFile;
import io.holdfast.config.file.TextFiles;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.AuditSource;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.SessionInfo;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.records.LastReports;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.IoUtil;

/** Makes the spare cluster from a learner's state: a backup, its restore and a forced recovery. See journal/decisions/standby.md. */
final class Promotion {
    static final NodeId RESTORED_MATCHER = NodeId.ofMatcher(0);

    /** Above all that a session can have used in the lost entries, even with the reserved ranges of several takeovers. */
    private static final long SKIPPED_SEQ_NUM_COUNT = 100_000_000;

    private static final int MIN_SKIPPED_LEASE_COUNT = 4;

    /** It lies in the data directory, which may be the only one that the node's user can write, or a mount point. */
    private static final String BACKUP_DIRECTORY_NAME = "promotion-backup";

    private static final long UNLIMITED_BYTES_PER_SECOND = 1L << 40;
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

    /** A learner uses a new file of subscribers after its second poll. */
    private static final Duration SUBSCRIBER_RELOAD_TIME = Duration.ofMillis(2500);

    /** Bounds the load of the state, and its download by the other matchers. */
    private static final Duration STATE_TIMEOUT = Duration.ofHours(1);

    private final ClusterFile standby;
    private final OperatorClient client;
    private final SpareNodes nodes;
    private final Path dataDirectory;
    private final Membership membership;

    /** The matchers that hold no data but this promotion's. */
    private final Set<NodeId> ownedMatchers = new LinkedHashSet<>();

    /** {@code client} is that of the standby, and {@code dataDirectory} that of {@link #RESTORED_MATCHER}. */
    Promotion(ClusterFile standby, OperatorClient client, SpareNodes nodes, Path dataDirectory) {
        this.standby = standby;
        this.client = client;
        this.nodes = nodes;
        this.dataDirectory = dataDirectory;
        membership = new Membership(standby.config().matchers().size());
    }

    /** A gateway would serve brokers before their numbers are raised, or from the copy of a drill. */
    void requireNoGateway() {
        findRunningGateway().ifPresent(node -> {
            throw new CommandException(CommandException.REFUSED, "the spare " + node + " is running; stop it first");
        });
    }

    Optional<NodeId> findRunningGateway() {
        return client.getStatus(OperatorClient.STATUS_TIMEOUT).listReachableNodes().stream()
                .filter(node -> node.kind() == NodeId.Kind.GATEWAY)
                .findFirst();
    }

    /** Restores a backup of {@code learner}, and returns the index of its last log entry. */
    long copyState(ClusterConfig venue, OperatorClient venueClient, NodeId learner, boolean isClusterLost) {
        for (NodeStatus matcher : client.queryMatchers().nodes()) {
            if (matcher.state() != null && !isEmpty(matcher)) {
                throw createNotEmptyError(matcher);
            }
        }
        Path backupDirectory = dataDirectory.resolve(BACKUP_DIRECTORY_NAME);
        try (FileDisk disk = new FileDisk(dataDirectory)) {
            IoUtil.delete(backupDirectory.toFile(), /* ignoreFailures= */ false);
            BackupDirectory.requireEmpty(disk, dataDirectory);
            try {
                BackupManifest manifest = BackupCommands.takeBackup(
                        venue,
                        venueClient,
                        learner,
                        backupDirectory,
                        UNLIMITED_BYTES_PER_SECOND,
                        selectAcceptedLoss(isClusterLost));
                ownedMatchers.add(RESTORED_MATCHER);
                BackupCommands.restoreBackup(
                        backupDirectory, manifest, standby.config(), RESTORED_MATCHER, disk, dataDirectory);
                return manifest.logIndex();
            } finally {
                IoUtil.delete(backupDirectory.toFile(), /* ignoreFailures= */ true);
            }
        }
    }

    /** A spare matcher that must stop on a lost report would do so at some time after the promotion. */
    private AcceptedLoss selectAcceptedLoss(boolean isClusterLost) {
        if (!isClusterLost) {
            return AcceptedLoss.NONE;
        }
        return standby.config().matcherSettings().storage().stopsOnLostReport()
                ? AcceptedLoss.ARCHIVE
                : AcceptedLoss.ARCHIVE_AND_REPORTS;
    }

    /** Starts the matchers, and returns once a majority runs and the restored one has loaded its state. */
    void startMatchers() {
        startNodes(standby.config().listNodes(NodeId.Kind.MATCHER));
        ClusterStatus status = Polling.pollUntil(
                client::queryMatchers,
                sample -> sample.listReachableNodes().size() == membership.memberCount(),
                START_TIMEOUT);
        if (membership.isQuorum(Membership.toSet(status.listReachableNodes()))) {
            status = Polling.pollUntil(
                    client::queryMatchers,
                    sample -> {
                        NodeStatus restored = sample.getNode(RESTORED_MATCHER);
                        return restored.state() == null || restored.appliedIndex() > 0;
                    },
                    STATE_TIMEOUT);
        }
        if (status.getNode(RESTORED_MATCHER).appliedIndex() == 0
                || !membership.isQuorum(Membership.toSet(status.listReachableNodes()))) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "the spare matchers have not started: " + status.describeProblems());
        }
    }

    /** Another matcher's state could win the election. It may be that of a drill, or the last copy of a promoted venue. */
    void requireEmptyMatchers() {
        for (NodeStatus matcher : client.queryMatchers().nodes()) {
            if (isEmpty(matcher)) {
                ownedMatchers.add(matcher.node());
            } else if (matcher.state() != null && !matcher.node().equals(RESTORED_MATCHER)) {
                throw createNotEmptyError(matcher);
            }
        }
    }

    /** The hosts of the running nodes have their own copies of cluster.toml. {@code advice} ends the error's text. */
    void requireVenueSettings(ClusterConfig venue, String advice) {
        VenueSettings expected = VenueSettings.fromConfig(venue);
        List<String> differences = client.getStatus(OperatorClient.STATUS_TIMEOUT).nodes().stream()
                // Neither an unreachable node nor one of release 0.4.0 answers the query.
                .filter(status -> status.maxVersion() >= ClusterVersion.V6)
                .flatMap(status -> querySettings(status.node()).listDifferences(expected).stream()
                        .map(difference -> "on " + status.node() + ", " + difference))
                .toList();
        if (!differences.isEmpty()) {
            throw new CommandException("a spare node runs with other settings than the venue: "
                    + String.join("; ", differences) + ". Copy " + standby.path() + " to its host, " + advice);
        }
    }

    private VenueSettings querySettings(NodeId node) {
        DirectBuffer reply = client.readBytes(node, Requests.createQuerySettings());
        byte[] bytes = new byte[reply.capacity()];
        reply.getBytes(0, bytes);
        return VenueSettings.decodeBytes(bytes);
    }

    /** A matcher that started during a drill would keep the drill's state. */
    void requireReachableMatchers() {
        if (ownedMatchers.size() < membership.memberCount()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "not every spare matcher has started: "
                            + client.queryMatchers().describeProblems());
        }
    }

    /** It precedes {@link #recordLoss}, whose cancel-on-disconnect adds reports. */
    void writeLastReports(Path file) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        LastReports.writeRows(
                new AuditSource(client, client.queryNode(RESTORED_MATCHER)),
                new PrintStream(bytes, true, StandardCharsets.UTF_8));
        TextFiles.writeText(file, bytes.toString(StandardCharsets.UTF_8), TextFiles.Access.OWNER);
    }

    /** Returns the note of the leader, which has suspended trading and raised the IDs. */
    String recordLoss() {
        if (ClusterStatus.waitForElection(client::queryMatchers).findLeader().isEmpty()) {
            NodeAdminCommands.ForceRecovery.recoverCluster(standby, client, STATE_TIMEOUT);
        }
        NodeStatus leader = Polling.pollUntil(client::queryLeader, NodeStatus::hasSuspensionNote, START_TIMEOUT);
        if (!leader.hasSuspensionNote()) {
            throw new CommandException("the spare cluster's leader " + leader.node() + " has recorded no loss");
        }
        return Objects.requireNonNull(leader.note());
    }

    /** Returns what {@link #recordLoss} has returned, unless an operator has resumed trading since. */
    String queryNote() {
        NodeStatus leader = client.queryLeader();
        return leader.hasSuspensionNote() ? Objects.requireNonNull(leader.note()) : "trading has been resumed";
    }

    int countSessions() {
        return client.listSessions().size();
    }

    /** A broker that logs on without 141=Y must not get a number that a lost message had. Returns the number of sessions. */
    int raiseSequenceNumbers() {
        List<SessionInfo> sessions = client.listSessions();
        long skippedCount = Math.max(
                SKIPPED_SEQ_NUM_COUNT,
                MIN_SKIPPED_LEASE_COUNT * standby.config().matcherSettings().sequenceLease());
        client.commitCommands(sessions.stream()
                        .map(session -> Requests.encodeSetSequenceNumbers(
                                session.sessionId(),
                                session.nextInboundSeqNum(),
                                session.nextOutboundSeqNum() + skippedCount))
                        .toList())
                .forEach(outcome -> OperatorClient.checkOutcome(outcome, "raising a session's MsgSeqNum"));
        return sessions.size();
    }

    /** Returns once every gateway that the venue has not retired accepts Logons. */
    void startGateways(ClusterConfig venue) {
        List<NodeId> gateways = venue.listNodes(NodeId.Kind.GATEWAY);
        startNodes(gateways);
        List<NodeId> learners = standby.config().listNodes(NodeId.Kind.LEARNER);
        startNodes(learners);
        learners.forEach(this::sendSubscribers);
        Polling.sleepFor(learners.isEmpty() ? Duration.ZERO : SUBSCRIBER_RELOAD_TIME);
        Predicate<ClusterStatus> isReady =
                sample -> gateways.stream().map(sample::getNode).allMatch(NodeStatus::acceptsLogons);
        ClusterStatus status =
                Polling.pollUntil(() -> client.getStatus(OperatorClient.STATUS_TIMEOUT), isReady, START_TIMEOUT);
        if (!isReady.test(status)) {
            throw new CommandException(
                    CommandException.UNAVAILABLE,
                    "the standby is promoted, but not every gateway serves: " + status.describeProblems());
        }
    }

    /** The learner's host has subscribers.csv as it was when the standby was deployed. */
    private void sendSubscribers(NodeId learner) {
        try {
            String text = SubscribersFile.readText(standby.getSubscribersPath());
            Polling.waitUntil(() -> client.queryNode(learner).state() != null, START_TIMEOUT);
            client.sendCommand(learner, Requests.createReplaceSubscribers(text), "replacing the subscribers");
        } catch (CommandException | ConfigException e) {
            System.err.println("holdfast: " + learner + " may have outdated subscribers, so copy "
                    + standby.getSubscribersPath() + " to its host: " + e.getMessage());
        }
    }

    /** A drill must prove every spare matcher, although a majority would do. */
    void requireServingMatchers() {
        ClusterStatus status = Polling.pollUntil(
                client::queryMatchers,
                sample -> sample.isEveryNodeServing()
                        || sample.listReachableNodes().size() < membership.memberCount(),
                STATE_TIMEOUT);
        if (!status.isEveryNodeServing()) {
            throw new CommandException(
                    CommandException.UNAVAILABLE, "not every spare matcher serves: " + status.describeProblems());
        }
    }

    void wipeMatchers() {
        if (!ownedMatchers.isEmpty()) {
            client.queryMatchers().nodes().stream()
                    .filter(Promotion::isEmpty)
                    .forEach(matcher -> ownedMatchers.add(matcher.node()));
            ownedMatchers.forEach(nodes::wipeNode);
        }
    }

    private static CommandException createNotEmptyError(NodeStatus matcher) {
        return new CommandException(
                CommandException.REFUSED,
                "the data directory of the spare " + matcher.node()
                        + " is formatted or has data; expected an empty one");
    }

    private static boolean isEmpty(NodeStatus matcher) {
        return matcher.state() == NodeState.RECOVERING && matcher.durableIndex() == 0;
    }

    /** One dead spare host must not keep the others from serving. */
    private void startNodes(List<NodeId> nodeIds) {
        nodeIds.parallelStream().forEach(node -> {
            try {
                nodes.startNode(node);
            } catch (CommandException e) {
                System.err.println("holdfast: " + node + " has not started: " + e.getMessage());
            }
        });
    }
}
