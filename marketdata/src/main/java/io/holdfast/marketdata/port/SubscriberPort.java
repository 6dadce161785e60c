package io.holdfast.marketdata.port;

import io.holdfast.config.Metrics;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FailedLogonLimiter;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import io.holdfast.platform.RefusalLog;
import io.holdfast.platform.tls.TlsNetwork;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A listening socket and its connections, each with the handler of its protocol. */
public final class SubscriberPort<H extends SubscriberSocket.InputHandler> {
    private static final Logger LOG = LoggerFactory.getLogger(SubscriberPort.class);
    private static final long BIND_RETRY_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Connections beyond the limit, so that a subscriber can send its login to a full port. */
    private static final int SPARE_CONNECTION_COUNT = 16;

    private final String name;
    private final Clock clock;
    private final Network network;
    private final PortSettings settings;
    private final int inputCapacity;
    private final Function<SubscriberSocket, H> handlerFactory;
    private final RefusalLog refusalLog;
    private final FailedLogonLimiter limiter;
    private final Metrics.Gauge connectionGauge;
    private final Map<CloseReason, Metrics.Counter> closeCounters = new EnumMap<>(CloseReason.class);

    // Both are in the order of acceptance.
    private final List<SubscriberSocket> sockets = new ArrayList<>();
    private final List<H> handlers = new ArrayList<>();

    private @Nullable ListeningSocket listeningSocket;
    private long nextBindNs = Long.MIN_VALUE;

    /** Binds the port. {@code name} labels its metrics, and {@code inputCapacity} bounds one inbound message. */
    public SubscriberPort(
            String name,
            Environment environment,
            PortSettings settings,
            int inputCapacity,
            Function<SubscriberSocket, H> handlerFactory,
            Metrics metrics) {
        this.name = name;
        this.settings = settings;
        this.inputCapacity = inputCapacity;
        this.handlerFactory = handlerFactory;
        clock = environment.getClock();
        network = TlsNetwork.selectNetwork(environment, settings.sslContext());
        limiter = new FailedLogonLimiter(settings.maxFailedLogonsPerMinute());
        refusalLog = new RefusalLog(clock);
        connectionGauge = metrics.addGauge("feed_" + name + "_connections", "Connections to the " + name + " port.");
        for (CloseReason reason : CloseReason.values()) {
            closeCounters.put(
                    reason,
                    metrics.addCounter(
                            "feed_" + name + "_disconnects",
                            "Closed connections of the " + name + " port.",
                            "reason",
                            reason.name().toLowerCase(Locale.ROOT)));
        }
        if (settings.address().getPort() == 0) {
            nextBindNs = Long.MAX_VALUE;
        } else {
            listeningSocket = network.listen(settings.address(), this::acceptConnection);
        }
    }

    /** Includes the connections that were closed since the last {@link #checkConnections}. */
    public List<H> getHandlers() {
        return handlers;
    }

    /** Closes or opens the listening socket. The caller repeats the call, which retries a failed bind. */
    public void setListening(boolean isListening, long nowNs) {
        if (!isListening && listeningSocket != null) {
            listeningSocket.close();
            listeningSocket = null;
        } else if (isListening && listeningSocket == null && nowNs >= nextBindNs) {
            try {
                listeningSocket = network.listen(settings.address(), this::acceptConnection);
            } catch (UncheckedIOException e) {
                LOG.warn("cannot open the {} port {} again: {}", name, settings.address(), e.getMessage());
                nextBindNs = nowNs + BIND_RETRY_INTERVAL_NS;
            }
        }
    }

    /** Returns why a login to the existing account {@code subscriberName} must be refused, or null. */
    public @Nullable CloseReason findCredentialFailure(
            SubscriberSocket socket, String subscriberName, BooleanSupplier hasCredentials) {
        String host = socket.getRemoteHost();
        if (limiter.isLimitReached(host, subscriberName, clock.getNanoTime())) {
            return CloseReason.TOO_MANY_FAILED_LOGONS;
        }
        if (!hasCredentials.getAsBoolean()) {
            limiter.recordFailure(host, subscriberName);
            return CloseReason.BAD_CREDENTIALS;
        }
        return null;
    }

    /**
     * Tells whether {@code subscriberName} may have a further connection. A full port closes the newest connection of the
     * subscriber with the most, if that has at least two more.
     */
    public boolean tryReserveConnection(String subscriberName) {
        if (sockets.size() <= settings.maxConnectionCount()) {
            return true;
        }
        Map<String, Integer> countsByName = new HashMap<>();
        SubscriberSocket victim = null;
        int maxCount = 0;
        int totalCount = 0;
        for (SubscriberSocket socket : sockets) {
            String owner = socket.getSubscriberName();
            if (owner != null && socket.isOpen()) {
                totalCount++;
                int count = countsByName.merge(owner, 1, Integer::sum);
                if (count >= maxCount) {
                    maxCount = count;
                    victim = socket;
                }
            }
        }
        if (victim == null || totalCount < settings.maxConnectionCount()) {
            return true;
        }
        if (maxCount < countsByName.getOrDefault(subscriberName, 0) + 2) {
            return false;
        }
        victim.closeNow(CloseReason.TOO_MANY_CONNECTIONS);
        return true;
    }

    /** Runs the sockets' timeouts, and drops those that are closed. */
    public void checkConnections(long nowNs) {
        for (int index = sockets.size() - 1; index >= 0; index--) {
            SubscriberSocket socket = sockets.get(index);
            socket.checkTimeouts(nowNs);
            CloseReason reason = socket.findCloseReason();
            if (reason != null) {
                removeConnection(index, reason);
            }
        }
        connectionGauge.setValue(sockets.size());
    }

    /** Above the limit, the oldest connection that is ending or has no login is closed, so that those keep no subscriber out. */
    private ConnectionHandler acceptConnection(Connection connection) {
        SubscriberSocket socket = new SubscriberSocket(connection, clock, inputCapacity);
        H handler = handlerFactory.apply(socket);
        socket.setInputHandler(handler);
        sockets.add(socket);
        handlers.add(handler);
        for (int index = 0; sockets.size() > settings.maxConnectionCount() + SPARE_CONNECTION_COUNT; index++) {
            SubscriberSocket candidate = sockets.get(index);
            if (!candidate.isLoggedIn() || !candidate.isOpen()) {
                candidate.closeNow(CloseReason.TOO_MANY_CONNECTIONS);
                removeConnection(index, Objects.requireNonNull(candidate.findCloseReason()));
            }
        }
        return socket;
    }

    private void removeConnection(int index, CloseReason reason) {
        SubscriberSocket socket = sockets.remove(index);
        handlers.remove(index);
        Objects.requireNonNull(closeCounters.get(reason)).increment();
        if (socket.isLoggedIn()) {
            LOG.info("closed the {} feed of {}: {}", name, socket.describePeer(), reason);
        } else if (reason != CloseReason.CLOSED_BY_SUBSCRIBER) {
            refusalLog.logRefusal(socket.describePeer(), reason + " at the " + name + " port");
        }
    }
}
