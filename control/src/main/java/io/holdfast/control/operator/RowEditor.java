package io.holdfast.control.operator;

import io.holdfast.config.ConfigException;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.CommandOutcome;
import java.io.UncheckedIOException;
import java.util.function.Function;
import org.agrona.DirectBuffer;

/** Changes one session or instrument, in the cluster and then in the files, and overwrites no concurrent change. */
public final class RowEditor {
    /** An attempt fails only because another command has succeeded. */
    private static final int MAX_ATTEMPT_COUNT = 100;

    /** {@code afterCommit} prints the result and writes the row to the files. */
    public record Edit(DirectBuffer command, Runnable afterCommit) {}

    private record Plan(DefinitionRevision revision, Edit edit) {}

    private RowEditor() {}

    /** Returns the command's affected count. {@code planEdit} reads the definitions from the matcher that it gets, again after each concurrent change. */
    public static long commitEdit(
            ClusterFile file, OperatorClient client, String description, Function<NodeId, Edit> planEdit) {
        CommandOutcome outcome = CommandOutcome.STALE_REVISION;
        long affectedCount = 0;
        for (int count = 0; count < MAX_ATTEMPT_COUNT && outcome == CommandOutcome.STALE_REVISION; count++) {
            Plan plan = client.callWithLeader(
                    leader -> new Plan(DefinitionRevision.readRevision(file, leader), planEdit.apply(leader.node())));
            DefinitionRevision revision = plan.revision();
            Edit edit = plan.edit();
            OperatorClient.CommandResult result = client.commitRequest(
                    requestId -> Requests.createOperatorCommand(edit.command(), revision, requestId));
            outcome = result.outcome();
            affectedCount = result.affectedCount();
            if (outcome == CommandOutcome.OK) {
                finishEdit(edit, revision, description);
            }
        }
        OperatorClient.checkOutcome(outcome, description);
        return affectedCount;
    }

    /** Any other exit code would tell the operator that nothing has changed, or that the outcome is unknown. */
    private static void finishEdit(Edit edit, DefinitionRevision revision, String description) {
        try {
            edit.afterCommit().run();
            revision.saveAfterRowEdit();
        } catch (ConfigException | CommandException | UncheckedIOException | IllegalArgumentException e) {
            throw new CommandException(description + " was applied, but the files may lack it: " + e.getMessage());
        }
    }
}
