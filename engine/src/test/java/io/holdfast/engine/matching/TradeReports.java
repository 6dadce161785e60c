package io.holdfast.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.TradeFields;
import io.holdfast.protocol.sbe.CancelTradeEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;

/** Collects the fills of each trade, and asserts that a trade's cancel refers to them. */
public final class TradeReports {
    private record Fill(int sessionId, long orderId, long execId, long price, int quantity) {}

    private record PreviousTrade(long tradeId, long price) {}

    private final Map<Long, PreviousTrade> previousTradesById = new HashMap<>();
    private final Map<Long, Fill> buysByTradeId = new HashMap<>();
    private final Map<Long, Fill> sellsByTradeId = new HashMap<>();

    public void addReport(ReportDecoder report) {
        Map<Long, Fill> fills = report.side() == '1' ? buysByTradeId : sellsByTradeId;
        if (report.execType() == 'F') {
            fills.put(report.tradeId(), toFill(report, report.execId()));
            if (report.side() == '1') {
                previousTradesById.put(
                        report.tradeId(),
                        new PreviousTrade(
                                TradeFields.getPreviousTradeId(report), TradeFields.getPreviousPrice(report)));
            }
        } else if (report.execType() == 'H') {
            assertThat(toFill(report, TradeFields.getExecRefId(report))).isEqualTo(fills.get(report.tradeId()));
        }
    }

    public byte[] encodeCancel(int dayNumber, long tradeId) {
        Fill buy = buysByTradeId.get(tradeId);
        Fill sell = sellsByTradeId.get(tradeId);
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        int length = new CancelTradeEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .dayNumber(dayNumber)
                .tradeId(tradeId)
                .price(buy.price)
                .quantity(buy.quantity)
                .buySessionId(buy.sessionId)
                .buyOrderId(buy.orderId)
                .buyExecId(buy.execId)
                .sellSessionId(sell.sessionId)
                .sellOrderId(sell.orderId)
                .sellExecId(sell.execId)
                .previousTradeId(previousTradesById.get(tradeId).tradeId)
                .previousPrice(previousTradesById.get(tradeId).price)
                .reason("erroneous")
                .limit();
        return Arrays.copyOf(buffer.byteArray(), length);
    }

    private static Fill toFill(ReportDecoder report, long execId) {
        return new Fill(report.sessionId(), report.orderId(), execId, report.lastPrice(), report.lastQuantity());
    }
}
