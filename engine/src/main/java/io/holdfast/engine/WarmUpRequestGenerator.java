package io.holdfast.engine;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SequenceRecordEncoder;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;
import org.agrona.collections.ArrayListUtil;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Encodes a Logon for each session, and then a venue's mix of requests. The JIT keeps the inlining decisions that it
 * takes during the warm-up, so every common kind of request must occur, and those that follow an outage.
 */
public final class WarmUpRequestGenerator {
    public static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    public static final int SESSION_EPOCH = 1;

    private static final int MIN_OPEN_ORDER_COUNT = 500;
    private static final int PASSIVE_PERCENT = 48;
    private static final int AGGRESSIVE_PERCENT = 6;
    private static final int REPLACE_PERCENT = 12;
    private static final int OUTAGE_PERCENT = 15;
    private static final int MID_PRICE_TICKS = 10_000;
    private static final int BOOK_DEPTH_TICKS = 40;
    private static final int MAX_QUANTITY = 100;

    private record Order(int sessionId, String clOrdId, String symbol, boolean isBuy) {}

    private final ArrayList<Order> openOrders = new ArrayList<>();
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final OrderRequestEncoder request = new OrderRequestEncoder();
    private final UnsafeBuffer payload = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final long[] localMessageCounts;
    private final List<String> symbols;
    private final int sessionCount;
    private final RandomGenerator random;
    private int requestCount;

    public WarmUpRequestGenerator(List<String> symbols, int sessionCount, RandomGenerator random) {
        this.localMessageCounts = new long[sessionCount];
        this.symbols = symbols;
        this.sessionCount = sessionCount;
        this.random = random;
    }

    /** The next {@code MIN_OPEN_ORDER_COUNT} requests are passive orders again. */
    void onDayClosed() {
        openOrders.clear();
    }

    /** Writes the next request at offset 0, and returns its length. */
    public int encodeRequest(MutableDirectBuffer buffer) {
        // Zero is the value of every field that is not set.
        buffer.setMemory(0, Messages.HEADER_LENGTH + OrderRequestEncoder.BLOCK_LENGTH, (byte) 0);
        if (requestCount < sessionCount) {
            return new LogonEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .sessionId(requestCount++)
                    .inboundSeqNum(1)
                    .limit();
        }
        if (openOrders.size() < MIN_OPEN_ORDER_COUNT || random.nextInt(100) >= OUTAGE_PERCENT) {
            return encodeOrderRequest(buffer);
        }
        Order order = openOrders.get(random.nextInt(openOrders.size()));
        return switch (random.nextInt(3)) {
            case 0, 1 ->
                new HeldRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, header)
                        .putRequest(payload, 0, encodeOrderRequest(payload))
                        .limit();
            default -> encodeSequenceRecord(buffer, order.sessionId());
        };
    }

    /** The local messages follow the Logon reply, ahead of every report. Nobody reads their bodies. */
    private int encodeSequenceRecord(MutableDirectBuffer buffer, int sessionId) {
        return new SequenceRecordEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .sessionId(sessionId)
                .sessionEpoch(SESSION_EPOCH)
                .seqNum(1 + ++localMessageCounts[sessionId])
                .nextInboundSeqNum(requestCount + 1L)
                .putBody(payload, 0, OrderRequestEncoder.BLOCK_LENGTH)
                .limit();
    }

    private int encodeOrderRequest(MutableDirectBuffer buffer) {
        request.wrapAndApplyHeader(buffer, 0, header).inboundSeqNum(++requestCount);
        String clOrdId = "WARM-UP-ORDER-" + requestCount;
        int percent = openOrders.size() < MIN_OPEN_ORDER_COUNT ? 0 : random.nextInt(100);
        if (percent < PASSIVE_PERCENT + AGGRESSIVE_PERCENT) {
            String symbol = symbols.get(random.nextInt(symbols.size()));
            Order order = new Order(random.nextInt(sessionCount), clOrdId, symbol, random.nextBoolean());
            return encodeOrder(RequestType.NEW_ORDER, order, "", percent >= PASSIVE_PERCENT);
        }
        int index = random.nextInt(openOrders.size());
        Order target = openOrders.get(index);
        ArrayListUtil.fastUnorderedRemove(openOrders, index);
        Order order = new Order(target.sessionId(), clOrdId, target.symbol(), target.isBuy());
        RequestType type = percent >= 100 - REPLACE_PERCENT ? RequestType.REPLACE : RequestType.CANCEL;
        return encodeOrder(type, order, target.clOrdId(), /* isAggressive= */ false);
    }

    private int encodeOrder(RequestType type, Order order, String origClOrdId, boolean isAggressive) {
        if (type != RequestType.CANCEL && !isAggressive) {
            openOrders.add(order);
        }
        long distanceTicks = 1L + random.nextInt(BOOK_DEPTH_TICKS);
        long priceTicks = MID_PRICE_TICKS + (order.isBuy() == isAggressive ? distanceTicks : -distanceTicks);
        return request.sessionId(order.sessionId())
                .sessionEpoch(SESSION_EPOCH)
                .requestType(type)
                .side((byte) (order.isBuy() ? '1' : '2'))
                .orderType(OrderType.LIMIT)
                .timeInForce(isAggressive ? TimeInForce.IMMEDIATE_OR_CANCEL : TimeInForce.DAY)
                .price(priceTicks * TICK_SIZE)
                .quantity(1L + random.nextInt(MAX_QUANTITY))
                .clOrdId(order.clOrdId())
                .origClOrdId(origClOrdId)
                .symbol(order.symbol())
                .account("")
                .attributes("")
                .limit();
    }
}
