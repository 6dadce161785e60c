package io.holdfast.matcher;

import io.holdfast.admin.History;
import io.holdfast.admin.HistoryEvent;
import io.holdfast.engine.Engine;
import io.holdfast.engine.SessionQueries;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.platform.Clock;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Deadlines;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;

/** Records the outage of a gateway that falls silent while it has sessions, because a crashed one cannot. */
final class GatewayOutageRecorder {
    private final Clock clock;
    private final History history;
    private final Engine engine;
    private final GatewayLiveness liveness;
    private final BitSet silentIds = new BitSet();
    private final Map<Integer, Long> outageStartTimesNs = new HashMap<>();

    GatewayOutageRecorder(Clock clock, History history, Engine engine, GatewayLiveness liveness) {
        this.clock = clock;
        this.history = history;
        this.engine = engine;
        this.liveness = liveness;
    }

    /** Only a leader starts an outage, since another matcher may itself be cut off. Each records its end. */
    void pollGateways(boolean isLeader) {
        for (int clientId = 0; clientId < liveness.getGatewayCount(); clientId++) {
            if (!silentIds.get(clientId)) {
                if (liveness.getSilenceNs(clientId) >= Deadlines.MIN_OUTAGE_NS && !liveness.isRetired(clientId)) {
                    startOutage(clientId, isLeader);
                }
            } else if (liveness.isReachable(clientId) || liveness.isRetired(clientId)) {
                endOutage(clientId);
            }
        }
    }

    private void startOutage(int clientId, boolean isLeader) {
        silentIds.set(clientId);
        SessionQueries sessions = engine.getSessions();
        if (IntStream.range(0, sessions.getSessionCount())
                .anyMatch(sessionId -> sessions.findConnectedClientId(sessionId) == clientId)) {
            long startTimeNs = clock.getEpochNanos() - liveness.getSilenceNs(clientId);
            outageStartTimesNs.put(clientId, startTimeNs);
            if (isLeader) {
                history.recordEvent(
                        History.Topic.OUTAGES,
                        () -> createEvent(clientId, startTimeNs)
                                .addField("cause", NodeId.ofGateway(clientId) + " fell silent"));
            }
        }
    }

    private void endOutage(int clientId) {
        silentIds.clear(clientId);
        Long startTimeNs = outageStartTimesNs.remove(clientId);
        if (startTimeNs != null) {
            long durationNs = clock.getEpochNanos() - startTimeNs;
            history.recordEvent(
                    History.Topic.OUTAGES,
                    () -> createEvent(clientId, startTimeNs).addDuration("duration", durationNs));
        }
    }

    private static HistoryEvent createEvent(int clientId, long startTimeNs) {
        return HistoryEvent.ofEpochNanos(startTimeNs).addField("silent_gateway", clientId);
    }
}
