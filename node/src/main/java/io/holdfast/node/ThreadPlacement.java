package io.holdfast.node;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.MatcherConfig;
import io.holdfast.control.Polling;
import io.holdfast.node.PlacementPolicy.State;
import io.holdfast.node.flight.ThreadNames;
import java.io.BufferedReader;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a busy node's threads on their {@link CoreSets}. Otherwise Linux often queues a woken thread behind a running one
 * for milliseconds, even while other cores are idle. See journal/decisions/thread-placement.md.
 */
public final class ThreadPlacement {
    private static final Logger LOG = LoggerFactory.getLogger(ThreadPlacement.class);
    private static final File THREAD_DIRECTORY = new File("/proc/self/task");
    private static final long NANOS_PER_TICK = 10_000_000;

    private final List<Integer> allCores = CpuAffinity.getCores(0);
    private final int gatewayCount;
    private final Optional<CoreSets> coreSets;
    private final boolean isGateway;
    private List<String> placedThreadIds = List.of();

    ThreadPlacement(ClusterConfig config, String host, boolean isGateway) {
        this.isGateway = isGateway;
        int matcherCount = countNodes(config.matchers().stream().map(MatcherConfig::host), host);
        gatewayCount = countNodes(config.gateways().stream().map(GatewayConfig::host), host);
        coreSets = CoreSets.divideCores(allCores, matcherCount, gatewayCount)
                .map(sets -> isGateway ? sets.forGateway() : sets);
    }

    /** Tells whether the host's gateways have given up cores to the background threads, and so must not spin. */
    boolean areGatewayCoresShared() {
        return coreSets.filter(CoreSets::areGatewayCoresShared).isPresent();
    }

    /** Call it on the thread of the node's main event loop. {@code listener} gets each new state on another thread. */
    void startPlacing(BooleanSupplier isDeferred, Consumer<State> listener) {
        try {
            Path statisticsFile = Path.of("/proc/thread-self/schedstat").toRealPath();
            Thread.ofPlatform()
                    .name("thread-placement")
                    .daemon()
                    .start(() -> placeForEver(statisticsFile, isDeferred, listener));
        } catch (IOException e) {
            logFailure(e);
        }
    }

    /** Moves this process's threads whose names start with {@code namePrefix} to the loop cores of a cluster on this host. */
    public static void placeBesideLoops(ClusterConfig config, String namePrefix) {
        List<String> threadIds = listThreadIds(THREAD_DIRECTORY).stream()
                .filter(threadId -> readName(THREAD_DIRECTORY, threadId).startsWith(namePrefix))
                .toList();
        for (String threadId : threadIds) {
            CoreSets.divideCores(
                            CpuAffinity.getCores(0),
                            config.matchers().size(),
                            config.gateways().size())
                    .ifPresent(sets -> CpuAffinity.setCores(Integer.parseInt(threadId), sets.loopCores()));
        }
    }

    /** Moves the present threads of another node to {@code cores}, except for its event loops and log writers. */
    public static void placeBackgroundThreads(ProcessHandle process, List<Integer> cores) {
        File directory = new File("/proc/" + process.pid() + "/task");
        listThreadIds(directory).stream()
                .filter(threadId -> CoreSets.isBackgroundThread(readName(directory, threadId)))
                .forEach(threadId -> CpuAffinity.setCores(Integer.parseInt(threadId), cores));
    }

    private static int countNodes(Stream<String> hosts, String host) {
        return (int) hosts.filter(host::equals).count();
    }

    private static void logFailure(IOException cause) {
        LOG.info("threads get no cores of their own, because {} is unreadable", cause.getMessage());
    }

    private void placeForEver(Path statisticsFile, BooleanSupplier isDeferred, Consumer<State> listener) {
        PlacementPolicy policy = new PlacementPolicy(isGateway && areGatewayCoresShared());
        State state = State.IDLE;
        try {
            for (long[] previousNs = readStatisticsNs(statisticsFile); ; ) {
                Polling.sleepFor(Duration.ofNanos(PlacementPolicy.SAMPLE_INTERVAL_NS));
                long[] totalsNs = readStatisticsNs(statisticsFile);
                // One gateway alone would free too little by giving up its core.
                double load = gatewayCount > 1 ? (double) countRunnableThreads() / Math.max(1, allCores.size()) : 0;
                double idleCores = (double) (totalsNs[2] - previousNs[2]) / PlacementPolicy.SAMPLE_INTERVAL_NS;
                State newState =
                        policy.addSample(totalsNs[0] - previousNs[0], totalsNs[1] - previousNs[1], load, idleCores);
                if (newState == State.DEDICATED && coreSets.isPresent() && !isDeferred.getAsBoolean()) {
                    placeNewThreads(coreSets.get()::selectCores);
                } else if (!placedThreadIds.isEmpty()) {
                    placedThreadIds = List.of();
                    listThreadIds(THREAD_DIRECTORY)
                            .forEach(threadId -> CpuAffinity.setCores(Integer.parseInt(threadId), allCores));
                }
                if (newState != state) {
                    listener.accept(newState);
                    if (newState == State.CONTENDED) {
                        LOG.warn("the host is short of CPU, so threads get no cores of their own");
                    }
                }
                state = newState;
                previousNs = totalsNs;
            }
        } catch (IOException e) {
            logFailure(e);
        }
    }

    /** Returns the loop thread's total time on a core and in a run queue, and the total idle time of the host's cores. */
    private static long[] readStatisticsNs(Path statisticsFile) throws IOException {
        String[] threadTimesNs = Files.readString(statisticsFile).split(" ", -1);
        try (BufferedReader reader = Files.newBufferedReader(Path.of("/proc/stat"))) {
            // The fields are: cpu, user, nice, system, idle, iowait.
            String[] hostTicks = reader.readLine().split(" +", -1);
            return new long[] {
                Long.parseLong(threadTimesNs[0]),
                Long.parseLong(threadTimesNs[1]),
                (Long.parseLong(hostTicks[4]) + Long.parseLong(hostTicks[5])) * NANOS_PER_TICK
            };
        }
    }

    private static int countRunnableThreads() throws IOException {
        return Integer.parseInt(Files.readString(Path.of("/proc/loadavg")).split("[ /]", -1)[3]);
    }

    private void placeNewThreads(Function<String, List<Integer>> coresByName) {
        List<String> threadIds = listThreadIds(THREAD_DIRECTORY);
        if (!threadIds.equals(placedThreadIds)) {
            threadIds.forEach(threadId -> CpuAffinity.setCores(
                    Integer.parseInt(threadId), coresByName.apply(readName(THREAD_DIRECTORY, threadId))));
        }
        placedThreadIds = threadIds;
    }

    private static List<String> listThreadIds(File directory) {
        return List.of(Objects.requireNonNullElse(directory.list(), new String[0]));
    }

    private static String readName(File directory, String threadId) {
        return ThreadNames.readName(directory.toPath().resolve(threadId));
    }
}
