package io.holdfast.testbed.chaos;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.ClusterStatus;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.local.Signal;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Injects, prints and marks each fault. After an episode it checks what the brokers' record cannot show: that no node
 * exited by itself, that all recover unaided, and that no session was lost unless a gateway failed.
 */
final class FaultInjector {
    private static final Duration SETTLE_TIME = Duration.ofMillis(500);
    private static final Duration RECOVERY_TIMEOUT = Duration.ofMinutes(1);

    /** A paused gateway resumes first, but a busy machine delays that signal. */
    private static final Duration RESUME_DELAY = Duration.ofMillis(200);

    private final TemporaryCluster cluster;
    private final OperatorClient client;
    private final ActiveLoad load;
    private final RelayNetwork network;
    private final DiskFaults disks;
    private final FaultFiles machines;
    private final boolean losesGatewayDisks;
    private final boolean closesDays;
    private final Map<NodeId, Outage> outages = new HashMap<>();
    private final long startNs = System.nanoTime();
    private long initialSessionLossCount;
    private boolean hasGatewayFailed;

    FaultInjector(
            TemporaryCluster cluster,
            ActiveLoad load,
            RelayNetwork network,
            DiskFaults disks,
            FaultFiles machines,
            boolean losesGatewayDisks,
            boolean closesDays) {
        this.cluster = cluster;
        this.client = cluster.getNodes().getClient();
        this.load = load;
        this.network = network;
        this.disks = disks;
        this.machines = machines;
        this.losesGatewayDisks = losesGatewayDisks;
        this.closesDays = closesDays;
    }

    TemporaryCluster getCluster() {
        return cluster;
    }

    Duration getElapsedTime() {
        return Duration.ofNanos(System.nanoTime() - startNs);
    }

    NodeId findLeader() {
        return client.findLeader();
    }

    void beginEpisode(String name) {
        initialSessionLossCount = load.getSessionLossCount();
        hasGatewayFailed = false;
        network.routeLinks();
        Polling.sleepFor(SETTLE_TIME);
        printEvent("episode " + name + ", leader " + findLeader());
    }

    /** Waits until every node serves and every session is logged on. */
    void waitUntilRecovered() {
        waitForStatus("recovery", this::isEveryNodeServing);
        cluster.listMatchers().forEach(cluster::waitUntilCaughtUp);
        load.waitUntilSynchronized();
    }

    /** Waits until the cluster commits new entries and every gateway is ready, whatever faults remain. */
    void waitUntilServing() {
        long startIndex = getCommitIndex(cluster.getNodes().getStatus());
        waitForStatus(
                "service by the healthy majority",
                status -> status.canAcceptOrders() && getCommitIndex(status) > startIndex);
    }

    void waitUntilVersionActive(int version) {
        waitForStatus(
                "activation of cluster version " + version,
                status -> status.nodes().stream()
                        .filter(NodeStatus::isMatcher)
                        .allMatch(node -> node.activeVersion() == version));
    }

    void endEpisode() {
        waitUntilRecovered();
        Polling.sleepFor(SETTLE_TIME);
        long lossCount = load.getSessionLossCount() - initialSessionLossCount;
        printEvent("  recovered in term " + client.queryMatchers().getTerm() + ", " + lossCount + " connections lost");
        if (lossCount > 0 && !hasGatewayFailed) {
            throw new CommandException(lossCount + " connections were lost although no gateway failed");
        }
    }

    /** Does not wait for an exit, so that the next fault can follow within an election. */
    void stopNode(NodeId node, Outage outage, Duration duration) {
        ProcessHandle process = cluster.getProcess(node);
        boolean isGateway = node.kind() == NodeId.Kind.GATEWAY;
        hasGatewayFailed |= isGateway && outage != Outage.ISOLATION;
        outages.put(node, outage);
        markFault(
                outage + " " + node,
                isGateway && outage == Outage.SIGSTOP ? duration.plus(RESUME_DELAY) : Duration.ZERO);
        switch (outage) {
            case SIGKILL -> Signal.KILL.sendTo(process);
            case SIGTERM -> Signal.TERM.sendTo(process);
            case SIGSTOP -> Signal.STOP.sendTo(process);
            case ISOLATION -> {
                List<NodeId> nodes = cluster.getNodes().getConfig().listNodes();
                network.blockTraffic(List.of(node), nodes);
                network.blockTraffic(nodes, List.of(node));
            }
        }
    }

    /** Resumes or restarts {@code node}. Only a restart can find another {@code disk}. */
    void restoreNode(NodeId node, DiskFaults.Kind disk, long seed) {
        Outage outage = Objects.requireNonNull(outages.remove(node));
        if (outage == Outage.SIGSTOP) {
            cluster.getNodes().resumeNode(node);
            printEvent("  SIGCONT " + node);
        } else if (outage.endsProcess()) {
            cluster.getNodes().stopNode(node);
            boolean mayLoseDisk = node.kind() != NodeId.Kind.GATEWAY || losesGatewayDisks;
            String description =
                    disks.applyFault(node, mayLoseDisk ? disk : DiskFaults.Kind.CURRENT, new SplittableRandom(seed));
            printEvent("  start " + node + " on " + description);
            cluster.startNode(node);
        }
    }

    /** Waits until {@code node} has stopped itself, and checks that its log has a match of {@code expectedReason}. */
    void waitUntilStopped(NodeId node, Pattern expectedReason) {
        if (!Polling.waitUntil(() -> cluster.getNodes().findProcess(node).isEmpty(), RECOVERY_TIMEOUT)) {
            throw new CommandException(node + " is still running; expected a stop with '" + expectedReason + "'");
        }
        if (!expectedReason.matcher(cluster.readLog(node)).find()) {
            throw new CommandException(node + " has stopped, but its log lacks '" + expectedReason + "'");
        }
        printEvent("  " + node + " has stopped itself");
    }

    /** Restarts {@code node} on its disk, whether or not it has stopped itself. */
    void restartNode(NodeId node) {
        hasGatewayFailed |= node.kind() == NodeId.Kind.GATEWAY;
        markFault("restart " + node, Duration.ZERO);
        cluster.getNodes().stopNode(node);
        cluster.startNode(node);
    }

    void setDeviceState(NodeId node, MachineFaults.DeviceState state) {
        markFault("disk of " + node + ": " + state, Duration.ZERO);
        machines.updateFaults(node, faults -> faults.withDeviceState(state));
    }

    void setClockOffset(NodeId node, Duration offset) {
        markFault("clock of " + node + ": off by " + offset.toHours() + " h", Duration.ZERO);
        machines.updateFaults(node, faults -> faults.withClockOffset(offset));
    }

    int getMaxClusterVersion(NodeId node) {
        return machines.readFaults(node).maxClusterVersion();
    }

    void restartWithRelease(NodeId node, int maxClusterVersion) {
        printEvent("  release of " + node + ": cluster versions through " + maxClusterVersion);
        machines.updateFaults(node, faults -> faults.withMaxClusterVersion(maxClusterVersion));
        restartNode(node);
    }

    void corruptLinks(NodeId node, RandomGenerator random) {
        markFault("flip a bit on each link of " + node, Duration.ZERO);
        network.corruptLinks(node, random);
    }

    void blockTraffic(List<NodeId> senders, List<NodeId> receivers) {
        markFault("block " + senders + " to " + receivers, Duration.ZERO);
        network.blockTraffic(senders, receivers);
    }

    void healNetwork(boolean resetsConnections) {
        if (network.hasBlockedTraffic()) {
            printEvent("  heal the network, " + (resetsConnections ? "dropping" : "delivering") + " the delayed bytes");
            network.healNetwork(resetsConnections);
        }
    }

    /** Another election can defeat the transfer, which costs time but is no error. */
    void transferLeadership(NodeId target) {
        markFault("transfer leadership to " + target, Duration.ZERO);
        try {
            client.transferLeadership(target);
        } catch (CommandException e) {
            printEvent("  " + e.getMessage());
        }
    }

    void closeDayIfAllowed() {
        if (closesDays) {
            markFault("close of the day", Duration.ZERO);
            client.commitCommand(Requests.encodeCloseDay(), "the close of the day");
        }
    }

    void takeSnapshots() {
        markFault("snapshot on every matcher", Duration.ZERO);
        cluster.listMatchers()
                .forEach(matcher -> client.sendCommand(matcher, Requests.createTakeSnapshot(), "the snapshot"));
    }

    private void waitForStatus(String description, Predicate<ClusterStatus> condition) {
        ClusterStatus status = Polling.pollUntil(cluster.getNodes()::getStatus, condition, RECOVERY_TIMEOUT);
        if (!condition.test(status)) {
            throw new CommandException("no " + description + " within " + RECOVERY_TIMEOUT.toSeconds() + " s: "
                    + (status.findLeader().isEmpty() ? "there is no leader, " : "") + status.describeProblems());
        }
    }

    private static long getCommitIndex(ClusterStatus status) {
        return status.nodes().stream().mapToLong(NodeStatus::commitIndex).max().orElse(0);
    }

    /** Throws if a node has exited. */
    private boolean isEveryNodeServing(ClusterStatus status) {
        cluster.getNodes().getConfig().listNodes().forEach(cluster::getProcess);
        return status.isEveryNodeServing();
    }

    private void markFault(String description, Duration gatewayOutage) {
        printEvent("  " + description);
        load.getRun().markFault(description, gatewayOutage);
    }

    private void printEvent(String text) {
        System.out.printf(Locale.ROOT, "%8.3f s  %s%n", getElapsedTime().toMillis() / 1e3, text);
    }
}
