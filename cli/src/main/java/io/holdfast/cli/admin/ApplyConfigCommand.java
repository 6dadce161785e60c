package io.holdfast.cli.admin;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.ConfigLock;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.DefinitionChanges;
import io.holdfast.control.operator.DefinitionChanges.ReferencePriceScope;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.RowChange;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code holdfast apply-config}. */
@Command(
        name = "apply-config",
        description =
                "Commit the new and changed rows of sessions.csv, instruments.csv, firms.csv and calendar.csv: all or none.")
public final class ApplyConfigCommand extends AdminCommand {
    @Option(names = "--dry-run", description = "List each change and each conflict, and commit nothing.")
    private boolean isDryRun;

    @Option(
            names = "--overwrite",
            description = "Also apply rows that may undo a later command, or that change a password.")
    private boolean isOverwrite;

    @Option(
            names = "--reference-prices",
            paramLabel = "SCOPE",
            defaultValue = "untraded",
            description =
                    "Where reference_price replaces the price of the last trade: 'changed' if the file has a new price,"
                            + " 'untraded' also if that trade precedes the last close, or 'all'.")
    private ReferencePriceScope referencePriceScope = ReferencePriceScope.UNTRADED;

    @Option(
            names = "--cancel-orders",
            description = "Cancel the open orders of each instrument whose tick_size or tick_table changes.")
    private boolean cancelsOrders;

    private record Result(DefinitionChanges changes, List<String> conflicts) {}

    /** The output can be long, and a pager that blocks it must not keep the lock from a halt. */
    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        Result result = ConfigLock.callLocked(file.path(), () -> applyFiles(file, client));
        printResult(result.changes(), result.conflicts());
        DefinitionChanges.requireNoConflict(result.conflicts());
    }

    private Result applyFiles(ClusterFile file, OperatorClient client) {
        DefinitionChanges fileChanges = DefinitionChanges.findChanges(client, file, referencePriceScope);
        DefinitionChanges changes = cancelsOrders ? fileChanges.withOrderCancels() : fileChanges;
        List<String> conflicts = new ArrayList<>(isOverwrite ? List.of() : changes.findReversals());
        if (isDryRun) {
            conflicts.addAll(changes.findConflicts(client));
        } else {
            DefinitionChanges.requireNoConflict(conflicts);
            changes.applyChanges(client);
        }
        return new Result(changes, conflicts);
    }

    private void printResult(DefinitionChanges changes, List<String> conflicts) {
        List<String> descriptions =
                changes.rows().stream().map(RowChange::describeChange).toList();
        List<String> lines = new ArrayList<>(descriptions);
        conflicts.forEach(conflict -> lines.add("conflict: " + conflict));
        lines.add((isDryRun ? "Dry run. " : "") + changes.describeChanges());
        output.printResult(
                String.join("\n", lines),
                new Row()
                        .addValue("applied", !isDryRun)
                        .addValue("changed", changes.listNames())
                        .addValue("changes", descriptions)
                        .addValue("conflicts", conflicts)
                        .addValue("unlisted_sessions", changes.unlistedSessions()));
    }
}
