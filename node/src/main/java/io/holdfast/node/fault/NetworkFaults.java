package io.holdfast.node.fault;

import java.time.Duration;

/**
 * The faults of one node's connections.
 *
 * @param dialedPort selects the connections that the node opened to this port, or with {@link #ALL_PORTS} every connection
 * @param sendDelayNs added to all that the node sends
 * @param sendBitsPerSecond shared by the selected connections, or {@link #UNLIMITED}
 */
public record NetworkFaults(
        int dialedPort, boolean blocksSending, boolean blocksReceiving, long sendDelayNs, long sendBitsPerSecond) {
    static final int ALL_PORTS = 0;
    static final long UNLIMITED = 0;

    public static final NetworkFaults NONE = new NetworkFaults(ALL_PORTS, false, false, 0, UNLIMITED);
    public static final NetworkFaults SEND_BLOCKED = new NetworkFaults(ALL_PORTS, true, false, 0, UNLIMITED);
    public static final NetworkFaults RECEIVE_BLOCKED = new NetworkFaults(ALL_PORTS, false, true, 0, UNLIMITED);
    public static final NetworkFaults ISOLATED = ofBlockedPort(ALL_PORTS);

    public static NetworkFaults ofBlockedPort(int dialedPort) {
        return new NetworkFaults(dialedPort, true, true, 0, UNLIMITED);
    }

    public static NetworkFaults ofSendDelay(Duration delay) {
        return new NetworkFaults(ALL_PORTS, false, false, delay.toNanos(), UNLIMITED);
    }

    public static NetworkFaults ofBandwidth(long sendBitsPerSecond) {
        return new NetworkFaults(ALL_PORTS, false, false, 0, sendBitsPerSecond);
    }

    /** Returns the faults of a connection that was opened to {@code port}. */
    NetworkFaults selectForPort(int port) {
        return dialedPort == ALL_PORTS || dialedPort == port ? this : NONE;
    }

    boolean affectsSending() {
        return blocksSending || sendDelayNs > 0 || sendBitsPerSecond != UNLIMITED;
    }
}
