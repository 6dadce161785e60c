package io.holdfast.gateway;

import io.holdfast.gateway.logon.LogonService;
import io.holdfast.platform.ListeningSocket;
import io.holdfast.platform.Network;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;

/** The brokers' port. A drain closes it, because QuickFIX/J tries its backup address only after a failed connection attempt. */
final class FixPort {
    private final Network network;
    private final InetSocketAddress address;
    private final LogonService logons;
    private ListeningSocket socket;

    FixPort(Network network, InetSocketAddress address, LogonService logons) {
        this.network = network;
        this.address = address;
        this.logons = logons;
        socket = network.listen(address, logons::acceptConnection);
    }

    boolean isDraining() {
        return logons.isDraining();
    }

    void startDrain(String logoutText) {
        socket.close();
        logons.setDraining(true, logoutText);
    }

    /**
     * Accepts connections and Logons again.
     *
     * @throws UncheckedIOException if the address cannot be bound. The drain then continues.
     */
    void endDrain() {
        if (isDraining()) {
            socket = network.listen(address, logons::acceptConnection);
            logons.setDraining(false, "");
        }
    }
}
