package io.holdfast.platform.simulation;

import java.util.ArrayDeque;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Decides when the bytes of one direction of a connection arrive. A lost segment blocks all later bytes. It is
 * retransmitted a round trip after the next segment that gets through, or else after the retransmission timeout.
 */
final class TcpSender {
    static final int SEGMENT_BYTES = 1448;

    /** Segments travel in packets of at most this size, which saves events. */
    private static final int MAX_PACKET_BYTES = 10 * SEGMENT_BYTES;

    private static final long MIN_RETRANSMISSION_TIMEOUT_NS = 200_000_000;

    interface Receiver {
        /** The stream has arrived through {@code endPosition}. */
        void receiveData(long endPosition, boolean isEndOfStream);
    }

    private static final class Packet {
        private final int byteCount;
        private final long endPosition;
        private final boolean isEndOfStream;
        private int transmissionCount;
        private boolean hasArrived;

        Packet(int byteCount, long endPosition, boolean isEndOfStream) {
            this.byteCount = byteCount;
            this.endPosition = endPosition;
            this.isEndOfStream = isEndOfStream;
        }
    }

    private final Simulator simulator;
    private final SimulatedCpu cpu;
    private final NetworkPath path;
    private final NetworkPath returnPath;
    private final Receiver receiver;
    private final CongestionWindow window = new CongestionWindow();
    private final Queue<Packet> undeliveredPackets = new ArrayDeque<>();

    /** Lost packets after which no segment has got through yet. */
    private final Queue<Packet> tailLosses = new ArrayDeque<>();

    // Stream positions: acknowledgedPosition <= sentPosition <= writePosition.
    private long acknowledgedPosition;
    private long sentPosition;
    private long writePosition;
    private boolean isEndOfStreamPending;
    private boolean isAborted;

    TcpSender(Simulator simulator, SimulatedNode source, SimulatedNode target, Receiver receiver) {
        this.simulator = simulator;
        this.cpu = source.getCpu();
        this.path = simulator.getNetwork().getPath(source, target);
        this.returnPath = simulator.getNetwork().getPath(target, source);
        this.receiver = receiver;
    }

    /** Sends the stream through {@code endPosition}, once the CPU work that precedes the write is done. */
    void sendData(long endPosition, boolean isEndOfStream) {
        if (isAborted) {
            return;
        }
        boolean hasBacklog = sentPosition < writePosition || !undeliveredPackets.isEmpty();
        writePosition = endPosition;
        if (path.isIdeal() && !hasBacklog) {
            sentPosition = endPosition;
            acknowledgedPosition = endPosition;
            path.sendPacket(cpu.getBacklogNs(), 0, () -> receiver.receiveData(endPosition, isEndOfStream));
        } else {
            isEndOfStreamPending = isEndOfStream;
            sendPackets(cpu.getBacklogNs());
        }
    }

    /** Stops sending and retransmitting permanently. Packets that are in flight still arrive. */
    void discardUnsentData() {
        isAborted = true;
    }

    private void sendPackets(long departureDelayNs) {
        while (!isAborted && (sentPosition < writePosition || isEndOfStreamPending)) {
            int byteCount = (int) Math.min(Math.min(writePosition - sentPosition, MAX_PACKET_BYTES), getWindowBytes());
            if (byteCount == 0 && sentPosition < writePosition) {
                return;
            }
            sentPosition += byteCount;
            Packet packet = new Packet(byteCount, sentPosition, isEndOfStreamPending && sentPosition == writePosition);
            isEndOfStreamPending &= !packet.isEndOfStream;
            undeliveredPackets.add(packet);
            window.onSent(sentPosition - acknowledgedPosition);
            transmitPacket(packet, byteCount, departureDelayNs);
        }
    }

    private long getWindowBytes() {
        return path.hasSlowStart()
                ? window.getAvailableBytes(
                        sentPosition - acknowledgedPosition, simulator.getNowNs(), getRetransmissionTimeoutNs())
                : Long.MAX_VALUE;
    }

    private void transmitPacket(Packet packet, int byteCount, long departureDelayNs) {
        packet.transmissionCount++;
        int segmentCount = Math.max(1, Math.ceilDiv(byteCount, SEGMENT_BYTES));
        if (sampleLoss(1)) {
            tailLosses.add(packet);
            path.sendPacket(departureDelayNs, byteCount, () -> {});
            scheduleRetransmission(packet, departureDelayNs + getRetransmissionTimeoutNs());
            return;
        }
        while (!tailLosses.isEmpty()) {
            scheduleRetransmission(tailLosses.remove(), departureDelayNs + getRoundTripNs());
        }
        if (sampleLoss(segmentCount - 1)) {
            path.sendPacket(departureDelayNs, byteCount, () -> {});
            scheduleRetransmission(packet, departureDelayNs + getRoundTripNs());
        } else {
            path.sendPacket(departureDelayNs, byteCount, () -> onPacketArrived(packet));
        }
    }

    /** Returns whether any of {@code segmentCount} segments is lost. */
    private boolean sampleLoss(int segmentCount) {
        double lossProbability = path.getLossProbability();
        return lossProbability > 0 && simulator.getRandom().nextDouble() >= Math.pow(1 - lossProbability, segmentCount);
    }

    private void scheduleRetransmission(Packet packet, long delayNs) {
        int transmissionCount = packet.transmissionCount;
        simulator.schedule(delayNs, () -> {
            if (!isAborted && packet.transmissionCount == transmissionCount) {
                tailLosses.remove(packet);
                transmitPacket(packet, Math.min(packet.byteCount, SEGMENT_BYTES), 0);
            }
        });
    }

    private void onPacketArrived(Packet packet) {
        packet.hasArrived = true;
        Packet lastPacket = removeArrivedPackets();
        if (lastPacket == null) {
            return;
        }
        receiver.receiveData(lastPacket.endPosition, lastPacket.isEndOfStream);
        if (path.hasSlowStart()) {
            returnPath.sendPacket(0, 0, () -> onAcknowledged(lastPacket.endPosition));
        } else {
            onAcknowledged(lastPacket.endPosition);
        }
    }

    /** Removes the packets before the first gap, and returns the last of them. */
    private @Nullable Packet removeArrivedPackets() {
        Packet lastPacket = null;
        while (!undeliveredPackets.isEmpty() && undeliveredPackets.element().hasArrived) {
            lastPacket = undeliveredPackets.remove();
        }
        return lastPacket;
    }

    private void onAcknowledged(long position) {
        if (position > acknowledgedPosition) {
            window.onAcknowledged(position - acknowledgedPosition);
            acknowledgedPosition = position;
            sendPackets(0);
        }
    }

    private long getRoundTripNs() {
        return path.getDelayNs() + returnPath.getDelayNs();
    }

    private long getRetransmissionTimeoutNs() {
        return MIN_RETRANSMISSION_TIMEOUT_NS + getRoundTripNs();
    }
}
