package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.options.LoadOptions;
import java.util.concurrent.TimeUnit;

/** The HeartBtInt deadlines of one session: Heartbeat, TestRequest and the timeout of its response. */
final class HeartbeatTimers {
    private final long intervalNs;
    private final long testRequestDelayNs;

    /** Only a write reveals that the gateway's host has rebooted, so one must precede the phase's progress timeout. */
    private final long maxIdleNs;

    private boolean awaitsTestResponse;
    private long lastSentNs;
    private long lastReceivedNs;

    HeartbeatTimers(LoadOptions options) {
        this.intervalNs = TimeUnit.SECONDS.toNanos(options.sessions().heartbeatSeconds());
        this.testRequestDelayNs = intervalNs + intervalNs / 2;
        this.maxIdleNs = Math.min(intervalNs, options.audit().progressTimeout().toNanos() / 2);
    }

    void onMessageSent(long nowNs) {
        lastSentNs = nowNs;
    }

    void onMessageReceived(long nowNs) {
        restartInboundTimer(nowNs);
        awaitsTestResponse = false;
    }

    /** Gives the response one whole interval from {@code nowNs}, even if the TestRequest was late. */
    void onTestRequestSent(long nowNs) {
        awaitsTestResponse = true;
        lastReceivedNs = nowNs - testRequestDelayNs;
    }

    void restartInboundTimer(long nowNs) {
        lastReceivedNs = nowNs;
    }

    boolean isHeartbeatDue(long nowNs) {
        return nowNs - lastSentNs >= maxIdleNs;
    }

    boolean isTestRequestDue(long nowNs) {
        return !awaitsTestResponse && nowNs - lastReceivedNs >= testRequestDelayNs;
    }

    boolean hasTimedOut(long nowNs) {
        return awaitsTestResponse && nowNs - lastReceivedNs >= testRequestDelayNs + intervalNs;
    }
}
