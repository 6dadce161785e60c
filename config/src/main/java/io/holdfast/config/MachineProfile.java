package io.holdfast.config;

import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** How many cores this machine has for how many nodes. The defaults that depend on the machine follow from it. */
public record MachineProfile(int coreCount, int nodesPerHost) {
    /** Cores that the workers, the JVM's own threads and the kernel need beside the event loops. */
    private static final int SPARE_CORE_COUNT = 1;

    /** The event loop and the log writer spin, and the other threads and the kernel need cores too. */
    private static final int SPINNING_CORES_PER_NODE = 4;

    /** Under a backlog: the match thread, and the others together. */
    private static final int BUSY_THREADS_PER_MATCHER = 2;

    private static final Duration DEDICATED_SPIN_TIME = Duration.ofMillis(1);

    /** A lower one causes elections without a fault. See journal/decisions/failure-detector.md. */
    private static final Duration DEDICATED_FAILURE_TIMEOUT = Duration.ofMillis(5);

    private static final Duration SHARED_FAILURE_TIMEOUT_PER_NODE = Duration.ofMillis(40);
    private static final Duration MAX_SHARED_FAILURE_TIMEOUT = Duration.ofMillis(250);

    /** Assumes that this machine runs as many nodes as the busiest host of the cluster. */
    public static MachineProfile detectProfile(List<MatcherConfig> matchers, List<GatewayConfig> gateways) {
        long nodesPerHost = Collections.max(Stream.concat(
                        matchers.stream().map(MatcherConfig::host),
                        gateways.stream()
                                .filter(gateway -> !gateway.isRetired())
                                .map(GatewayConfig::host))
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()))
                .values());
        return detectProfile((int) nodesPerHost);
    }

    public static MachineProfile detectProfile(int nodesPerHost) {
        return new MachineProfile(Runtime.getRuntime().availableProcessors(), nodesPerHost);
    }

    public boolean hasCorePerNode() {
        return coreCount >= nodesPerHost + SPARE_CORE_COUNT;
    }

    public boolean hasCorePerThread() {
        return coreCount >= SPINNING_CORES_PER_NODE * nodesPerHost;
    }

    /**
     * A loop that spins on a shared core takes it from the node that it waits for, or from a worker. Matchers are few
     * and each order passes them three times, so they get spare cores first.
     */
    public Duration getSpinTime(NodeId.Kind kind) {
        boolean hasCores = kind == NodeId.Kind.MATCHER
                ? coreCount >= countCoresForSpinningMatchers()
                : hasCoresForMatcherThreads() || hasCorePerThread();
        return hasCores ? DEDICATED_SPIN_TIME : Duration.ZERO;
    }

    /** Returns how many of an engine's helper threads, which run only under a backlog, fit beside the nodes' own. */
    public int getEngineHelperCount(int matchersPerHost) {
        int spareCount = coreCount - nodesPerHost - matchersPerHost * (BUSY_THREADS_PER_MATCHER - 1);
        return Math.max(0, spareCount / matchersPerHost);
    }

    /** A leader spins on two more cores than a follower, and one stays free. */
    public boolean hasCoresForMatcherThreads() {
        return coreCount >= countCoresForSpinningMatchers() + 2 + SPARE_CORE_COUNT;
    }

    private int countCoresForSpinningMatchers() {
        return nodesPerHost * 3 / 2 + 2;
    }

    /** On shared cores a healthy leader is silent for as long as the scheduler runs the other nodes. */
    public Duration getMinFailureTimeout() {
        if (hasCorePerNode()) {
            return DEDICATED_FAILURE_TIMEOUT;
        }
        Duration timeout =
                SHARED_FAILURE_TIMEOUT_PER_NODE.multipliedBy(nodesPerHost).dividedBy(coreCount);
        return Collections.min(List.of(timeout, MAX_SHARED_FAILURE_TIMEOUT));
    }
}
