package io.holdfast.simulation;

import io.holdfast.config.Metrics;
import io.holdfast.matcher.MatcherNode;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.sbe.NodeState;
import java.util.ArrayList;
import java.util.List;

/** One machine that runs a production matcher or gateway, through all its restarts. */
abstract sealed class ClusterMember permits MatcherMember, GatewayMember {
    private static final String FULL_DISK_MESSAGE = "No space left on device";

    final NodeId id;
    final SimulatedNode node;
    final ClusterPlan plan;

    private final RunReport report;
    private final List<Metrics> metricsByProcess = new ArrayList<>();

    ClusterMember(NodeId id, ClusterPlan plan, Simulator simulator, RunReport report) {
        this.id = id;
        this.plan = plan;
        this.report = report;
        node = simulator.addNode(id.toString(), this::startProcess);
        MatcherNode.formatDataDirectory(plan.config(), id, node.getDisk());
    }

    /** Creates the production node and passes its metrics to {@link #addMetrics}. */
    abstract Agent createAgent(Environment environment);

    abstract void requestShutdown(Runnable onDone);

    final void addMetrics(Metrics metrics) {
        metricsByProcess.add(metrics);
    }

    final boolean isActive() {
        return node.isRunning() && !node.isPaused();
    }

    final boolean hasState(NodeState state) {
        return isActive() && metricsByProcess.getLast().getNodeState() == state;
    }

    /** Starts a process unless one is running. Only a full disk may have made the previous one stop itself. */
    final void startIfStopped() {
        if (!node.isRunning()) {
            checkStopReason();
            node.getDisk().setFull(false);
            report.setNodeName(node.getName());
            node.start();
        }
    }

    final void checkStopReason() {
        node.getStopReason().ifPresent(reason -> {
            if (reason.contains(FULL_DISK_MESSAGE)) {
                report.addCount("stops on a full disk", 1);
            } else {
                report.addFailure("unexpected stop: " + id + ": " + reason);
            }
        });
    }

    final long getGauge(String name) {
        return ((Metrics.Gauge) findMetric(name)).getValue();
    }

    final long getCounter(String name) {
        return ((Metrics.Counter) findMetric(name)).getValue();
    }

    /** Adds the counters of all processes to the report. */
    final void reportCounters() {
        for (Metrics metrics : metricsByProcess) {
            for (Metrics.Metric metric : metrics.listMetrics()) {
                if (metric instanceof Metrics.Counter counter) {
                    Metrics.Descriptor descriptor = counter.getDescriptor();
                    String labels = descriptor.labels().isEmpty() ? "" : " " + descriptor.labels();
                    report.addCount("metric " + descriptor.name() + labels, counter.getValue());
                }
            }
        }
    }

    @Override
    public final String toString() {
        return id + (node.isRunning() ? " is " + metricsByProcess.getLast().getNodeState() : " is stopped");
    }

    private Metrics.Metric findMetric(String name) {
        return metricsByProcess.getLast().listMetrics().stream()
                .filter(metric -> metric.getDescriptor().name().equals(name))
                .findFirst()
                .orElseThrow();
    }

    private Agent startProcess(Environment environment) {
        Agent agent = createAgent(environment);
        return nowNs -> {
            report.setNodeName(node.getName());
            int workCount = agent.doWork(nowNs);
            // Socket and worker callbacks run before doWork, outside this wrapper.
            report.setNodeName("-");
            return workCount;
        };
    }
}
