package io.holdfast.gateway;

import io.holdfast.gateway.logon.LogonService;
import io.holdfast.gateway.session.SessionMove;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.function.IntSupplier;

/** The brokers' port. A drain closes it, because QuickFIX/J tries its backup address only after a failed connection attempt. */
final class FixPort {
    private final Network network;
    private final InetSocketAddress address;
    private final LogonService logons;
    private final IntSupplier maxConnectionCount;
    private ListeningSocket socket;

    FixPort(Network network, InetSocketAddress address, LogonService logons, IntSupplier maxConnectionCount) {
        this.maxConnectionCount = maxConnectionCount;
        this.network = network;
        this.address = address;
        this.logons = logons;
        socket = openSocket();
    }

    boolean isDraining() {
        return logons.isDraining();
    }

    /** A drain ends only once the matchers have each session's reconnect timeout, which is in its closing record. */
    int countSessions() {
        return isDraining()
                ? logons.getScheduler().countUnclosedSessions()
                : logons.getScheduler().getConnectedCount();
    }

    void startDrain(SessionMove move) {
        socket.close();
        logons.getScheduler().setDrain(move);
    }

    /**
     * Accepts connections and Logons again.
     *
     * @throws UncheckedIOException if the address cannot be bound. The drain then continues.
     */
    void endDrain() {
        if (isDraining()) {
            socket = openSocket();
            logons.endDrain();
        }
    }

    void stopServing() {
        socket.close();
        logons.stopSessions("The gateway is stopping; log on at the backup address");
    }

    boolean moveSession(String senderCompId, SessionMove move) {
        return logons.moveSession(senderCompId, move);
    }

    private ListeningSocket openSocket() {
        return network.listen(
                address, connection -> logons.acceptConnection(connection, maxConnectionCount.getAsInt()));
    }
}
