package io.holdfast.systemtests.faults;

import io.holdfast.node.local.Launcher;
import io.holdfast.systemtests.fixture.CommandRun;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Runs the commands that create a cluster of their own, at a size that fits two cores. */
final class SmallVenue {
    private static final String OPTIONS = "--gateways 2 --sessions 20 --firms 5 --symbols 10 --rate 500";
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    private SmallVenue() {}

    /** The cluster's temporary directory lies in {@code parentDirectory}. */
    static CommandRun runCommand(String commandLine, Path parentDirectory, String... extraArguments) {
        List<String> arguments = new ArrayList<>(List.of((commandLine + " " + OPTIONS).split(" ")));
        if (!arguments.contains("--matchers")) {
            arguments.addAll(List.of("--matchers", "3"));
        }
        if (!arguments.contains("--resting")) {
            arguments.addAll(List.of("--resting", "1000"));
        }
        arguments.addAll(List.of("--dir", parentDirectory.toString()));
        arguments.addAll(List.of(extraArguments));
        // Linux divides the CPU among sessions first. Like each node, the load generator needs its own, or its wait
        // for a core behind the other test JVMs counts as the venue's response time.
        return CommandRun.runProcess(Launcher.createDetachedProcess(arguments), TIMEOUT);
    }
}
