package io.holdfast.cli.admin;

import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The {@code --reason} of a command that intervenes in the market. The history records it. */
final class ReasonOption {
    private static final Pattern REASON_PATTERN = Pattern.compile("[ -~]{0,200}");

    @Option(names = "--reason", paramLabel = "TEXT", description = "Why, for the history of commands.")
    private String reason = "";

    /** Returns an empty text without the option. */
    String getReason() {
        if (!REASON_PATTERN.matcher(reason).matches()) {
            throw new IllegalArgumentException("--reason must have at most 200 printable ASCII characters");
        }
        return reason;
    }
}
