package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/**
 * An operator who drains gateways and moves sessions during the faults of one seed, and may add or retire the last
 * gateway. Nobody copies the new cluster.toml, so the other nodes know the change only from the log and from each other.
 */
final class GatewayOperations {

    static final long FIRST_SEED = 20_000_000;

    private static final long RETRY_INTERVAL_NS = 500 * MILLISECOND_NS;
    private static final List<Integer> RECONNECT_TIMEOUTS_S = List.of(0, 1, 90);

    private final Simulation simulation;
    private final Simulator simulator;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final boolean addsGateway;
    private final boolean retiresGateway;
    private long endNs;

    GatewayOperations(Simulation simulation) {
        this.simulation = simulation;
        simulator = simulation.simulator;
        cluster = simulation.cluster;
        random = new SplittableRandom(~simulation.seed);
        boolean hasSpareGateway = isUsed()
                && cluster.gateways.size() > 1
                && simulation.load.sessions().useBackup();
        retiresGateway = hasSpareGateway && random.nextInt(3) == 0;
        addsGateway = hasSpareGateway && !retiresGateway && random.nextBoolean();
    }

    boolean isUsed() {
        return isUsedBy(simulation.seed);
    }

    static boolean isUsedBy(long seed) {
        return seed >= FIRST_SEED && seed < ControlsSchedule.FIRST_SEED;
    }

    /** Without one gateway, the activation of a version no longer follows from the upgrade of every machine. */
    List<FaultType> listExcludedFaults() {
        return addsGateway || retiresGateway ? List.of(FaultType.UPGRADE, FaultType.ROLLBACK) : List.of();
    }

    void prepareCluster() {
        if (addsGateway) {
            cluster.omitLastGateway();
        }
    }

    void scheduleOperations() {
        long loadNs = simulation.load.duration().toNanos();
        endNs = simulator.getNowNs() + loadNs;
        for (int count = random.nextInt(1, 8); count > 0; count--) {
            long delayNs = random.nextLong(loadNs - RETRY_INTERVAL_NS);
            simulator.schedule(
                    Math.max(0, delayNs - random.nextLong(3 * RETRY_INTERVAL_NS)),
                    () -> SimulatedOperator.preloadAllSessions(simulation));
            simulator.schedule(delayNs, random.nextBoolean() ? this::drainGateway : this::moveSession);
        }
        if (addsGateway || retiresGateway) {
            simulator.schedule(random.nextLong(loadNs), addsGateway ? this::addGateway : this::retireGateway);
        }
    }

    private void drainGateway() {
        GatewayMember gateway = Draws.drawValue(random, cluster.gateways);
        recordOperation("drain", gateway);
        int timeoutS = Draws.drawValue(random, RECONNECT_TIMEOUTS_S);
        SimulatedOperator.setDraining(simulator, gateway, true, timeoutS);
        long durationNs = random.nextLong(RETRY_INTERVAL_NS, 4 * RETRY_INTERVAL_NS);
        gateway.faults.recordDrain(durationNs, timeoutS, _ -> true);
        simulator.schedule(durationNs, () -> undoDrain(gateway));
    }

    private void undoDrain(GatewayMember gateway) {
        if (gateway.node.isRunning()
                && (gateway.node.isPaused()
                        || !gateway.getGateway().getMetrics().registry.isServing())) {
            SimulatedOperator.setDraining(simulator, gateway, false, 0);
            simulator.schedule(RETRY_INTERVAL_NS, () -> undoDrain(gateway));
        }
    }

    private void moveSession() {
        String name =
                Draws.drawValue(random, simulation.plan.config().sessions()).senderCompId();
        for (GatewayMember gateway : cluster.gateways) {
            recordOperation("move", gateway);
            int timeoutS = Draws.drawValue(random, RECONNECT_TIMEOUTS_S);
            gateway.faults.recordDrain(0, timeoutS, name::equals);
            SimulatedOperator.moveSession(simulator, gateway, name, timeoutS);
        }
    }

    private void addGateway() {
        GatewayMember gateway = cluster.gateways.getLast();
        recordOperation("add", gateway);
        gateway.isInService = true;
        gateway.startIfStopped();
        repeatAddition(gateway);
    }

    /** The matchers refuse the gateway until the command is committed, which is like a partition. */
    private void repeatAddition(GatewayMember gateway) {
        if (!gateway.hasState(NodeState.READY)) {
            gateway.faults.recordNodeFault(RETRY_INTERVAL_NS);
            cluster.findLeader()
                    .ifPresent(leader -> SimulatedOperator.setMembership(simulator, leader, gateway, false));
            simulator.schedule(RETRY_INTERVAL_NS, () -> repeatAddition(gateway));
        }
    }

    /** Half of the time the gateway still runs, as when only the operator cannot reach it. */
    private void retireGateway() {
        GatewayMember gateway = cluster.gateways.getLast();
        recordOperation("retire", gateway);
        gateway.isInService = false;
        gateway.allowStop(StopCause.RETIREMENT);
        gateway.faults.recordNodeFault(Long.MAX_VALUE / 2);
        if (random.nextBoolean()) {
            gateway.node.kill();
        }
        repeatRetirement(gateway);
    }

    /** The gateway's journal is never read again, so it counts as lost from each moment at which the gateway may stop. */
    private void repeatRetirement(GatewayMember gateway) {
        gateway.faults.recordDiskLoss();
        cluster.findLeader().ifPresent(leader -> SimulatedOperator.setMembership(simulator, leader, gateway, true));
        if (simulator.getNowNs() < endNs) {
            simulator.schedule(
                    Math.min(RETRY_INTERVAL_NS, endNs - simulator.getNowNs()), () -> repeatRetirement(gateway));
        } else {
            gateway.node.kill();
            // With HeartBtInt=30, a broker would notice a machine that stays off only after the audit's timeout.
            simulator.getNetwork().resetConnections(gateway.node, simulation.brokerNode);
        }
    }

    private void recordOperation(String name, GatewayMember gateway) {
        simulation.report.addCount("operation " + name, 1);
        simulation.report.printTrace(() -> "OPERATION " + name + ": " + gateway.id);
        simulation.declaredFaults.hasGatewayFault = true;
    }
}
