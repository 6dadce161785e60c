package io.holdfast.platform;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import org.agrona.CloseHelper;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** TCP on one selector. */
final class NioNetwork implements Network {
    private static final Logger LOG = LoggerFactory.getLogger(NioNetwork.class);
    private static final int TRANSFER_BUFFER_BYTES = 256 * 1024;
    private static final int LISTEN_BACKLOG = 4096;
    private static final int MAX_ACCEPTS_PER_POLL = 16;
    private static final long ACCEPT_RETRY_DELAY_NS = 250_000_000;

    private record Listener(ServerSocketChannel channel, Function<Connection, ConnectionHandler> acceptor) {}

    private final EventLoop loop;
    private final Clock clock;
    private final Selector selector;
    private final Consumer<SelectionKey> dispatcher = this::dispatchEvent;
    private final List<SelectionKey> suspendedListeners = new ArrayList<>();

    /** All socket I/O is copied through it, so callers may use heap buffers, or buffers that a worker also reads. */
    private final ByteBuffer transferBuffer = ByteBuffer.allocateDirect(TRANSFER_BUFFER_BYTES);

    /** One thread per look-up, so that a host name that times out does not delay the others. */
    private final ExecutorService resolver = Executors.newCachedThreadPool(
            Thread.ofPlatform().name("resolver-", 0).daemon().factory());

    private long acceptRetryNs;

    NioNetwork(EventLoop loop, Clock clock) {
        this.loop = loop;
        this.clock = clock;
        try {
            selector = Selector.open();
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open a selector: " + e.getMessage(), e);
        }
    }

    @Override
    public ListeningSocket listen(InetSocketAddress address, Function<Connection, ConnectionHandler> acceptor) {
        ServerSocketChannel channel = null;
        try {
            channel = ServerSocketChannel.open();
            channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
            channel.socket().bind(resolveAddress(address), LISTEN_BACKLOG);
            channel.configureBlocking(false);
            SelectionKey key = channel.register(selector, SelectionKey.OP_ACCEPT, new Listener(channel, acceptor));
            return () -> {
                suspendedListeners.remove(key);
                CloseHelper.quietClose(key.channel());
            };
        } catch (IOException e) {
            CloseHelper.quietClose(channel);
            throw new UncheckedIOException(
                    "cannot listen on " + address.getHostString() + ":" + address.getPort() + ": " + e.getMessage(), e);
        }
    }

    @Override
    public Connection connect(InetSocketAddress address, ConnectionHandler handler) {
        NioConnection connection = new NioConnection(loop, selector, transferBuffer, address.getHostString());
        connection.setHandler(handler);
        if (address.isUnresolved()) {
            resolver.execute(() -> {
                InetSocketAddress resolvedAddress = resolveAddress(address);
                loop.execute(() -> connection.startConnect(resolvedAddress));
            });
        } else {
            loop.execute(() -> connection.startConnect(address));
        }
        return connection;
    }

    /** Dispatches the ready events and returns their count. A {@code timeoutMs} of 0 does not block. */
    int poll(long timeoutMs) {
        if (!suspendedListeners.isEmpty() && clock.getNanoTime() >= acceptRetryNs) {
            suspendedListeners.forEach(key -> key.interestOps(SelectionKey.OP_ACCEPT));
            suspendedListeners.clear();
        }
        try {
            return timeoutMs == 0 ? selector.selectNow(dispatcher) : selector.select(dispatcher, timeoutMs);
        } catch (IOException e) {
            throw new UncheckedIOException("selector failed: " + e.getMessage(), e);
        }
    }

    void addChannel(SocketChannel channel, String remoteHost, Function<Connection, ConnectionHandler> acceptor) {
        NioConnection connection = new NioConnection(loop, selector, transferBuffer, remoteHost);
        connection.attachAcceptedChannel(channel);
        connection.setHandler(acceptor.apply(connection));
    }

    void openConnectionPair(Function<Connection, ConnectionHandler> acceptor) {
        InetAddress host = InetAddress.getLoopbackAddress();
        try (ServerSocketChannel listener = ServerSocketChannel.open().bind(new InetSocketAddress(host, 0))) {
            addChannel(SocketChannel.open(listener.getLocalAddress()), host.getHostAddress(), acceptor);
            addChannel(listener.accept(), host.getHostAddress(), acceptor);
        } catch (IOException e) {
            throw new UncheckedIOException("cannot open a connection on " + host + ": " + e.getMessage(), e);
        }
    }

    void wakeUp() {
        selector.wakeup();
    }

    void close() {
        resolver.shutdown();
        if (selector.isOpen()) {
            selector.keys().forEach(key -> CloseHelper.quietClose(key.channel()));
            CloseHelper.quietClose(selector);
        }
    }

    private static InetSocketAddress resolveAddress(InetSocketAddress address) {
        return address.isUnresolved() ? new InetSocketAddress(address.getHostString(), address.getPort()) : address;
    }

    private void dispatchEvent(SelectionKey key) {
        if (!key.isValid()) {
            return;
        }
        if (key.attachment() instanceof NioConnection connection) {
            connection.onReady(key.readyOps());
        } else if (key.attachment() instanceof Listener listener) {
            acceptConnections(key, listener);
        }
    }

    private void acceptConnections(SelectionKey key, Listener listener) {
        try {
            SocketChannel channel;
            for (int i = 0;
                    i < MAX_ACCEPTS_PER_POLL && (channel = listener.channel().accept()) != null;
                    i++) {
                addChannel(channel, channel.socket().getInetAddress().getHostAddress(), listener.acceptor());
            }
        } catch (IOException e) {
            // Without a free file descriptor the listener stays ready, and would turn the loop into a busy wait.
            LOG.warn("cannot accept on port {}: {}", listener.channel().socket().getLocalPort(), e.getMessage());
            key.interestOps(0);
            suspendedListeners.add(key);
            acceptRetryNs = clock.getNanoTime() + ACCEPT_RETRY_DELAY_NS;
        }
    }
}
