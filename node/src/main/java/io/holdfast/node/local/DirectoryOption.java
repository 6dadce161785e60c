package io.holdfast.node.local;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
final class DirectoryOption {
    @Option(names = "--dir", required = true, paramLabel = "DIR", description = "The directory of cluster.toml.")
    private Path path = Path.of("");

    Path getPath() {
        return path;
    }
}
