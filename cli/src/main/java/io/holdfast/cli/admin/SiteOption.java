package io.holdfast.cli.admin;

import io.holdfast.config.Sites;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The {@code --site} option of a command that configures one node. */
final class SiteOption {
    @Option(names = "--site", paramLabel = "SITE", description = "The site of the host.")
    private @Nullable String name;

    @Nullable
    String findName() {
        return name == null ? null : Sites.checkName("--site", name);
    }
}
