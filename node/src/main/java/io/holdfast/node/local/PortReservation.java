package io.holdfast.node.local;

import io.holdfast.config.file.ClusterPlan;
import io.holdfast.control.CommandException;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The loopback TCP ports of one temporary cluster. Each is locked by binding the UDP port of the same number, so no other
 * reservation on this machine gets it, even while its node is down. The locks end with {@link #close} or the process.
 */
public final class PortReservation implements AutoCloseable {
    private static final int MIN_BASE_PORT = 7_000;

    /** The ephemeral range usually starts at 16,384 or above, so no outgoing connection takes a reserved port. */
    private static final int MAX_BASE_PORT = 16_384 - ClusterPlan.PORT_COUNT;

    private static final int MAX_ATTEMPT_COUNT = 1_000;

    private final int basePort;
    private final List<DatagramSocket> locks = new ArrayList<>();

    private PortReservation(int basePort) {
        this.basePort = basePort;
    }

    /** Reserves the ports of a cluster with any number of matchers and at most {@code gatewayCount} gateways. */
    public static PortReservation reservePorts(int gatewayCount) {
        return ThreadLocalRandom.current()
                .ints(MAX_ATTEMPT_COUNT, MIN_BASE_PORT, MAX_BASE_PORT)
                .mapToObj(basePort -> tryReservePorts(basePort, gatewayCount))
                .flatMap(Optional::stream)
                .findFirst()
                .orElseThrow(() -> new CommandException("found no free ports for " + gatewayCount
                        + " gateways with a base port from " + MIN_BASE_PORT + " to " + MAX_BASE_PORT));
    }

    /** Returns nothing if one of the ports is reserved or has a listener. */
    static Optional<PortReservation> tryReservePorts(int basePort, int gatewayCount) {
        PortReservation reservation = new PortReservation(basePort);
        try {
            for (int port : ClusterPlan.listLoopbackPorts(basePort, gatewayCount)) {
                // The lock comes first, because the probe would make the bind of a restarting node fail.
                reservation.locks.add(new DatagramSocket(port, InetAddress.getLoopbackAddress()));
                new ServerSocket(port, 1, InetAddress.getLoopbackAddress()).close();
            }
            return Optional.of(reservation);
        } catch (IOException e) {
            reservation.close();
            return Optional.empty();
        }
    }

    public int getBasePort() {
        return basePort;
    }

    @Override
    public void close() {
        locks.forEach(DatagramSocket::close);
    }
}
