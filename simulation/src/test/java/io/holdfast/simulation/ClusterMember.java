package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.StateMachine;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.platform.Agent;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.DataDirectoryException;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.NodeState;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** One machine that runs a production matcher or gateway, through all its restarts. */
abstract sealed class ClusterMember permits MatcherMember, GatewayMember, LearnerMember {
    final NodeId id;
    final SimulatedNode node;
    final ClusterPlan plan;
    final FaultHistory faults;
    final Simulator simulator;

    /** When a process last completed an iteration. */
    long lastIterationNs;

    /** False for a gateway that is not yet added or is retired. No process then starts. */
    boolean isInService = true;

    /** Changes the replica of each later process, as another build would. */
    Consumer<StateMachine> replicaModifier = _ -> {};

    private final RunReport report;
    private final SplittableRandom formatRandom;
    private final List<Metrics> metricsByProcess = new ArrayList<>();
    private final Set<StopCause> allowedStopCauses = EnumSet.noneOf(StopCause.class);
    private int maxClusterVersion = ClusterVersion.LATEST;
    private ClusterConfig config;
    private int damagedIdentityCount;
    private long clockOffsetNs;

    ClusterMember(NodeId id, ClusterPlan plan, Simulator simulator, RunReport report) {
        this.id = id;
        this.plan = plan;
        config = plan.config();
        this.report = report;
        this.simulator = simulator;
        faults = new FaultHistory(simulator);
        node = simulator.addNode(id.toString(), this::startProcess);
        formatRandom = new SplittableRandom(id.index());
        formatDisk();
    }

    /** Empties the disk of a stopped node, and prepares it for a new cluster. */
    final void formatDisk() {
        node.getDisk().wipe();
        DataDirectories.formatDirectory(plan.config(), id, node.getDisk(), FormatIds.generateId(formatRandom));
    }

    /** Creates the production node and passes its metrics to {@link #addMetrics}. */
    abstract Agent createAgent(Environment environment);

    abstract void requestShutdown(Runnable onDone);

    void onIteration() {}

    final void addMetrics(Metrics metrics) {
        metricsByProcess.add(metrics);
    }

    final boolean isActive() {
        return node.isRunning() && !node.isPaused();
    }

    final boolean hasState(NodeState state) {
        return isActive() && metricsByProcess.getLast().getNodeState() == state;
    }

    final ClusterConfig getConfig() {
        return config.withMaxClusterVersion(maxClusterVersion);
    }

    /** Gives the later processes a cluster.toml that lists only the first {@code gatewayCount} gateways. */
    final void setListedGatewayCount(int gatewayCount) {
        setListedGateways(config.gateways().subList(0, gatewayCount));
    }

    final void setListedGateways(List<GatewayConfig> gateways) {
        config = config.withNodes(config.matchers(), gateways, config.learners());
    }

    final void setListedMatchers(List<MatcherConfig> matchers) {
        config = config.withNodes(matchers, config.gateways(), config.learners());
    }

    /** Selects the release of the next process. */
    final void setMaxClusterVersion(int version) {
        maxClusterVersion = version;
    }

    final void setClockOffset(long offsetNs) {
        node.shiftWallClock(offsetNs - clockOffsetNs);
        clockOffsetNs = offsetNs;
    }

    final void allowStop(StopCause cause) {
        allowedStopCauses.add(cause);
    }

    /** A start repairs one damaged copy of the identity from the other. */
    final void onIdentityDamaged() {
        if (++damagedIdentityCount > 1) {
            allowStop(StopCause.LOST_IDENTITY);
        }
    }

    /** Starts a process unless one is running. It fails the run if no fault explains a refusal or the last stop. */
    final void startIfStopped() {
        if (node.isRunning() || !isInService) {
            return;
        }
        checkStopReason();
        node.getDisk().setFull(false);
        report.setNodeName(node.getName());
        try {
            node.start();
            damagedIdentityCount = 0;
            allowedStopCauses.remove(StopCause.LOST_IDENTITY);
        } catch (DataDirectoryException | UnsupportedVersionException | UncheckedIOException e) {
            if (recordStop(e.toString()).equals(Optional.of(StopCause.LOST_IDENTITY))) {
                // The operator does what the message says.
                node.getDisk().removeFiles(DataDirectory.IDENTITY_FILE);
                allowedStopCauses.remove(StopCause.LOST_IDENTITY);
                startIfStopped();
            }
        }
    }

    final void checkStopReason() {
        node.getStopReason().ifPresent(this::recordStop);
    }

    final long getGauge(String name) {
        return findMetrics(name).stream()
                .mapToLong(metric -> ((Metrics.Gauge) metric).getValue())
                .sum();
    }

    final long getGauge(String name, String labelValue) {
        return findMetrics(name).stream()
                .filter(metric -> metric.getDescriptor().labels().containsValue(labelValue))
                .mapToLong(metric -> ((Metrics.Gauge) metric).getValue())
                .sum();
    }

    final long getCounter(String name) {
        return findMetrics(name).stream()
                .mapToLong(metric -> ((Metrics.Counter) metric).getValue())
                .sum();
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
    public String toString() {
        return id + (node.isRunning() ? " is " + metricsByProcess.getLast().getNodeState() : " is stopped");
    }

    private Optional<StopCause> recordStop(String reason) {
        report.printTrace(() -> id + " had stopped: " + reason);
        Optional<StopCause> cause = allowedStopCauses.stream()
                .filter(allowed -> allowed.messagePattern.matcher(reason).find())
                .findFirst();
        cause.ifPresentOrElse(
                allowed -> report.addCount(allowed.countName, 1),
                () -> report.addFailure("unexpected stop: " + id + ": " + reason));
        return cause;
    }

    /** Returns one metric of the current process for each set of labels. */
    private List<Metrics.Metric> findMetrics(String name) {
        List<Metrics.Metric> metrics = metricsByProcess.getLast().listMetrics().stream()
                .filter(metric -> metric.getDescriptor().name().equals(name))
                .toList();
        if (metrics.isEmpty()) {
            throw new IllegalArgumentException(id + " has no metric " + name);
        }
        return metrics;
    }

    private Agent startProcess(Environment environment) {
        if (simulator.getNowNs() > 0) {
            faults.recordRestart(lastIterationNs);
        }
        Agent agent = createAgent(environment);
        return nowNs -> {
            report.setNodeName(node.getName());
            int workCount = agent.doWork(nowNs);
            onIteration();
            lastIterationNs = simulator.getNowNs();
            // Socket and worker callbacks run before doWork, outside this wrapper.
            report.setNodeName("-");
            return workCount;
        };
    }
}
