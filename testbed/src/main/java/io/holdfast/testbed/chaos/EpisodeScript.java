package io.holdfast.testbed.chaos;

import io.holdfast.control.Polling;
import io.holdfast.node.fault.MachineFaults.DeviceState;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.regex.Pattern;

/**
 * Draws and runs one episode. Nodes are drawn by role, because timing decides who leads. Disks are lost only where the
 * lost and the absent matchers together are a minority, which is the limit of the guarantees.
 */
final class EpisodeScript {
    /** An old release finds the later cluster version in a log entry, in a matcher's status or in its own snapshot. */
    static final Pattern OLD_RELEASE_STOP_REASON =
            Pattern.compile("upgrade this|the cluster state in .* has format version");

    private static final int MAX_ELECTION_DELAY_MS = 25;
    private static final int MAX_SNAPSHOT_DELAY_MS = 200;
    private static final int MAX_SHORT_OUTAGE_MS = 400;
    private static final int MAX_OUTAGE_MS = 3000;

    /** Exceeds the 2 s after which requests get a notice, and the 5 s after which a broker leaves a silent gateway. */
    private static final int MAX_LONG_OUTAGE_MS = 8000;

    /** A process ends three times in five, because each kind of disk fault needs that. */
    private static final List<Outage> OUTAGES =
            List.of(Outage.SIGKILL, Outage.SIGKILL, Outage.SIGTERM, Outage.SIGSTOP, Outage.ISOLATION);

    private static final List<DiskFaults.Kind> MINORITY_DISKS =
            List.copyOf(EnumSet.complementOf(EnumSet.of(DiskFaults.Kind.CORRUPT_REPORT)));
    private static final int MAX_CLOCK_OFFSET_HOURS = 240;
    private static final int CORRUPT_FRAME_ROUND_COUNT = 5;
    private static final Duration SNAPSHOT_TIME = Duration.ofSeconds(2);

    private final FaultInjector injector;
    private final RandomGenerator random;
    private final NodeId leader;
    private final List<NodeId> followers;
    private final List<NodeId> gateways;
    private final int minorityCount;

    EpisodeScript(FaultInjector injector, RandomGenerator random) {
        this.injector = injector;
        this.random = random;
        leader = injector.findLeader();
        followers = new ArrayList<>(injector.getCluster().listMatchers());
        followers.remove(leader);
        Collections.shuffle(followers, random);
        gateways = new ArrayList<>(injector.getCluster().listGateways());
        Collections.shuffle(gateways, random);
        minorityCount = followers.size() / 2;
    }

    void failLeader() {
        failTogether(List.of(leader), MAX_OUTAGE_MS);
    }

    void failFollowers() {
        failTogether(followers.subList(0, 1 + random.nextInt(minorityCount)), MAX_OUTAGE_MS);
    }

    void failGateway() {
        failTogether(List.of(gateways.getFirst()), MAX_LONG_OUTAGE_MS);
    }

    /** The snapshots catch the sweep of a close, or of the load's mass cancels. */
    void failLearner() {
        injector.closeDayIfAllowed();
        injector.takeSnapshots();
        NodeId learner = drawItem(injector.getCluster().listLearners());
        Duration duration = drawDuration(MAX_OUTAGE_MS);
        injector.stopNode(learner, drawItem(List.of(Outage.SIGKILL, Outage.SIGTERM, Outage.SIGSTOP)), duration);
        Polling.sleepFor(duration);
        injector.restoreNode(
                learner, drawItem(List.of(DiskFaults.Kind.CURRENT, DiskFaults.Kind.EMPTY)), random.nextLong());
    }

    void transferLeadership() {
        injector.transferLeadership(followers.getFirst());
    }

    void failDuringElection() {
        failDuringElection(followers.getFirst(), minorityCount > 1, MAX_OUTAGE_MS);
    }

    void failGatewayDuringElection() {
        failDuringElection(gateways.getFirst(), true, MAX_LONG_OUTAGE_MS);
    }

    /** A gateway may fail too while it holds requests that it cannot commit. */
    void loseMajority() {
        List<NodeId> matchers = new ArrayList<>(followers);
        matchers.add(random.nextInt(matchers.size()), leader);
        List<NodeId> nodes = matchers.subList(0, random.nextInt(minorityCount + 1, matchers.size() + 1));
        Duration duration = drawDuration(MAX_LONG_OUTAGE_MS);
        nodes.forEach(node -> injector.stopNode(node, drawItem(OUTAGES), duration));
        Polling.sleepFor(duration);
        if (random.nextInt(3) == 0) {
            injector.stopNode(gateways.getFirst(), Outage.SIGKILL, Duration.ZERO);
            restoreNodes(List.of(gateways.getFirst()), false);
        }
        restoreNodes(nodes, false);
    }

    /** Unsynced writes survive SIGKILL, so this is no power loss. */
    void killAllNodes() {
        List<NodeId> nodes = shuffleAllNodes();
        nodes.forEach(node -> injector.stopNode(node, Outage.SIGKILL, Duration.ZERO));
        restoreNodes(nodes, false);
    }

    void failDuringSnapshot() {
        injector.takeSnapshots();
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_SNAPSHOT_DELAY_MS)));
        failTogether(List.of(drawLeaderOrFollower()), MAX_OUTAGE_MS);
    }

    /** Cuts the leader off from one follower, all followers, the gateways or everyone, in one direction or both. */
    void partitionLeader() {
        List<NodeId> everyone = new ArrayList<>(followers);
        everyone.addAll(gateways);
        List<NodeId> others = drawItem(List.of(followers.subList(0, 1), followers, gateways, everyone));
        int directions = random.nextInt(3);
        if (directions != 0) {
            injector.blockTraffic(List.of(leader), others);
        }
        if (directions != 1) {
            injector.blockTraffic(others, List.of(leader));
        }
        Polling.sleepFor(drawDuration(MAX_OUTAGE_MS));
        injector.healNetwork(random.nextBoolean());
    }

    /** The snapshot makes the reports permanent: a restart writes the later ones again. */
    void corruptAllMatchers() {
        injector.takeSnapshots();
        Polling.sleepFor(SNAPSHOT_TIME);
        List<NodeId> matchers = injector.getCluster().listMatchers();
        matchers.forEach(node -> injector.stopNode(node, Outage.SIGKILL, Duration.ZERO));
        matchers.forEach(node -> injector.restoreNode(node, DiskFaults.Kind.CORRUPT_REPORT, random.nextLong()));
    }

    /** The healthy majority must serve while the disk hangs, also after a restart of one of its own. */
    void hangDisk() {
        NodeId node = drawLeaderOrFollower();
        injector.setDeviceState(node, random.nextBoolean() ? DeviceState.HUNG : DeviceState.HUNG_SYNC);
        Polling.sleepFor(drawDuration(MAX_OUTAGE_MS));
        injector.waitUntilServing();
        injector.restartNode(node.equals(leader) ? followers.getLast() : leader);
        injector.waitUntilServing();
        injector.setDeviceState(node, DeviceState.HEALTHY);
    }

    /** A matcher that cannot write must stop. One that cannot read may go on from memory. */
    void failDisk() {
        NodeId node = drawLeaderOrFollower();
        DeviceState state =
                drawItem(List.of(DeviceState.FAILING_READS, DeviceState.FAILING_WRITES, DeviceState.FAILING_SYNC));
        injector.setDeviceState(node, state);
        Polling.sleepFor(drawDuration(MAX_OUTAGE_MS));
        if (state != DeviceState.FAILING_READS) {
            injector.waitUntilStopped(node, Pattern.compile("Input/output error"));
        }
        injector.restartNode(node);
        Polling.sleepFor(drawDuration(MAX_OUTAGE_MS));
        injector.waitUntilServing();
        injector.setDeviceState(node, DeviceState.HEALTHY);
        injector.restartNode(node);
    }

    void corruptFrames() {
        for (int round = 0; round < CORRUPT_FRAME_ROUND_COUNT; round++) {
            injector.corruptLinks(drawItem(List.of(leader, followers.getFirst(), gateways.getFirst())), random);
            Polling.sleepFor(drawDuration(MAX_SHORT_OUTAGE_MS));
        }
    }

    /** The matcher with the wrong clock leads for a time. The checker compares TransactTime with the brokers' clock. */
    void shiftClock() {
        NodeId node = drawLeaderOrFollower();
        injector.setClockOffset(
                node, Duration.ofHours(random.nextInt(-MAX_CLOCK_OFFSET_HOURS, MAX_CLOCK_OFFSET_HOURS)));
        if (!node.equals(leader)) {
            injector.transferLeadership(node);
        }
        Polling.sleepFor(drawDuration(MAX_OUTAGE_MS));
        injector.setClockOffset(node, Duration.ZERO);
    }

    /** Rolls every node to the next release. One is rolled back before the activation, and one after it, which must stop. */
    void upgradeNodes() {
        int oldVersion = injector.getMaxClusterVersion(leader);
        injector.getCluster().listLearners().forEach(learner -> changeRelease(learner, oldVersion + 1));
        List<NodeId> nodes = shuffleAllNodes();
        nodes.subList(1, nodes.size()).forEach(node -> changeRelease(node, oldVersion + 1));
        changeRelease(nodes.getLast(), oldVersion);
        changeRelease(nodes.getFirst(), oldVersion + 1);
        injector.waitUntilVersionActive(oldVersion);
        changeRelease(nodes.getLast(), oldVersion + 1);
        injector.waitUntilVersionActive(oldVersion + 1);

        injector.restartWithRelease(nodes.getFirst(), oldVersion);
        injector.waitUntilStopped(nodes.getFirst(), OLD_RELEASE_STOP_REASON);
        injector.restartWithRelease(nodes.getFirst(), oldVersion + 1);
    }

    private void changeRelease(NodeId node, int maxClusterVersion) {
        injector.restartWithRelease(node, maxClusterVersion);
        injector.waitUntilRecovered();
    }

    private NodeId drawLeaderOrFollower() {
        return random.nextBoolean() ? leader : followers.getFirst();
    }

    private List<NodeId> shuffleAllNodes() {
        List<NodeId> nodes = new ArrayList<>(followers);
        nodes.add(leader);
        nodes.addAll(gateways);
        Collections.shuffle(nodes, random);
        return nodes;
    }

    private void failTogether(List<NodeId> nodes, int maxOutageMs) {
        Duration duration = drawDuration(maxOutageMs);
        nodes.forEach(node -> injector.stopNode(node, drawItem(OUTAGES), duration));
        Polling.sleepFor(duration);
        restoreNodes(nodes, true);
    }

    private void failDuringElection(NodeId secondNode, boolean mayLoseDisks, int maxOutageMs) {
        Duration duration = drawDuration(maxOutageMs);
        injector.stopNode(leader, drawItem(OUTAGES), duration);
        Polling.sleepFor(Duration.ofMillis(random.nextInt(MAX_ELECTION_DELAY_MS)));
        injector.stopNode(secondNode, drawItem(OUTAGES), duration);
        Polling.sleepFor(duration);
        restoreNodes(List.of(secondNode, leader), mayLoseDisks);
    }

    private void restoreNodes(List<NodeId> nodes, boolean mayLoseDisks) {
        injector.healNetwork(random.nextBoolean());
        for (NodeId node : nodes) {
            DiskFaults.Kind disk = mayLoseDisks ? drawItem(MINORITY_DISKS) : DiskFaults.Kind.CURRENT;
            injector.restoreNode(node, disk, random.nextLong());
        }
    }

    /** One outage in four is about as short as the timeouts that detect it. */
    private Duration drawDuration(int maxMs) {
        return Duration.ofMillis(random.nextInt(random.nextInt(4) == 0 ? MAX_SHORT_OUTAGE_MS : maxMs));
    }

    private <T> T drawItem(List<T> items) {
        return items.get(random.nextInt(items.size()));
    }
}
