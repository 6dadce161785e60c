package io.holdfast.records;

import io.holdfast.control.Output;
import io.holdfast.control.Output.Row;
import io.holdfast.control.operator.StoredMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.codec.SessionHeader;
import io.holdfast.fix.codec.Tags;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.BusinessRejectDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One stored message of a session, in the forms that the audit trail prints. */
record AuditRecord(SessionIdentities sessions, DelayIndex delays, int sessionId, StoredMessage message) {
    private static final char SOH = '\u0001';
    private static final Pattern UNPRINTABLE_PATTERN = Pattern.compile("[^ -~]");
    private static final String REPLACE_MSG_TYPE = "G";
    private static final String NEW_ORDER_MSG_TYPE = "D";
    private static final Set<String> MSG_TYPES_WITH_CL_ORD_ID = Set.of(NEW_ORDER_MSG_TYPE, "F", "G", "H", "q");

    /** Returns 0 if the message belongs to no order. */
    long getOrderId() {
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> wrapReport().orderId();
            case PendingNoticeDecoder.TEMPLATE_ID -> wrapNotice().orderId();
            default ->
                getReceipt() == Receipt.NONE ? 0 : Math.max(0, wrapReject().orderId());
        };
    }

    /** Returns the ClOrdID and the OrigClOrdID, except for an empty one. A query stores its request ID in the same fields. */
    List<String> listClOrdIds() {
        Stream<String> clOrdIds = switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> {
                ReportDecoder report = wrapReport();
                RequestType type = report.requestType();
                yield Stream.of(report.clOrdId(), report.origClOrdId())
                        .limit(MarketStatus.isMarketRequest(type) ? 0 : Messages.isQuery(type) ? 1 : 2);
            }
            case PendingNoticeDecoder.TEMPLATE_ID -> {
                PendingNoticeDecoder notice = wrapNotice();
                yield Stream.of(notice.clOrdId(), notice.origClOrdId());
            }
            default -> {
                BusinessRejectDecoder reject = wrapReject();
                boolean hasClOrdId = MSG_TYPES_WITH_CL_ORD_ID.contains(reject.refMsgType());
                String refId = reject.refId();
                reject.skipAttributes();
                yield hasClOrdId ? Stream.of(refId, reject.origClOrdId()) : Stream.empty();
            }
        };
        return clOrdIds.filter(clOrdId -> !clOrdId.isEmpty()).toList();
    }

    /** Tells whether this is a gateway's response, without an OrderID, to a request on an existing order. */
    boolean namesOrderOnlyByClOrdId() {
        if (isReport() || getOrderId() != 0 || listClOrdIds().isEmpty()) {
            return false;
        }
        return isPendingNotice()
                ? wrapNotice().requestType() != RequestType.NEW_ORDER
                : !wrapReject().refMsgType().equals(NEW_ORDER_MSG_TYPE);
    }

    /** A BusinessMessageReject leaves the ClOrdID free, except that of a replace from release 0.4.0 on. */
    boolean usesUpClOrdId() {
        return !isBusinessReject()
                || (wrapReject().actingVersion() >= ClusterVersion.V5
                        && wrapReject().refMsgType().equals(REPLACE_MSG_TYPE));
    }

    long getTransactTimeNs() {
        return switch (getTemplateId()) {
            case ReportDecoder.TEMPLATE_ID -> wrapReport().transactTimeNs();
            case PendingNoticeDecoder.TEMPLATE_ID -> wrapNotice().transactTimeNs();
            default -> wrapReject().transactTimeNs();
        };
    }

    boolean isPendingNotice() {
        return getTemplateId() == PendingNoticeDecoder.TEMPLATE_ID;
    }

    /** Returns the type and the ClOrdID of the request that a report or a pending notice answers. */
    String getRequestKey() {
        return isReport()
                ? wrapReport().requestType() + " " + wrapReport().clOrdId()
                : wrapNotice().requestType() + " " + wrapNotice().clOrdId();
    }

    boolean isBusinessReject() {
        return getTemplateId() == BusinessRejectDecoder.TEMPLATE_ID;
    }

    /**
     * Returns the FIX message with {@code |} between its fields. The body is the one that the broker got. The time of
     * sending is not stored, so SendingTime(52) holds the TransactTime.
     */
    String formatFix() {
        DirectBuffer body = message.body();
        ReportEncoder encoder = new ReportEncoder();
        SessionIdentity session = isReport()
                ? sessions.getReportRecipient(
                        sessionId, wrapReport().execId(), message.reportIndex(), message.runIndex())
                : sessions.getIdentityAt(
                        sessionId,
                        encoder.getTransactTimeNs(body, 0),
                        message.isPossResend() ? message.runIndex() : -1);
        byte[] bytes = new byte[FixWriter.MAX_ENCODED_LENGTH];
        FixWriter writer = new FixWriter();
        writer.begin(
                new UnsafeBuffer(bytes),
                0,
                new SessionHeader(session.fixVersion(), session.targetCompId(), session.senderCompId()),
                encoder.getMsgType(body, 0, session.fixVersion()),
                message.seqNum(),
                encoder.getTransactTimeNs(body, 0));
        if (message.isPossResend()) {
            writer.putFlag(Tags.POSS_RESEND, true);
        }
        // Unlike the other settings, mifid_fields applies as it was when the message was created.
        SessionIdentity atCreation = isReport()
                ? sessions.findIdentity(sessionId, wrapReport().execId()).orElse(session)
                : sessions.getIdentityAt(sessionId, getTransactTimeNs(), -1);
        encoder.writeFields(writer, body, 0, session.fixVersion(), atCreation.hasMifidFields(), findOriginCompId());
        return formatFields(new String(bytes, 0, writer.finish(), StandardCharsets.ISO_8859_1));
    }

    /** Returns what is known of the request that the message answers, as further fields. */
    String formatRequest() {
        StringBuilder text = new StringBuilder();
        addRequestValues(new Row()).getValues().forEach((name, value) -> {
            if (value != null && !value.equals(false) && !value.equals("")) {
                text.append(name).append('=').append(value).append(SOH);
            }
        });
        return formatFields(text.toString());
    }

    Row toRow() {
        long timeNs = new ReportEncoder().getTransactTimeNs(message.body(), 0);
        Row row = new Row()
                .addValue("seq_num", message.seqNum() == 0 ? null : message.seqNum())
                .addValue("report_index", message.reportIndex() == 0 ? null : message.reportIndex())
                .addValue("time", Output.formatTime(timeNs))
                .addValue("poss_resend", message.isPossResend());
        return addRequestValues(
                switch (getTemplateId()) {
                    case ReportDecoder.TEMPLATE_ID ->
                        ReportRows.addReportValues(row, wrapReport()).addValue("on_behalf_of", findOriginCompId());
                    case PendingNoticeDecoder.TEMPLATE_ID -> addNoticeValues(row, wrapNotice());
                    default -> addRejectValues(row, wrapReject());
                });
    }

    /** Adds nothing if the message answers no request, or one from before cluster version 3. */
    private Row addRequestValues(Row row) {
        long receipt = getReceipt();
        if (receipt == Receipt.NONE) {
            return row;
        }
        row.addValue("received_time", Output.formatTime(Receipt.getTimeNs(receipt)))
                .addValue(
                        "latest_commit_time",
                        delays.findCommitTimeNs(receipt).map(Output::formatTime).orElse(null))
                .addValue(
                        "gateway",
                        NodeId.ofGateway(Receipt.getGatewayIndex(receipt)).toString())
                .addValue("resubmitted", Receipt.isResubmitted(receipt))
                .addValue("failover_term", delays.findTerm(receipt));
        if (isBusinessReject()) {
            BusinessRejectDecoder reject = wrapReject();
            reject.skipRefMsgType();
            reject.skipRefId();
            reject.skipAttributes();
            row.addValue("orig_cl_ord_id", reject.origClOrdId())
                    .addValue("symbol", reject.symbol())
                    .addValue("side", ReportRows.formatCode(reject.side()))
                    .addValue("price", new ReportRows.Price(reject.price()))
                    .addValue("order_quantity", reject.quantity());
        }
        return row;
    }

    private static String formatFields(String text) {
        return UNPRINTABLE_PATTERN
                .matcher(text.replace("\\", "\\\\").replace("|", "\\|").replace(SOH, '|'))
                .replaceAll(match -> "\\\\x%02x".formatted((int) match.group().charAt(0)));
    }

    private long getReceipt() {
        if (isBusinessReject() && wrapReject().receipt() != BusinessRejectDecoder.receiptNullValue()) {
            return wrapReject().receipt();
        }
        return isReport() ? Receipt.readReceipt(wrapReport()) : Receipt.NONE;
    }

    private static Row addNoticeValues(Row row, PendingNoticeDecoder decoder) {
        return row.addValue("kind", "pending_notice")
                .addValue("request_type", ReportRows.formatEnum(decoder.requestType()))
                .addValue("cl_ord_id", decoder.clOrdId())
                .addValue("orig_cl_ord_id", decoder.origClOrdId())
                .addValue("symbol", decoder.symbol())
                .addValue("order_id", decoder.orderId());
    }

    private static Row addRejectValues(Row row, BusinessRejectDecoder decoder) {
        return row.addValue("kind", "business_reject")
                .addValue("inbound_seq_num", decoder.refSeqNum())
                .addValue("reason", ReportRows.formatEnum(decoder.reason()))
                .addValue("ref_msg_type", decoder.refMsgType())
                .addValue("cl_ord_id", decoder.refId());
    }

    /** Returns the session that owns the order of a drop copy's report, or null. */
    private @Nullable String findOriginCompId() {
        return isReport() && wrapReport().sessionId() != sessionId
                ? sessions.getOwner(wrapReport()).senderCompId()
                : null;
    }

    boolean isReport() {
        return getTemplateId() == ReportDecoder.TEMPLATE_ID;
    }

    private int getTemplateId() {
        return Messages.getTemplateId(message.body(), 0);
    }

    ReportDecoder wrapReport() {
        return new ReportDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }

    PendingNoticeDecoder wrapNotice() {
        return new PendingNoticeDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }

    private BusinessRejectDecoder wrapReject() {
        return new BusinessRejectDecoder().wrapAndApplyHeader(message.body(), 0, new MessageHeaderDecoder());
    }
}
