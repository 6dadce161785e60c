package io.holdfast.testbed.load;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of the checker and its output, which {@code load} and {@code check} share. */
final class ResultOptions {
    @Option(names = "--json", description = "Print the result as JSON.")
    private boolean printsJson;

    @Option(names = "--timeline", paramLabel = "FILE", description = "Write p99 and max per 10 ms as CSV.")
    private @Nullable Path timelineFile;

    @Option(
            names = "--response-timeout",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Limit on the first response to a request.")
    private Duration responseTimeout = CheckOptions.DEFAULT.responseTimeout();

    @Option(names = "--allow-disk-loss", description = "A gateway may lose its disk, so reports may repeat with 97=Y.")
    private boolean allowsDiskLoss;

    @Option(names = "--allow-operator-actions", description = "An operator or the end of the day may cancel orders.")
    private boolean allowsOperatorActions;

    CheckOptions toCheckOptions() {
        return new CheckOptions(responseTimeout, allowsDiskLoss, allowsOperatorActions);
    }

    /** Prints {@code result} and returns the exit code. */
    int printResult(LoadResult result, PrintWriter output) throws IOException {
        output.print(printsJson ? ResultFormatter.formatJson(result) : ResultFormatter.formatText(result));
        output.flush();
        if (timelineFile != null) {
            Files.writeString(timelineFile, ResultFormatter.formatTimelineCsv(result));
        }
        return result.hasViolations() ? CommandException.FAILED : 0;
    }
}
