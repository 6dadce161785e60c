package io.holdfast.control.operator;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.ConfigOption;
import io.holdfast.platform.logging.Logging;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of every command that talks to the running cluster. */
public final class ClientOptions {
    @Mixin
    private final ConfigOption configOption = new ConfigOption();

    @Option(
            names = "--operator",
            paramLabel = "NAME",
            description = "Whose private key to use; by default the first operator's that is beside credentials.csv.")
    private @Nullable String operatorName;

    public ConfigOption getConfigOption() {
        return configOption;
    }

    /** Runs {@code action} with the configuration, and with a client of its cluster. */
    public void runWithClient(BiConsumer<ClusterFile, OperatorClient> action) {
        // A refused link is reported in the command's own output.
        Logging.setDefaultLevel("ERROR");
        ClusterFile file = configOption.readFile();
        try (OperatorClient client =
                new OperatorClient(file.config().withKeySource(file.keyFiles().withOperator(operatorName)))) {
            action.accept(file, client);
        }
    }
}
