package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.DefineFirmEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;

/** A seeded log of long runs of ordinary orders on several symbols, between which lies each kind of request that couples them. */
final class MultiSymbolLog {
    private static final int SESSION_COUNT = 24;
    private static final int FIRM_COUNT = 12;
    private static final int SYMBOL_COUNT = 7;
    private static final int EPOCH = 1;
    private static final List<TimeInForce> TIMES_IN_FORCE = List.of(
            TimeInForce.DAY,
            TimeInForce.DAY,
            TimeInForce.DAY,
            TimeInForce.GOOD_TILL_CANCEL,
            TimeInForce.IMMEDIATE_OR_CANCEL,
            TimeInForce.FILL_OR_KILL);
    private static final List<SelfTradePolicy> POLICIES =
            List.of(SelfTradePolicy.ALLOW, SelfTradePolicy.CANCEL_INCOMING, SelfTradePolicy.CANCEL_BOTH);

    private record Order(String clOrdId, int symbol, char side, TimeInForce timeInForce) {}

    final List<byte[]> entries = new ArrayList<>();

    private final SplittableRandom random;
    private final List<List<Order>> ordersBySession = new ArrayList<>();
    private long lastRequestNumber;

    MultiSymbolLog(long seed, int entryCount) {
        random = new SplittableRandom(seed);
        entries.add(TestMessages.encodeItems(
                TestMessages.encodeActivation(ClusterVersion.LATEST),
                TestMessages.encodeVenue(EngineFixture.LEASE),
                TestMessages.encodeRegistration(PRIMARY, 1, 1)));
        for (int symbol = 0; symbol <= SYMBOL_COUNT; symbol++) {
            entries.add(TestMessages.encodeItems(encodeInstrument(symbol)));
        }
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            addSession(sessionId);
        }
        entries.add(TestMessages.encodeItems(TestMessages.encodeMessage(buffer -> new DefineFirmEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .maxOpenNotional(3_000)
                .firm("F0")
                .limit())));

        while (entries.size() < entryCount) {
            entries.add(TestMessages.encodeItems(Stream.generate(this::encodeCommand)
                    .limit(random.nextInt(1, 6))
                    .toArray(byte[][]::new)));
        }
    }

    /** The last symbol has a price band. */
    private static byte[] encodeInstrument(int symbol) {
        byte[] message = TestMessages.encodeInstrument("SYMBOL" + symbol);
        new DefineInstrumentEncoder()
                .wrap(new UnsafeBuffer(message), Messages.HEADER_LENGTH)
                .bandBasisPoints(symbol == SYMBOL_COUNT ? 200 : 0)
                .referencePrice(100 * Messages.PRICE_SCALE);
        return message;
    }

    private void addSession(int sessionId) {
        ordersBySession.add(new ArrayList<>());
        SelfTradePolicy policy =
                sessionId == 1 ? SelfTradePolicy.CANCEL_RESTING : POLICIES.get(sessionId % POLICIES.size());
        entries.add(TestMessages.encodeItems(
                TestMessages.encodeSession(
                        "S" + sessionId,
                        "F" + sessionId % FIRM_COUNT,
                        session -> session.selfTradePolicy(policy).maxOpenOrders(sessionId == 2 ? 10 : 0)),
                encodeBatch(TestMessages.encodeLogon(sessionId, 1, 1, 1, false))));
    }

    private byte[] encodeCommand() {
        if (random.nextInt(8) == 0) {
            return random.nextInt(100) == 0 ? TestMessages.encodeCloseDay(0) : TestMessages.encodeTick();
        }
        int busySessionId = random.nextInt(SESSION_COUNT);
        return encodeBatch(Stream.generate(
                        () -> encodeRequest(random.nextBoolean() ? busySessionId : random.nextInt(SESSION_COUNT)))
                .limit(random.nextInt(1, 80))
                .toArray(byte[][]::new));
    }

    private byte[] encodeBatch(byte[]... requests) {
        lastRequestNumber += requests.length;
        return TestMessages.encodeBatch(PRIMARY, EPOCH, lastRequestNumber + 1 - requests.length, requests);
    }

    private byte[] encodeRequest(int sessionId) {
        List<Order> orders = ordersBySession.get(sessionId);
        long seqNum = orders.size() + 2L;
        RequestType type = orders.isEmpty() ? RequestType.NEW_ORDER : drawType();
        Order target = type == RequestType.NEW_ORDER
                ? drawNewOrder()
                : orders.get(orders.size() - 1 - random.nextInt(Math.min(orders.size(), 1 << random.nextInt(8))));
        Order order = new Order(
                Long.toString(isRare() ? seqNum - 1 : seqNum),
                isRare() ? random.nextInt(SYMBOL_COUNT + 2) : target.symbol,
                target.side,
                target.timeInForce);
        orders.add(order);

        return TestMessages.encodeMessage(buffer -> new OrderRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .sessionEpoch(EPOCH)
                .inboundSeqNum(seqNum)
                .requestType(type)
                .possDup(isRare() ? Flag.TRUE : Flag.FALSE)
                .side((byte) order.side)
                .orderType(isRare() ? OrderType.MARKET : OrderType.LIMIT)
                .timeInForce(order.timeInForce)
                .price((100 + random.nextLong(-4, 12) * (order.side == '1' ? -1 : 1)) * Messages.PRICE_SCALE)
                .quantity(random.nextInt(isRare() ? 500 : 20))
                .clOrdId(order.clOrdId)
                .origClOrdId(target.clOrdId)
                .symbol("SYMBOL" + order.symbol)
                .account("A".repeat(isRare() ? 9 : sessionId % 3))
                .attributes("")
                .limit());
    }

    private RequestType drawType() {
        if (isRare()) {
            return random.nextInt(10) == 0 ? RequestType.MASS_CANCEL : RequestType.STATUS;
        }
        return random.nextInt(5) < 3
                ? RequestType.NEW_ORDER
                : random.nextBoolean() ? RequestType.CANCEL : RequestType.REPLACE;
    }

    private Order drawNewOrder() {
        return new Order(
                "",
                random.nextInt(random.nextBoolean() ? SYMBOL_COUNT : SYMBOL_COUNT + 1),
                random.nextBoolean() ? '1' : '2',
                TIMES_IN_FORCE.get(random.nextInt(TIMES_IN_FORCE.size())));
    }

    private boolean isRare() {
        return random.nextInt(60) == 0;
    }
}
