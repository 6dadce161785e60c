package io.holdfast.engine;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.protocol.MessageLayout;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ActivateVersionDecoder;
import io.holdfast.protocol.sbe.AdvanceArchiveDecoder;
import io.holdfast.protocol.sbe.CancelFirmOrdersDecoder;
import io.holdfast.protocol.sbe.CancelOrdersDecoder;
import io.holdfast.protocol.sbe.CancelTradeDecoder;
import io.holdfast.protocol.sbe.ClientLostDecoder;
import io.holdfast.protocol.sbe.ClockStepDecoder;
import io.holdfast.protocol.sbe.CloseDayDecoder;
import io.holdfast.protocol.sbe.CommitDefinitionsDecoder;
import io.holdfast.protocol.sbe.CommitDelayDecoder;
import io.holdfast.protocol.sbe.ConfirmSuspensionDecoder;
import io.holdfast.protocol.sbe.DefineCalendarDecoder;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefineVenueDecoder;
import io.holdfast.protocol.sbe.EndScheduledAuctionDecoder;
import io.holdfast.protocol.sbe.FailoverDelayDecoder;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.InboundTimeDecoder;
import io.holdfast.protocol.sbe.IndicateAuctionsDecoder;
import io.holdfast.protocol.sbe.JournalMarkDecoder;
import io.holdfast.protocol.sbe.LogonDecoder;
import io.holdfast.protocol.sbe.LogonSeriesDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NoOperationDecoder;
import io.holdfast.protocol.sbe.OperatorCommandDecoder;
import io.holdfast.protocol.sbe.OrderRateStateDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.PurgeFirmReportsDecoder;
import io.holdfast.protocol.sbe.RecordDataLossDecoder;
import io.holdfast.protocol.sbe.RefuseStatusJobsDecoder;
import io.holdfast.protocol.sbe.RegisterClientDecoder;
import io.holdfast.protocol.sbe.RemoveArchivedDaysDecoder;
import io.holdfast.protocol.sbe.RepeatMessagesDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.ResolveLogonDecoder;
import io.holdfast.protocol.sbe.ResumeTradingDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import io.holdfast.protocol.sbe.SetEvictionLevelDecoder;
import io.holdfast.protocol.sbe.SetFirmBlockedDecoder;
import io.holdfast.protocol.sbe.SetGatewayMembershipDecoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseDecoder;
import io.holdfast.protocol.sbe.SetSequenceNumbersDecoder;
import io.holdfast.protocol.sbe.SetStorageQuotaDecoder;
import io.holdfast.protocol.sbe.StageDefinitionsDecoder;
import io.holdfast.protocol.sbe.SuspendSessionDecoder;
import io.holdfast.protocol.sbe.TickDecoder;
import io.holdfast.protocol.sbe.UncrossAuctionsDecoder;
import io.holdfast.protocol.sbe.VerifyChecksumDecoder;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Checks the structure of commands and requests, so that no decoder reads outside its message. */
public final class MessageValidator {
    static final int MALFORMED = MessageLayout.MALFORMED;

    private static final int MAX_TEMPLATE_ID = 1023;
    private static final @Nullable MessageLayout[] LAYOUTS = new MessageLayout[MAX_TEMPLATE_ID + 1];
    private static final @Nullable Kind[] KINDS = new Kind[MAX_TEMPLATE_ID + 1];

    private enum Kind {
        /** An item of a RequestBatch. */
        REQUEST,
        /** An item of a log entry. */
        COMMAND,
        /** An item of a log entry, or the payload of an OperatorCommand. */
        ADMIN_COMMAND
    }

    static {
        addLayouts(
                Kind.REQUEST,
                OrderRequestDecoder.class,
                LogonDecoder.class,
                ResolveLogonDecoder.class,
                LogonSeriesDecoder.class,
                SequenceRecordDecoder.class,
                JournalMarkDecoder.class,
                OrderRateStateDecoder.class,
                InboundTimeDecoder.class,
                SuspendSessionDecoder.class,
                RepeatMessagesDecoder.class,
                NoOperationDecoder.class,
                FailoverDelayDecoder.class,
                CommitDelayDecoder.class,
                HeldRequestDecoder.class);
        addLayouts(
                Kind.COMMAND,
                RequestBatchDecoder.class,
                RegisterClientDecoder.class,
                ClientLostDecoder.class,
                TickDecoder.class,
                SetEvictionLevelDecoder.class,
                ClockStepDecoder.class,
                UncrossAuctionsDecoder.class,
                EndScheduledAuctionDecoder.class,
                IndicateAuctionsDecoder.class,
                RefuseStatusJobsDecoder.class,
                ConfirmSuspensionDecoder.class,
                OperatorCommandDecoder.class,
                VerifyChecksumDecoder.class,
                AdvanceArchiveDecoder.class,
                RecordDataLossDecoder.class,
                ActivateVersionDecoder.class,
                SetStorageQuotaDecoder.class);
        addLayouts(
                Kind.ADMIN_COMMAND,
                DefineSessionDecoder.class,
                DefineInstrumentDecoder.class,
                DefineVenueDecoder.class,
                CloseDayDecoder.class,
                RemoveArchivedDaysDecoder.class,
                ResumeTradingDecoder.class,
                SetInstrumentPhaseDecoder.class,
                CancelOrdersDecoder.class,
                CancelFirmOrdersDecoder.class,
                SetSequenceNumbersDecoder.class,
                SetGatewayMembershipDecoder.class,
                StageDefinitionsDecoder.class,
                CommitDefinitionsDecoder.class,
                DefineFirmDecoder.class,
                CancelTradeDecoder.class,
                DefineCalendarDecoder.class,
                SetFirmBlockedDecoder.class,
                PurgeFirmReportsDecoder.class);
    }

    private MessageValidator() {}

    /** A leader proposes only what passes this check, because any other command stops every replica once committed. */
    public static boolean isValidCommand(DirectBuffer buffer, int offset, int length) {
        int templateId = getValidTemplateId(buffer, offset, length);
        return switch (templateId) {
            case RequestBatchDecoder.TEMPLATE_ID -> areValidRequests(buffer, getPayloadOffset(buffer, offset));
            case OperatorCommandDecoder.TEMPLATE_ID ->
                isValidItem(Kind.ADMIN_COMMAND, buffer, getPayloadOffset(buffer, offset), offset + length);
            case RegisterClientDecoder.TEMPLATE_ID ->
                ClientTable.isValidClientId(
                        buffer.getInt(offset + HEADER_LENGTH + RegisterClientDecoder.clientIdEncodingOffset()));
            default -> templateId != MALFORMED && KINDS[templateId] != Kind.REQUEST;
        };
    }

    /** Returns the cluster version that must be active before a leader proposes the valid OperatorCommand at {@code offset}. */
    public static int getRequiredVersion(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, getPayloadOffset(buffer, offset) + LENGTH_PREFIX_SIZE);
        return Objects.requireNonNull(LAYOUTS[templateId]).getSinceVersion();
    }

    /** Returns the length in the prefix at {@code offset}, or {@link #MALFORMED} if the item passes {@code end}. */
    static int getItemLength(DirectBuffer buffer, int offset, int end) {
        if (end - offset < LENGTH_PREFIX_SIZE) {
            return MALFORMED;
        }
        int length = buffer.getInt(offset);
        return length >= 0 && length <= end - offset - LENGTH_PREFIX_SIZE ? length : MALFORMED;
    }

    /** Returns the template ID of a well-formed command or request, else {@link #MALFORMED}. */
    static int getValidTemplateId(DirectBuffer buffer, int offset, int length) {
        if (length < HEADER_LENGTH
                || buffer.getChar(offset + MessageHeaderDecoder.schemaIdEncodingOffset())
                        != MessageHeaderDecoder.SCHEMA_ID) {
            return MALFORMED;
        }
        int templateId = Messages.getTemplateId(buffer, offset);
        MessageLayout layout = templateId <= MAX_TEMPLATE_ID ? LAYOUTS[templateId] : null;
        return layout != null && layout.measureMessage(buffer, offset, length) != MALFORMED ? templateId : MALFORMED;
    }

    /** Checks the payload of the well-formed HeldRequest at {@code offset}. */
    static boolean holdsValidOrder(DirectBuffer buffer, int offset) {
        int payloadOffset = getPayloadOffset(buffer, offset);
        return getValidTemplateId(buffer, payloadOffset + LENGTH_PREFIX_SIZE, buffer.getInt(payloadOffset))
                == OrderRequestDecoder.TEMPLATE_ID;
    }

    private static boolean areValidRequests(DirectBuffer buffer, int payloadOffset) {
        int start = payloadOffset + LENGTH_PREFIX_SIZE;
        int end = start + buffer.getInt(payloadOffset);
        for (int position = start; position < end; position += LENGTH_PREFIX_SIZE + buffer.getInt(position)) {
            if (!isValidItem(Kind.REQUEST, buffer, position, end)) {
                return false;
            }
        }
        return true;
    }

    private static boolean isValidItem(Kind kind, DirectBuffer buffer, int offset, int end) {
        int templateId = getValidTemplateId(buffer, offset + LENGTH_PREFIX_SIZE, getItemLength(buffer, offset, end));
        if (templateId == HeldRequestDecoder.TEMPLATE_ID && kind == Kind.REQUEST) {
            return holdsValidOrder(buffer, offset + LENGTH_PREFIX_SIZE);
        }
        return templateId != MALFORMED && KINDS[templateId] == kind;
    }

    /** Returns the offset of the length prefix of a message's only data field. */
    static int getPayloadOffset(DirectBuffer buffer, int offset) {
        return offset + HEADER_LENGTH + buffer.getChar(offset + MessageHeaderDecoder.blockLengthEncodingOffset());
    }

    private static void addLayouts(Kind kind, Class<?>... decoderClasses) {
        for (Class<?> decoderClass : decoderClasses) {
            MessageLayout layout = new MessageLayout(decoderClass);
            LAYOUTS[layout.getTemplateId()] = layout;
            KINDS[layout.getTemplateId()] = kind;
        }
    }
}
