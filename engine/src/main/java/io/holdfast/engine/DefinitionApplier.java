package io.holdfast.engine;

import io.holdfast.engine.matching.InstrumentAdjuster;
import io.holdfast.engine.matching.VenueControls;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.MifidChanges;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies one row of a change set. */
final class DefinitionApplier {
    /** What cancelling some orders of an instrument counts against the step budget, in orders. */
    private static final int OPERATIONS_PER_CANCEL_STEP = 64;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final DefineSessionDecoder session = new DefineSessionDecoder();
    private final DefineInstrumentDecoder instrument = new DefineInstrumentDecoder();
    private final EngineState state;
    private final EngineListener listener;
    private final StepBudget budget;
    private final CommandEffect effect;
    private final InstrumentAdjuster adjuster;

    DefinitionApplier(EngineState state, EngineListener listener, StepBudget budget, CommandEffect effect) {
        this.budget = budget;
        this.effect = effect;
        this.adjuster = state.matching.getAdjuster();
        this.state = state;
        this.listener = listener;
    }

    /** Returns null if the row is unfinished and must be passed again. */
    @Nullable
    CommandOutcome checkAndApplyRow(long timestampNs, DirectBuffer buffer, int offset, int length) {
        DefinitionConflict conflict = new DefinitionChecker(state, 0).checkRow(buffer, offset, length);
        if (conflict != DefinitionConflict.NONE) {
            return conflict == DefinitionConflict.INVALID ? CommandOutcome.INVALID : CommandOutcome.CONFLICT;
        }
        if (!tryCancelOrders(timestampNs, buffer, offset)) {
            return null;
        }
        String oldValues = describeAdjustedValues(buffer, offset);
        applyRow(timestampNs, buffer, offset, length);
        if (!oldValues.isEmpty()) {
            recordCancels(oldValues + " -> " + describeAdjustedValues(buffer, offset) + ", ");
        }
        return CommandOutcome.OK;
    }

    /** Must return true before {@link #applyRow}. Until then it has used up the step, and must be called again. */
    boolean tryCancelOrders(long timestampNs, DirectBuffer buffer, int offset) {
        while (isInstrumentRow(buffer, offset)
                && !adjuster.runCancelStep(instrument.wrapAndApplyHeader(buffer, offset, header), timestampNs)) {
            budget.chargeOperations(OPERATIONS_PER_CANCEL_STEP);
            if (budget.isExhausted()) {
                return false;
            }
        }
        return true;
    }

    /** Ends a command. {@code change} is empty, or the start of its text in the history. */
    void recordCancels(String change) {
        long count = adjuster.takeCancelledCount();
        if (count != 0 || !change.isEmpty()) {
            effect.setResult(count, change + count + " orders cancelled");
        }
    }

    /** Applies a row that {@link DefinitionChecker} has passed. */
    void applyRow(long timestampNs, DirectBuffer buffer, int offset, int length) {
        VenueControls controls = state.matching.getControls();
        switch (Messages.getTemplateId(buffer, offset)) {
            case DefineSessionDecoder.TEMPLATE_ID -> defineSession(timestampNs, buffer, offset, length);
            case DefineFirmDecoder.TEMPLATE_ID -> {
                DefineFirmDecoder firm = new DefineFirmDecoder().wrapAndApplyHeader(buffer, offset, header);
                controls.defineFirm(state.directory.findOrAddFirmId(firm.firm()), firm);
            }
            case DefineCalendarDecoder.TEMPLATE_ID ->
                state.matching.getAuctionSchedule().changeCalendar(buffer, offset, length, timestampNs);
            default -> state.matching.defineInstrument(instrument.wrapAndApplyHeader(buffer, offset, header));
        }
    }

    private String describeAdjustedValues(DirectBuffer buffer, int offset) {
        return isInstrumentRow(buffer, offset)
                ? adjuster.describeValues(instrument.wrapAndApplyHeader(buffer, offset, header))
                : "";
    }

    private static boolean isInstrumentRow(DirectBuffer buffer, int offset) {
        return Messages.getTemplateId(buffer, offset) == DefineInstrumentDecoder.TEMPLATE_ID;
    }

    private void defineSession(long timestampNs, DirectBuffer buffer, int offset, int length) {
        String senderCompId = session.wrapAndApplyHeader(buffer, offset, header).senderCompId();
        session.skipTargetCompId();
        String firm = session.firm();
        int knownId = state.directory.findSessionId(senderCompId);
        boolean isNew = knownId == SessionDirectory.NOT_FOUND;
        if (isNew || !state.directory.hasFingerprint(knownId, session.fileFingerprint())) {
            if (!isNew) {
                state.dropCopyScopes.prepareRedefinition(knownId, session, firm);
                if (state.directory.changesMifidFields(knownId, session)) {
                    state.directory.addMifidChange(
                            knownId,
                            new MifidChanges.Change(state.matching.getLastExecId(), state.sessions.getEpoch(knownId)));
                }
            }
            int sessionId = state.directory.defineSession(senderCompId, firm, buffer, offset, length);
            if (isNew) {
                state.numbering.initializeSession(sessionId);
            }
            state.matching.defineSession(sessionId, state.directory.getFirmId(sessionId), session.sbeRewind());
            state.archiveDefinition(sessionId, timestampNs);
            listener.onSessionDefined(sessionId, state.directory.getVersion(sessionId));
        }
    }
}
