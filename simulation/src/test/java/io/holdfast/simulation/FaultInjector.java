package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Turns each {@link FaultType} into operations on the simulated machines. A schedule decides when, where and how long. */
final class FaultInjector {
    private static final List<Long> MAX_DURATIONS_NS =
            List.of(20 * MILLISECOND_NS, 300 * MILLISECOND_NS, SECOND_NS, 4 * SECOND_NS);
    private static final List<FaultType> GATEWAY_PROCESS_FAULTS = List.of(
            FaultType.GATEWAY_KILL,
            FaultType.GATEWAY_POWER_LOSS,
            FaultType.GATEWAY_POWER_LOSS,
            FaultType.GATEWAY_PAUSE,
            FaultType.GATEWAY_EMPTY_DISK,
            FaultType.GATEWAY_OLD_DISK,
            FaultType.GATEWAY_CORRUPT_FILE,
            FaultType.GATEWAY_LOST_FILE);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final FaultTimeline timeline;
    private final RandomGenerator random;
    private final NetworkFaults network;
    private final Slowdowns slowdowns;
    private final DeviceFaults devices;
    private final DiskDamage damage;
    private final ClockFaults clocks;
    private final ReleaseChanges releases;

    /** Only the matchers in {@code minority} get clocks that are wrong by days. */
    FaultInjector(Simulation simulation, FaultTimeline timeline, List<MatcherMember> minority, RandomGenerator random) {
        this.simulation = simulation;
        this.timeline = timeline;
        this.random = random;
        cluster = simulation.cluster;
        network = new NetworkFaults(simulation, timeline, random);
        slowdowns = new Slowdowns(simulation, timeline, random);
        devices = new DeviceFaults(simulation.report, timeline, random);
        damage = new DiskDamage(simulation, timeline, random);
        clocks = new ClockFaults(simulation, minority, random);
        releases = new ReleaseChanges(simulation, timeline, random);
    }

    /** Draws the target, which is the leader more often than not, and the duration. */
    void injectFault(FaultType type) {
        MatcherMember matcher = random.nextBoolean() ? findLeader() : Draws.drawValue(random, cluster.matchers);
        injectFault(type, matcher, random.nextLong(Draws.drawValue(random, MAX_DURATIONS_NS)));
    }

    /** Does nothing if the fault could destroy the last copy of a record. */
    void injectFault(FaultType type, MatcherMember matcher, long durationNs) {
        GatewayMember gateway = Draws.drawValue(
                random,
                cluster.gateways.stream().filter(member -> member.isInService).toList());
        damage.pollMembers();
        if (timeline.hasEnded() || !damage.allowsFault(type, matcher, gateway)) {
            return;
        }
        MatcherMember leader = findLeader();
        simulation.report.addCount(type.getCountName(), 1);
        simulation.report.printTrace(() -> "FAULT %s for %d ms: %s, %s, leader %s"
                .formatted(type, durationNs / MILLISECOND_NS, matcher.id, gateway.id, leader.id));
        applyFault(type, leader, matcher, gateway, durationNs);
    }

    boolean hasSetClockBack() {
        return clocks.hasSetClockBack();
    }

    private void applyFault(
            FaultType type, MatcherMember leader, MatcherMember matcher, GatewayMember gateway, long durationNs) {
        ClusterMember member = type.isGatewayFault() ? gateway : matcher;
        switch (type) {
            case MATCHER_KILL, GATEWAY_KILL -> timeline.stopMember(member, SimulatedNode::kill, durationNs);
            case MATCHER_POWER_LOSS, GATEWAY_POWER_LOSS ->
                timeline.stopMember(member, SimulatedNode::powerOff, durationNs);
            case MATCHER_SHUTDOWN, GATEWAY_SHUTDOWN -> timeline.shutDownMember(member, durationNs);
            case MATCHER_PAUSE -> timeline.pauseProcessOrLoop(matcher, durationNs);
            case GATEWAY_PAUSE -> timeline.pauseMember(gateway, 2 * durationNs);
            case MAJORITY_LOSS -> stopMajority(random.nextLong(SECOND_NS, 5 * SECOND_NS));
            case ALL_MATCHERS_POWER_LOSS -> powerOffAll(cluster.matchers, durationNs);
            case ALL_NODES_POWER_LOSS -> powerOffAll(cluster.members, durationNs);
            case GATEWAY_FAULT_IN_ELECTION -> {
                timeline.stopMember(leader, SimulatedNode::powerOff, durationNs);
                scheduleGatewayFault(random.nextLong(3 * simulation.plan.getFailureTimeoutNs()));
            }
            case GATEWAY_FAULT_IN_OUTAGE -> {
                stopMajority(3 * SECOND_NS);
                scheduleGatewayFault(random.nextLong(1500 * MILLISECOND_NS, 3 * SECOND_NS));
            }

            case MATCHER_SLOW_DISK, GATEWAY_SLOW_DISK -> devices.slowDownDisk(member, durationNs);
            case MATCHER_FULL_DISK, GATEWAY_FULL_DISK -> devices.fillDisk(member, durationNs);
            case MATCHER_HUNG_DISK, GATEWAY_HUNG_DISK -> devices.hangDisk(member, durationNs);
            case MATCHER_WRITE_ERROR, GATEWAY_WRITE_ERROR -> devices.failWrites(member, durationNs);
            case MATCHER_READ_ERROR -> {
                damage.recordDamage(type, matcher);
                devices.failOperations(matcher, DiskOperation.READ, durationNs);
            }
            case MATCHER_EMPTY_DISK, GATEWAY_EMPTY_DISK -> damage.emptyDisk(type, member, durationNs);
            case MATCHER_OLD_DISK, GATEWAY_OLD_DISK -> damage.restoreBackup(type, member, durationNs);
            case MATCHER_CORRUPT_FILE, GATEWAY_CORRUPT_FILE -> damage.corruptFile(type, member, durationNs);
            case MATCHER_LOST_FILE, GATEWAY_LOST_FILE -> damage.loseFile(type, member, durationNs);
            case ALL_MATCHERS_CORRUPT_RECORDS -> damage.corruptRecordsOfAllMatchers(durationNs);
            case ALL_FOLLOWERS_DAMAGED_FILES -> damage.damageFilesOfAllFollowers(leader, durationNs);

            case MATCHER_ISOLATION -> network.partitionMember(matcher, cluster.members, durationNs);
            case LEADER_CUT_FROM_GATEWAYS -> network.partitionMember(leader, cluster.gateways, durationNs);
            case PARTITION -> network.partitionMember(matcher, drawHalfOfMembers(), durationNs);
            case ONE_WAY_PARTITION -> network.blockOneDirection(matcher, durationNs);
            case LINK_RESET -> network.resetLink(matcher);
            case MATCHER_CORRUPT_FRAMES, GATEWAY_CORRUPT_FRAMES -> network.corruptFrames(member);
            case GATEWAY_CUT_FROM_MATCHERS -> network.partitionMember(gateway, cluster.matchers, 2 * durationNs);
            case GATEWAY_CUT_FROM_BROKERS -> network.partitionFromBrokers(gateway, 2 * durationNs);
            case GATEWAY_UNREACHABLE_UNTIL_TAKEOVER ->
                network.forceTakeover(gateway, random.nextLong(3 * SECOND_NS, 7 * SECOND_NS));
            case BROKER_CONNECTION_RESET -> network.resetBrokerConnections(gateway);

            case MATCHER_NETWORK_DELAY -> slowdowns.delayPackets(matcher, durationNs);
            case MATCHER_BANDWIDTH_CAP -> slowdowns.capBandwidth(matcher, durationNs);
            case MATCHER_PACKET_LOSS -> slowdowns.dropPackets(matcher, durationNs);
            case MATCHER_CPU_SHORTAGE -> slowdowns.contendForCpu(matcher, durationNs);

            case CLOCK_JUMP -> clocks.shiftBySeconds(random.nextBoolean() ? matcher : gateway);
            case LARGE_CLOCK_JUMP -> clocks.shiftByDays(leader);

            case LEADER_TRANSFER ->
                leader.node.execute(
                        () -> leader.getLog().transferLeadership(random.nextInt(-1, cluster.matchers.size())));
            case SNAPSHOT -> matcher.node.execute(() -> matcher.getLog().requestSnapshot());
            case DAY_CLOSE -> simulation.closeDay(leader);
            case UPGRADE -> releases.upgradeNodes(durationNs / 4);
            case ROLLBACK -> releases.rollBackNode(durationNs);
        }
    }

    private MatcherMember findLeader() {
        return cluster.findLeader().orElse(Draws.drawValue(random, cluster.matchers));
    }

    private List<ClusterMember> drawHalfOfMembers() {
        return cluster.members.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private void scheduleGatewayFault(long delayNs) {
        simulation.simulator.schedule(delayNs, () -> injectFault(Draws.drawValue(random, GATEWAY_PROCESS_FAULTS)));
    }

    private void stopMajority(long durationNs) {
        for (MatcherMember matcher : Draws.drawSubset(random, cluster.matchers, cluster.matchers.size() / 2 + 1)) {
            switch (random.nextInt(3)) {
                case 0 -> timeline.stopMember(matcher, SimulatedNode::powerOff, durationNs);
                case 1 -> timeline.pauseMember(matcher, durationNs);
                default -> network.partitionMember(matcher, cluster.matchers, durationNs);
            }
        }
    }

    private void powerOffAll(List<? extends ClusterMember> members, long maxDurationNs) {
        members.forEach(
                member -> timeline.stopMember(member, SimulatedNode::powerOff, random.nextLong(maxDurationNs + 1)));
    }
}
