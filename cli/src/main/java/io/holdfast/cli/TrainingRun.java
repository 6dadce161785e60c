package io.holdfast.cli;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Polling;
import io.holdfast.control.TlsFiles;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;

/**
 * Runs the commands whose start-up time matters against a throwaway node, so that the JVM can record their classes
 * in an ahead-of-time cache. See bin/lib/aot-cache.sh.
 */
public final class TrainingRun {
    private static final Duration START_TIMEOUT = Duration.ofSeconds(30);

    private TrainingRun() {}

    /** Takes an empty directory, which the caller deletes, and "gateway" or "matcher". */
    public static void main(String[] arguments) throws IOException {
        try (PortReservation ports = PortReservation.reservePorts(1)) {
            runCommands(Path.of(arguments[0]), arguments[1], ports.getBasePort());
        }
    }

    private static void runCommands(Path directory, String nodeCommand, int basePort) throws IOException {
        String directoryOption = "--dir=" + directory;
        String configPath = directory.resolve(ClusterFile.FILE_NAME).toString();
        HoldfastCommand.runCommand("init", directoryOption, "--gateways=1", "--base-port=" + basePort);
        // A TLS link loads the classes of a plain one too.
        TlsFiles.writeKeyStore(directory);
        Files.writeString(Path.of(configPath), TlsFiles.SETTINGS, StandardOpenOption.APPEND);
        Thread.ofPlatform()
                .daemon()
                .start(() -> HoldfastCommand.runCommand(
                        nodeCommand, "--config", configPath, "--id=0", "--data-dir=" + directory.resolve("data")));
        try (LocalCluster cluster = new LocalCluster(directory)) {
            cluster.getClusterFile().readDefinitions();
            Polling.waitUntil(
                    () -> cluster.getStatus().nodes().stream().anyMatch(node -> node.state() != null), START_TIMEOUT);
        }
        HoldfastCommand.runCommand("status", "--config", configPath);
        HoldfastCommand.runCommand("status", "--config", configPath, "--json");
        HoldfastCommand.main(new String[] {"local", "down", directoryOption});
    }
}
