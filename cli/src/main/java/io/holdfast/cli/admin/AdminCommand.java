package io.holdfast.cli.admin;

import io.holdfast.cli.ConfigOption;
import io.holdfast.cli.Output;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.platform.logging.Logging;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** A command that takes {@code --config} and {@code --json}, and talks to the running cluster. */
abstract class AdminCommand implements Runnable {
    @Mixin
    final Output output = new Output();

    @Mixin
    final ConfigOption configOption = new ConfigOption();

    @Option(
            names = "--operator",
            paramLabel = "NAME",
            description = "Whose private key to use; by default the first operator's that is beside credentials.csv.")
    private @Nullable String operatorName;

    @Override
    public final void run() {
        // A refused link is reported in the command's own output.
        Logging.setDefaultLevel("ERROR");
        ClusterFile file = configOption.readFile();
        try (OperatorClient client =
                new OperatorClient(file.config().withKeySource(file.keyFiles().withOperator(operatorName)))) {
            runCommand(file, client);
        }
    }

    abstract void runCommand(ClusterFile file, OperatorClient client);
}
