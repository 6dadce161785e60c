package io.holdfast.engine.matching;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import org.agrona.concurrent.UnsafeBuffer;

/** One reusable SBE {@code Report}. It stores at the generated encoder's offsets, through {@link ByteArrays}. */
final class ReportFields {
    private final byte[] bytes = new byte[Messages.MAX_REQUEST_LENGTH];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes);
    private int textsEnd;

    ReportFields() {
        new ReportEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    }

    /** Starts an execution report without a trade. */
    void setEvent(RequestType requestType, long inboundSeqNum, byte execType, Reason reason) {
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.inboundSeqNumEncodingOffset(), inboundSeqNum);
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.requestTypeEncodingOffset(), requestType.value());
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.reasonEncodingOffset(), reason.value());
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.execTypeEncodingOffset(), execType);
        setKind(ReportKind.EXECUTION);
        setLastInResponse(false);
        setTrade(0, 0, 0);
    }

    void setKind(ReportKind kind) {
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.kindEncodingOffset(), kind.value());
    }

    void setLastInResponse(boolean isLast) {
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.lastInResponseEncodingOffset(), Messages.toFlag(isLast).value());
    }

    void setTrade(long tradeId, int quantity, long price) {
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.tradeIdEncodingOffset(), tradeId);
        ByteArrays.putInt(bytes, HEADER_LENGTH + ReportEncoder.lastQuantityEncodingOffset(), quantity);
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.lastPriceEncodingOffset(), price);
    }

    void setOrder(long orderId, byte status) {
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.orderIdEncodingOffset(), orderId);
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.ordStatusEncodingOffset(), status);
    }

    /** {@code orderType} and {@code timeInForce} are the enums' encoded values. */
void setTerms(byte side, int orderType, int timeInForce, long price, int quantity) {
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.sideEncodingOffset(), side);
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.orderTypeEncodingOffset(), orderType);
        ByteArrays.putByte(bytes, HEADER_LENGTH + ReportEncoder.timeInForceEncodingOffset(), timeInForce);
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.priceEncodingOffset(), price);
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.orderQuantityEncodingOffset(), quantity);
    }

    void setFills(int cumulativeQuantity, int leavesQuantity, long averagePrice) {
        ByteArrays.putInt(bytes, HEADER_LENGTH + ReportEncoder.cumulativeQuantityEncodingOffset(), cumulativeQuantity);
        ByteArrays.putInt(bytes, HEADER_LENGTH + ReportEncoder.leavesQuantityEncodingOffset(), leavesQuantity);
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.averagePriceEncodingOffset(), averagePrice);
    }

    /** Sets the fields that the getters of {@link MarketStatus} read. */
    void setMarketValues(long firstValue, long secondValue, int instrumentCount) {
        setTerms((byte) 0, OrderType.NONE.value(), TimeInForce.DAY.value(), firstValue, instrumentCount);
        setFills(0, 0, secondValue);
    }

    void setExecution(long execId, long transactTimeNs) {
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.execIdEncodingOffset(), execId);
        ByteArrays.putLong(bytes, HEADER_LENGTH + ReportEncoder.transactTimeNsEncodingOffset(), transactTimeNs);
    }

    void setTexts(int ownerSessionId, Text clOrdId, Text origClOrdId, Text symbol, Text account) {
        ByteArrays.putInt(bytes, HEADER_LENGTH + ReportEncoder.sessionIdEncodingOffset(), ownerSessionId);
        int offset = clOrdId.encodeField(bytes, HEADER_LENGTH + ReportEncoder.BLOCK_LENGTH);
        offset = origClOrdId.encodeField(bytes, offset);
        offset = symbol.encodeShortField(bytes, offset);
        textsEnd = account.encodeShortField(bytes, offset);
    }

    /** Completes the report and passes it to {@code sink}. A report of version 1 has no {@code attributes} field. */
    void publishReport(ReportSink sink, int sessionId, Attributes attributes, boolean isVersion2) {
        ByteArrays.putByte(bytes, MessageHeaderEncoder.versionEncodingOffset(), isVersion2 ? ClusterVersion.V2 : ClusterVersion.V1);
        sink.onReport(sessionId, buffer, 0, isVersion2 ? attributes.encodeField(bytes, textsEnd) : textsEnd);
    }
}
