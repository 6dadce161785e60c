package io.holdfast.cli;

import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The {@code holdfast} command. */
@Command(
        name = "holdfast",
        mixinStandardHelpOptions = true,
        description = "A FIX gateway and a replicated matching engine.",
        subcommands = {})
public final class HoldfastCommand {
    private HoldfastCommand() {}

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new HoldfastCommand()).execute(arguments));
    }
}
