package io.holdfast.engine;

import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * Decides whether the rows of one change set can be applied, and changes nothing. A row defines a session, an instrument, a firm or the calendar. Applying one row changes the verdict on no other, except through the count of instruments.
 */
final class DefinitionChecker {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final DefineSessionDecoder session = new DefineSessionDecoder();
    private final DefineInstrumentDecoder instrument = new DefineInstrumentDecoder();
    private final EngineState state;
    private int addedInstrumentCount;

    /** {@code addedInstrumentCount} counts the new instruments in earlier rows, which are not yet applied. */
    DefinitionChecker(EngineState state, int addedInstrumentCount) {
        this.state = state;
        this.addedInstrumentCount = addedInstrumentCount;
    }

    /** Tells whether {@code items} holds only well-formed rows, each behind its length. */
    boolean areWellFormedRows(DirectBuffer items) {
        for (int position = 0; position < items.capacity(); ) {
            int length = MessageValidator.getItemLength(items, position, items.capacity());
            position += Messages.LENGTH_PREFIX_SIZE;
            int templateId = MessageValidator.getValidTemplateId(items, position, length);
            boolean isRow = switch (templateId) {
                case DefineSessionDecoder.TEMPLATE_ID, DefineInstrumentDecoder.TEMPLATE_ID ->
                    length <= SessionDirectory.MAX_DEFINITION_LENGTH;
                case DefineFirmDecoder.TEMPLATE_ID, DefineCalendarDecoder.TEMPLATE_ID ->
                    length <= Messages.MAX_ROW_LENGTH && state.version.isAtLeast(ClusterVersion.V3);
                default -> false;
            };
            if (!isRow) {
                return false;
            }
            position += length;
        }
        return true;
    }

    /** Returns one result per row, or none if {@code items} is malformed. */
    List<DefinitionConflict> checkRows(DirectBuffer items) {
        return areWellFormedRows(items)
                ? Messages.splitItems(items).stream()
                        .map(row -> checkRow(row, 0, row.capacity()))
                        .toList()
                : List.of();
    }

    DefinitionConflict checkRow(DirectBuffer buffer, int offset, int length) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case DefineSessionDecoder.TEMPLATE_ID -> {
                session.wrapAndApplyHeader(buffer, offset, header);
                yield length > SessionDirectory.MAX_DEFINITION_LENGTH ? DefinitionConflict.INVALID : checkSession();
            }
            case DefineFirmDecoder.TEMPLATE_ID -> {
                DefineFirmDecoder firm = new DefineFirmDecoder().wrapAndApplyHeader(buffer, offset, header);
                yield firm.firmLength() == 0 || firm.maxOpenNotional() < 0
                        ? DefinitionConflict.INVALID
                        : DefinitionConflict.NONE;
            }
            case DefineCalendarDecoder.TEMPLATE_ID ->
                TradingCalendar.decodeMessage(buffer, offset).hasValidDays()
                        ? DefinitionConflict.NONE
                        : DefinitionConflict.INVALID;
            default -> checkInstrument(buffer, offset);
        };
    }

    private DefinitionConflict checkInstrument(DirectBuffer buffer, int offset) {

        instrument.wrapAndApplyHeader(buffer, offset, header);
        DefinitionConflict conflict = state.matching.findInstrumentConflict(instrument, addedInstrumentCount);
        if (!state.matching.hasInstrument(instrument)) {
            addedInstrumentCount++;
        }
        return conflict;
    }

    private DefinitionConflict checkSession() {
        String senderCompId = session.senderCompId();
        String targetCompId = session.targetCompId();
        String firm = session.firm();
        if (senderCompId.isEmpty() || firm.isEmpty()) {
            return DefinitionConflict.INVALID;
        }
        if (state.version.isAtLeast(ClusterVersion.V3) && state.directory.isLetterCaseVariant(firm)) {
            return DefinitionConflict.FIRM_LETTER_CASE;
        }
        int sessionId = state.directory.findSessionId(senderCompId);
        if (sessionId == SessionDirectory.NOT_FOUND
                || state.directory.hasFingerprint(sessionId, session.fileFingerprint())
                || !state.version.isAtLeast(ClusterVersion.V2)) {
            return DefinitionConflict.NONE;
        }
        return checkRedefinition(sessionId, targetCompId, firm);
    }

    private DefinitionConflict checkRedefinition(int sessionId, String targetCompId, String firm) {
        DefineSessionDecoder current = state.directory.readDefinition(sessionId);
        current.skipSenderCompId();
        // The broker's next Logon, also after a gateway failure, would be refused until it changes its settings.
        boolean changesIdentity = current.fixVersionRaw() != session.fixVersionRaw()
                || !current.targetCompId().equals(targetCompId);
        boolean becomesDropCopy = session.dropCopy() == Flag.TRUE && !state.directory.isDropCopy(sessionId);
        boolean changesFirm = state.directory.findFirmId(firm) != state.directory.getFirmId(sessionId);
        if (state.matching.hasRestingOrders(sessionId)) {
            // A drop copy that has orders, which version 1 allowed, may become a trading session again to cancel them.
            if (becomesDropCopy) {
                return DefinitionConflict.DROP_COPY_WITH_ORDERS;
            }
            if (changesFirm) {
                return DefinitionConflict.FIRM_WITH_ORDERS;
            }
            if (changesIdentity) {
                return DefinitionConflict.IDENTITY_WITH_ORDERS;
            }
        }
        if (state.version.isAtLeast(ClusterVersion.V6)) {
            if (changesFirm && state.matching.getControls().isFirmBlocked(sessionId)) {
                return DefinitionConflict.FIRM_BLOCKED;
            }
            // Status answers and trade cancels go by the session's present firm and kind.
            if ((changesFirm || becomesDropCopy) && state.matching.hasOrdersOfTheDay(sessionId)) {
                return DefinitionConflict.ORDERS_OF_THE_DAY;
            }
        }
        // A connection keeps the format that it began with, and the audit must know that format.
        boolean changesFormat = state.directory.changesMifidFields(sessionId, session);
        return (changesIdentity || changesFormat) && state.sessions.isLoggedOn(sessionId)
                ? DefinitionConflict.IDENTITY_WHILE_LOGGED_ON
                : state.dropCopyScopes.findConflict(sessionId, session, firm);
    }
}
