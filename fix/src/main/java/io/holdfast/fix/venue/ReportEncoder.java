package io.holdfast.fix.venue;

import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.MifidFields;
import io.holdfast.fix.codec.MsgTypes;
import io.holdfast.fix.codec.Tags;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Encodes a stored Report, PendingNotice or BusinessReject, with its SBE header at {@code offset}, as FIX. The body
 * depends only on the stored message and the version, so a resend equals the original.
 */
public final class ReportEncoder {
    private static final char RESPONSE_TO_CANCEL = '1';
    private static final char RESPONSE_TO_REPLACE = '2';
    private static final char MASS_CANCEL_REJECTED = '0';

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final ReportDecoder report = new ReportDecoder();
    private final PendingNoticeDecoder notice = new PendingNoticeDecoder();
    private final BusinessRejectDecoder businessReject = new BusinessRejectDecoder();
    private final OrderFields fields = new OrderFields();
    private final StoredAttributes attributes = new StoredAttributes();
    private final RegulatoryFieldWriter regulatoryFields = new RegulatoryFieldWriter(attributes);
    private final StoredText refMsgType = new StoredText();
    private final StoredText refId = new StoredText();

    public int getMsgType(DirectBuffer buffer, int offset, FixVersion version) {
        return switch (wrapMessage(buffer, offset)) {
            case ReportDecoder.TEMPLATE_ID -> getReportMsgType(version);
            case PendingNoticeDecoder.TEMPLATE_ID -> MsgTypes.EXECUTION_REPORT;
            default -> MsgTypes.BUSINESS_MESSAGE_REJECT;
        };
    }

    public long getTransactTimeNs(DirectBuffer buffer, int offset) {
        return switch (wrapMessage(buffer, offset)) {
            case ReportDecoder.TEMPLATE_ID -> report.transactTimeNs();
            case PendingNoticeDecoder.TEMPLATE_ID -> notice.transactTimeNs();
            default -> businessReject.transactTimeNs();
        };
    }

    /**
     * Writes the last header fields and the body of the message type that {@link #getMsgType} returns.
     *
     * @param hasMifidFields the recipient accepts the {@link MifidFields}
     * @param originCompId null, or for a drop copy the session that owns the order. It goes in OnBehalfOfCompID(115),
     *     instead of the order's routing fields, which would make a hub deliver the copy to the order's sender.
     */
    public void writeFields(
            FixWriter writer,
            DirectBuffer buffer,
            int offset,
            FixVersion version,
            boolean hasMifidFields,
            @Nullable String originCompId) {
        regulatoryFields.setWritesMifidFields(hasMifidFields);
        int templateId = wrapMessage(buffer, offset);
        attributes.wrapField(buffer, wrapTexts(buffer, templateId), header.version());
        if (originCompId == null) {
            attributes.writeRoutingFields(writer);
        } else {
            writer.putText(Tags.ON_BEHALF_OF_COMP_ID, originCompId);
            attributes.writeDropCopyRoutingFields(writer);
        }
        switch (templateId) {
            case ReportDecoder.TEMPLATE_ID -> writeReport(writer, version);
            case PendingNoticeDecoder.TEMPLATE_ID -> writePendingNotice(writer, version);
            default -> writeBusinessReject(writer);
        }
    }

    /** Wraps the Text fields of the wrapped message, and returns the offset after them. */
    private int wrapTexts(DirectBuffer buffer, int templateId) {
        return switch (templateId) {
            case ReportDecoder.TEMPLATE_ID -> fields.wrapTexts(buffer, report.limit());
            case PendingNoticeDecoder.TEMPLATE_ID -> fields.wrapTexts(buffer, notice.limit());
            default -> refId.wrapField(buffer, refMsgType.wrapField(buffer, businessReject.limit()));
        };
    }

    /** Wraps the decoder for the stored message, and returns its template ID. */
    private int wrapMessage(DirectBuffer buffer, int offset) {
        int templateId = Messages.getTemplateId(buffer, offset);
        switch (templateId) {
            case ReportDecoder.TEMPLATE_ID -> report.wrapAndApplyHeader(buffer, offset, header);
            case PendingNoticeDecoder.TEMPLATE_ID -> notice.wrapAndApplyHeader(buffer, offset, header);
            case BusinessRejectDecoder.TEMPLATE_ID -> businessReject.wrapAndApplyHeader(buffer, offset, header);
            default -> throw new IllegalArgumentException("templateId " + templateId + " is not a stored message");
        }
        return templateId;
    }

    private int getReportMsgType(FixVersion version) {
        return switch (report.kind()) {
            case CANCEL_REJECT -> MsgTypes.ORDER_CANCEL_REJECT;
            case MARKET_STATUS -> MarketStatusWriter.getMsgType(report, version);
            case MASS_CANCEL ->
                version == FixVersion.FIX_4_2 ? MsgTypes.EXECUTION_REPORT : MsgTypes.ORDER_MASS_CANCEL_REPORT;
            default -> MsgTypes.EXECUTION_REPORT;
        };
    }

    private void writeReport(FixWriter writer, FixVersion version) {
        ReportKind kind = report.kind();
        if (kind == ReportKind.MARKET_STATUS) {
            MarketStatusWriter.writeReport(writer, report, fields, version);
            return;
        }
        if (kind == ReportKind.CANCEL_REJECT) {
            writeCancelReject(writer, version);
            regulatoryFields.writeSecondaryClOrdId(writer, version);
        } else if (kind != ReportKind.MASS_CANCEL) {
            ExecutionReportWriter.writeReport(writer, report, fields, attributes, version);
            regulatoryFields.writeExecutionReportFields(writer, version);
        } else if (version == FixVersion.FIX_4_2) {
            ExecutionReportWriter.writeFix42MassCancelReport(writer, report, fields);
        } else {
            writeMassCancelReport(writer, version);
            regulatoryFields.writeSecondaryClOrdId(writer, version);
        }
        writer.putTimestamp(Tags.TRANSACT_TIME, report.transactTimeNs());
        ReportTexts.writeReportText(writer, report.reason(), header.version(), attributes);
    }

    private void writeCancelReject(FixWriter writer, FixVersion version) {
        fields.writeIds(writer, report.orderId());
        fields.writeRequiredOrigClOrdId(writer);
        writer.putChar(
                Tags.ORD_STATUS,
                ExecutionReportWriter.getOrdStatus(report.ordStatus(), ExecutionReportWriter.REJECTED));
        fields.account.writeOptional(writer, Tags.ACCOUNT);
        writer.putChar(
                Tags.CXL_REJ_RESPONSE_TO,
                report.requestType() == RequestType.REPLACE ? RESPONSE_TO_REPLACE : RESPONSE_TO_CANCEL);
        writer.putLong(Tags.CXL_REJ_REASON, RejectCodes.getCxlRejReason(report.reason(), version));
    }

    private void writeMassCancelReport(FixWriter writer, FixVersion version) {
        fields.writeIds(writer, report.orderId());
        if (version == FixVersion.FIX_5_0_SP2) {
            writer.putLong(Tags.MASS_ACTION_REPORT_ID, report.execId());
        }
        char scope = getMassCancelScope(version);
        writer.putChar(Tags.MASS_CANCEL_REQUEST_TYPE, scope);
        boolean isRefused = report.reason() != Reason.NONE;
        writer.putChar(Tags.MASS_CANCEL_RESPONSE, isRefused ? MASS_CANCEL_REJECTED : scope);
        int rejectCode = RejectCodes.getMassCancelRejectReason(report.reason(), version);
        if (isRefused && rejectCode != RejectCodes.NO_CODE) {
            writer.putLong(Tags.MASS_CANCEL_REJECT_REASON, rejectCode);
        }
        fields.symbol.writeOptional(writer, Tags.SYMBOL);
        if (FieldValues.isDefinedSide(report.side(), version)) {
            writer.putChar(Tags.SIDE, (char) report.side());
        }
    }

    /** {@link RequestTranslator} stores the scope of a refused request. Otherwise the symbol implies it. */
    private char getMassCancelScope(FixVersion version) {
        char storedScope = fields.origClOrdId.getChar();
        if (FieldValues.isDefinedScope(storedScope, version)) {
            return storedScope;
        }
        return fields.symbol.isEmpty() ? FieldValues.SCOPE_ALL : FieldValues.SCOPE_SYMBOL;
    }

    private void writePendingNotice(FixWriter writer, FixVersion version) {
        ExecutionReportWriter.writePendingNotice(writer, notice, fields, version);
        regulatoryFields.writeExecutionReportFields(writer, version);
        writer.putTimestamp(Tags.TRANSACT_TIME, notice.transactTimeNs());
        ReportTexts.writeNoticeText(writer, header.version());
    }

    private void writeBusinessReject(FixWriter writer) {
        writer.putLong(Tags.REF_SEQ_NUM, businessReject.refSeqNum());
        refMsgType.writeOptional(writer, Tags.REF_MSG_TYPE);
        refId.writeOptional(writer, Tags.BUSINESS_REJECT_REF_ID);
        writer.putLong(Tags.BUSINESS_REJECT_REASON, RejectCodes.getBusinessRejectReason(businessReject.reason()));
        ReportTexts.writeBusinessRejectText(writer, businessReject.reason());
    }
}
