package io.holdfast.gateway.session;

import io.holdfast.gateway.broker.BrokerSocket;
import io.holdfast.gateway.cluster.ClusterClient;

/** Measures for how long a connection's input has waited for its firm's share, or for room in its queue, under a committing leader. */
final class InputBacklog {
    /** If the gateway has waited for the leader for less of the time, it is itself slow, and a reject would be no faster. */
    private static final int MIN_LEADER_WAIT_PERCENT = 60;

    private final BrokerSocket socket;
    private final ClusterClient client;
    private long startNs;
    private long startWaitClockNs;
    private long waitNs;

    InputBacklog(BrokerSocket socket, ClusterClient client, long nowNs) {
        this.socket = socket;
        this.client = client;
        restartTimer(nowNs);
    }

    /** Returns the wait of the last {@link #measureWait}. */
    long getWaitNs() {
        return waitNs;
    }

    /** {@code isBrokerReady}: neither the broker's reading nor the session protocol holds the input back. */
    void measureWait(boolean isBrokerReady, long nowNs) {
        if (!isBrokerReady || !socket.isUnderBackPressure() || client.getCommittingNs() == 0) {
            restartTimer(nowNs);
            return;
        }
        long inputAgeNs = socket.pollInputAgeNs();
        boolean isGatewaySlow =
                (client.getWaitClockNs() - startWaitClockNs) * 100 < (nowNs - startNs) * MIN_LEADER_WAIT_PERCENT;
        waitNs = isGatewaySlow ? 0 : Math.min(nowNs - startNs, inputAgeNs);
    }

    private void restartTimer(long nowNs) {
        startNs = nowNs;
        startWaitClockNs = client.getWaitClockNs();
        waitNs = 0;
    }
}
