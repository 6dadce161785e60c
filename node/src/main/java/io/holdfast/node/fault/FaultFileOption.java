package io.holdfast.node.fault;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.Polling;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/**
 * The hidden option with which {@code holdfast chaos} and {@code holdfast bench} start their nodes. Without it, no fault
 * code is in a node's path.
 */
public final class FaultFileOption {
    public static final String NAME = "--chaos-fault-file";
    public static final Duration POLL_INTERVAL = Duration.ofMillis(10);

    @Option(names = NAME, hidden = true)
    private @Nullable Path faultFile;

    private @Nullable FaultyNetwork network;

    public ClusterConfig decorateConfig(ClusterConfig config) {
        return faultFile == null
                ? config
                : config.withMaxClusterVersion(MachineFaults.readFile(faultFile).maxClusterVersion());
    }

    public Environment decorateEnvironment(Environment environment) {
        if (faultFile == null) {
            return environment;
        }
        Supplier<MachineFaults> faults = startPolling(faultFile);
        network = new FaultyNetwork(environment, () -> faults.get().network());
        return new FaultyEnvironment(environment, network, faults);
    }

    /** Adds the work of the network that {@link #decorateEnvironment} has created to {@code agent}. */
    public Agent decorateAgent(Agent agent) {
        return network == null ? agent : network.decorateAgent(agent);
    }

    private static Supplier<MachineFaults> startPolling(Path path) {
        LoggerFactory.getLogger(FaultFileOption.class).warn("this node injects the faults in {}", path);
        AtomicReference<MachineFaults> faults = new AtomicReference<>(MachineFaults.readFile(path));
        Thread.ofPlatform().name("fault-file").daemon().start(() -> {
            while (true) {
                Polling.sleepFor(POLL_INTERVAL);
                MachineFaults nextFaults = MachineFaults.readFile(path);
                Polling.sleepUntil(Instant.EPOCH.plusNanos(nextFaults.startEpochNs()));
                faults.set(nextFaults);
            }
        });
        return () -> Objects.requireNonNull(faults.get());
    }
}
