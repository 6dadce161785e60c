package io.holdfast.engine;

import static io.holdfast.engine.EngineFixture.PRIMARY;

import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.OrderType;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;

/**
 * A seeded log that depends on no engine. Its requests often name recent ClOrdIDs, reuse ClOrdIDs, and trade symbols that
 * were just defined, because the stages before matching cannot know those yet.
 */
final class RandomLog {
    static final int SESSION_COUNT = 3;

    private static final int EPOCH = 1;
    private static final List<RequestType> TYPES = List.of(
            RequestType.NEW_ORDER,
            RequestType.NEW_ORDER,
            RequestType.NEW_ORDER,
            RequestType.CANCEL,
            RequestType.REPLACE,
            RequestType.STATUS);

    final List<byte[]> entries = new ArrayList<>();

    private final SplittableRandom random;
    private final long[] lastSeqNums = new long[SESSION_COUNT];
    private byte[] lastBatch = {};
    private long lastRequestNumber;
    private int symbolCount;

    RandomLog(long seed, int entryCount) {
        random = new SplittableRandom(seed);
        entries.add(TestMessages.encodeItems(
                TestMessages.encodeActivation(ClusterVersion.LATEST),
                encodeNextInstrument(),
                TestMessages.encodeVenue(EngineFixture.LEASE),
                TestMessages.encodeRegistration(PRIMARY, 1, 1)));
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            entries.add(TestMessages.encodeItems(
                    TestMessages.encodeSession("S" + sessionId, "F" + sessionId, _ -> {}),
                    encodeBatch(TestMessages.encodeLogon(sessionId, 1, ++lastSeqNums[sessionId], 1, false))));
        }
        while (entries.size() < entryCount) {
            entries.add(TestMessages.encodeItems(Stream.generate(this::encodeCommand)
                    .limit(random.nextInt(5))
                    .toArray(byte[][]::new)));
        }
    }

    private byte[] encodeCommand() {
        return switch (random.nextInt(20)) {
            case 0 -> random.nextInt(40) == 0 ? TestMessages.encodeCloseDay(0) : lastBatch;
            case 1 -> random.nextInt(20) == 0 ? encodeNextInstrument() : TestMessages.encodeTick();
            default ->
                encodeBatch(Stream.generate(this::encodeRequest)
                        .limit(random.nextInt(1, 40))
                        .toArray(byte[][]::new));
        };
    }

    private byte[] encodeNextInstrument() {
        return TestMessages.encodeInstrument("SYMBOL" + ++symbolCount);
    }

    private byte[] encodeBatch(byte[]... requests) {
        lastBatch = TestMessages.encodeBatch(PRIMARY, EPOCH, lastRequestNumber + 1, requests);
        lastRequestNumber += requests.length;
        return lastBatch;
    }

    private byte[] encodeRequest() {
        int sessionId = random.nextInt(SESSION_COUNT);
        long seqNum = ++lastSeqNums[sessionId];
        String clOrdId = random.nextInt(20) == 0 ? drawEarlierClOrdId(seqNum) : Long.toString(seqNum);
        byte[] order = TestMessages.encodeMessage(buffer -> new OrderRequestEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .sessionId(sessionId)
                .sessionEpoch(EPOCH)
                .inboundSeqNum(seqNum)
                .requestType(TYPES.get(random.nextInt(TYPES.size())))
                .refusal(random.nextInt(50) == 0 ? Reason.BUSINESS_REJECTED : Reason.NONE)
                .side((byte) (sessionId == 0 ? '2' : '1'))
                .orderType(OrderType.LIMIT)
                .timeInForce(random.nextInt(8) == 0 ? TimeInForce.GOOD_TILL_CANCEL : TimeInForce.DAY)
                .price(random.nextInt(1, 20) * Messages.PRICE_SCALE)
                .quantity(random.nextInt(1, 10))
                .clOrdId(clOrdId)
                .origClOrdId(drawEarlierClOrdId(seqNum))
                .symbol("SYMBOL" + symbolCount)
                .account("A".repeat(random.nextInt(12)))
                .attributes("")
                .limit());
        return random.nextInt(10) != 0
                ? order
                : TestMessages.encodeMessage(buffer -> new HeldRequestEncoder()
                        .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                        .logonId(1)
                        .putRequest(order, 0, order.length)
                        .limit());
    }

    private String drawEarlierClOrdId(long seqNum) {
        return Long.toString(seqNum - 1 - random.nextInt(1 << random.nextInt(14)));
    }
}
