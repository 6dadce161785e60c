package io.holdfast.systemtests.faults;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.holdfast.cli.local.Launcher;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** A finished {@code holdfast} process. {@code output} has standard output and standard error. */
record CommandRun(int exitCode, String output) {
    private static final String SMALL_VENUE =
            "--matchers 3 --gateways 2 --sessions 20 --firms 5 --symbols 10 --resting 1000 --rate 500";

    /** Runs {@code commandLine} on a small venue, whose temporary directory lies in {@code parentDirectory}. */
    static CommandRun runOnSmallVenue(String commandLine, Path parentDirectory, String... extraArguments)
            throws IOException, InterruptedException {
        List<String> arguments = new ArrayList<>(List.of((commandLine + " " + SMALL_VENUE).split(" ")));
        arguments.addAll(List.of("--dir", parentDirectory.toString()));
        arguments.addAll(List.of(extraArguments));
        Process process =
                Launcher.createProcess(arguments).redirectErrorStream(true).start();
        try {
            String output = new String(process.getInputStream().readAllBytes(), UTF_8);
            return new CommandRun(process.waitFor(), output);
        } finally {
            process.destroy();
        }
    }
}
