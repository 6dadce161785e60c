package io.holdfast.marketdata;

import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** Seeded orders and bulk cancels. Background steps are rare, so most entries find a sweep unfinished. */
final class RandomFlow {
    private record SentOrder(
            int sessionId,
            String clOrdId,
            String symbol,
            char side,
            long price,
            int quantity,
            TimeInForce timeInForce) {}

    private final TestLog log;
    private final SplittableRandom random;
    private final List<SentOrder> sentOrders = new ArrayList<>();

    RandomFlow(TestLog log, long seed) {
        this.log = log;
        random = new SplittableRandom(seed);
    }

    void commitEntries(int entryCount) {
        for (int index = 0; index < entryCount; index++) {
            for (int count = random.nextInt(12); count > 0; count--) {
                addCommand();
            }
            log.commitEntry();
        }
    }

    private void addCommand() {
        int sessionId = random.nextInt(TestLog.SESSION_COUNT);
        String symbol = TestLog.SYMBOLS.get(random.nextInt(1 + random.nextInt(TestLog.SYMBOLS.size())));
        char side = random.nextBoolean() ? TestLog.BUY : TestLog.SELL;
        switch (random.nextInt(300)) {
            case 0 -> log.addDayClose();
            case 1 -> log.addFirmCancel(sessionId);
            case 2, 3 -> log.addDisconnect(sessionId);
            case 4, 5, 6, 7 ->
                log.addMassCancel(sessionId, random.nextBoolean() ? "" : symbol, random.nextBoolean() ? 0 : side);
            case 8, 9, 10 -> log.addTick();
            case 11, 12, 13, 14 -> log.addInstrument(symbol, random.nextInt(8) == 0 ? 2 : 1, random.nextInt(6) == 0);
            case 15, 16, 17, 18 -> addLadder(sessionId, symbol, side);
            default -> addSingleRequest(sessionId, symbol, side);
        }
    }

    /** Adds more orders than one step cancels, and may cross them with an order of the same firm. */
    private void addLadder(int sessionId, String symbol, char side) {
        int levelCount = random.nextInt(1, 200);
        for (int index = 0; index < 400; index++) {
            long distance = index % levelCount;
            addOrder(
                    sessionId,
                    symbol,
                    side,
                    side == TestLog.BUY ? 500 - distance : 500 + distance,
                    2,
                    drawTimeInForce(2));
        }
        if (random.nextBoolean()) {
            addOrder(
                    sessionId,
                    symbol,
                    side == TestLog.BUY ? TestLog.SELL : TestLog.BUY,
                    0,
                    2 * random.nextInt(1, 300),
                    TimeInForce.DAY);
        }
    }

    private void addSingleRequest(int sessionId, String symbol, char side) {
        if (sentOrders.isEmpty() || random.nextBoolean()) {
            int quantity = random.nextInt(500) == 0 ? Integer.MAX_VALUE : random.nextInt(1, 30);
            addOrder(
                    sessionId,
                    symbol,
                    side,
                    random.nextInt(30) == 0 ? 0 : drawPrice(side),
                    quantity,
                    drawTimeInForce(4));
            return;
        }
        SentOrder order = sentOrders.remove(sentOrders.size() - 1 - random.nextInt(Math.min(sentOrders.size(), 40)));
        RequestType type = random.nextInt(3) == 0 ? RequestType.CANCEL : RequestType.REPLACE;
        long price = random.nextBoolean() ? order.price : drawPrice(order.side);
        int quantity = random.nextBoolean() ? 1 + order.quantity / 2 : random.nextInt(1, 30);
        String clOrdId = log.addOrderRequest(
                order.sessionId, type, order.clOrdId, order.symbol, order.side, price, quantity, order.timeInForce);
        if (type == RequestType.REPLACE) {
            sentOrders.add(new SentOrder(
                    order.sessionId, clOrdId, order.symbol, order.side, price, quantity, order.timeInForce));
        }
    }

    private void addOrder(int sessionId, String symbol, char side, long price, int quantity, TimeInForce timeInForce) {
        String clOrdId =
                log.addOrderRequest(sessionId, RequestType.NEW_ORDER, "", symbol, side, price, quantity, timeInForce);
        sentOrders.add(new SentOrder(sessionId, clOrdId, symbol, side, price, quantity, timeInForce));
    }

    private long drawPrice(char side) {
        return 500 + (side == TestLog.BUY ? -1 : 1) * random.nextLong(-2, 12);
    }

    private TimeInForce drawTimeInForce(int valueCount) {
        return random.nextBoolean() ? TimeInForce.DAY : TimeInForce.get((short) random.nextInt(valueCount));
    }
}
