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

/** Encodes a Logon for each session, and then day orders that rest. */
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
        // Zero is the value of every field that is not set.
        buffer.setMemory(0, Messages.HEADER_LENGTH + OrderRequestEncoder.BLOCK_LENGTH, (byte) 0);
        if (requestCount < sessionCount) {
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
        return request.wrapAndApplyHeader(buffer, 0, header)
                .inboundSeqNum(++requestCount)
                .sessionId(sessionId)
                .sessionEpoch(SESSION_EPOCH)
                .requestType(RequestType.NEW_ORDER)
                .side((byte) (isBuy ? '1' : '2'))
                .orderType(OrderType.LIMIT)
                .timeInForce(TimeInForce.DAY)
                .price((MID_PRICE_TICKS + (isBuy ? -distanceTicks : distanceTicks)) * TICK_SIZE)
                .quantity(1L + random.nextInt(MAX_QUANTITY))
                .clOrdId("WARM-UP-ORDER-" + requestCount)
                .origClOrdId("")
                .symbol(symbol)
                .account("")
                .attributes("")
                .limit();
    }
}
