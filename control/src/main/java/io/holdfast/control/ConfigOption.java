package io.holdfast.control;

import io.holdfast.config.file.ClusterFile;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --config} option. */
public final class ConfigOption {
    @Option(names = "--config", paramLabel = "FILE", description = "The cluster's cluster.toml.")
    private Path path = Path.of(ClusterFile.FILE_NAME);

    public void setPath(Path path) {
        this.path = path;
    }

    /** Runs {@code action}, which reads and rewrites the configuration's files, under their {@link ConfigLock}. */
    public void runLocked(Runnable action) {
        ConfigLock.runLocked(path, action);
    }

    public ClusterFile readFile() {
        return ClusterFile.readFile(path);
    }
}
