package io.holdfast.platform;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.channels.UnsupportedAddressTypeException;
import java.util.Objects;
import java.util.Optional;
import org.agrona.CloseHelper;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One non-blocking socket. */
final class NioConnection implements Connection {
    private static final Logger LOG = LoggerFactory.getLogger(NioConnection.class);

    private enum State {
        CONNECTING,
        CONNECTED,
        SETUP_FAILED,
        CLOSED
    }

    private final EventLoop loop;
    private final Selector selector;
    private final ByteBuffer transferBuffer;
    private final String remoteHost;
    private @Nullable SocketChannel channel;
    private @Nullable SelectionKey key;
    private @Nullable ConnectionHandler handler;
    private State state = State.CONNECTING;
    private boolean isReadEnabled = true;
    private boolean isWriteBlocked;
    private int sendBufferBytes;

    NioConnection(EventLoop loop, Selector selector, ByteBuffer transferBuffer, String remoteHost) {
        this.loop = loop;
        this.selector = selector;
        this.transferBuffer = transferBuffer;
        this.remoteHost = remoteHost;
    }

    void setHandler(ConnectionHandler handler) {
        this.handler = handler;
    }

    void attachAcceptedChannel(SocketChannel acceptedChannel) {
        try {
            registerChannel(acceptedChannel, SelectionKey.OP_READ);
            state = State.CONNECTED;
        } catch (IOException e) {
            failSetup(e);
        }
    }

    void startConnect(InetSocketAddress address) {
        if (state != State.CONNECTING) {
            return;
        }
        try {
            SocketChannel newChannel = SocketChannel.open();
            registerChannel(newChannel, SelectionKey.OP_CONNECT);
            if (address.isUnresolved()) {
                throw new IOException("unknown host");
            }
            if (newChannel.connect(address)) {
                finishConnect();
            }
        } catch (IOException | UnsupportedAddressTypeException e) {
            failSetup(e);
        }
    }

    void onReady(int readyOperations) {
        if (state == State.CONNECTING) {
            finishConnect();
            return;
        }
        if ((readyOperations & SelectionKey.OP_WRITE) != 0) {
            notifyWritable();
        }
        if ((readyOperations & SelectionKey.OP_READ) != 0) {
            notifyReadable();
        }
    }

    @Override
    public int read(MutableDirectBuffer buffer, int offset, int length) {
        if (state != State.CONNECTED || channel == null) {
            return state == State.CONNECTING ? 0 : -1;
        }
        try {
            int byteCount = channel.read(transferBuffer.clear().limit(Math.min(length, transferBuffer.capacity())));
            if (byteCount > 0) {
                buffer.putBytes(offset, transferBuffer, 0, byteCount);
            }
            return byteCount;
        } catch (IOException e) {
            return -1;
        }
    }

    @Override
    public int write(DirectBuffer buffer, int offset, int length) {
        if (state == State.CONNECTING) {
            isWriteBlocked = true;
            return 0;
        }
        if (state != State.CONNECTED || channel == null || loop.hasFailed()) {
            return -1;
        }
        try {
            return writeChunks(channel, buffer, offset, length);
        } catch (IOException e) {
            return -1;
        }
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        if (isReadEnabled == enabled) {
            return;
        }
        isReadEnabled = enabled;
        updateInterest();
        if (enabled && state == State.SETUP_FAILED) {
            loop.execute(this::notifyReadable);
        }
    }

    @Override
    public void setSendBufferSize(int byteCount) {
        sendBufferBytes = byteCount;
        try {
            if (channel != null) {
                channel.setOption(StandardSocketOptions.SO_SNDBUF, byteCount);
            }
        } catch (IOException e) {
            LOG.debug("cannot set SO_SNDBUF={} for {}: {}", byteCount, remoteHost, e.getMessage());
        }
    }

    @Override
    public DetachedConnection detach() {
        SocketChannel openChannel = Objects.requireNonNull(channel);
        Objects.requireNonNull(key).cancel();
        channel = null;
        state = State.CLOSED;
        return (network, acceptor) -> ((NioNetwork) network).addChannel(openChannel, remoteHost, acceptor);
    }

    @Override
    public String getRemoteHost() {
        return remoteHost;
    }

    @Override
    public void sendEndOfStream() {
        tryShutDownOutput();
    }

    @Override
    public Optional<Connection> shutDownOutput() {
        if (tryShutDownOutput()) {
            handler = null;
            setReadEnabled(false);
            return Optional.of(this);
        }
        return Connection.super.shutDownOutput();
    }

    @Override
    public void close() {
        if (state == State.CONNECTED && channel != null) {
            discardInput(channel);
        }
        state = State.CLOSED;
        CloseHelper.quietClose(channel);
    }

    private boolean tryShutDownOutput() {
        if (state == State.CONNECTED && channel != null) {
            try {
                channel.shutdownOutput();
                return true;
            } catch (IOException e) {
                LOG.trace("connection to {} was reset before shutdownOutput", remoteHost, e);
            }
        }
        return false;
    }

    private void notifyWritable() {
        boolean wasBlocked = isWriteBlocked;
        isWriteBlocked = false;
        updateInterest();
        if (wasBlocked && handler != null) {
            handler.onWritable();
        }
    }

    /** Closing with unread input sends a reset, which would drop output that the kernel has accepted. */
    private void discardInput(SocketChannel connectedChannel) {
        try {
            connectedChannel.read(transferBuffer.clear());
        } catch (IOException e) {
            LOG.trace("connection to {} was reset before close", remoteHost, e);
        }
    }

    private int writeChunks(SocketChannel target, DirectBuffer buffer, int offset, int length) throws IOException {
        int writtenBytes = 0;
        while (writtenBytes < length) {
            int chunkLength = Math.min(length - writtenBytes, transferBuffer.capacity());
            buffer.getBytes(offset + writtenBytes, transferBuffer.clear(), 0, chunkLength);
            writtenBytes += target.write(transferBuffer.limit(chunkLength));
            if (transferBuffer.hasRemaining()) {
                isWriteBlocked = true;
                updateInterest();
                break;
            }
        }
        return writtenBytes;
    }

    private void registerChannel(SocketChannel newChannel, int operations) throws IOException {
        channel = newChannel;
        newChannel.configureBlocking(false);
        newChannel.setOption(StandardSocketOptions.TCP_NODELAY, true);
        if (sendBufferBytes > 0) {
            setSendBufferSize(sendBufferBytes);
        }
        key = newChannel.register(selector, operations, this);
    }

    private void finishConnect() {
        try {
            if (channel == null || handler == null || !channel.finishConnect()) {
                return;
            }
        } catch (IOException e) {
            failSetup(e);
            return;
        }
        state = State.CONNECTED;
        updateInterest();
        handler.onConnected();
    }

    private void failSetup(Exception cause) {
        LOG.debug("cannot set up the connection with {}: {}", remoteHost, cause.toString());
        state = State.SETUP_FAILED;
        CloseHelper.quietClose(channel);
        loop.execute(this::notifyReadable);
    }

    private void notifyReadable() {
        if (isReadEnabled && state != State.CLOSED && handler != null) {
            handler.onReadable();
        }
    }

    private void updateInterest() {
        if (state == State.CONNECTED && key != null && key.isValid()) {
            key.interestOps((isReadEnabled ? SelectionKey.OP_READ : 0) | (isWriteBlocked ? SelectionKey.OP_WRITE : 0));
        }
    }
}
