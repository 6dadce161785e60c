package io.holdfast.simulation;

import io.holdfast.gateway.GatewayNode;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import java.util.ArrayList;
import java.util.List;

/** A machine that runs a {@link GatewayNode}. */
final class GatewayMember extends ClusterMember {
    /** When its disk was replaced or damaged, in the simulator's time. */
    final List<Long> diskLossTimesNs = new ArrayList<>();

    private final Simulator simulator;
    private GatewayNode gateway;
    private boolean hasRunWithoutDisk;

    GatewayMember(int index, ClusterPlan plan, Simulator simulator, RunReport report) {
        super(NodeId.ofGateway(index), plan, simulator, report);
        this.simulator = simulator;
    }

    GatewayNode getGateway() {
        return gateway;
    }

    /** A gateway goes on without its journal while the disk fails, so a crash then counts as the loss of that disk. */
    void onDeviceFault() {
        hasRunWithoutDisk = true;
    }

    void recordDiskLoss() {
        diskLossTimesNs.add(simulator.getNowNs());
    }

    @Override
    Agent createAgent(Environment environment) {
        if (hasRunWithoutDisk) {
            recordDiskLoss();
        }
        hasRunWithoutDisk = node.getDisk().getFaults().isAnyActive();
        int maxBatchLength = Math.min(
                Messages.MAX_BATCH_LENGTH,
                plan.matcherOptions().logSizes().maxEntryLength() - Messages.LENGTH_PREFIX_SIZE);
        gateway = new GatewayNode(getConfig(), id.index(), environment, plan.maxInFlightCount(), maxBatchLength);
        addMetrics(gateway.getMetrics().registry);
        return gateway;
    }

    @Override
    void requestShutdown(Runnable onDone) {
        gateway.requestShutdown(onDone);
    }
}
