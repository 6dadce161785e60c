package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.engine.Engine;
import io.holdfast.engine.MessageValidator;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.replica.MessageChecker;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CancelFirmOrdersDecoder;
import io.holdfast.protocol.sbe.CancelOrdersDecoder;
import io.holdfast.protocol.sbe.CheckDefinitionsDecoder;
import io.holdfast.protocol.sbe.CloseDayDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.CommitDefinitionsDecoder;
import io.holdfast.protocol.sbe.ConfirmBackupDamageDecoder;
import io.holdfast.protocol.sbe.ConfirmDiskDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ForceRecoveryDecoder;
import io.holdfast.protocol.sbe.ListBookDecoder;
import io.holdfast.protocol.sbe.ListClosedDaysDecoder;
import io.holdfast.protocol.sbe.ListCommitDelaysDecoder;
import io.holdfast.protocol.sbe.ListControlsDecoder;
import io.holdfast.protocol.sbe.ListFailoverDelaysDecoder;
import io.holdfast.protocol.sbe.ListInstrumentsDecoder;
import io.holdfast.protocol.sbe.ListNumberedMessagesDecoder;
import io.holdfast.protocol.sbe.ListOrdersDecoder;
import io.holdfast.protocol.sbe.ListReportsDecoder;
import io.holdfast.protocol.sbe.ListSessionsDecoder;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsDecoder;
import io.holdfast.protocol.sbe.QueryNodeDecoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ReadArchivedSessionsDecoder;
import io.holdfast.protocol.sbe.ReadBackupDecoder;
import io.holdfast.protocol.sbe.ResumeTradingDecoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseDecoder;
import io.holdfast.protocol.sbe.SetMatcherAddressDecoder;
import io.holdfast.protocol.sbe.StartBackupDecoder;
import io.holdfast.protocol.sbe.TakeSnapshotDecoder;
import io.holdfast.protocol.sbe.TransferLeadershipDecoder;
import org.agrona.DirectBuffer;

/** Checks and dispatches the messages from operators. An operator's link may always wait, so it has no queue. */
public final class OperatorService implements LinkHandler {
    /** A link with more reply bytes queued takes no request, which also bounds its work in one loop iteration. */
    private static final int MAX_QUEUED_REPLY_BYTES = 4096;

    private static final int MAX_COMMAND_LENGTH = 4096;

    private final MessageChecker checker = new MessageChecker()
            .allowMessage(QueryNodeDecoder.class)
            .allowMessage(OperatorCommandDecoder.class)
            .allowMessage(TransferLeadershipDecoder.class)
            .allowMessage(ConfirmDiskDecoder.class)
            .allowMessage(ForceRecoveryDecoder.class)
            .allowMessage(TakeSnapshotDecoder.class)
            .allowMessage(ListClosedDaysDecoder.class)
            .allowMessage(StartBackupDecoder.class)
            .allowMessage(ReadBackupDecoder.class)
            .allowMessage(ConfirmBackupDamageDecoder.class)
            .allowMessage(ReadArchivedSessionsDecoder.class)
            .allowMessage(ListFailoverDelaysDecoder.class)
            .allowMessage(ListCommitDelaysDecoder.class)
            .allowMessage(ReadArchiveBlockDecoder.class)
            .allowMessage(ListTradesDecoder.class)
            .allowMessage(SetMatcherAddressDecoder.class)
            .allowMessage(CheckDefinitionsDecoder.class)
            .allowMessage(ListSessionsDecoder.class)
            .allowMessage(ListInstrumentsDecoder.class)
            .allowMessage(ListControlsDecoder.class)
            .allowMessage(ListOrdersDecoder.class)
            .allowMessage(ListBookDecoder.class)
            .allowMessage(ListReportsDecoder.class)
            .allowMessage(ListNumberedMessagesDecoder.class);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();

    // The decoders are created here so that no event loop step loads their classes.
    private final OperatorCommandDecoder operatorCommand = new OperatorCommandDecoder();
    private final TransferLeadershipDecoder transferLeadership = new TransferLeadershipDecoder();
    private final ConfirmDiskDecoder confirmDisk = new ConfirmDiskDecoder();
    private final ForceRecoveryDecoder forceRecovery = new ForceRecoveryDecoder();
    private final TakeSnapshotDecoder takeSnapshot = new TakeSnapshotDecoder();
    private final SetMatcherAddressDecoder setMatcherAddress = new SetMatcherAddressDecoder();
    private final CheckDefinitionsDecoder checkDefinitions = new CheckDefinitionsDecoder();
    private final ListSessionsDecoder listSessions = new ListSessionsDecoder();
    private final ListInstrumentsDecoder listInstruments = new ListInstrumentsDecoder();
    private final ListControlsDecoder listControls = new ListControlsDecoder();
    private final ListFailoverDelaysDecoder listDelays = new ListFailoverDelaysDecoder();
    private final ListReportsDecoder listReports = new ListReportsDecoder();
    private final ListNumberedMessagesDecoder listNumbered = new ListNumberedMessagesDecoder();

    private final Engine engine;
    private final Replica replica;
    private final StatusReporter status;
    private final NodeControl control;
    private final PendingCommands pendingCommands;
    private final Listings listings;
    private final Listings staleListings;
    private final ArchiveRequests archiveRequests;
    private final TradeRequests tradeRequests;
    private final BackupRequests backupRequests;
    private boolean hasReceivedSweepCommand;

    public OperatorService(
            Engine engine,
            Replica replica,
            StatusReporter status,
            LogProxy log,
            Proposer proposer,
            NodeControl control,
            ArchiveService archive,
            Environment environment) {
        this.engine = engine;
        this.replica = replica;
        this.status = status;
        this.control = control;
        pendingCommands =
                new PendingCommands(log, proposer, environment.getRandom().nextLong());
        listings = new Listings(engine, replica::isServing);
        staleListings = new Listings(engine, replica::hasState);
        archiveRequests = new ArchiveRequests(archive);
        tradeRequests = new TradeRequests(engine, replica::hasState);
        status.addRecoveryCondition(archive::isFetchingDays);
        backupRequests = new BackupRequests(
                environment,
                engine,
                replica,
                (minIndex, onLeased) ->
                        log.executeQuery(replicatedLog -> replicatedLog.leaseSnapshot(minIndex), onLeased));
    }

    @Override
    public void onLinkOpened(Link link) {}

    /** Tells whether an operator has sent this process a command that needs background steps. */
    public boolean hasReceivedSweepCommand() {
        return hasReceivedSweepCommand;
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        if (link.getQueuedBytes() > MAX_QUEUED_REPLY_BYTES || control.isBusy()) {
            return false;
        }
        int templateId = checker.checkMessage(buffer, offset, length);
        switch (templateId) {
            case QueryNodeDecoder.TEMPLATE_ID -> status.sendStatus(link);
            case OperatorCommandDecoder.TEMPLATE_ID -> {
                return submitCommand(link, buffer, offset, length);
            }
            case CheckDefinitionsDecoder.TEMPLATE_ID -> {
                MessageChecker.requireInRange("request length", length, 0, MAX_COMMAND_LENGTH);
                DefinitionChecks.sendChecks(
                        link, checkDefinitions.wrapAndApplyHeader(buffer, offset, header), engine, replica);
            }
            case ListSessionsDecoder.TEMPLATE_ID ->
                selectListings(listSessions
                                .wrapAndApplyHeader(buffer, offset, header)
                                .allowsStale())
                        .listSessions(link, listSessions.commandId(), listSessions.cursor());
            case ListFailoverDelaysDecoder.TEMPLATE_ID ->
                staleListings.listDelays(
                        engine.getVenue().getFailoverDelays(),
                        link,
                        listDelays.wrapAndApplyHeader(buffer, offset, header).commandId(),
                        listDelays.cursor());
            case ListCommitDelaysDecoder.TEMPLATE_ID -> {
                ListCommitDelaysDecoder request =
                        new ListCommitDelaysDecoder().wrapAndApplyHeader(buffer, offset, header);
                staleListings.listDelays(
                        engine.getVenue().getCommitDelays(), link, request.commandId(), request.cursor());
            }
            case ListInstrumentsDecoder.TEMPLATE_ID ->
                listings.listInstruments(
                        link,
                        listInstruments
                                .wrapAndApplyHeader(buffer, offset, header)
                                .commandId(),
                        listInstruments.cursor());
            case ListControlsDecoder.TEMPLATE_ID ->
                listings.listControls(
                        link,
                        listControls.wrapAndApplyHeader(buffer, offset, header).commandId(),
                        listControls.cursor());
            case ListOrdersDecoder.TEMPLATE_ID ->
                listings.listOrders(link, new ListOrdersDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ListBookDecoder.TEMPLATE_ID ->
                listings.listBook(link, new ListBookDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ListReportsDecoder.TEMPLATE_ID -> {
                listReports.wrapAndApplyHeader(buffer, offset, header);
                return selectListings(listReports.allowsStale())
                        .listReports(link, listReports.commandId(), listReports.sessionId(), listReports.cursor());
            }
            case ListNumberedMessagesDecoder.TEMPLATE_ID -> {
                listNumbered.wrapAndApplyHeader(buffer, offset, header);
                return selectListings(listNumbered.allowsStale())
                        .listNumberedMessages(
                                link, listNumbered.commandId(), listNumbered.sessionId(), listNumbered.cursor());
            }
            case StartBackupDecoder.TEMPLATE_ID -> backupRequests.startBackup(link, buffer, offset);
            case ReadBackupDecoder.TEMPLATE_ID -> {
                return backupRequests.readBackup(link, buffer, offset);
            }
            case ConfirmBackupDamageDecoder.TEMPLATE_ID -> backupRequests.confirmDamage(link, buffer, offset);
            case ReadArchivedSessionsDecoder.TEMPLATE_ID ->
                staleListings.readArchivedSessions(
                        link, new ReadArchivedSessionsDecoder().wrapAndApplyHeader(buffer, offset, header));
            case ListClosedDaysDecoder.TEMPLATE_ID -> archiveRequests.listDays(link, buffer, offset);
            case ListTradesDecoder.TEMPLATE_ID -> {
                return tradeRequests.listTrades(link, buffer, offset);
            }
            case ReadArchiveBlockDecoder.TEMPLATE_ID -> {
                return archiveRequests.readBlock(link, buffer, offset);
            }
            default -> controlNode(link, templateId, buffer, offset);
        }
        return true;
    }

    /** The link's pending commands stay in the log, and their results are dropped. */
    @Override
    public void onLinkClosed(Link link, String reason) {
        backupRequests.endBackup(link);
    }

    public void onCommandApplied(long commandId, CommandOutcome outcome, long affectedCount) {
        pendingCommands.onCommandApplied(commandId, outcome, affectedCount);
    }

    public void sendResults() {
        pendingCommands.sendResults();
    }

    public void onEntryApplied(long term) {
        pendingCommands.onEntryApplied(term);
    }

    /** Closes the links of the commands whose outcome this node can no longer learn. */
    public void abandonCommands(String reason) {
        pendingCommands.abandonCommands(reason);
    }

    private Listings selectListings(Flag allowsStale) {
        return allowsStale == Flag.TRUE ? staleListings : listings;
    }

    private void controlNode(Link link, int templateId, DirectBuffer buffer, int offset) {
        switch (templateId) {
            case TransferLeadershipDecoder.TEMPLATE_ID -> {
                long commandId = transferLeadership
                        .wrapAndApplyHeader(buffer, offset, header)
                        .commandId();
                control.transferLeadership(
                        transferLeadership.targetIndex(),
                        outcome -> OperatorReplies.sendResult(link, commandId, outcome));
            }
            case ConfirmDiskDecoder.TEMPLATE_ID ->
                OperatorReplies.sendResult(
                        link,
                        confirmDisk.wrapAndApplyHeader(buffer, offset, header).commandId(),
                        control.confirmDisk());
            case ForceRecoveryDecoder.TEMPLATE_ID ->
                OperatorReplies.sendResult(
                        link,
                        forceRecovery.wrapAndApplyHeader(buffer, offset, header).commandId(),
                        control.forceRecovery(
                                forceRecovery.reachedMatcherSet(),
                                forceRecovery.operatorTimeNs(),
                                forceRecovery.minTerm()));
            case TakeSnapshotDecoder.TEMPLATE_ID ->
                OperatorReplies.sendResult(
                        link,
                        takeSnapshot.wrapAndApplyHeader(buffer, offset, header).commandId(),
                        control.takeSnapshot());
            case SetMatcherAddressDecoder.TEMPLATE_ID -> {
                setMatcherAddress.wrapAndApplyHeader(buffer, offset, header);
                CommandOutcome outcome = control.setMatcherAddress(setMatcherAddress);
                OperatorReplies.sendResult(link, setMatcherAddress.commandId(), outcome);
            }
            default -> throw new IllegalStateException("templateId " + templateId + " is allowed but not handled");
        }
    }

    private boolean submitCommand(Link link, DirectBuffer buffer, int offset, int length) {
        long commandId =
                operatorCommand.wrapAndApplyHeader(buffer, offset, header).commandId();
        MessageChecker.requireInRange("command length", length, 0, MAX_COMMAND_LENGTH);
        if (!MessageValidator.isValidCommand(buffer, offset, length)
                || (replica.isLeader() && isOutdatedDefinition(buffer))) {
            OperatorReplies.sendResult(link, commandId, CommandOutcome.INVALID);
            return true;
        }
        if (replica.isLeader() && MessageValidator.getRequiredVersion(buffer, offset) > engine.getActiveVersion()) {
            // A matcher of an earlier release would stop at it.
            OperatorReplies.sendResult(link, commandId, CommandOutcome.INVALID);
            return true;
        }
        if (replica.isLeader()) {
            hasReceivedSweepCommand |= isSweepCommand(buffer);
            return pendingCommands.submitCommand(link, operatorCommand, replica.getTerm());
        }
        OperatorReplies.sendResult(link, commandId, CommandOutcome.NOT_LEADER);
        return true;
    }

    private boolean isSweepCommand(DirectBuffer buffer) {
        int payloadOffset = operatorCommand.limit() + OperatorCommandDecoder.payloadHeaderLength();
        return switch (Messages.getTemplateId(buffer, payloadOffset)) {
            case CloseDayDecoder.TEMPLATE_ID,
                    CancelFirmOrdersDecoder.TEMPLATE_ID,
                    CancelOrdersDecoder.TEMPLATE_ID,
                    SetInstrumentPhaseDecoder.TEMPLATE_ID,
                    PurgeFirmReportsDecoder.TEMPLATE_ID,
                    ResumeTradingDecoder.TEMPLATE_ID -> true;
            default -> false;
        };
    }

    /** The command of an earlier release would clear the fields that it does not know, and checks no revision. */
    private boolean isOutdatedDefinition(DirectBuffer buffer) {
        int payloadOffset = operatorCommand.limit() + OperatorCommandDecoder.payloadHeaderLength();
        return switch (Messages.getTemplateId(buffer, payloadOffset)) {
            case DefineSessionDecoder.TEMPLATE_ID,
                    DefineInstrumentDecoder.TEMPLATE_ID,
                    CommitDefinitionsDecoder.TEMPLATE_ID ->
                Messages.getSchemaVersion(buffer, payloadOffset) < engine.getActiveVersion();
            default -> false;
        };
    }
}
