package io.holdfast.engine;

import io.holdfast.engine.matching.AuctionSchedule;
import io.holdfast.engine.matching.Auctions;
import io.holdfast.engine.matching.VenueControls;
import io.holdfast.engine.session.SessionDirectory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.AdvanceArchiveDecoder;
import io.holdfast.protocol.sbe.CancelFirmOrdersDecoder;
import io.holdfast.protocol.sbe.CancelOrdersDecoder;
import io.holdfast.protocol.sbe.CancelTradeDecoder;
import io.holdfast.protocol.sbe.ClientLostDecoder;
import io.holdfast.protocol.sbe.ClockStepDecoder;
import io.holdfast.protocol.sbe.CloseDayDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitDefinitionsDecoder;
import io.holdfast.protocol.sbe.ConfirmSuspensionDecoder;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefineVenueDecoder;
import io.holdfast.protocol.sbe.EndScheduledAuctionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.IndicateAuctionsDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RecordDataLossDecoder;
import io.holdfast.protocol.sbe.RefuseStatusJobsDecoder;
import io.holdfast.protocol.sbe.RegisterClientDecoder;
import io.holdfast.protocol.sbe.RemoveArchivedDaysDecoder;
import io.holdfast.protocol.sbe.ResumeTradingDecoder;
import io.holdfast.protocol.sbe.SetEvictionLevelDecoder;
import io.holdfast.protocol.sbe.SetFirmBlockedDecoder;
import io.holdfast.protocol.sbe.SetGatewayMembershipDecoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseDecoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersDecoder;
import io.holdfast.protocol.sbe.SetStorageQuotaDecoder;
import io.holdfast.protocol.sbe.StageDefinitionsDecoder;
import io.holdfast.protocol.sbe.TickDecoder;
import io.holdfast.protocol.sbe.UncrossAuctionsDecoder;
import io.holdfast.protocol.sbe.VerifyChecksumDecoder;
import java.util.Optional;
import java.util.function.IntConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Applies every command except RequestBatch. None of them is on the order path. */
final class CommandApplier {
    private static final long MAX_SEQUENCE_LEASE = 1L << 30;
    /** What a command counts against the step budget, in orders. */
    private static final int OPERATIONS_PER_COMMAND = 32;
    /** What a background step or a scan of all sessions counts on top of that. */
    private static final int OPERATIONS_PER_SCAN = 1024;

    private final EngineState state;
    private final StepBudget budget;
    private final EngineListener listener;
    private final DefinitionApplier definitions;
    private final ChangeSetApplier changeSets;
    private final SupervisionApplier supervision;
    private final CommandEffect effect = new CommandEffect();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    CommandApplier(EngineState state, StepBudget budget, EngineListener listener) {
        this.state = state;
        this.budget = budget;
        this.listener = listener;
        this.definitions = new DefinitionApplier(state, listener, budget, effect);
        this.changeSets = new ChangeSetApplier(state, budget, definitions);
        this.supervision = new SupervisionApplier(state, budget, effect);
    }

    /** Precedes {@link #startEntry}, so that the venue opens into its auction. Returns false if it must be called again. */
    boolean startScheduledAuction(long timestampNs) {
        AuctionSchedule schedule = state.matching.getAuctionSchedule();
        // The next day's auction must not replace the one for which the close waits.
        if (!schedule.isInPass() && !mustDeferClose(timestampNs)) {
            schedule.advanceTime(timestampNs);
        }
        if (!schedule.isInPass()) {
            return true;
        }
        // The pass may complete an uncross, whose fills need the date.
        state.matching.getControls().setTradeEpochDay(state.dayCloser.getTradeEpochDay(timestampNs));
        return supervision.runSchedulePass(timestampNs);
    }

    /** Applies what the time of an entry causes, before its commands. */
    void startEntry(long timestampNs, DirectBuffer buffer, int offset, int length) {
        boolean hasCommands = length > 0;
        // The timestamp of such an entry includes the step, which its command has yet to add to the deadlines.
        boolean isClockStep = length >= Messages.LENGTH_PREFIX_SIZE + Messages.HEADER_LENGTH
                && Messages.getTemplateId(buffer, offset + Messages.LENGTH_PREFIX_SIZE) == ClockStepDecoder.TEMPLATE_ID;
        long dayStartNs = state.dayCloser.getDayStartNs();
        if (hasCommands) {
            state.matching.getControls().advanceTime(timestampNs);
        }
        if (hasCommands && !isClockStep && state.movingSessions.startEntry(timestampNs)) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
        }
        if (closeDayIfDue(timestampNs, hasCommands)) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
        }
        state.matching.getControls().setTradeEpochDay(state.dayCloser.getTradeEpochDay(timestampNs));
        if (state.dayCloser.getDayStartNs() != dayStartNs) {
            listener.onDayStartChanged();
        }
    }

    /**
     * Returns false if the command is unfinished and must be passed again. {@code templateId} is the result of {@link
     * MessageValidator#getValidTemplateId}.
     */
    boolean applyCommand(int templateId, long timestampNs, DirectBuffer buffer, int offset, int length) {
        budget.chargeOperations(OPERATIONS_PER_COMMAND);
        switch (templateId) {
            case TickDecoder.TEMPLATE_ID -> runBackgroundStep(timestampNs);
            case ClockStepDecoder.TEMPLATE_ID ->
                applyClockStep(new ClockStepDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case RegisterClientDecoder.TEMPLATE_ID ->
                registerClient(new RegisterClientDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ClientLostDecoder.TEMPLATE_ID ->
                applyClientLoss(new ClientLostDecoder().wrapAndApplyHeader(buffer, offset, header));
            case SetStorageQuotaDecoder.TEMPLATE_ID ->
                setStorageQuota(new SetStorageQuotaDecoder().wrapAndApplyHeader(buffer, offset, header));
            case SetEvictionLevelDecoder.TEMPLATE_ID ->
                state.matching
                        .getHistory()
                        .setEvictionLevel(new SetEvictionLevelDecoder()
                                .wrapAndApplyHeader(buffer, offset, header)
                                .level());
            case RefuseStatusJobsDecoder.TEMPLATE_ID ->
                state.matching.refuseStatusJobs(new RefuseStatusJobsDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .sessionId());
            case ConfirmSuspensionDecoder.TEMPLATE_ID ->
                confirmSuspension(new ConfirmSuspensionDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .sessionId());
            case RecordDataLossDecoder.TEMPLATE_ID -> {
                DataLossRecovery.recordLoss(
                        state, new RecordDataLossDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
                listener.onDataLossRecorded();
            }
            case AdvanceArchiveDecoder.TEMPLATE_ID ->
                advanceArchive(new AdvanceArchiveDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case VerifyChecksumDecoder.TEMPLATE_ID ->
                verifyChecksum(new VerifyChecksumDecoder().wrapAndApplyHeader(buffer, offset, header));
            case EndScheduledAuctionDecoder.TEMPLATE_ID -> {
                state.matching
                        .getAuctionSchedule()
                        .endAuction(
                                new EndScheduledAuctionDecoder()
                                        .wrapAndApplyHeader(buffer, offset, header)
                                        .scheduledEndNs(),
                                timestampNs);
                return supervision.runSchedulePass(timestampNs);
            }
            case UncrossAuctionsDecoder.TEMPLATE_ID -> {
                return supervision.uncrossAuctions(timestampNs);
            }
            case IndicateAuctionsDecoder.TEMPLATE_ID -> {
                return supervision.indicateAuctions(
                        new IndicateAuctionsDecoder().wrapAndApplyHeader(buffer, offset, header));
            }
            case OperatorCommandDecoder.TEMPLATE_ID -> {
                return applyOperatorCommand(timestampNs, buffer, offset);
            }
            default -> {
                return applyAdminCommand(templateId, timestampNs, buffer, offset, length) != null;
            }
        }
        return true;
    }

    /** Returns whether the day has ended. */
    private boolean closeDayIfDue(long timestampNs, boolean hasCommands) {
        VenueControls controls = state.matching.getControls();
        boolean wasDeferred = controls.isCloseDeferred();
        if (hasCommands) {
            controls.setDeferredCloseNs(mustDeferClose(timestampNs) ? state.dayCloser.getNextCloseTimeNs() : 0);
        }
        boolean hasClosed = state.dayCloser.startEntry(timestampNs, hasCommands && !controls.isCloseDeferred());
        if (hasClosed && wasDeferred) {
            // A gateway tells the day of a report by its time.
            state.dayCloser.startDay(timestampNs);
        }
        return hasClosed;
    }

    private boolean mustDeferClose(long timestampNs) {
        Auctions auctions = state.matching.getAuctions();
        if (!auctions.hasRunningAuctions()) {
            return false;
        }
        long closeNs = state.dayCloser.getNextCloseTimeNs();
        return timestampNs >= closeNs && auctions.delaysCloseAt(closeNs);
    }

    private boolean applyOperatorCommand(long timestampNs, DirectBuffer buffer, int offset) {
        OperatorCommandDecoder command = new OperatorCommandDecoder().wrapAndApplyHeader(buffer, offset, header);
        boolean hasRequestId = command.requestId() > 0 && state.version.isAtLeast(ClusterVersion.V5);
        Optional<CommandResults.Result> firstResult =
                hasRequestId ? state.commandResults.findResult(command.requestId()) : Optional.empty();
        if (firstResult.isPresent()) {
            listener.onCommandApplied(
                    command.commandId(),
                    firstResult.get().outcome(),
                    firstResult.get().affectedCount());
            return true;
        }
        effect.setResult(0, "");
        int payloadOffset = command.limit() + OperatorCommandDecoder.payloadHeaderLength();
        int templateId = MessageValidator.getValidTemplateId(buffer, payloadOffset, command.payloadLength());
        boolean hasRevision = command.nextRevision() > 0 && state.version.isAtLeast(ClusterVersion.V4);
        CommandOutcome outcome = hasRevision && command.expectedRevision() != state.venue.getDefinitionRevision()
                ? CommandOutcome.STALE_REVISION
                : applyAdminCommand(templateId, timestampNs, buffer, payloadOffset, command.payloadLength());
        if (hasRevision && outcome == CommandOutcome.OK) {
            state.venue.raiseDefinitionRevision(command.nextRevision());
        }
        if (outcome == null) {
            return false;
        }
        if (hasRequestId) {
            state.commandResults.addResult(command.requestId(), outcome, effect.getAffectedCount());
        }
        listener.onCommandApplied(command.commandId(), outcome, effect.getAffectedCount());
        listener.onOperatorCommand(timestampNs, buffer, offset, outcome, effect.getChange());
        return true;
    }

    /** Applies one of the commands that an operator may send. Returns null if it is unfinished. */
    private @Nullable CommandOutcome applyAdminCommand(
            int templateId, long timestampNs, DirectBuffer buffer, int offset, int length) {
        if (!supervision.completePausedUncross(timestampNs)) {
            return null;
        }
        return switch (templateId) {
            case DefineSessionDecoder.TEMPLATE_ID,
                    DefineInstrumentDecoder.TEMPLATE_ID,
                    DefineFirmDecoder.TEMPLATE_ID,
                    DefineCalendarDecoder.TEMPLATE_ID ->
                definitions.checkAndApplyRow(timestampNs, buffer, offset, length);
            case StageDefinitionsDecoder.TEMPLATE_ID ->
                changeSets.stageRows(new StageDefinitionsDecoder().wrapAndApplyHeader(buffer, offset, header));
            case CommitDefinitionsDecoder.TEMPLATE_ID ->
                changeSets.commitRows(
                        new CommitDefinitionsDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case DefineVenueDecoder.TEMPLATE_ID ->
                defineVenue(new DefineVenueDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case CloseDayDecoder.TEMPLATE_ID ->
                closeDay(new CloseDayDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case ResumeTradingDecoder.TEMPLATE_ID -> {
                state.matching.getQuarantine().endRowsWithoutInstrument();
                yield state.matching.getControls().resumeTrading();
            }
            case RemoveArchivedDaysDecoder.TEMPLATE_ID ->
                state.closedDays.removeDays(new RemoveArchivedDaysDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .dayCount());
            case SetInstrumentPhaseDecoder.TEMPLATE_ID ->
                supervision.setPhase(
                        new SetInstrumentPhaseDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case CancelOrdersDecoder.TEMPLATE_ID ->
                supervision.cancelOrders(
                        new CancelOrdersDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case CancelFirmOrdersDecoder.TEMPLATE_ID ->
                cancelFirmOrders(new CancelFirmOrdersDecoder().wrapAndApplyHeader(buffer, offset, header));
            case PurgeFirmReportsDecoder.TEMPLATE_ID ->
                purgeFirmReports(new PurgeFirmReportsDecoder().wrapAndApplyHeader(buffer, offset, header));
            case SetFirmBlockedDecoder.TEMPLATE_ID ->
                setFirmBlocked(new SetFirmBlockedDecoder().wrapAndApplyHeader(buffer, offset, header));
            case CancelTradeDecoder.TEMPLATE_ID ->
                cancelTrade(new CancelTradeDecoder().wrapAndApplyHeader(buffer, offset, header), timestampNs);
            case SetGatewayMembershipDecoder.TEMPLATE_ID ->
                setGatewayMembership(new SetGatewayMembershipDecoder().wrapAndApplyHeader(buffer, offset, header));
            case SetSequenceNumbersDecoder.TEMPLATE_ID ->
                setSequenceNumbers(new SetSequenceNumbersDecoder().wrapAndApplyHeader(buffer, offset, header));
            default -> {
                state.venue.recordMalformedMessage();
                yield CommandOutcome.INVALID;
            }
        };
    }

    private void runBackgroundStep(long timestampNs) {
        // A session can keep a sweep pending for ever, so version 2 waits only for the close itself.
        boolean mayReclaim = state.version.isAtLeast(ClusterVersion.V2)
                ? !state.matching.isClosingDay()
                : !state.matching.hasBackgroundWork();
        if (state.matching.hasBackgroundWork()) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            state.matching.runBackgroundStep(timestampNs);
        }
        if (state.purger.isRunning()) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            if (state.purger.runStep()) {
                listener.onReportsFreed();
            }
        }
        if (mayReclaim && state.reclaimer.isRunning()) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            if (state.reclaimer.runStep()) {
                listener.onReportsFreed();
            }
        }
    }

    private void setStorageQuota(SetStorageQuotaDecoder command) {
        state.matching.getStorageQuota().setMaxReportCount(command.maxReportCount());
    }

    private void advanceArchive(AdvanceArchiveDecoder command, long timestampNs) {
        budget.chargeOperations(OPERATIONS_PER_SCAN);
        state.closedDays.setDate(command.datedDayCount() - 1L, command.epochDay());
        state.closedDays.sealDays(command.sealedDayCount(), timestampNs);
        state.closedDays.raiseArchivedCount(command.archivedDayCount());
        state.reclaimer.onArchiveAdvanced(state.closedDays.getArchivedPosition());
    }

    private void applyClockStep(ClockStepDecoder command, long timestampNs) {
        budget.chargeOperations(OPERATIONS_PER_SCAN);
        state.movingSessions.skipInterval(command.startTimeNs(), Math.min(command.endTimeNs(), timestampNs));
        state.movingSessions.startEntry(timestampNs);
    }

    private void registerClient(RegisterClientDecoder command) {
        int clientId = command.clientId();
        if (!ClientTable.isValidClientId(clientId)) {
            state.venue.recordMalformedMessage();
            return;
        }
        if (state.gateways.isRetired(clientId)) {
            return;
        }
        if (state.clients.getEpoch(clientId) == 0 || state.clients.getIncarnation(clientId) != command.incarnation()) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            boolean isJournalTrusted = state.clients.startEpoch(clientId, command.incarnation(), command.journalMark());
            state.numbering.orphanSessions(clientId, isJournalTrusted);
        }
        listener.onClientRegistered(clientId);
    }

    /** A retirement fences the gateway, and treats its sessions like those of one that has lost its disk. */
    private CommandOutcome setGatewayMembership(SetGatewayMembershipDecoder command) {
        int clientId = command.clientId();
        boolean isRetired = command.retiredRaw() == Flag.TRUE.value();
        if (clientId < 0 || clientId >= GatewaySet.MAX_ID_COUNT) {
            return CommandOutcome.INVALID;
        }
        if (state.gateways.isRetired(clientId)) {
            return isRetired ? CommandOutcome.OK : CommandOutcome.CONFLICT;
        }
        if (!isRetired
                && command.addressFingerprint() > 0
                && state.version.isAtLeast(ClusterVersion.V4)
                && !state.gateways.trySetAddress(clientId, command.addressFingerprint())) {
            return CommandOutcome.CONFLICT;
        }
        state.gateways.setMembership(clientId, isRetired);
        if (isRetired) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            state.clients.startEpoch(clientId, /* incarnation= */ 0, /* journalMark= */ 0);
            state.numbering.orphanSessions(clientId, /* isJournalTrusted= */ false);
        }
        return CommandOutcome.OK;
    }

    private void applyClientLoss(ClientLostDecoder command) {
        if (state.clients.isCurrentEpoch(command.clientId(), command.clientEpoch())) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            state.sessions.setClientLost(command.clientId(), true);
            state.numbering.cancelClientOrders(command.clientId());
        }
    }

    private void verifyChecksum(VerifyChecksumDecoder command) {
        long actual = state.checksums.findChecksum(command.logIndex()).orElse(command.checksum());
        if (actual != command.checksum()) {
            listener.onChecksumMismatch(command.logIndex(), command.checksum(), actual);
        }
    }

    private CommandOutcome defineVenue(DefineVenueDecoder command, long timestampNs) {
        if (command.sequenceLease() < 1 || command.sequenceLease() > MAX_SEQUENCE_LEASE) {
            return CommandOutcome.INVALID;
        }
        if (state.matching.getControls().isCloseDeferred()) {
            // A new schedule would omit that close. The leader repeats the command.
            return CommandOutcome.CONFLICT;
        }
        state.dayCloser.defineSchedule(command, timestampNs);
        state.venue.raiseSequenceLease(command.sequenceLease());
        state.reclaimer.getRetention().setRetentionNs(command.reportRetentionNs());
        return CommandOutcome.OK;
    }

    private CommandOutcome closeDay(CloseDayDecoder command, long timestampNs) {
        if (state.matching.getControls().isCloseDeferred()
                || (command.scheduledTimeNs() == 0
                        && state.matching.getAuctions().delaysCloseAt(timestampNs))) {
            return CommandOutcome.CONFLICT;
        }
        if (command.scheduledTimeNs() == 0 && state.dayCloser.getNextCloseTimeNs() != DayCloser.NEVER) {
            state.closedDays.setOpenDayTradeDate(state.dayCloser.getTradeEpochDay(timestampNs));
        }
        if (state.dayCloser.closeDay(command.scheduledTimeNs(), timestampNs)) {
            budget.chargeOperations(OPERATIONS_PER_SCAN);
            listener.onDayStartChanged();
        }
        return CommandOutcome.OK;
    }

    private @Nullable CommandOutcome cancelTrade(CancelTradeDecoder command, long timestampNs) {
        CommandOutcome outcome = command.dayNumber() == state.closedDays.getClosedCount()
                ? state.matching.getTradeCanceller().cancelTrade(command, timestampNs)
                : CommandOutcome.CONFLICT;
        if (outcome == CommandOutcome.OK) {
            effect.setResult(1, "executed -> cancelled");
        }
        return outcome;
    }

    private void confirmSuspension(int sessionId) {
        if (sessionId >= 0 && sessionId < state.directory.getSessionCount()) {
            if (!state.sessions.isServed(sessionId)) {
                state.matching.cancelSessionOrders(sessionId, Reason.FIRM_SUSPENDED);
            }
            listener.onFirmSuspended(state.directory.getFirmId(sessionId));
        }
    }

    private CommandOutcome cancelFirmOrders(CancelFirmOrdersDecoder command) {
        return applyToFirm(command.firm(), state.matching::cancelFirmOrders);
    }

    private CommandOutcome setFirmBlocked(SetFirmBlockedDecoder command) {
        return applyToFirm(
                command.firm(),
                firmId -> state.matching.getControls().setFirmBlocked(firmId, command.blocked() == Flag.TRUE));
    }

    /** A sealed day's archive must be the same on every matcher, so a purge starts behind it. */
    private CommandOutcome purgeFirmReports(PurgeFirmReportsDecoder command) {
        int dayCount = state.closedDays.getClosedCount();
        if (state.closedDays.getSealedCount() < dayCount) {
            return CommandOutcome.CONFLICT;
        }
        budget.chargeOperations(OPERATIONS_PER_SCAN);
        long startPosition = dayCount == 0
                ? 0
                : state.closedDays.getSealedDay(dayCount - 1).range().end();
        return state.purger.startPurge(command.firm(), startPosition);
    }

    private CommandOutcome applyToFirm(String firm, IntConsumer action) {
        int firmId = state.directory.findFirmId(firm);
        if (firmId == SessionDirectory.NOT_FOUND) {
            return CommandOutcome.NOT_FOUND;
        }
        budget.chargeOperations(OPERATIONS_PER_SCAN);
        action.accept(firmId);
        return CommandOutcome.OK;
    }

    private CommandOutcome setSequenceNumbers(SetSequenceNumbersDecoder command) {
        return state.numbering.setSequenceNumbers(
                command.sessionId(), command.nextInboundSeqNum(), command.nextOutboundSeqNum());
    }
}
