package io.holdfast.marketdata;

import io.holdfast.config.FeedSubscribers;
import io.holdfast.marketdata.port.PortSettings;
import io.holdfast.platform.DescriptorBudget;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a learner's feeds.
 *
 * @param sslContext TLS for both ports, or null for plain TCP
 * @param subscribers is called on the binary port's event loop, and may return another value at any time
 * @param replayBytes how much of the order-by-order feed is kept for replay
 * @param ringBytes the capacity of each ring between two event loops, which is a power of two
 */
public record FeedSettings(
        InetSocketAddress binaryAddress,
        InetSocketAddress fixAddress,
        @Nullable SSLContext sslContext,
        Supplier<FeedSubscribers> subscribers,
        Duration sendingTimeTolerance,
        int maxFailedLogonsPerMinute,
        long replayBytes,
        int ringBytes) {
    public static final long PRODUCTION_REPLAY_BYTES = 256L * 1024 * 1024;

    private static final int MAX_BINARY_CONNECTION_COUNT = 256;
    private static final int MAX_FIX_CONNECTION_COUNT = 4096;

    PortSettings createBinaryPort(DescriptorBudget budget) {
        return new PortSettings(
                binaryAddress,
                sslContext,
                Math.min(MAX_BINARY_CONNECTION_COUNT, budget.descriptorCount() / 8),
                maxFailedLogonsPerMinute);
    }

    PortSettings createFixPort(DescriptorBudget budget) {
        return new PortSettings(
                fixAddress,
                sslContext,
                Math.min(MAX_FIX_CONNECTION_COUNT, budget.descriptorCount() / 2),
                maxFailedLogonsPerMinute);
    }
}
