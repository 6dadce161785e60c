package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Cuts a gateway off until it holds requests that at most one other node, the <em>holder</em>, has copied. Its brokers then
 * move, and trade on while the gateway, and often the holder, is unreachable. The day may close before either returns.
 */
final class LateCopySchedule {
    /** Every seed that leaves the remainder {@code SEED_PERIOD - 1} uses this schedule. */
    private static final int SEED_PERIOD = 8;

    private static final List<FaultType> GATEWAY_FAULTS = List.of(
            FaultType.GATEWAY_KILL,
            FaultType.GATEWAY_KILL,
            FaultType.GATEWAY_EMPTY_DISK,
            FaultType.GATEWAY_EMPTY_DISK,
            FaultType.BROKER_CONNECTION_RESET);

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final FaultTimeline timeline;
    private final NetworkFaults network;
    private final FaultInjector injector;

    /** A close excuses an unknown finished order, so half of the seeds have none. */
    private final boolean closesDay;

    LateCopySchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        cluster = simulation.cluster;
        timeline = new FaultTimeline(
                simulation,
                simulation.simulator.getNowNs() + simulation.load.duration().toNanos());
        network = new NetworkFaults(simulation, timeline, random);
        injector = new FaultInjector(simulation, timeline, List.of(), random);
        closesDay = random.nextBoolean();
    }

    static boolean isUsedBy(long seed) {
        return seed % SEED_PERIOD == SEED_PERIOD - 1;
    }

    void injectFaults() {
        int sessionCount = simulation.plan.config().sessions().size();
        while (!timeline.hasEnded()) {
            simulation.simulator.runFor(random.nextLong(300 * MILLISECOND_NS, 2 * SECOND_NS));
            if (!timeline.hasEnded()) {
                delayCopies(cluster.gateways.get(random.nextInt(sessionCount) % cluster.gateways.size()));
            }
        }
    }

    private void delayCopies(GatewayMember gateway) {
        // If the gateway itself is drawn, no other node has a copy.
        ClusterMember holder = Draws.drawValue(
                random,
                cluster.members.stream()
                        .filter(member -> !member.hasState(NodeState.LEADER))
                        .toList());
        long holdNs = random.nextLong(1300 * MILLISECOND_NS, 3 * SECOND_NS);
        long downtimeNs = random.nextLong(500 * MILLISECOND_NS, 4 * SECOND_NS);
        simulation.report.printTrace(() -> "FAULT only " + holder.id + " gets the copies of " + gateway.id);
        network.partitionMember(
                gateway,
                cluster.members.stream()
                        .filter(member -> !member.equals(holder))
                        .toList(),
                holdNs + downtimeNs);
        if (holder instanceof MatcherMember) {
            // It would otherwise become the leader, as the only matcher that reaches every gateway.
            network.partitionMember(holder, cluster.matchers, holdNs);
        }
        scheduleFault(FaultType.DAY_CLOSE, closesDay ? 1 : 0, holdNs + downtimeNs / 2);
        simulation.simulator.runFor(holdNs);
        if (timeline.hasEnded()) {
            return;
        }
        failGateway(gateway, downtimeNs);
        if (random.nextInt(3) > 0) {
            simulation.report.printTrace(() -> "FAULT the holder " + holder.id + " stops");
            timeline.stopMember(holder, SimulatedNode::kill, random.nextLong(downtimeNs / 2, downtimeNs * 3 / 2));
        }
        scheduleFault(FaultType.LEADER_TRANSFER, 0.25, downtimeNs);
        scheduleFault(FaultType.MAJORITY_LOSS, 0.15, downtimeNs);
        simulation.simulator.runFor(downtimeNs);
    }

    private void failGateway(GatewayMember gateway, long durationNs) {
        FaultType type = Draws.drawValue(random, GATEWAY_FAULTS);
        simulation.report.printTrace(
                () -> "FAULT %s for %d ms: %s".formatted(type, durationNs / MILLISECOND_NS, gateway.id));
        if (type == FaultType.BROKER_CONNECTION_RESET) {
            network.resetBrokerConnections(gateway);
            return;
        }
        // Unlike a power loss, a kill closes the sockets, so the brokers move at once.
        timeline.stopMember(gateway, SimulatedNode::kill, durationNs);
        if (type == FaultType.GATEWAY_EMPTY_DISK) {
            gateway.faults.recordDiskLoss();
            gateway.node.getDisk().wipe();
        }
    }

    /** Injects {@code type} with {@code probability}, within {@code maxDelayNs}. */
    private void scheduleFault(FaultType type, double probability, long maxDelayNs) {
        if (random.nextDouble() < probability) {
            simulation.simulator.schedule(random.nextLong(maxDelayNs), () -> injector.injectFault(type));
        }
    }
}
