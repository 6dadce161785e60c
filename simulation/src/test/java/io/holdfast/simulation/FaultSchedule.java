package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Injects overlapping faults for the duration of the load. Each seed uses a random subset of the fault types, so that
 * some seeds repeat a few types often and others mix many.
 */
final class FaultSchedule {
    /** Two clocks then differ by less than the tolerance of SendingTime(52). */
    private static final long MAX_CLOCK_OFFSET_NS = 55 * SECOND_NS;

    /** How long a packet may still take after its partition has healed. */
    private static final long RETRANSMISSION_NS = 250 * MILLISECOND_NS;

    private static final long[] MAX_DURATIONS_NS = {20 * MILLISECOND_NS, 300 * MILLISECOND_NS, SECOND_NS, 4 * SECOND_NS
    };
    private static final List<FaultType> GATEWAY_PROCESS_FAULTS = List.of(
            FaultType.GATEWAY_KILL,
            FaultType.GATEWAY_POWER_LOSS,
            FaultType.GATEWAY_POWER_LOSS,
            FaultType.GATEWAY_PAUSE,
            FaultType.GATEWAY_EMPTY_DISK,
            FaultType.GATEWAY_OLD_DISK);

    /** These are often not allowed when they are drawn, or need a backup gateway to have an effect. */
    private static final List<FaultType> PREFERRED_FAULTS = List.of(
            FaultType.MATCHER_EMPTY_DISK,
            FaultType.MATCHER_OLD_DISK,
            FaultType.MATCHER_CORRUPT_FILE,
            FaultType.GATEWAY_UNREACHABLE_UNTIL_TAKEOVER,
            FaultType.GATEWAY_UNREACHABLE_UNTIL_TAKEOVER);

    private final Simulation simulation;
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final RandomGenerator random;
    private final DiskDamage diskDamage;
    private final long[] clockOffsetsNs;
    private final long endNs;

    /** When the last fault so far is repaired. */
    private long repairedNs;

    FaultSchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        simulator = simulation.simulator;
        cluster = simulation.cluster;
        network = simulator.getNetwork();
        diskDamage = new DiskDamage(simulation, random);
        clockOffsetsNs = new long[cluster.members.size()];
        endNs = simulator.getNowNs() + simulation.load.duration().toNanos();
    }

    void injectFaults() {
        List<FaultType> types = new ArrayList<>(List.of(FaultType.values()));
        types.addAll(PREFERRED_FAULTS);
        Collections.shuffle(types, random);
        types = types.subList(0, drawValue(List.of(2, 4, 8, types.size())));
        long maxGapNs =
                drawValue(List.of(5, 12, 30)) * simulation.load.duration().toNanos() / 100;
        while (simulator.getNowNs() < endNs) {
            diskDamage.pollMembers();
            injectFault(drawValue(types));
            // Some faults hit the recovery from the previous one.
            simulator.runFor(random.nextLong(random.nextInt(4) == 0 ? 30 * MILLISECOND_NS : maxGapNs));
        }
        cluster.members.forEach(member -> setClockOffset(member, 0));
    }

    private void injectFault(FaultType type) {
        if (simulator.getNowNs() >= endNs || !diskDamage.allowsFaults()) {
            return;
        }
        MatcherMember leader = cluster.findLeader().orElse(drawValue(cluster.matchers));
        MatcherMember matcher = random.nextBoolean() ? leader : drawValue(cluster.matchers);
        GatewayMember gateway = drawValue(cluster.gateways);
        long durationNs = random.nextLong(MAX_DURATIONS_NS[random.nextInt(MAX_DURATIONS_NS.length)]);
        if (!isAllowed(type, matcher, gateway)) {
            return;
        }
        simulation.report.addCount(type.getCountName(), 1);
        simulation.report.printTrace(() -> "FAULT %s for %d ms: %s, %s, leader %s"
                .formatted(type, durationNs / MILLISECOND_NS, matcher.id, gateway.id, leader.id));
        applyFault(type, leader, matcher, gateway, durationNs);
    }

    private void applyFault(
            FaultType type, MatcherMember leader, MatcherMember matcher, GatewayMember gateway, long durationNs) {
        switch (type) {
            case MATCHER_KILL -> stopMember(matcher, SimulatedNode::kill, durationNs);
            case MATCHER_POWER_LOSS -> stopMember(matcher, SimulatedNode::powerOff, durationNs);
            case MATCHER_SHUTDOWN -> shutDownMember(matcher, durationNs);
            case MATCHER_PAUSE -> pauseMember(matcher, durationNs);
            case MATCHER_ISOLATION -> partitionMember(matcher, cluster.members, durationNs);
            case MATCHER_SLOW_DISK -> slowDownDisk(matcher, durationNs);
            case MATCHER_FULL_DISK -> fillDisk(matcher, durationNs);
            case MATCHER_EMPTY_DISK, MATCHER_OLD_DISK, MATCHER_CORRUPT_FILE ->
                stopMember(matcher, _ -> diskDamage.damageMatcher(type, matcher), durationNs);
            case MAJORITY_LOSS -> stopMajority(random.nextLong(SECOND_NS, 5 * SECOND_NS));
            case ALL_MATCHERS_POWER_LOSS -> powerOffAll(cluster.matchers, durationNs);
            case LEADER_CUT_FROM_GATEWAYS -> partitionMember(leader, cluster.gateways, durationNs);
            case LEADER_TRANSFER ->
                leader.node.execute(
                        () -> leader.getLog().transferLeadership(random.nextInt(-1, cluster.matchers.size())));
            case SNAPSHOT -> matcher.node.execute(() -> matcher.getLog().requestSnapshot());
            case PARTITION ->
                partitionMember(
                        matcher,
                        cluster.members.stream()
                                .filter(_ -> random.nextBoolean())
                                .toList(),
                        durationNs);
            case ONE_WAY_PARTITION -> blockOneDirection(matcher, durationNs);
            case LINK_RESET -> resetLink(matcher, drawValue(cluster.members));
            case CLOCK_JUMP ->
                setClockOffset(
                        random.nextBoolean() ? matcher : gateway,
                        random.nextLong(-MAX_CLOCK_OFFSET_NS, MAX_CLOCK_OFFSET_NS));
            case GATEWAY_KILL -> stopMember(gateway, SimulatedNode::kill, durationNs);
            case GATEWAY_POWER_LOSS -> stopMember(gateway, SimulatedNode::powerOff, durationNs);
            case GATEWAY_SHUTDOWN -> shutDownMember(gateway, durationNs);
            case GATEWAY_PAUSE -> pauseMember(gateway, 2 * durationNs);
            case GATEWAY_SLOW_DISK -> slowDownDisk(gateway, durationNs);
            case GATEWAY_FULL_DISK -> fillDisk(gateway, durationNs);
            case GATEWAY_EMPTY_DISK, GATEWAY_OLD_DISK, GATEWAY_CORRUPT_FILE ->
                stopMember(gateway, _ -> diskDamage.damageGateway(type, gateway), durationNs);
            case GATEWAY_CUT_FROM_MATCHERS -> partitionMember(gateway, cluster.matchers, 2 * durationNs);
            case GATEWAY_CUT_FROM_BROKERS -> partitionFromBrokers(gateway, 2 * durationNs);
            case GATEWAY_UNREACHABLE_UNTIL_TAKEOVER ->
                forceTakeover(gateway, random.nextLong(3 * SECOND_NS, 7 * SECOND_NS));
            case GATEWAY_FAULT_IN_ELECTION -> {
                stopMember(leader, SimulatedNode::powerOff, durationNs);
                scheduleGatewayFault(random.nextLong(3 * getFailureTimeoutNs()));
            }
            case GATEWAY_FAULT_IN_OUTAGE -> {
                stopMajority(3 * SECOND_NS);
                scheduleGatewayFault(random.nextLong(1500 * MILLISECOND_NS, 3 * SECOND_NS));
            }
            case BROKER_CONNECTION_RESET -> {
                markFault(gateway, 0);
                network.resetConnections(gateway.node, simulation.brokerNode);
            }
            case ALL_NODES_POWER_LOSS -> powerOffAll(cluster.members, durationNs);
        }
    }

    private boolean isAllowed(FaultType type, MatcherMember matcher, GatewayMember gateway) {
        return switch (type) {
            case MATCHER_EMPTY_DISK, MATCHER_OLD_DISK, MATCHER_CORRUPT_FILE ->
                diskDamage.canDamageMatcher(type, matcher, simulator.getNowNs() - repairedNs >= RETRANSMISSION_NS);
            case GATEWAY_OLD_DISK -> diskDamage.canRestoreGateway(gateway);
            default -> true;
        };
    }

    private long getFailureTimeoutNs() {
        return simulation.plan.config().matcherSettings().minFailureTimeout().toNanos();
    }

    private void scheduleGatewayFault(long delayNs) {
        simulator.schedule(delayNs, () -> injectFault(drawValue(GATEWAY_PROCESS_FAULTS)));
    }

    private void stopMember(ClusterMember member, Consumer<SimulatedNode> stopAction, long durationNs) {
        markFault(member, 0);
        stopAction.accept(member.node);
        scheduleRepair(durationNs, member::startIfStopped);
    }

    /** SIGTERM. A process that is still stopping when the faults end is restarted at once. */
    private void shutDownMember(ClusterMember member, long durationNs) {
        markFault(member, 0);
        repairedNs = Math.max(repairedNs, simulator.getNowNs() + 3 * SECOND_NS + durationNs);
        member.node.execute(() -> member.requestShutdown(() -> simulator.schedule(0, () -> {
            member.node.kill();
            scheduleRepair(durationNs, member::startIfStopped);
        })));
    }

    private void pauseMember(ClusterMember member, long durationNs) {
        markFault(member, durationNs);
        member.node.pause();
        scheduleRepair(durationNs, member.node::resume);
    }

    private void slowDownDisk(ClusterMember member, long durationNs) {
        long latencyNs = random.nextLong(random.nextBoolean() ? 20 * MILLISECOND_NS : 500 * MILLISECOND_NS);
        markFault(member, durationNs + latencyNs);
        member.node.getDisk().setExtraLatencyNs(latencyNs);
        scheduleRepair(durationNs, () -> member.node.getDisk().setExtraLatencyNs(0));
        repairedNs += latencyNs;
    }

    private void fillDisk(ClusterMember member, long durationNs) {
        markFault(member, 0);
        member.node.getDisk().setFull(true);
        scheduleRepair(durationNs, () -> {
            member.node.getDisk().setFull(false);
            member.startIfStopped();
        });
    }

    private void stopMajority(long durationNs) {
        List<MatcherMember> matchers = new ArrayList<>(cluster.matchers);
        Collections.shuffle(matchers, random);
        for (MatcherMember matcher : matchers.subList(0, matchers.size() / 2 + 1)) {
            switch (random.nextInt(3)) {
                case 0 -> stopMember(matcher, SimulatedNode::powerOff, durationNs);
                case 1 -> pauseMember(matcher, durationNs);
                default -> partitionMember(matcher, cluster.matchers, durationNs);
            }
        }
    }

    private void powerOffAll(List<? extends ClusterMember> members, long maxDurationNs) {
        members.forEach(member -> stopMember(member, SimulatedNode::powerOff, random.nextLong(maxDurationNs + 1)));
    }

    private void partitionMember(ClusterMember member, List<? extends ClusterMember> others, long durationNs) {
        simulation.markGatewayLoss("partition");
        for (ClusterMember other : others) {
            network.partition(member.node, other.node);
            scheduleRepair(durationNs, () -> network.heal(member.node, other.node));
        }
    }

    private void blockOneDirection(ClusterMember member, long durationNs) {
        simulation.markGatewayLoss("one-way partition");
        boolean isOutbound = random.nextBoolean();
        for (ClusterMember other : random.nextBoolean() ? cluster.members : List.of(drawValue(cluster.members))) {
            network.blockDirection((isOutbound ? member : other).node, (isOutbound ? other : member).node);
            scheduleRepair(durationNs, () -> network.heal(member.node, other.node));
        }
    }

    private void resetLink(ClusterMember first, ClusterMember second) {
        if (random.nextInt(4) > 0) {
            network.resetConnections(first.node, second.node);
        } else {
            simulation.markGatewayLoss("silent link");
            network.silenceConnections(first.node, second.node);
            repairedNs = Math.max(repairedNs, simulator.getNowNs() + LinkTransport.Options.DEFAULT.livenessTimeoutNs());
        }
    }

    private void partitionFromBrokers(GatewayMember gateway, long durationNs) {
        markFault(gateway, durationNs + RETRANSMISSION_NS);
        network.partition(gateway.node, simulation.brokerNode);
        scheduleRepair(durationNs, () -> network.heal(gateway.node, simulation.brokerNode));
    }

    /** Lasts long enough for brokers to move. Their Logons that reach the gateway late are stale. */
    private void forceTakeover(GatewayMember gateway, long durationNs) {
        switch (random.nextInt(4)) {
            case 0 -> pauseMember(gateway, durationNs);
            case 1 -> partitionFromBrokers(gateway, durationNs);
            case 2 -> {
                markFault(gateway, durationNs + RETRANSMISSION_NS);
                network.blockDirection(gateway.node, simulation.brokerNode);
                scheduleRepair(durationNs, () -> network.heal(gateway.node, simulation.brokerNode));
            }
            default -> {
                markFault(gateway, 0);
                partitionMember(gateway, cluster.matchers, durationNs);
            }
        }
        if (random.nextBoolean()) {
            simulator.schedule(
                    random.nextLong(2 * SECOND_NS),
                    () -> network.resetConnections(gateway.node, simulation.brokerNode));
        }
    }

    private void setClockOffset(ClusterMember member, long offsetNs) {
        int index = cluster.members.indexOf(member);
        member.node.shiftWallClock(offsetNs - clockOffsetsNs[index]);
        clockOffsetsNs[index] = offsetNs;
    }

    /** The checker excuses nothing for a fault of a matcher. */
    private void markFault(ClusterMember member, long outageNs) {
        if (member instanceof GatewayMember) {
            simulation.markGatewayFault(member.id.toString(), outageNs);
        }
    }

    private void scheduleRepair(long durationNs, Runnable repair) {
        repairedNs = Math.max(repairedNs, simulator.getNowNs() + durationNs);
        simulator.schedule(Math.clamp(endNs - simulator.getNowNs(), 0, durationNs), repair);
    }

    private <T> T drawValue(List<T> values) {
        return values.get(random.nextInt(values.size()));
    }
}
