package io.holdfast.admin;

import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.link.Credential;
import io.holdfast.platform.link.Keyring;
import io.holdfast.platform.link.Link;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.CheckDefinitionsDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ConfirmBackupDamageDecoder;
import io.holdfast.protocol.sbe.ListBookDecoder;
import io.holdfast.protocol.sbe.ListClosedDaysDecoder;
import io.holdfast.protocol.sbe.ListCommitDelaysDecoder;
import io.holdfast.protocol.sbe.ListControlsDecoder;
import io.holdfast.protocol.sbe.ListFailoverDelaysDecoder;
import io.holdfast.protocol.sbe.ListHistoryDecoder;
import io.holdfast.protocol.sbe.ListInstrumentsDecoder;
import io.holdfast.protocol.sbe.ListNumberedMessagesDecoder;
import io.holdfast.protocol.sbe.ListOrdersDecoder;
import io.holdfast.protocol.sbe.ListRefusedLogonsDecoder;
import io.holdfast.protocol.sbe.ListReportsDecoder;
import io.holdfast.protocol.sbe.ListSessionsDecoder;
import io.holdfast.protocol.sbe.ListTradesDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.PreloadSessionDecoder;
import io.holdfast.protocol.sbe.QueryCredentialsDecoder;
import io.holdfast.protocol.sbe.QueryGenerationsDecoder;
import io.holdfast.protocol.sbe.QueryNodeDecoder;
import io.holdfast.protocol.sbe.QueryQuarantineDecoder;
import io.holdfast.protocol.sbe.QuerySettingsDecoder;
import io.holdfast.protocol.sbe.ReadArchiveBlockDecoder;
import io.holdfast.protocol.sbe.ReadArchivedSessionsDecoder;
import io.holdfast.protocol.sbe.ReadBackupDecoder;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;

/** Stands before a node's handler of operators: refuses an outdated release and what a role does not allow, and records each command. */
public final class OperatorGuard implements LinkHandler {
    /** Every other request, also one that is added later, needs the operator role. */
    private static final Set<Integer> READ_ONLY_TEMPLATE_IDS = Set.of(
            QueryNodeDecoder.TEMPLATE_ID,
            ListSessionsDecoder.TEMPLATE_ID,
            ListInstrumentsDecoder.TEMPLATE_ID,
            ListControlsDecoder.TEMPLATE_ID,
            ListOrdersDecoder.TEMPLATE_ID,
            ListBookDecoder.TEMPLATE_ID,
            ListReportsDecoder.TEMPLATE_ID,
            ListClosedDaysDecoder.TEMPLATE_ID,
            ListFailoverDelaysDecoder.TEMPLATE_ID,
            ListCommitDelaysDecoder.TEMPLATE_ID,
            ReadArchiveBlockDecoder.TEMPLATE_ID,
            ListTradesDecoder.TEMPLATE_ID,
            ReadArchivedSessionsDecoder.TEMPLATE_ID,
            // These two need an earlier StartBackup on their link.
            ReadBackupDecoder.TEMPLATE_ID,
            ConfirmBackupDamageDecoder.TEMPLATE_ID,
            ListNumberedMessagesDecoder.TEMPLATE_ID,
            CheckDefinitionsDecoder.TEMPLATE_ID,
            ListHistoryDecoder.TEMPLATE_ID,
            ListRefusedLogonsDecoder.TEMPLATE_ID,
            QueryGenerationsDecoder.TEMPLATE_ID,
            QueryQuarantineDecoder.TEMPLATE_ID,
            QuerySettingsDecoder.TEMPLATE_ID,
            QueryCredentialsDecoder.TEMPLATE_ID);

    /** The first is recorded when it is applied, and the second only prepares another command. */
    private static final Set<Integer> UNRECORDED_TEMPLATE_IDS =
            Set.of(OperatorCommandDecoder.TEMPLATE_ID, PreloadSessionDecoder.TEMPLATE_ID);

    private final NodeId nodeId;
    private final Clock clock;
    private final IntSupplier activeVersion;
    private final LinkHandler service;
    private final NodeQueries queries;
    private final CommandRecorder recorder;
    private final RefusalLog refusalLog;

    public OperatorGuard(
            NodeId nodeId,
            Clock clock,
            History history,
            Supplier<Keyring> keyring,
            byte[] encodedSettings,
            IntSupplier activeVersion,
            LinkHandler service) {
        this.nodeId = nodeId;
        this.clock = clock;
        this.activeVersion = activeVersion;
        this.service = service;
        queries = new NodeQueries(history, keyring, encodedSettings);
        recorder = new CommandRecorder(history);
        refusalLog = new RefusalLog(clock);
    }

    @Override
    public void onLinkOpened(Link link) {
        if (link.getPeer().kind() == NodeId.Kind.OPERATOR) {
            service.onLinkOpened(link);
        } else {
            link.close(link.getPeer() + " is not an operator");
        }
    }

    @Override
    public boolean onMessage(Link link, DirectBuffer buffer, int offset, int length) {
        int templateId =
                length < Messages.HEADER_LENGTH ? MessageLayout.MALFORMED : Messages.getTemplateId(buffer, offset);
        // An earlier release skips the records and fields that it does not know. Its status still shows the active
        // version.
        if (link.getPeerMaxVersion() < activeVersion.getAsInt() && templateId != QueryNodeDecoder.TEMPLATE_ID) {
            refuseOutdatedRelease(link, buffer, offset, length);
            return true;
        }
        if (READ_ONLY_TEMPLATE_IDS.contains(templateId)) {
            return queries.tryAnswerQuery(link, buffer, offset, length)
                    || service.onMessage(link, buffer, offset, length);
        }
        Credential operator = link.getPeerCredential();
        if (length < Messages.HEADER_LENGTH + Long.BYTES) {
            link.close("a command of length " + length + " does not start with a commandId");
        } else if (operator.role() != Credential.Role.OPERATOR) {
            refusalLog.logRefusal(
                    operator.name(), "a read-only operator sent the command with templateId " + templateId);
            OperatorReplies.sendResult(link, buffer.getLong(offset + Messages.HEADER_LENGTH), CommandOutcome.FORBIDDEN);
        } else if (!service.onMessage(link, buffer, offset, length)) {
            return false;
        } else if (!UNRECORDED_TEMPLATE_IDS.contains(templateId) && link.isOpen()) {
            recorder.recordNodeCommand(clock.getEpochNanos(), operator.name(), nodeId, buffer, offset, length);
        }
        return true;
    }

    @Override
    public void onLinkClosed(Link link, String reason) {
        if (link.getPeer().kind() == NodeId.Kind.OPERATOR) {
            service.onLinkClosed(link, reason);
        }
    }

    private void refuseOutdatedRelease(Link link, DirectBuffer buffer, int offset, int length) {
        String reason = "the operator's release supports cluster version " + link.getPeerMaxVersion() + ", but "
                + activeVersion.getAsInt() + " is active";
        refusalLog.logRefusal(link.getPeerCredential().name(), reason);
        if (length < Messages.HEADER_LENGTH + Long.BYTES) {
            link.close(reason);
        } else {
            OperatorReplies.sendResult(link, buffer.getLong(offset + Messages.HEADER_LENGTH), CommandOutcome.INVALID);
        }
    }
}
