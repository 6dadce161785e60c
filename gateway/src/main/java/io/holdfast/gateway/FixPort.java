package io.holdfast.gateway;

import io.holdfast.gateway.logon.LogonService;
import io.holdfast.gateway.logon.RefusedLogons;
import io.holdfast.gateway.session.SessionMove;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The brokers' port. A drain or an isolation closes it, because QuickFIX/J tries its backup address only after a failed connection attempt. */
final class FixPort {
    private static final Logger LOG = LoggerFactory.getLogger(FixPort.class);

    /** After this, an isolation closes the connections whose Logout still waits, as for a resend that no matcher can serve. */
    private static final long LOGOUT_TIMEOUT_NS = 2_500_000_000L;

    private static final long BIND_RETRY_INTERVAL_NS = 250_000_000L;

    private final Network network;
    private final InetSocketAddress address;
    private final LogonService logons;
    private final IntSupplier maxConnectionCount;
    private ListeningSocket socket;
    private @Nullable SessionMove drain;
    private boolean isStopping;
    private @Nullable String isolationCause;
    private long isolationStartNs;
    private long nextBindNs = Long.MIN_VALUE;

    FixPort(Network network, InetSocketAddress address, LogonService logons, IntSupplier maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
        this.network = network;
        this.address = address;
        this.logons = logons;
        socket = openSocket();
    }

    RefusedLogons getRefusedLogons() {
        return logons.getRefusedLogons();
    }

    boolean isDraining() {
        return drain != null || isStopping;
    }

    /** A drain ends only once the matchers have each session's reconnect timeout, which is in its closing record. */
    int countSessions() {
        return isDraining()
                ? logons.getScheduler().countUnclosedSessions()
                : logons.getScheduler().getConnectedCount();
    }

    void startDrain(SessionMove move) {
        drain = move;
        socket.close();
        logons.getScheduler().setDrain(move);
    }

    /**
     * Accepts connections and Logons again.
     *
     * @throws UncheckedIOException if the address cannot be bound. The drain then continues.
     */
    void endDrain() {
        if (isDraining() && isolationCause == null) {
            reopenPort();
        }
        drain = null;
    }

    @Nullable
    String getIsolationCause() {
        return isolationCause;
    }

    /** Starts, continues or, if {@code cause} is null, ends an isolation. */
    void updateIsolation(@Nullable String cause, long nowNs) {
        if (isStopping) {
            return;
        }
        if (cause == null) {
            if (isolationCause != null && nowNs >= nextBindNs) {
                endIsolation(nowNs);
            }
        } else if (isolationCause == null) {
            LOG.warn("The gateway is {}, and closes its FIX port until it has a leader", cause);
            isolationCause = cause;
            isolationStartNs = nowNs;
            socket.close();
            logons.stopSessions("Gateway is " + cause + "; use the backup address");
        } else if (nowNs - isolationStartNs >= LOGOUT_TIMEOUT_NS
                && logons.getScheduler().getConnectedCount() > 0) {
            logons.getScheduler().disconnectSessions();
        }
    }

    void stopServing() {
        isStopping = true;
        socket.close();
        logons.stopSessions("The gateway is stopping; log on at the backup address");
    }

    boolean moveSession(String senderCompId, SessionMove move) {
        return logons.moveSession(senderCompId, move);
    }

    private void endIsolation(long nowNs) {
        try {
            if (drain == null) {
                reopenPort();
            } else {
                logons.getScheduler().setDrain(drain);
            }
            isolationCause = null;
            LOG.info("The gateway is no longer isolated");
        } catch (UncheckedIOException e) {
            nextBindNs = nowNs + BIND_RETRY_INTERVAL_NS;
            LOG.warn("The FIX port stays closed: {}", e.getMessage());
        }
    }

    private void reopenPort() {
        socket = openSocket();
        logons.endDrain();
    }

    private ListeningSocket openSocket() {
        return network.listen(
                address, connection -> logons.acceptConnection(connection, maxConnectionCount.getAsInt()));
    }
}
