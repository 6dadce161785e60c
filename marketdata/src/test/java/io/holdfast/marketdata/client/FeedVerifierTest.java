package io.holdfast.marketdata.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.marketdata.sbe.InstrumentDefinedEncoder;
import io.holdfast.marketdata.sbe.MessageHeaderEncoder;
import io.holdfast.marketdata.sbe.OrderAddedEncoder;
import io.holdfast.marketdata.sbe.OrderExecutedEncoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.wire.FeedMessages;
import java.util.ArrayList;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeedVerifierTest {
    private final List<String> problems = new ArrayList<>();
    private final FeedVerifier verifier = new FeedVerifier(problems::add);
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[FeedMessages.MAX_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();

    @BeforeEach
    void addBids() {
        new InstrumentDefinedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .instrumentId(1)
                .symbol("A");
        verifier.applyMessage(buffer, 0);
        addOrder(1, Side.BUY, 100);
        addOrder(2, Side.BUY, 100);
        addOrder(3, Side.BUY, 99);
    }

    @Test
    void reportsCrossedBook() {
        addOrder(4, Side.SELL, 101);
        addOrder(5, Side.SELL, 100);

        assertThat(problems).singleElement().asString().contains("crossed", "orderId=5");
    }

    @ParameterizedTest
    @CsvSource({
        "2, 100, 6, had priority",
        "3, 99, 6, had priority",
        "1, 100, 5, had the quantity 10",
        "1, 99, 6, not in the book"
    })
    void reportsImpossibleExecution(long orderId, long price, long remainingQuantity, String expectedProblem) {
        new OrderExecutedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .instrumentId(1)
                .side(Side.BUY)
                .orderId(orderId)
                .price(price)
                .quantity(4)
                .remainingQuantity(remainingQuantity);
        verifier.applyMessage(buffer, 0);

        assertThat(problems).singleElement().asString().contains(expectedProblem);
    }

    private void addOrder(long orderId, Side side, long price) {
        new OrderAddedEncoder()
                .wrapAndApplyHeader(buffer, 0, header)
                .instrumentId(1)
                .side(side)
                .orderId(orderId)
                .price(price)
                .quantity(10);
        verifier.applyMessage(buffer, 0);
    }
}
