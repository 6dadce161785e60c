package io.holdfast.systemtests.operations;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.cli.local.Launcher;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;

/** The exit code and the merged standard output and error of one process. */
record CommandRun(int exitCode, String output) {
    /** Runs {@code holdfast arguments --config FILE} with the cluster.toml of {@code cluster}. */
    static CommandRun runCommand(TestCluster cluster, String... arguments) {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.addAll(
                List.of("--config", cluster.getNodes().getClusterFile().path().toString()));
        return runProcess(Launcher.createProcess(command));
    }

    static CommandRun runProcess(ProcessBuilder builder) {
        try {
            Process process = builder.redirectErrorStream(true).start();
            if (!process.waitFor(TestCluster.TIMEOUT)) {
                process.destroyForcibly();
                throw new AssertionError(builder.command() + " did not exit within " + TestCluster.TIMEOUT);
            }
            return new CommandRun(
                    process.exitValue(), new String(process.getInputStream().readAllBytes(), UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException(e);
        }
    }

    /** Returns the output. */
    String assertExitCode(int expectedExitCode) {
        assertThat(exitCode).as(output).isEqualTo(expectedExitCode);
        return output;
    }
}
