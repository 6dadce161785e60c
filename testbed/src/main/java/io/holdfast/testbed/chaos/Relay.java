package io.holdfast.testbed.chaos;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.EnumSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.random.RandomGenerator;
import org.agrona.CloseHelper;

/** Forwards TCP connections from a free loopback port to one server. A blocked direction delays bytes and the close. */
final class Relay implements AutoCloseable {
    private static final int BUFFER_LENGTH = 64 * 1024;

    enum Direction {
        TO_SERVER,
        TO_CLIENT
    }

    private final InetSocketAddress serverAddress;
    private final ServerSocket listener;
    private final Set<Socket> sockets = ConcurrentHashMap.newKeySet();
    private final Set<Direction> blockedDirections = EnumSet.noneOf(Direction.class);

    /** For each direction whose next bytes get a flipped bit, a random number that selects the bit. */
    private final Map<Direction, Integer> bitSelectors = new ConcurrentHashMap<>();

    Relay(InetSocketAddress serverAddress) {
        this.serverAddress = new InetSocketAddress(serverAddress.getHostString(), serverAddress.getPort());
        try {
            listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open a relay to " + serverAddress + ": " + e, e);
        }
        startThread(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    void corruptNextBytes(RandomGenerator random) {
        bitSelectors.put(
                random.nextBoolean() ? Direction.TO_SERVER : Direction.TO_CLIENT, random.nextInt(Integer.MAX_VALUE));
    }

    synchronized void blockDirection(Direction direction) {
        blockedDirections.add(direction);
    }

    synchronized boolean isBlocked() {
        return !blockedDirections.isEmpty();
    }

    /** With {@code resetsConnections}, a blocked relay drops its connections instead of delivering their bytes late. */
    synchronized void unblockDirections(boolean resetsConnections) {
        if (resetsConnections && isBlocked()) {
            sockets.forEach(this::closeSocket);
        }
        blockedDirections.clear();
        notifyAll();
    }

    @Override
    public void close() {
        CloseHelper.quietClose(listener);
        sockets.forEach(this::closeSocket);
        unblockDirections(false);
    }

    private void acceptConnections() {
        while (!listener.isClosed()) {
            Socket client = null;
            Socket server = new Socket();
            try {
                client = listener.accept();
                server.connect(serverAddress);
                startForwarding(client, server, Direction.TO_SERVER);
                startForwarding(server, client, Direction.TO_CLIENT);
            } catch (IOException e) {
                // The server is down, and the client will dial again.
                CloseHelper.quietCloseAll(client, server);
            }
        }
    }

    private void startForwarding(Socket source, Socket target, Direction direction) throws IOException {
        sockets.add(source);
        target.setTcpNoDelay(true);
        startThread(() -> forwardBytes(source, target, direction));
    }

    private void forwardBytes(Socket source, Socket target, Direction direction) {
        byte[] buffer = new byte[BUFFER_LENGTH];
        try {
            for (int count = 0; count >= 0; ) {
                target.getOutputStream().write(buffer, 0, count);
                count = source.getInputStream().read(buffer);
                flipBitIfDue(direction, buffer, count);
                waitUntilUnblocked(direction);
            }
        } catch (IOException e) {
            waitUntilUnblocked(direction);
        }
        closeSocket(target);
    }

    private void flipBitIfDue(Direction direction, byte[] buffer, int count) {
        Integer selector = count > 0 ? bitSelectors.remove(direction) : null;
        if (selector != null) {
            int index = selector / Byte.SIZE % count;
            buffer[index] = (byte) (buffer[index] ^ (1 << (selector % Byte.SIZE)));
        }
    }

    private synchronized void waitUntilUnblocked(Direction direction) {
        try {
            while (blockedDirections.contains(direction)) {
                wait();
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void closeSocket(Socket socket) {
        sockets.remove(socket);
        CloseHelper.quietClose(socket);
    }

    private static void startThread(Runnable task) {
        Thread.ofPlatform().name("relay").daemon().start(task);
    }
}
