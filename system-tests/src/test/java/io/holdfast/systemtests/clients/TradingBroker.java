package io.holdfast.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.Polling;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import quickfix.ConfigError;

/** A QuickFIX/J broker that enters a resting order every few milliseconds while it is logged on. */
public final class TradingBroker implements AutoCloseable {
    private static final Duration ORDER_INTERVAL = Duration.ofMillis(3);

    private final StockEngine engine;
    private final String symbol;
    private final String clOrdIdPrefix = UUID.randomUUID().toString().substring(0, 9);
    private final CompletableFuture<Integer> orderCount;
    private volatile boolean isStopping;

    public TradingBroker(TestSession session, InetSocketAddress primary, InetSocketAddress backup, String symbol)
            throws ConfigError {
        this.symbol = symbol;
        engine = new QuickFixJavaEngine(
                session,
                primary,
                "SocketConnectHost1=%s\nSocketConnectPort1=%d\n".formatted(backup.getHostString(), backup.getPort()));
        engine.waitUntilLoggedOn(1);
        orderCount = CompletableFuture.supplyAsync(
                this::sendOrders, Thread.ofPlatform().daemon()::start);
    }

    public void waitUntilLoggedOn(int logonCount) {
        engine.waitUntilLoggedOn(logonCount);
    }

    /** Stops trading. Asserts that each order was accepted once, that none was cancelled, and that no number was skipped. */
    public void assertUndisturbed(int expectedLogonCount) throws InterruptedException {
        isStopping = true;
        int sentCount = orderCount.join();
        assertThat(sentCount).isPositive();
        engine.waitUntilLoggedOn(expectedLogonCount);
        for (int index = 0; index < sentCount; index++) {
            engine.expectMessage("150=0|11=" + clOrdIdPrefix + index);
        }
        ReceivedMessage status = engine.expectResponse(Orders.formatStatus(clOrdIdPrefix + 0, symbol), "150=I|39=0");
        assertThat(status.getSeqNum())
                .isLessThanOrEqualTo(
                        sentCount + 1L + engine.listSessionMessages().size());
        engine.assertNoSessionMessage("3");
    }

    @Override
    public void close() {
        isStopping = true;
        orderCount.exceptionally(_ -> 0).join();
        engine.close();
    }

    private int sendOrders() {
        int sentCount = 0;
        while (!isStopping) {
            sentCount += engine.trySendMessage(Orders.formatBuy(clOrdIdPrefix + sentCount, symbol, 1, "5")) ? 1 : 0;
            Polling.sleepFor(ORDER_INTERVAL);
        }
        return sentCount;
    }
}
