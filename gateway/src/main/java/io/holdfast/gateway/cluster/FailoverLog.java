package io.holdfast.gateway.cluster;

import io.holdfast.gateway.metrics.GatewayMetrics;
import org.agrona.collections.LongLongConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Times each leader change and counts how its in-doubt orders settled, for one log line and the metrics. */
final class FailoverLog {
    private static final Logger LOG = LoggerFactory.getLogger(FailoverLog.class);

    private final GatewayMetrics metrics;
    private LongLongConsumer listener = (_, _) -> {};
    private boolean settling;
    private int leaderIndex;
    private long term;
    private long startNs;
    private long lastInDoubtNumber;
    private int committedCount;
    private int resubmittedCount;
    private int expiredCount;

    FailoverLog(GatewayMetrics metrics) {
        this.metrics = metrics;
    }

    void setListener(LongLongConsumer listener) {
        this.listener = listener;
    }

    /** Starts a failover. Each order in doubt must then be passed to {@link #countOrder}. */
    void onRepoint(MatcherView leader, long lastRequestNumber, long lastProgressNs) {
        settling = true;
        leaderIndex = leader.index;
        term = leader.term;
        startNs = lastProgressNs;
        lastInDoubtNumber = lastRequestNumber;
        committedCount = 0;
        resubmittedCount = 0;
        expiredCount = 0;
    }

    void countOrder(boolean isCommitted, boolean isExpired) {
        if (isCommitted) {
            committedCount++;
        } else if (isExpired) {
            expiredCount++;
        } else {
            resubmittedCount++;
        }
    }

    void logIfSettled(long committedNumber, long repointNs, long nowNs) {
        if (!settling || committedNumber < lastInDoubtNumber) {
            return;
        }
        settling = false;
        int inDoubtCount = committedCount + resubmittedCount + expiredCount;
        metrics.recordFailover(nowNs - startNs, inDoubtCount);
        listener.accept(term, nowNs - startNs);
        LOG.info(
                "Failover to matcher-{} in term {}: took_us={} repoint_us={} in_doubt={} committed={} resubmitted={} expired={}",
                leaderIndex,
                term,
                (nowNs - startNs) / 1000,
                (repointNs - startNs) / 1000,
                inDoubtCount,
                committedCount,
                resubmittedCount,
                expiredCount);
    }
}
