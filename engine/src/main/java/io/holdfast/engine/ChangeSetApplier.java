package io.holdfast.engine;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitDefinitionsDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.StageDefinitionsDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Applies many definitions atomically. They are staged over any number of entries without effect. One command then
 * checks all and applies all, in resumable steps, between which no other command runs and no snapshot starts.
 */
final class ChangeSetApplier {
    /** What checking or applying a row counts against the step budget, in orders. */
    private static final int OPERATIONS_PER_ROW = 8;

    /** A firm's row may take a pass over its orders. */
    private static final int OPERATIONS_PER_FIRM = 1024;

    private final UnsafeBuffer row = new UnsafeBuffer(new byte[Messages.MAX_ROW_LENGTH]);
    private final EngineState state;
    private final StagedDefinitions staged;
    private final StepBudget budget;
    private final DefinitionApplier definitions;

    // Progress in the unfinished commit.
    private DefinitionChecker checker;
    private int checkedLength;
    private int appliedLength;

    ChangeSetApplier(EngineState state, StepBudget budget, DefinitionApplier definitions) {
        this.state = state;
        this.staged = state.stagedDefinitions;
        this.budget = budget;
        this.definitions = definitions;
        this.checker = new DefinitionChecker(state, 0);
    }

    /** Returns NOT_FOUND if the earlier rows are missing, as when another change set has replaced them. */
    CommandOutcome stageRows(StageDefinitionsDecoder command) {
        DirectBuffer items = new UnsafeBuffer();
        command.wrapRows(items);
        if (!checker.areWellFormedRows(items)) {
            return CommandOutcome.INVALID;
        }
        if (command.firstRowIndex() == 0) {
            staged.startChangeSet(command.changeSetId());
        }
        if (!staged.hasExactly(command.changeSetId(), command.firstRowIndex())) {
            return CommandOutcome.NOT_FOUND;
        }
        if (items.capacity() > StagedDefinitions.MAX_LENGTH - staged.getLength()) {
            return CommandOutcome.INVALID;
        }
        staged.appendRows(items, Messages.splitItems(items).size());
        return CommandOutcome.OK;
    }

    /** Returns null if the commit is unfinished and must be passed again. */
    @Nullable
    CommandOutcome commitRows(CommitDefinitionsDecoder command, long timestampNs) {
        if (!staged.hasExactly(command.changeSetId(), command.rowCount())) {
            return CommandOutcome.NOT_FOUND;
        }
        // Each call handles a row first, so that the commit advances however small the budget is.
        while (appliedLength < staged.getLength()) {
            if (checkedLength == staged.getLength()) {
                if (!tryApplyNextRow(timestampNs)) {
                    return null;
                }
            } else if (checkNextRow() != DefinitionConflict.NONE) {
                return finishCommit(CommandOutcome.CONFLICT);
            }
            budget.chargeOperations(OPERATIONS_PER_ROW);
            if (budget.isExhausted()) {
                return null;
            }
        }
        return finishCommit(CommandOutcome.OK);
    }

    private DefinitionConflict checkNextRow() {
        int length = staged.readRow(checkedLength, row);
        checkedLength += Messages.LENGTH_PREFIX_SIZE + length;
        return checker.checkRow(row, 0, length);
    }

    private boolean tryApplyNextRow(long timestampNs) {
        int length = staged.readRow(appliedLength, row);
        if (!definitions.tryCancelOrders(timestampNs, row, 0)) {
            return false;
        }
        appliedLength += Messages.LENGTH_PREFIX_SIZE + length;
        definitions.applyRow(timestampNs, row, 0, length);
        if (Messages.getTemplateId(row, 0) == DefineFirmDecoder.TEMPLATE_ID) {
            budget.chargeOperations(OPERATIONS_PER_FIRM);
        }
        return true;
    }

    private CommandOutcome finishCommit(CommandOutcome outcome) {
        definitions.recordCancels("");
        staged.startChangeSet(0);
        checker = new DefinitionChecker(state, 0);
        checkedLength = 0;
        appliedLength = 0;
        return outcome;
    }
}
