package io.holdfast.engine;

import io.holdfast.engine.matching.VenueControls;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import org.agrona.DirectBuffer;

/** Applies one row of a change set. */
final class DefinitionApplier {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final DefineSessionDecoder session = new DefineSessionDecoder();
    private final DefineInstrumentDecoder instrument = new DefineInstrumentDecoder();
    private final EngineState state;
    private final EngineListener listener;

    DefinitionApplier(EngineState state, EngineListener listener) {
        this.state = state;
        this.listener = listener;
    }

    CommandOutcome checkAndApplyRow(long timestampNs, DirectBuffer buffer, int offset, int length) {
        DefinitionConflict conflict = new DefinitionChecker(state, 0).checkRow(buffer, offset, length);
        if (conflict != DefinitionConflict.NONE) {
            return conflict == DefinitionConflict.INVALID ? CommandOutcome.INVALID : CommandOutcome.CONFLICT;
        }
        applyRow(timestampNs, buffer, offset, length);
        return CommandOutcome.OK;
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
            case DefineCalendarDecoder.TEMPLATE_ID -> {
                controls.defineCalendar(buffer, offset, length);
                controls.advanceTime(timestampNs);
            }
            default -> state.matching.defineInstrument(instrument.wrapAndApplyHeader(buffer, offset, header));
        }
    }

    private void defineSession(long timestampNs, DirectBuffer buffer, int offset, int length) {
        String senderCompId = session.wrapAndApplyHeader(buffer, offset, header).senderCompId();
        session.skipTargetCompId();
        int knownId = state.directory.findSessionId(senderCompId);
        boolean isNew = knownId == SessionDirectory.NOT_FOUND;
        if (isNew || !state.directory.hasFingerprint(knownId, session.fileFingerprint())) {
            if (!isNew) {

                state.dropCopyScopes.prepareRedefinition(knownId, session);
            }
            int sessionId = state.directory.defineSession(senderCompId, session.firm(), buffer, offset, length);
            if (isNew) {
                state.numbering.initializeSession(sessionId);
            }
            state.matching.defineSession(sessionId, state.directory.getFirmId(sessionId), session.sbeRewind());
            state.archiveDefinition(sessionId, timestampNs);
            listener.onSessionDefined(sessionId, state.directory.getVersion(sessionId));
        }
    }
}
