package io.holdfast.engine.matching.controls;

import static io.holdfast.engine.matching.MatchingFixture.assertReports;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createMassCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createSell;
import static io.holdfast.protocol.Messages.PRICE_SCALE;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.MatchingFixture;
import io.holdfast.engine.matching.TestPolicy;
import io.holdfast.engine.matching.TestReport;
import io.holdfast.engine.matching.TestRequest;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class FirmControlsTest {
    private final MatchingFixture fixture = new MatchingFixture(4);

    @BeforeEach
    void addSecondSessionToFirm() {
        fixture.defineSession(1, TestPolicy.createUnlimited(0, SelfTradePolicy.CANCEL_RESTING));
    }

    @Test
    void killSwitchCancelsAtOnceAndRefusesUntilItIsLifted() {
        fixture.submitRequests(
                createBuy(0, "a", 1, 5).withTimeInForce(TimeInForce.GOOD_TILL_CANCEL), createBuy(1, "b", 1, 5));
        fixture.engine.getControls().setFirmBlocked(0, true);
        fixture.restoreFromSnapshot();
        fixture.defineSession(4, TestPolicy.createUnlimited(0, SelfTradePolicy.ALLOW));

        assertReports(
                fixture.submitRequests(createSell(2, "s", 1, 5), createBuy(1, "c", 1, 5), createBuy(4, "d", 1, 0)),
                "s 0/0",
                "c 8/8 FIRM_BLOCKED",
                "d 8/8 FIRM_BLOCKED");
        assertReports(fixture.finishBackgroundWork(), "a 4/4 OPERATOR", "b 4/4 OPERATOR");
        fixture.engine.getControls().setFirmBlocked(0, false);
        assertReports(fixture.submitRequests(createBuy(4, "e", 1, 4)), "e 0/0");
    }

    @Test
    void limitCoversAllSessionsAndTheOrdersBeforeIt() {
        fixture.submitRequests(createBuy(0, "a", 6, 10 * PRICE_SCALE));
        fixture.defineFirm(0, 100);
        assertReports(
                fixture.submitRequests(
                        createBuy(1, "b", 4, 10 * PRICE_SCALE),
                        createBuy(1, "c", 1, 1),
                        createReplace(0, "d", "a", 7, 10 * PRICE_SCALE)),
                "b 0/0",
                "c 8/8 FIRM_NOTIONAL_LIMIT",
                "CANCEL_REJECT d 8/0 FIRM_NOTIONAL_LIMIT");
        fixture.defineFirm(0, 1);
        assertReports(fixture.submitRequests(createReplace(0, "e", "a", 5, 10 * PRICE_SCALE)), "e 5/0");
    }

    @Test
    void ordersOfAnUnreportedBulkCancelDoNotCount() {
        fixture.defineFirm(0, 20);
        for (int index = 0; index < 20; index++) {
            fixture.submitRequests(createBuy(0, "a" + index, 1, PRICE_SCALE));
        }
        fixture.engine.cancelOnDisconnect(0);
        assertThat(fixture.submitRequests(createBuy(1, "b", 20, PRICE_SCALE))
                        .getLast()
                        .formatSummary())
                .isEqualTo("b 0/0");
    }

    @Test
    void openNotionalEqualsThatOfTheRestingOrdersAlsoBeyond64Bits() {
        fixture.defineFirm(0, Long.MAX_VALUE);
        Random random = new Random(1);
        long maxNotional = 0;
        for (int index = 0; index < 3000; index++) {
            int sessionId = random.nextInt(3);
            long quantity = random.nextLong(1, 1_000_000);
            long price = random.nextLong(999_990, 1_000_000) * PRICE_SCALE;
            String earlierId = "o" + (index - random.nextInt(8));
            TestRequest request = switch (random.nextInt(20)) {
                case 0 -> createMassCancel(sessionId, "o" + index);
                case 1, 2, 3 -> createCancel(sessionId, "o" + index, earlierId);
                case 4, 5, 6, 7, 8, 9 -> createReplace(sessionId, "o" + index, earlierId, quantity, price);
                default ->
                    createBuy(sessionId, "o" + index, quantity, price)
                            .withTimeInForce(TimeInForce.get((short) random.nextInt(4)));
            };
            fixture.submitRequests(request.withSide(random.nextBoolean() ? '1' : '5'));
            fixture.finishBackgroundWork();

            long expected = Stream.of(0, 1)
                    .flatMap(id -> fixture.scanOpenOrders(id).stream())
                    .map(TestReport::order)
                    .distinct()
                    .mapToLong(order -> order.price() / PRICE_SCALE * order.leavesQuantity())
                    .sum();
            assertThat(fixture.getOpenNotional(0)).isEqualTo(expected);
            maxNotional = Math.max(maxNotional, expected);
        }
        assertThat(maxNotional).isGreaterThan(Long.MAX_VALUE / PRICE_SCALE * 2);
    }
}
