package io.holdfast.platform.simulation;

import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.DetachedConnection;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * One end of a byte stream. A write puts its bytes into the peer's buffer at once, and a packet then tells the peer
 * how far it may read, so the order in which packets arrive does not matter.
 */
final class SimulatedConnection implements Connection {
    private static final int INITIAL_BUFFER_BYTES = 256;
    private static final long PROBE_INTERVAL_NS = 500_000_000;

    private final Simulator simulator;
    private final SimulatedProcess process;
    private final String remoteHost;
    private final Runnable dispatcher = this::dispatchEvents;
    private SimulatedLoop loop;
    private @Nullable SimulatedConnection peer;
    private @Nullable TcpSender sender;
    private @Nullable ConnectionHandler handler;
    private int sendBufferBytes;

    // Stream positions of the inbound bytes: readPosition <= arrivedPosition <= writePosition.
    private byte[] inbound = new byte[INITIAL_BUFFER_BYTES];
    private long bufferStartPosition;
    private long readPosition;
    private long arrivedPosition;
    private long writePosition;

    /** The index in the inbound stream of a bit that will arrive flipped, or a negative value. */
    private long flippedBitIndex = -1;

    private boolean isNextWriteCorrupt;
    private boolean isConnected;
    private boolean isConnectEventDue;
    private boolean isReadEnabled = true;
    private boolean isWriteBlocked;
    private boolean isProbeScheduled;
    private boolean isDispatchQueued;
    private boolean hasEndOfStream;
    private boolean hasSentEndOfStream;
    private boolean isReset;
    private boolean isSilenced;
    private boolean isClosed;

    SimulatedConnection(Simulator simulator, SimulatedLoop loop, String remoteHost) {
        this.simulator = simulator;
        this.loop = loop;
        this.process = loop.getProcess();
        this.remoteHost = remoteHost;
        this.sendBufferBytes = simulator.getOptions().socketBufferBytes();
    }

    @Override
    public int read(MutableDirectBuffer buffer, int offset, int length) {
        if (isClosed) {
            return -1;
        }
        if (readPosition == arrivedPosition) {
            return hasEndOfStream || isReset ? -1 : 0;
        }
        int byteCount = shortenTransfer((int) Math.min(length, arrivedPosition - readPosition));
        buffer.putBytes(offset, inbound, (int) (readPosition - bufferStartPosition), byteCount);
        readPosition += byteCount;
        getNode().getCpu().chargeRead(byteCount);
        getPeer().queueDispatch();
        return byteCount;
    }

    @Override
    public int write(DirectBuffer buffer, int offset, int length) {
        if (isClosed || hasSentEndOfStream || isReset || process.hasEnded()) {
            return -1;
        }
        int byteCount = shortenTransfer(Math.min(length, getWritableBytes()));
        if (byteCount > 0) {
            if (isNextWriteCorrupt) {
                isNextWriteCorrupt = false;
                flipBit(simulator.getRandom().nextLong((long) byteCount * Byte.SIZE));
            }
            getNode().getCpu().chargeWrite();
            getSender().sendData(getPeer().storeBytes(buffer, offset, byteCount), false);
        }
        if (byteCount < length) {
            isWriteBlocked = true;
            scheduleProbe();
            queueDispatch();
        }
        return byteCount;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        isReadEnabled = enabled;
        queueDispatch();
    }

    @Override
    public void setSendBufferSize(int byteCount) {
        sendBufferBytes = Math.min(byteCount, simulator.getOptions().socketBufferBytes());
    }

    @Override
    public DetachedConnection detach() {
        handler = null;
        return (network, acceptor) -> {
            loop = (SimulatedLoop) network;
            isReadEnabled = true;
            setHandler(acceptor.apply(this));
        };
    }

    @Override
    public String getRemoteHost() {
        return remoteHost;
    }

    @Override
    public void sendEndOfStream() {
        if (!isClosed && !hasSentEndOfStream && peer != null) {
            hasSentEndOfStream = true;
            getSender().sendData(getPeer().writePosition, true);
        }
    }

    @Override
    public void close() {
        sendEndOfStream();
        markClosed();
    }

    /** Closes this end without telling the peer. */
    void closeSilently() {
        if (sender != null) {
            sender.discardUnsentData();
        }
        markClosed();
    }

    private void markClosed() {
        isClosed = true;
        process.removeConnection(this);
        simulator.getNetwork().removeConnection(this);
    }

    boolean isClosed() {
        return isClosed;
    }

    SimulatedNode getNode() {
        return process.getNode();
    }

    boolean hasRoute(SimulatedNode source, SimulatedNode target) {
        return peer != null && getNode().equals(source) && getPeer().getNode().equals(target);
    }

    void setHandler(ConnectionHandler handler) {
        this.handler = handler;
        queueDispatch();
    }

    void acceptClient(SimulatedConnection client) {
        attachPeer(client);
        client.attachPeer(this);
        isConnected = true;
        sendPacket(() -> client.receiveData(0, false));
    }

    void reset() {
        isReset = true;
        arrivedPosition = readPosition;
        queueDispatch();
    }

    void dropPackets() {
        isSilenced = true;
        getSender().discardUnsentData();
    }

    void corruptNextWrite() {
        isNextWriteCorrupt = true;
    }

    void flipBit(long bitOffset) {
        getPeer().flippedBitIndex = getPeer().writePosition * Byte.SIZE + bitOffset;
    }

    private SimulatedConnection getPeer() {
        return requireNonNull(peer);
    }

    private TcpSender getSender() {
        return requireNonNull(sender);
    }

    private void attachPeer(SimulatedConnection newPeer) {
        peer = newPeer;
        sender = new TcpSender(simulator, getNode(), newPeer.getNode(), newPeer::receiveData);
    }

    private int shortenTransfer(int byteCount) {
        boolean isShort = byteCount > 1
                && simulator.getRandom().nextDouble() < simulator.getOptions().shortTransferProbability();
        return isShort ? simulator.getRandom().nextInt(1, byteCount) : byteCount;
    }

    private int getWritableBytes() {
        return isConnected
                ? (int) Math.max(0, sendBufferBytes - (getPeer().writePosition - getPeer().readPosition))
                : 0;
    }

    private long storeBytes(DirectBuffer source, int offset, int length) {
        if (writePosition - bufferStartPosition + length > inbound.length) {
            int unreadBytes = (int) (writePosition - readPosition);
            System.arraycopy(inbound, (int) (readPosition - bufferStartPosition), inbound, 0, unreadBytes);
            bufferStartPosition = readPosition;
            if (2 * (unreadBytes + length) > inbound.length) {
                inbound = Arrays.copyOf(inbound, 4 * (unreadBytes + length));
            }
        }
        source.getBytes(offset, inbound, (int) (writePosition - bufferStartPosition), length);
        writePosition += length;
        if (flippedBitIndex >= 0 && flippedBitIndex / Byte.SIZE < writePosition) {
            int index = (int) (flippedBitIndex / Byte.SIZE - bufferStartPosition);
            inbound[index] = (byte) (inbound[index] ^ (1 << (int) (flippedBitIndex % Byte.SIZE)));
            flippedBitIndex = -1;
        }
        return writePosition;
    }

    private void scheduleProbe() {
        if (!isProbeScheduled) {
            isProbeScheduled = true;
            simulator.schedule(PROBE_INTERVAL_NS, this::sendProbe);
        }
    }

    /** TCP's retransmission or zero-window probe, from which a writer learns that its peer has rebooted. */
    private void sendProbe() {
        isProbeScheduled = false;
        if (isClosed || isReset || !isConnected) {
            return;
        }
        if (getPeer().isClosed) {
            sendPacket(() -> getPeer().receiveData(0, false));
        } else if (getWritableBytes() == 0) {
            scheduleProbe();
        }
    }

    /** Sends a packet without data, which is never lost and may overtake data. */
    private void sendPacket(Runnable delivery) {
        if (!isSilenced) {
            simulator.getNetwork().sendPacket(getNode(), getPeer().getNode(), delivery);
        }
    }

    private void receiveData(long endPosition, boolean isEndOfStream) {
        if (isSilenced || isReset) {
            return;
        }
        if (isClosed) {
            if (!isEndOfStream && getNode().isPoweredOn()) {
                sendPacket(getPeer()::receiveReset);
            } else if (!isEndOfStream) {
                getPeer().scheduleProbe();
            }
            return;
        }
        isConnectEventDue |= !isConnected;
        isConnected = true;
        arrivedPosition = Math.max(arrivedPosition, endPosition);
        hasEndOfStream |= isEndOfStream;
        queueDispatch();
    }

    /** As in Linux, the bytes that arrived before the reset stay readable. */
    private void receiveReset() {
        isReset = true;
        queueDispatch();
    }

    private boolean isReadable() {
        return isReadEnabled && !isClosed && (readPosition < arrivedPosition || hasEndOfStream || isReset);
    }

    private boolean isWritable() {
        return isWriteBlocked && !isClosed && isConnected && (isReset || getWritableBytes() > 0);
    }

    private void queueDispatch() {
        if (!isDispatchQueued && handler != null && (isConnectEventDue || isReadable() || isWritable())) {
            isDispatchQueued = true;
            loop.execute(dispatcher);
        }
    }

    private void dispatchEvents() {
        ConnectionHandler handler = this.handler;
        if (handler == null) {
            isDispatchQueued = false;
            return;
        }
        if (isConnectEventDue) {
            isConnectEventDue = false;
            if (!isClosed) {
                handler.onConnected();
            }
        }
        if (isWritable()) {
            isWriteBlocked = false;
            handler.onWritable();
        }
        if (isReadable() && this.handler != null) {
            handler.onReadable();
        }
        isDispatchQueued = false;
        queueDispatch();
    }
}
