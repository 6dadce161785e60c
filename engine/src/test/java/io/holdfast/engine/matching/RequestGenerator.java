package io.holdfast.engine.matching;

import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;

/** Seeded requests, mostly valid, that often cross, refer to recent requests and repeat their ClOrdIDs. */
final class RequestGenerator {
    private final Random random;
    private final List<TestRequest> history = new ArrayList<>();
    private final long priceStep;
    private final long quantityStep;

    RequestGenerator(Random random) {
        this.random = random;
        // The large steps make notionals overflow 64 bits, and now and then exceed the instrument's limits.
        priceStep = chooseValue(5L, 5L, MatchingFixture.MAX_PRICE / 20);
        quantityStep = chooseValue(10L, 10L, MatchingFixture.MAX_QUANTITY / 10);
    }

    long getPriceStep() {
        return priceStep;
    }

    long getMiddlePrice() {
        return 11 * priceStep;
    }

    /** Returns the notional of about 100 orders, in whole currency units. */
    long getDailyNotional() {
        return 1 + priceStep / 100_000_000 * quantityStep * 3000;
    }

    TestPolicy generatePolicy() {
        SelfTradePolicy selfTradePolicy = SelfTradePolicy.get((short) random.nextInt(4));
        return new TestPolicy(
                random.nextInt(3),
                !drawEvent(15),
                drawEvent(15),
                !drawEvent(4),
                selfTradePolicy,
                drawEvent(4) ? 1 + random.nextInt(12) : 0,
                drawEvent(5) ? 6 * quantityStep : 0,
                drawEvent(4) ? 1 + priceStep / 100_000_000 * quantityStep * 50 : 0);
    }

    TestRequest generateRequest() {
        TestRequest request = history.isEmpty() ? generateNewOrder() : generateAnyRequest();
        if (drawEvent(30)) {
            request.withRefusal(chooseValue(Reason.EXPIRED, Reason.THROTTLED, Reason.RESENT_UNSEEN));
        }
        if (drawEvent(30)) {
            request.withSymbol(chooseValue("AAA", "BBB", "UNKNOWN"));
        }
        if (drawEvent(30)) {
            request.withSide(chooseValue('1', '2', '3'));
        }
        history.add(request);
        return request.withResendFlags(drawEvent(6), drawEvent(3))
                .withAccount(chooseValue("", "", "A", "A".repeat(32)));
    }

    /** Returns requests that let books grow to hundreds of orders, and FOK orders that reach deep into them. */
    TestRequest generateDeepBookRequest() {
        if (drawEvent(5)) {
            TestRequest request = generateRequest();
            return request.type != RequestType.MASS_CANCEL || drawEvent(3) ? request : generateDeepBookRequest();
        }
        TestRequest request = generateNewOrder().withSymbol("AAA");
        if (drawEvent(3)) {
            long price = drawEvent(4) ? 0 : priceStep * (1 + random.nextInt(20));
            request.withTimeInForce(TimeInForce.FILL_OR_KILL)
                    .withTerms(1 + random.nextInt(chooseValue(20, 900, 90_000, 90_000)), price);
        } else {
            long price = priceStep * ((request.side == '1' ? 1 : 11) + random.nextInt(10));
            request.withTimeInForce(TimeInForce.get((short) random.nextInt(2))).withTerms(1 + random.nextInt(3), price);
        }
        history.add(request);
        return request;
    }

    private TestRequest generateAnyRequest() {
        TestRequest earlier =
                history.get(history.size() - 1 - random.nextInt(Math.min(history.size(), chooseValue(8, 200))));
        int sessionId = earlier.sessionId;
        String clOrdId = drawEvent(8) ? earlier.clOrdId : generateClOrdId();
        int percentile = random.nextInt(100);
        if (percentile < 50) {
            return generateNewOrder();
        }
        if (percentile < 55) {
            TestRequest mass = percentile < 53
                    ? TestRequest.createMassCancel(sessionId, clOrdId)
                    : TestRequest.createMassStatus(sessionId, clOrdId);
            return mass.withSymbol(chooseValue("", "AAA", "BBB")).withSide(chooseValue('\0', '1', '2'));
        }
        TestRequest request;
        if (percentile < 65) {
            request = TestRequest.createCancel(sessionId, clOrdId, earlier.clOrdId);
        } else if (percentile < 85) {
            long price = drawEvent(2) ? earlier.price : generatePrice(earlier.side);
            request = TestRequest.createReplace(sessionId, clOrdId, earlier.clOrdId, generateQuantity(), price);
        } else if (percentile < 95) {
            request =
                    TestRequest.createStatus(sessionId, earlier.clOrdId).withOrigClOrdId(chooseValue("", "request-id"));
        } else {
            request =
                    TestRequest.createBuy(sessionId, earlier.clOrdId, generateQuantity(), generatePrice(earlier.side));
        }
        return request.withSymbol(earlier.symbol).withSide(earlier.side);
    }

    private TestRequest generateNewOrder() {
        char side = chooseValue('1', '1', '1', '1', '2', '2', '5', '6');
        return TestRequest.createBuy(
                        random.nextInt(MatchingFixture.SESSION_COUNT),
                        generateClOrdId(),
                        generateQuantity(),
                        generatePrice(side))
                .withSide(side)
                .withSymbol(chooseValue("AAA", "AAA", "BBB"))
                .withTimeInForce(TimeInForce.get((short) random.nextInt(chooseValue(2, 2, 4))));
    }

    private String generateClOrdId() {
        return "x".repeat(random.nextInt(37)) + history.size();
    }

    private long generateQuantity() {
        return quantityStep * (1 + random.nextInt(chooseValue(3, 11))) - (drawEvent(12) ? random.nextInt(11) : 0);
    }

    private long generatePrice(char side) {
        return drawEvent(20) ? 0 : priceStep * ((side == '1' ? 1 : 9) + random.nextInt(13)) + (drawEvent(12) ? 1 : 0);
    }

    private boolean drawEvent(int inverseProbability) {
        return random.nextInt(inverseProbability) == 0;
    }

    @SafeVarargs
    private <T> T chooseValue(T... values) {
        return values[random.nextInt(values.length)];
    }
}
