package io.holdfast.cli.admin;

import io.holdfast.cli.ConfigOption;
import io.holdfast.cli.Output;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.platform.logging.Logging;
import picocli.CommandLine.Mixin;

/** A command that takes {@code --config} and {@code --json}, and talks to the running cluster. */
abstract class AdminCommand implements Runnable {
    @Mixin
    final Output output = new Output();

    @Mixin
    final ConfigOption configOption = new ConfigOption();

    @Override
    public final void run() {
        // A refused link is reported in the command's own output.
        Logging.setDefaultLevel("ERROR");
        ClusterFile file = configOption.readFile();
        try (OperatorClient client = new OperatorClient(file.config())) {
            runCommand(file, client);
        }
    }

    abstract void runCommand(ClusterFile file, OperatorClient client);
}
