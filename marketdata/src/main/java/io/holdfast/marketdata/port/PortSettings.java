package io.holdfast.marketdata.port;

import java.net.InetSocketAddress;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** One port of a learner, which is off if its number is 0. {@code sslContext} is null for plain TCP. */
public record PortSettings(
        InetSocketAddress address,
        @Nullable SSLContext sslContext,
        int maxConnectionCount,
        int maxFailedLogonsPerMinute) {}
