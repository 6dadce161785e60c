package io.holdfast.matcher;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.consensus.LeaderChange;
import io.holdfast.matcher.channel.LogStatus;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Deadlines;
import java.util.List;

/** Records this matcher's part in each leader change, and each gap in the log's time for which it knows a cause. */
final class IncidentRecorder {
    /** A condition that last held at {@code epochNs}. */
    private record Cause(String description, long epochNs) {}

    private static final Cause NO_CAUSE = new Cause("", 0);

    private final NodeId nodeId;
    private final Clock clock;
    private final History history;
    private final Cause restart;
    private Cause lastPause = NO_CAUSE;
    private Cause lastWait = NO_CAUSE;
    private long lastPollNs = Long.MAX_VALUE;
    private long lastStatusNs;
    private long lastEntryIndex;
    private long lastEntryTimeNs;

    IncidentRecorder(NodeId nodeId, Clock clock, History history) {
        this.nodeId = nodeId;
        this.clock = clock;
        this.history = history;
        restart = new Cause(nodeId + " was down", clock.getEpochNanos());
    }

    void recordLeaderChange(LeaderChange change) {
        long timeNs = clock.getEpochNanos();
        history.recordEvent(History.Topic.FAILOVERS, () -> {
            HistoryEvent event = HistoryEvent.ofEpochNanos(timeNs).addField("term", change.term());
            LeaderChange.Phases phases = change.phases();
            return phases == null
                    ? event.addField("reason", change.cause())
                    : event.addField("leader", nodeId)
                            .addField("cause", change.cause())
                            .addDuration("detection", phases.detectionNs())
                            .addDuration("agreement", phases.agreementNs())
                            .addDuration("vote", phases.voteNs())
                            .addDuration("first_commit", phases.firstCommitNs());
        });
    }

    void pollStatus(LogStatus status, long nowNs) {
        if (nowNs - Deadlines.MIN_OUTAGE_NS >= lastPollNs) {
            lastPause = new Cause(nodeId + " was paused", clock.getEpochNanos());
        }
        lastPollNs = nowNs;
        if (status.waitReason() != null && status.sampleTimeNs() != lastStatusNs) {
            lastStatusNs = status.sampleTimeNs();
            lastWait = new Cause(status.waitReason(), clock.getEpochNanos());
        }
    }

    void onEntryApplied(long index, long timestampNs) {
        // A snapshot skips entries, and a replay meets the gaps that an earlier process has recorded.
        if (timestampNs - lastEntryTimeNs >= Deadlines.MIN_OUTAGE_NS
                && lastEntryIndex > 0
                && index == lastEntryIndex + 1
                && timestampNs >= restart.epochNs()) {
            recordGap(lastEntryTimeNs, timestampNs);
        }
        lastEntryIndex = index;
        lastEntryTimeNs = timestampNs;
    }

    private void recordGap(long startNs, long endNs) {
        for (Cause cause : List.of(restart, lastPause, lastWait)) {
            if (cause.epochNs() > startNs && cause.epochNs() < endNs + Deadlines.MIN_OUTAGE_NS) {
                // The rest of a wait reason is advice, which is outdated by now.
                history.recordEvent(
                        History.Topic.OUTAGES,
                        () -> HistoryEvent.ofEpochNanos(startNs)
                                .addDuration("duration", endNs - startNs)
                                .addField("cause", cause.description().split("[:,.]", 2)[0]));
            }
        }
    }
}
