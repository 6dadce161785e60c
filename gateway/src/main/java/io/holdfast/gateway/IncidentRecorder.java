package io.holdfast.gateway;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Deadlines;
import org.jspecify.annotations.Nullable;

/**
 * Records the outages and failovers that this gateway's brokers see. An outage gets up to three lines with the same time,
 * which readers merge: its cause at once, so that a crash cannot lose it, then its duration, then its recovery.
 */
final class IncidentRecorder {
    private final Clock clock;
    private final History history;
    private final ClusterClient client;
    private final GatewayMetrics metrics;
    private Phase phase = Phase.SERVING;
    private @Nullable Link lastLeaderLink;
    private long lastPollNs;
    private long startNs;
    private long startEpochNs;
    private long resumedNs;
    private long lastLateResponseNs;
    private long lateResponseCount;
    private long initialLateResponseCount;

    private enum Phase {
        SERVING,
        UNAVAILABLE,
        /** Requests commit again, and some may still get a reject or a pending notice. */
        RECOVERING
    }

    IncidentRecorder(Clock clock, History history, ClusterClient client, GatewayMetrics metrics) {
        this.clock = clock;
        this.history = history;
        this.client = client;
        this.metrics = metrics;
    }

    void recordFailover(long term, long durationNs) {
        long timeNs = clock.getEpochNanos() - durationNs;
        history.recordEvent(
                History.Topic.FAILOVERS,
                () -> HistoryEvent.ofEpochNanos(timeNs).addField("term", term).addDuration("duration", durationNs));
    }

    void pollClient(long nowNs) {
        long pauseNs = nowNs - lastPollNs;
        lastPollNs = nowNs;
        long stallNs = client.getStallNs();
        if (lastLeaderLink != null
                && phase != Phase.UNAVAILABLE
                && Math.max(pauseNs, stallNs) >= Deadlines.MIN_OUTAGE_NS) {
            startOutage(nowNs, Math.max(pauseNs, stallNs), describeCause(lastLeaderLink, pauseNs));
        } else if (phase == Phase.UNAVAILABLE && stallNs < Deadlines.MIN_OUTAGE_NS) {
            phase = Phase.RECOVERING;
            resumedNs = nowNs;
            lateResponseCount = countLateResponses();
            lastLateResponseNs = nowNs;
            recordOutage(HistoryEvent.ofEpochNanos(startEpochNs).addDuration("duration", nowNs - startNs));
        } else if (phase == Phase.RECOVERING) {
            continueRecovery(nowNs);
        } else if (phase == Phase.SERVING && stallNs < Deadlines.MIN_LEADER_WAIT_NS) {
            // The late responses of an overload belong to no outage.
            initialLateResponseCount = countLateResponses();
        }
        if (client.getLeaderLink() != null) {
            lastLeaderLink = client.getLeaderLink();
        }
    }

    private void startOutage(long nowNs, long ageNs, String cause) {
        if (phase == Phase.RECOVERING) {
            endRecovery();
        }
        phase = Phase.UNAVAILABLE;
        startNs = nowNs - ageNs;
        startEpochNs = clock.getEpochNanos() - ageNs;
        recordOutage(HistoryEvent.ofEpochNanos(startEpochNs).addField("cause", cause));
    }

    /**
     * After a long outage no request is waiting, so none becomes late for a response deadline, however large the backlog. Only a
     * longer time without a late response shows that the cluster answers again.
     */
    private void continueRecovery(long nowNs) {
        if (countLateResponses() != lateResponseCount) {
            lateResponseCount = countLateResponses();
            lastLateResponseNs = nowNs;
        } else if (nowNs - lastLateResponseNs >= Deadlines.MAX_RESPONSE_TIME_NS && !client.isLimitedToRecords()) {
            endRecovery();
        }
    }

    private void endRecovery() {
        phase = Phase.SERVING;
        recordOutage(HistoryEvent.ofEpochNanos(startEpochNs)
                .addDuration("recovery", lastLateResponseNs - resumedNs)
                .addField("late_responses", lateResponseCount - initialLateResponseCount));
        initialLateResponseCount = lateResponseCount;
    }

    private long countLateResponses() {
        return metrics.unavailableRejects.getValue()
                + metrics.shedRequests.getValue()
                + metrics.pendingNotices.getValue();
    }

    private String describeCause(Link leaderLink, long pauseNs) {
        if (pauseNs >= Deadlines.MIN_OUTAGE_NS) {
            return NodeId.ofGateway(client.getClientId()) + " was paused";
        }
        if (client.getLeaderLink() != null) {
            return "the leader " + leaderLink.getPeer() + " committed nothing";
        }
        return "the leader " + leaderLink.getPeer()
                + (leaderLink.isOpen() ? " fell silent or stepped down" : " disconnected");
    }

    private void recordOutage(HistoryEvent event) {
        history.recordEvent(History.Topic.OUTAGES, () -> event);
    }
}
