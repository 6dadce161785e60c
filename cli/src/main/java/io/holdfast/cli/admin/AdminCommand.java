package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.Output;
import io.holdfast.control.operator.ClientOptions;
import io.holdfast.control.operator.OperatorClient;
import picocli.CommandLine.Mixin;

/** A command that takes {@code --config} and {@code --json}, and talks to the running cluster. */
abstract class AdminCommand implements Runnable {
    @Mixin
    final Output output = new Output();

    @Mixin
    final ClientOptions clientOptions = new ClientOptions();

    @Override
    public final void run() {
        Runnable action = () -> clientOptions.runWithClient(this::runCommand);
        if (needsConfigLock()) {
            clientOptions.getConfigOption().runLocked(action);
        } else {
            action.run();
        }
    }

    /** Tells whether the command rewrites a configuration file. */
    boolean needsConfigLock() {
        return false;
    }

    abstract void runCommand(ClusterFile file, OperatorClient client);
}
