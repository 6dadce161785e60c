package io.holdfast.node;

import io.holdfast.config.Certificates;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.MachineProfile;
import io.holdfast.config.Metrics;
import io.holdfast.control.CommandException;
import io.holdfast.control.ReleaseVersion;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import io.holdfast.node.flight.FlightRecorder;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.NodeStoppedException;
import io.holdfast.platform.logging.Logging;
import io.holdfast.protocol.sbe.NodeState;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one node on the calling thread until SIGTERM, SIGINT or a failure. */
final class NodeRunner {
    private static final Logger LOG = LoggerFactory.getLogger(NodeRunner.class);
    private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

    /** A worker's next task follows its last one more closely than a node's next message does. */
    private static final double WORKER_SPIN_SHARE = 0.4;

    /** {@code shutdownRequest} takes the action to run once the node has handed its work over. */
    record Node(
            Agent agent,
            Metrics metrics,
            Consumer<Runnable> shutdownRequest,
            BooleanSupplier isPlacementDeferred,
            Optional<QuarantineGuard> quarantine) {}

    private NodeRunner() {}

    /** Returns the exit code. An error before the node has started is thrown instead. */
    static int runNode(ClusterConfig config, NodeId nodeId, Path dataDirectory, Function<Environment, Node> factory) {
        long spinNs = getSpinTime(config, nodeId).toNanos();
        boolean hasCorePerThread = MachineProfile.detectProfile(config.matchers(), config.gateways())
                .hasCorePerThread();
        EventLoop.Options options =
                new EventLoop.Options(spinNs, hasCorePerThread ? (long) (spinNs * WORKER_SPIN_SHARE) : 0);
        Certificates certificates = Certificates.readCertificates(config, nodeId);
        certificates.requireValidity(Instant.now());
        List<String> nodeHosts = config.listNodes().stream()
                .map(node -> config.getOperatorAddress(node).getHostString())
                .toList();
        BindAddressCheck.checkBindHost(
                nodeId, config.getBindHost(nodeId), nodeHosts, host -> new InetSocketAddress(host, 0));
        CompletableFuture<Integer> exitCode = new CompletableFuture<>();
        // The HTTP server loads its classes before the node exists, so that no timer of the node runs meanwhile.
        try (EventLoop loop = new EventLoop(dataDirectory, options);
                MonitoringServer server = new MonitoringServer(loop.getClock(), certificates)) {
            MonitoringServer.limitConnections(loop.getDescriptorBudget().getMaxMetricsConnectionCount());
            server.startListening(config.metricsBindHost(), config.getMetricsPort(nodeId));
            LOG.info(
                    "starting {} on {}, process {}",
                    nodeId,
                    dataDirectory,
                    ProcessHandle.current().pid());
            if (config.compressesLinks()) {
                SnapshotReader.loadCompressionLibrary();
            }
            if (nodeId.kind() == NodeId.Kind.GATEWAY) {
                loop.enablePollPacing();
            }
            Node node = factory.apply(loop);
            addCertificateMetrics(node.metrics(), certificates);
            addVersionMetrics(node.metrics(), config);
            server.publishMetrics(node.metrics());
            FlightRecorder.startRecording(loop, node.metrics());
            Optional<FailedRequestExit> failureExit = node.quarantine().map(FailedRequestExit::new);
            placeThreads(config, nodeId, loop, node);
            Runtime.getRuntime()
                    .addShutdownHook(new Thread(
                            () -> {
                                failureExit.ifPresent(FailedRequestExit::cancelRestart);
                                shutDown(loop, node, exitCode);
                            },
                            "shutdown"));
            SystemdWatchdog.startNotifying(loop::getOldestIterationNs);
            int status = runLoop(loop, node.agent(), server);
            failureExit.ifPresent(FailedRequestExit::restartIfDue);
            exitCode.complete(status);
        } catch (UncheckedIOException e) {
            throw new CommandException(RestartPolicy.selectExitCode(e, Duration.ZERO), String.valueOf(e.getMessage()));
        } finally {
            exitCode.complete(CommandException.FAILED);
        }
        return exitCode.join();
    }

    private static void addCertificateMetrics(Metrics metrics, Certificates certificates) {
        for (String tableName : Certificates.TABLE_NAMES) {
            metrics.addGauge(
                            "certificate_expiry_timestamp_seconds",
                            "When a certificate of this process expires, or 0 if it has none.",
                            "store",
                            tableName)
                    .setValue(certificates
                            .findExpiryTime(tableName)
                            .orElse(Instant.EPOCH)
                            .getEpochSecond());
        }
    }

    /** No order waits for a learner, so it takes no core from the other nodes of its host. */
    private static Duration getSpinTime(ClusterConfig config, NodeId nodeId) {
        return switch (nodeId.kind()) {
            case MATCHER -> config.matcherSpinTime();
            case GATEWAY -> config.gatewaySpinTime();
            default -> Duration.ZERO;
        };
    }

    private static void addVersionMetrics(Metrics metrics, ClusterConfig config) {
        metrics.addGauge("release", "1, with the release that this node runs.", "version", ReleaseVersion.getVersion())
                .setValue(1);
        metrics.addGauge("max_cluster_version", "The highest cluster version that this node supports.")
                .setValue(config.maxClusterVersion());
    }

    /** A gateway gives up spinning when other processes need its core. The few matchers keep it. */
    private static void placeThreads(ClusterConfig config, NodeId nodeId, EventLoop loop, Node node) {
        boolean isMatcher = nodeId.kind() == NodeId.Kind.MATCHER;
        if (getSpinTime(config, nodeId).isZero()) {
            return;
        }
        String host = isMatcher
                ? config.matchers().get(nodeId.index()).host()
                : config.gateways().get(nodeId.index()).host();
        Metrics.Gauge gauge =
                node.metrics().addGauge("cpu_contended", "1 while threads of this host often wait for a core.");
        ThreadPlacement placement = new ThreadPlacement(config, host, !isMatcher);
        boolean areGatewayCoresShared = placement.areGatewayCoresShared();
        placement.startPlacing(
                // Unless the gateways have added background cores, the compiler would keep a replay slower than the
                // load.
                () -> node.isPlacementDeferred().getAsBoolean()
                        || (isMatcher
                                && !areGatewayCoresShared
                                && node.metrics().getNodeState() == NodeState.RECOVERING),
                state -> loop.execute(() -> {
                    boolean isContended = state == PlacementPolicy.State.CONTENDED;
                    gauge.setValue(isContended ? 1 : 0);
                    if (!isMatcher) {
                        loop.setSpinEnabled(!isContended && !areGatewayCoresShared);
                    }
                }));
    }

    private static int runLoop(EventLoop loop, Agent agent, MonitoringServer server) {
        long startNs = loop.getClock().getNanoTime();
        try {
            loop.run(nowNs -> {
                server.recordIteration(nowNs);
                return agent.doWork(nowNs);
            });
            LOG.info("stopped");
            return 0;
        } catch (RuntimeException e) {
            if (e instanceof NodeStoppedException) {
                LOG.error("stopped: {}", e.getMessage(), e.getCause());
            } else {
                LOG.error("stopped by an internal error", e);
            }
            return RestartPolicy.selectExitCode(
                    e, Duration.ofNanos(loop.getClock().getNanoTime() - startNs));
        }
    }

    /** Halts, because the JVM would report a clean shutdown after a signal as exit code 143. */
    private static void shutDown(EventLoop loop, Node node, CompletableFuture<Integer> exitCode) {
        loop.execute(() -> node.shutdownRequest().accept(loop::stop));
        int status = exitCode.completeOnTimeout(
                        CommandException.FAILED, SHUTDOWN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        Logging.flushAndStop();
        Runtime.getRuntime().halt(status);
    }
}
