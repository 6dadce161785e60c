package io.holdfast.cli.admin;

import io.holdfast.cli.Output.Row;
import io.holdfast.cli.operator.DefinitionChanges;
import io.holdfast.cli.operator.OperatorClient;
import io.holdfast.config.file.ClusterFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** {@code holdfast apply-config}. */
@Command(name = "apply-config", description = "Commit the new and changed rows of sessions.csv and instruments.csv.")
public final class ApplyConfigCommand extends AdminCommand {
    @Option(names = "--dry-run", description = "List the rows, and commit nothing.")
    private boolean isDryRun;

    @Override
    void runCommand(ClusterFile file, OperatorClient client) {
        DefinitionChanges changes = DefinitionChanges.findChanges(client, file.readDefinitions());
        StringBuilder text = new StringBuilder();
        if (isDryRun) {
            changes.listNames().forEach(name -> text.append(name).append('\n'));
        } else {
            changes.applyChanges(client);
        }
        output.printResult(
                text + changes.describeChanges(),
                new Row()
                        .addValue("applied", !isDryRun)
                        .addValue("changed", changes.listNames())
                        .addValue("unlisted_sessions", changes.unlistedSessions()));
    }
}
