package io.holdfast.node.fault;

import java.time.Duration;
import java.util.List;

/**
 * The faults of one node's connections.
 *
 * @param dialedPorts selects the connections that the node opened to these ports, or every connection if it is empty
 * @param sendDelayNs added to all that the node sends
 * @param sendBitsPerSecond shared by the selected connections, or {@link #UNLIMITED}
 */
public record NetworkFaults(
        List<Integer> dialedPorts,
        boolean blocksSending,
        boolean blocksReceiving,
        long sendDelayNs,
        long sendBitsPerSecond) {
    /** Stands for the port of a connection that the node has accepted. */
    static final int NO_PORT = 0;

    private static final List<Integer> ALL_PORTS = List.of();
    static final long UNLIMITED = 0;

    public static final NetworkFaults NONE = new NetworkFaults(ALL_PORTS, false, false, 0, UNLIMITED);
    public static final NetworkFaults SEND_BLOCKED = new NetworkFaults(ALL_PORTS, true, false, 0, UNLIMITED);
    public static final NetworkFaults RECEIVE_BLOCKED = new NetworkFaults(ALL_PORTS, false, true, 0, UNLIMITED);
    public static final NetworkFaults ISOLATED = new NetworkFaults(ALL_PORTS, true, true, 0, UNLIMITED);

    public static NetworkFaults ofBlockedPort(int dialedPort) {
        return new NetworkFaults(List.of(dialedPort), true, true, 0, UNLIMITED);
    }

    public static NetworkFaults ofSendDelay(Duration delay) {
        return ofSendDelay(ALL_PORTS, delay);
    }

    public static NetworkFaults ofSendDelay(List<Integer> dialedPorts, Duration delay) {
        return new NetworkFaults(dialedPorts, false, false, delay.toNanos(), UNLIMITED);
    }

    public static NetworkFaults ofBandwidth(long sendBitsPerSecond) {
        return new NetworkFaults(ALL_PORTS, false, false, 0, sendBitsPerSecond);
    }

    /** Returns the faults of a connection that was opened to {@code port}. */
    NetworkFaults selectForPort(int port) {
        return dialedPorts.isEmpty() || dialedPorts.contains(port) ? this : NONE;
    }

    boolean affectsSending() {
        return blocksSending || sendDelayNs > 0 || sendBitsPerSecond != UNLIMITED;
    }
}
