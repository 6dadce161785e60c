package io.holdfast.node.fault;

import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.DetachedConnection;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One connection of a {@link FaultyNetwork}. A fault delays bytes and the close, as TCP would, and loses nothing. */
final class FaultyConnection implements Connection, ConnectionHandler {
    /** The default limit of a socket's send buffer in Linux. */
    private static final int MAX_QUEUED_BYTES = 4 << 20;

    private static final int MAX_PACKET_BYTES = 16 * 1024;

    private record Packet(long writeNs, DirectBuffer unsentBytes) {}

    private final FaultyNetwork network;
    private final int dialedPort;
    private final Queue<Packet> packets = new ArrayDeque<>();
    private @Nullable Connection socket;
    private @Nullable ConnectionHandler handler;
    private int queuedBytes;
    private boolean isWriteBlocked;
    private boolean isReadEnabled = true;
    private boolean isInputSuspended;
    private boolean isClosed;

    /** {@code dialedPort} is {@link NetworkFaults#ALL_PORTS} for an accepted connection. */
    FaultyConnection(FaultyNetwork network, int dialedPort) {
        this.network = network;
        this.dialedPort = dialedPort;
    }

    @Override
    public int read(MutableDirectBuffer buffer, int offset, int length) {
        return getFaults().blocksReceiving() ? 0 : getSocket().read(buffer, offset, length);
    }

    @Override
    public int write(DirectBuffer buffer, int offset, int length) {
        if (isClosed) {
            return -1;
        }
        if (queuedBytes == 0 && !getFaults().affectsSending()) {
            int byteCount = getSocket().write(buffer, offset, length);
            isWriteBlocked |= byteCount < length;
            return byteCount;
        }
        int byteCount = Math.min(length, MAX_QUEUED_BYTES - queuedBytes);
        for (int index = 0; index < byteCount; index += MAX_PACKET_BYTES) {
            byte[] bytes = new byte[Math.min(MAX_PACKET_BYTES, byteCount - index)];
            buffer.getBytes(offset + index, bytes);
            packets.add(new Packet(network.getNowNs(), new UnsafeBuffer(bytes)));
        }
        queuedBytes += byteCount;
        isWriteBlocked |= byteCount < length;
        network.addPendingConnection(this);
        return byteCount;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        isReadEnabled = enabled;
        getSocket().setReadEnabled(enabled && !isInputSuspended && !isClosed);
    }

    @Override
    public void setSendBufferSize(int byteCount) {
        getSocket().setSendBufferSize(byteCount);
    }

    @Override
    public DetachedConnection detach() {
        List<Packet> unsentPackets = List.copyOf(packets);
        int unsentBytes = queuedBytes;
        packets.clear();
        isInputSuspended = false;
        isClosed = true;
        DetachedConnection detachedSocket = getSocket().detach();
        return (target, acceptor) -> {
            FaultyConnection successor = new FaultyConnection((FaultyNetwork) target, dialedPort);
            successor.packets.addAll(unsentPackets);
            successor.queuedBytes = unsentBytes;
            successor.network.addPendingConnection(successor);
            detachedSocket.attachTo(successor.network.getTargetNetwork(), attachedSocket -> {
                successor.setSocket(attachedSocket);
                successor.setHandler(acceptor.apply(successor));
                return successor;
            });
        };
    }

    @Override
    public byte[] getChannelBinding() {
        return getSocket().getChannelBinding();
    }

    @Override
    public long getLastHandshakeStepNs() {
        return getSocket().getLastHandshakeStepNs();
    }

    @Override
    public String getRemoteHost() {
        return getSocket().getRemoteHost();
    }

    @Override
    public void sendEndOfStream() {
        if (isOutputDelayed()) {
            // An empty packet stands for the FIN.
            packets.add(new Packet(network.getNowNs(), new UnsafeBuffer(new byte[0])));
            network.addPendingConnection(this);
        } else {
            getSocket().sendEndOfStream();
        }
    }

    @Override
    public Optional<Connection> shutDownOutput() {
        if (isOutputDelayed()) {
            return Connection.super.shutDownOutput();
        }
        isClosed = true;
        return getSocket().shutDownOutput();
    }

    @Override
    public void close() {
        isClosed = true;
        if (isOutputDelayed()) {
            getSocket().setReadEnabled(false);
            sendEndOfStream();
        } else {
            getSocket().close();
        }
    }

    @Override
    public void onConnected() {
        if (!isClosed) {
            requireNonNull(handler).onConnected();
        }
    }

    @Override
    public void onReadable() {
        if (getFaults().blocksReceiving()) {
            isInputSuspended = true;
            getSocket().setReadEnabled(false);
            network.addPendingConnection(this);
        } else {
            requireNonNull(handler).onReadable();
        }
    }

    @Override
    public void onWritable() {
        if (isWriteBlocked && !isClosed) {
            isWriteBlocked = false;
            requireNonNull(handler).onWritable();
        }
    }

    void setSocket(Connection socket) {
        this.socket = socket;
    }

    void setHandler(ConnectionHandler handler) {
        this.handler = handler;
    }

    boolean isPending() {
        return isInputSuspended || !packets.isEmpty();
    }

    void resumeInputIfUnblocked() {
        if (isInputSuspended && !getFaults().blocksReceiving()) {
            isInputSuspended = false;
            setReadEnabled(isReadEnabled);
        }
    }

    /** Writes the oldest packet to the socket if it is due, and returns the byte count that the socket accepted. */
    int sendDuePacket(long nowNs) {
        NetworkFaults faults = getFaults();
        Packet packet = packets.peek();
        if (packet == null || faults.blocksSending() || nowNs - packet.writeNs() < faults.sendDelayNs()) {
            return 0;
        }
        DirectBuffer bytes = packet.unsentBytes();
        int byteCount = bytes.capacity() == 0 ? -1 : getSocket().write(bytes, 0, bytes.capacity());
        if (byteCount < 0) {
            endOutput();
            return 0;
        }
        if (byteCount == bytes.capacity()) {
            packets.remove();
        } else {
            bytes.wrap(bytes, byteCount, bytes.capacity() - byteCount);
        }
        queuedBytes -= byteCount;
        if (byteCount > 0) {
            onWritable();
        }
        return byteCount;
    }

    /** After a socket error, the handler learns of it from its next read. */
    private void endOutput() {
        packets.clear();
        queuedBytes = 0;
        if (isClosed) {
            getSocket().close();
        } else {
            getSocket().sendEndOfStream();
        }
    }

    private boolean isOutputDelayed() {
        return queuedBytes > 0 || getFaults().blocksSending();
    }

    private NetworkFaults getFaults() {
        return network.getFaults().selectForPort(dialedPort);
    }

    private Connection getSocket() {
        return requireNonNull(socket);
    }
}
