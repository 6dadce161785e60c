package io.holdfast.engine;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.LogonEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.MutableDirectBuffer;

/** Encodes a Logon for each session, and then day orders that rest, or those of an auction. */
final class WarmUpRequestGenerator {
    private static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    private static final int SESSION_EPOCH = 1;
    private static final int MID_PRICE_TICKS = 10_000;
    private static final int BOOK_DEPTH_TICKS = 40;
    private static final int MAX_QUANTITY = 100;

    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final OrderRequestEncoder request = new OrderRequestEncoder();
    private final List<String> symbols;
    private final int sessionCount;
    private final RandomGenerator random;
    private int requestCount;

    WarmUpRequestGenerator(List<String> symbols, int sessionCount, RandomGenerator random) {
        this.symbols = symbols;
        this.sessionCount = sessionCount;
        this.random = random;
    }

    /** Writes the next request at offset 0, and returns its length. */
    int encodeRequest(MutableDirectBuffer buffer) {
        if (requestCount < sessionCount) {
            clearFields(buffer);
            return new LogonEncoder()
                    .wrapAndApplyHeader(buffer, 0, header)
                    .sessionId(requestCount++)
                    .inboundSeqNum(1)
                    .limit();
        }
        String symbol = symbols.get(random.nextInt(symbols.size()));
        int sessionId = random.nextInt(sessionCount);
        boolean isBuy = random.nextBoolean();
        long distanceTicks = 1L + random.nextInt(BOOK_DEPTH_TICKS);
        long priceTicks = MID_PRICE_TICKS + (isBuy ? -distanceTicks : distanceTicks);
        return encodeOrder(buffer, symbol, sessionId, isBuy, priceTicks, 1 + random.nextInt(MAX_QUANTITY));
    }

    /** Sides alternate with {@code index}, and its first pair are market orders. All have one quantity, and the limits cross. */
    int encodeAuctionOrder(MutableDirectBuffer buffer, int index) {
        boolean isBuy = index % 2 == 0;
        long priceTicks = index < 2 ? 0 : MID_PRICE_TICKS + (isBuy ? index : -index);
        return encodeOrder(buffer, symbols.getFirst(), index % sessionCount, isBuy, priceTicks, MAX_QUANTITY);
    }

    /** Zero is the value of every field that is not set. */
    private static void clearFields(MutableDirectBuffer buffer) {
        buffer.setMemory(0, Messages.HEADER_LENGTH + OrderRequestEncoder.BLOCK_LENGTH, (byte) 0);
    }

    private int encodeOrder(
            MutableDirectBuffer buffer, String symbol, int sessionId, boolean isBuy, long priceTicks, int quantity) {
        clearFields(buffer);
        return request.wrapAndApplyHeader(buffer, 0, header)
                .inboundSeqNum(++requestCount)
                .sessionId(sessionId)
                .sessionEpoch(SESSION_EPOCH)
                .requestType(RequestType.NEW_ORDER)
                .side((byte) (isBuy ? '1' : '2'))
                .orderType(priceTicks == 0 ? OrderType.MARKET : OrderType.LIMIT)
                .timeInForce(TimeInForce.DAY)
                .price(priceTicks * TICK_SIZE)
                .quantity(quantity)
                .clOrdId("WARM-UP-ORDER-" + requestCount)
                .origClOrdId("")
                .symbol(symbol)
                .account("")
                .attributes("")
                .limit();
    }
}
