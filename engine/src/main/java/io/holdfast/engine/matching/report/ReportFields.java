package io.holdfast.engine.matching.report;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.engine.matching.table.Attributes;
import io.holdfast.engine.matching.table.ByteArrays;
import io.holdfast.engine.matching.table.Text;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.MarketStatus;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradeFields;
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
    /** The JVM chooses its copy routine by the alignment of both addresses. An odd source makes that branch predictable. */
    private static final int MESSAGE_OFFSET = 1;

    private static final long BLOCK_OFFSET = MESSAGE_OFFSET + HEADER_LENGTH;

    private final byte[] bytes = new byte[MESSAGE_OFFSET + Messages.MAX_REQUEST_LENGTH];
    private final UnsafeBuffer buffer = new UnsafeBuffer(bytes, MESSAGE_OFFSET, Messages.MAX_REQUEST_LENGTH);
    private int textsEnd;
    private long previousTradeId;
    private long previousPrice;

    ReportFields() {
        new ReportEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder());
    }

    /** Starts an execution report without a trade. */
    void setEvent(RequestType requestType, long inboundSeqNum, byte execType, Reason reason) {
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.inboundSeqNumEncodingOffset(), inboundSeqNum);
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.requestTypeEncodingOffset(), requestType.value());
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.reasonEncodingOffset(), reason.value());
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.execTypeEncodingOffset(), execType);
        setKind(ReportKind.EXECUTION);
        setLastInResponse(false);
        setTrade(0, 0, 0);
    }

    void setKind(ReportKind kind) {
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.kindEncodingOffset(), kind.value());
    }

    void setLastInResponse(boolean isLast) {
        ByteArrays.putByte(
                bytes,
                BLOCK_OFFSET + ReportEncoder.lastInResponseEncodingOffset(),
                Messages.toFlag(isLast).value());
    }

    void setTrade(long tradeId, int quantity, long price) {
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.tradeIdEncodingOffset(), tradeId);
        ByteArrays.putInt(bytes, BLOCK_OFFSET + ReportEncoder.lastQuantityEncodingOffset(), quantity);
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.lastPriceEncodingOffset(), price);
    }

    void setReceipt(long receipt) {
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.lastPriceEncodingOffset(), receipt);
    }

    void setOrder(long orderId, byte status) {
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.orderIdEncodingOffset(), orderId);
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.ordStatusEncodingOffset(), status);
    }

    /** {@code orderType} and {@code timeInForce} are the enums' encoded values. */
    void setTerms(byte side, int orderType, int timeInForce, long price, int quantity) {
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.sideEncodingOffset(), side);
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.orderTypeEncodingOffset(), orderType);
        ByteArrays.putByte(bytes, BLOCK_OFFSET + ReportEncoder.timeInForceEncodingOffset(), timeInForce);
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.priceEncodingOffset(), price);
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.orderQuantityEncodingOffset(), quantity);
    }

    void setFills(int cumulativeQuantity, int leavesQuantity, long averagePrice) {
        ByteArrays.putInt(bytes, BLOCK_OFFSET + ReportEncoder.cumulativeQuantityEncodingOffset(), cumulativeQuantity);
        ByteArrays.putInt(bytes, BLOCK_OFFSET + ReportEncoder.leavesQuantityEncodingOffset(), leavesQuantity);
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.averagePriceEncodingOffset(), averagePrice);
    }

    /** Sets the fields that the getters of {@link MarketStatus} read. */
    void setMarketValues(long firstValue, long secondValue, int instrumentCount) {
        setTerms((byte) 0, OrderType.NONE.value(), TimeInForce.DAY.value(), firstValue, instrumentCount);
        setFills(0, 0, secondValue);
    }

    void setExecution(long execId, long transactTimeNs) {
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.execIdEncodingOffset(), execId);
        ByteArrays.putLong(bytes, BLOCK_OFFSET + ReportEncoder.transactTimeNsEncodingOffset(), transactTimeNs);
    }

    void setTexts(int ownerSessionId, Text clOrdId, Text origClOrdId, Text symbol, Text account) {
        ByteArrays.putInt(bytes, BLOCK_OFFSET + ReportEncoder.sessionIdEncodingOffset(), ownerSessionId);
        int offset = clOrdId.encodeField(bytes, (int) BLOCK_OFFSET + ReportEncoder.BLOCK_LENGTH);
        offset = origClOrdId.encodeField(bytes, offset);
        offset = symbol.encodeShortField(bytes, offset);
        textsEnd = account.encodeShortField(bytes, offset);
    }

    void setPreviousTrade(long tradeId, long referencePrice) {
        previousTradeId = tradeId;
        previousPrice = referencePrice;
    }

    /** Like {@link #publishReport}, with the {@link TradeFields}. */
    void publishTradeReport(
            ReportSink sink,
            int sessionId,
            Attributes attributes,
            byte liquidity,
            int tradeEpochDay,
            long execRefId,
            boolean isBuyFill) {
        ByteArrays.putByte(bytes, MESSAGE_OFFSET + MessageHeaderEncoder.versionEncodingOffset(), ClusterVersion.V5);
        int fieldOffset = attributes.encodeField(bytes, textsEnd) - MESSAGE_OFFSET;
        int length = TradeFields.encodeField(buffer, fieldOffset, liquidity, tradeEpochDay, execRefId);
        if (isBuyFill) {
            length = TradeFields.appendPreviousTrade(buffer, fieldOffset, previousTradeId, previousPrice);
        }
        sink.onReport(sessionId, buffer, 0, length);
    }

    /** Completes the report and passes it to {@code sink}. A report of version 1 has no {@code attributes} field. */
    void publishReport(ReportSink sink, int sessionId, Attributes attributes, boolean isVersion2) {
        ByteArrays.putByte(
                bytes,
                MESSAGE_OFFSET + MessageHeaderEncoder.versionEncodingOffset(),
                isVersion2 ? ClusterVersion.V2 : ClusterVersion.V1);
        int endOffset = isVersion2 ? attributes.encodeField(bytes, textsEnd) : textsEnd;
        sink.onReport(sessionId, buffer, 0, endOffset - MESSAGE_OFFSET);
    }
}
