package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.simulation.SimulatedNetwork;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.List;
import java.util.random.RandomGenerator;

/** Partitions nodes, and resets, silences and corrupts their connections. */
final class NetworkFaults {
    /** How long a packet may still take after its partition has healed. */
    private static final long RETRANSMISSION_NS = 250 * MILLISECOND_NS;

    /** A node must have closed a link that is silent, or that waits for the rest of a corrupt frame, after this time. */
    private static final long SILENT_LINK_TIMEOUT_NS = 2 * SECOND_NS;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final SimulatedNetwork network;
    private final FaultTimeline timeline;
    private final RandomGenerator random;

    NetworkFaults(Simulation simulation, FaultTimeline timeline, RandomGenerator random) {
        this.simulation = simulation;
        this.timeline = timeline;
        this.random = random;
        cluster = simulation.cluster;
        network = simulation.simulator.getNetwork();
    }

    void partitionMember(ClusterMember member, List<? extends ClusterMember> others, long durationNs) {
        simulation.markGatewayLoss("partition");
        simulation.report.printTrace(() -> member.id + " is cut off from "
                + others.stream().map(other -> other.id).toList());
        for (ClusterMember other : others) {
            network.partition(member.node, other.node);
            member.faults.recordLinkFault(other.faults, durationNs);
            scheduleHealing(member, other.node, durationNs);
        }
    }

    void blockOneDirection(ClusterMember member, long durationNs) {
        simulation.markGatewayLoss("one-way partition");
        boolean isOutbound = random.nextBoolean();
        for (ClusterMember other : drawOneOrAllMembers()) {
            simulation.report.printTrace(
                    () -> member.id + (isOutbound ? " cannot send to " : " cannot hear ") + other.id);
            network.blockDirection((isOutbound ? member : other).node, (isOutbound ? other : member).node);
            member.faults.recordLinkFault(other.faults, durationNs);
            scheduleHealing(member, other.node, durationNs);
        }
    }

    void resetLink(ClusterMember member) {
        ClusterMember other = Draws.drawValue(random, cluster.members);
        if (random.nextInt(4) > 0) {
            member.faults.recordLinkFault(other.faults, 0);
            network.resetConnections(member.node, other.node);
        } else {
            simulation.markGatewayLoss("silent link");
            member.faults.recordLinkFault(other.faults, SILENT_LINK_TIMEOUT_NS);
            network.silenceConnections(member.node, other.node);
        }
    }

    /** Flips bits on links of {@code member}, some of which hit the handshakes that follow the earlier ones. */
    void corruptFrames(ClusterMember member) {
        for (ClusterMember other : drawOneOrAllMembers()) {
            member.faults.recordLinkFault(other.faults, SILENT_LINK_TIMEOUT_NS);
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                boolean isOutbound = random.nextBoolean();
                simulation.simulator.schedule(
                        random.nextLong(50 * MILLISECOND_NS),
                        () -> network.corruptNextWrite(
                                (isOutbound ? member : other).node, (isOutbound ? other : member).node));
            }
        }
    }

    void partitionFromBrokers(GatewayMember gateway, long durationNs) {
        network.blockDirection(simulation.brokerNode, gateway.node);
        blockOutputToBrokers(gateway, durationNs);
    }

    void resetBrokerConnections(GatewayMember gateway) {
        timeline.markFault(gateway, 0);
        network.resetConnections(gateway.node, simulation.brokerNode);
    }

    /** Lasts long enough for brokers to move. Their Logons that reach the gateway late are stale. */
    void forceTakeover(GatewayMember gateway, long durationNs) {
        switch (random.nextInt(4)) {
            case 0 -> timeline.pauseMember(gateway, durationNs);
            case 1 -> partitionFromBrokers(gateway, durationNs);
            case 2 -> blockOutputToBrokers(gateway, durationNs);
            default -> {
                simulation.declaredFaults.hasGatewayFault = true;
                partitionMember(gateway, random.nextBoolean() ? cluster.matchers : cluster.members, durationNs);
            }
        }
        if (random.nextBoolean()) {
            simulation.simulator.schedule(random.nextLong(2 * SECOND_NS), () -> resetBrokerConnections(gateway));
        }
    }

    private void blockOutputToBrokers(GatewayMember gateway, long durationNs) {
        timeline.markFault(gateway, durationNs + RETRANSMISSION_NS);
        network.blockDirection(gateway.node, simulation.brokerNode);
        scheduleHealing(gateway, simulation.brokerNode, durationNs);
    }

    private void scheduleHealing(ClusterMember member, SimulatedNode other, long durationNs) {
        timeline.scheduleRepair(durationNs, () -> network.heal(member.node, other));
    }

    private List<ClusterMember> drawOneOrAllMembers() {
        return random.nextBoolean() ? cluster.members : List.of(Draws.drawValue(random, cluster.members));
    }
}
