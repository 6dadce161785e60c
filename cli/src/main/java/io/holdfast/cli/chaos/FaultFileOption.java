package io.holdfast.cli.chaos;

import io.holdfast.cli.Polling;
import io.holdfast.config.ClusterConfig;
import io.holdfast.platform.Environment;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Option;

/** The hidden option with which {@code holdfast chaos} starts its nodes. Without it, no fault code is in a node's path. */
public final class FaultFileOption {
    static final String NAME = "--chaos-fault-file";

    @Option(names = NAME, hidden = true)
    private @Nullable Path faultFile;

    public ClusterConfig decorateConfig(ClusterConfig config) {
        return faultFile == null
                ? config
                : config.withMaxClusterVersion(MachineFaults.readFile(faultFile).maxClusterVersion());
    }

    public Environment decorateEnvironment(Environment environment) {
        return faultFile == null ? environment : new FaultyEnvironment(environment, startPolling(faultFile));
    }

    private static Supplier<MachineFaults> startPolling(Path path) {
        LoggerFactory.getLogger(FaultFileOption.class).warn("this node injects the faults in {}", path);
        AtomicReference<MachineFaults> faults = new AtomicReference<>(MachineFaults.readFile(path));
        Thread.ofPlatform().name("fault-file").daemon().start(() -> {
            while (true) {
                Polling.sleepFor(Duration.ofMillis(10));
                faults.set(MachineFaults.readFile(path));
            }
        });
        return () -> Objects.requireNonNull(faults.get());
    }
}
