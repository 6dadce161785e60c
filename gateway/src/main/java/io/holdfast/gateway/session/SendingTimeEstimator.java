package io.holdfast.gateway.session;

/** Converts a connection's SendingTimes to the gateway's clock, by the offset of its least delayed message. */
final class SendingTimeEstimator {
    private long lastSendingTimeNs;
    private long minOffsetNs;

    SendingTimeEstimator(long logonSendingTimeNs, long nowNs) {
        lastSendingTimeNs = logonSendingTimeNs;
        minOffsetNs = nowNs - logonSendingTimeNs;
    }

    /** Returns when the message was sent, at most {@code nowNs}. An invalid or falling {@code sendingTimeNs} counts as the last one. */
    long estimateSentNs(long sendingTimeNs, long nowNs) {
        lastSendingTimeNs = Math.max(lastSendingTimeNs, sendingTimeNs);
        minOffsetNs += Math.min(0, nowNs - lastSendingTimeNs - minOffsetNs);
        return lastSendingTimeNs + minOffsetNs;
    }
}
