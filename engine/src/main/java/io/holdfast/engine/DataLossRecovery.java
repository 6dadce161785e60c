package io.holdfast.engine;

import io.holdfast.engine.matching.feed.FeedSessions;
import io.holdfast.engine.session.LostHistory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.GatewaySet;
import io.holdfast.protocol.sbe.RecordDataLossDecoder;
import java.time.Instant;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Applies a RecordDataLoss. The lost entries have used IDs that this state does not know, and so may an earlier restore of
 * the same backup. The next IDs therefore come from the clock, which rises faster than any counter. See journal/decisions/backup.md.
 */
final class DataLossRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(DataLossRecovery.class);

    /** 2020-01-01. Microseconds since then have 15 digits until 2051, which a spreadsheet and JSON keep exactly. */
    private static final long ID_EPOCH_NS = TimeUnit.SECONDS.toNanos(1_577_836_800);

    private DataLossRecovery() {}

    static void recordLoss(EngineState state, RecordDataLossDecoder command, long timestampNs) {
        LOG.warn("A forced recovery has kept the entries until {}", Instant.EPOCH.plusNanos(command.lastEntryTimeNs()));
        long elapsedNs = Math.max(timestampNs, command.recoveryTimeNs()) - ID_EPOCH_NS;
        long lastKeptOrderId = state.matching.getControls().getLastOrderId();
        state.matching.getAuctions().abandonPausedUncross(timestampNs);
        state.lossMarker.recordLoss(command.lastEntryTimeNs(), timestampNs);
        state.heldRequests.onDataLost(TimeUnit.NANOSECONDS.toSeconds(elapsedNs));
        state.matching
                .getControls()
                .suspendTrading(command.lastEntryTimeNs(), TimeUnit.NANOSECONDS.toMicros(elapsedNs));
        if (state.version.isAtLeast(ClusterVersion.V4)) {
            state.matching.getControls().setLatestDataLossTimeNs(command.lastEntryTimeNs());
            state.matching.getControls().markLostOrderIds(lastKeptOrderId);
            state.gateways.addChange();
            endConnections(state);
        }
        if (FeedSessions.hasFeed(state.version.getVersion())) {
            state.matching.getFeedSessions().requestNewSession(Math.max(timestampNs, command.recoveryTimeNs()));
        }
        // The ExecID of a pending notice is made of its session's epoch.
        state.numbering.raiseEpochs(TimeUnit.NANOSECONDS.toSeconds(elapsedNs));
    }

    /** The restore of an earlier release's backup records its loss before cluster version 4 is activated. */
    static void onVersion4Activated(EngineState state) {
        boolean isSuspended = state.matching.getControls().getDataLossTimeNs() != 0;
        if (state.matching.getControls().hasSkippedIds()) {
            // An earlier cluster version did not record where the lost OrderIDs start.
            state.matching.getControls().markLostOrderIds(/* lastKeptOrderId= */ 0);
            state.gateways.addChange();
        }
        for (int sessionId = 0; isSuspended && sessionId < state.directory.getSessionCount(); sessionId++) {
            LostHistory.markPossibleRepeats(sessionId, state.sessions, state.streams);
        }
    }

    /** Likewise, for the days' mark of the loss. */
    static void onVersion6Activated(EngineState state, long timestampNs) {
        long lossTimeNs = state.matching.getControls().getDataLossTimeNs();
        if (lossTimeNs != 0) {
            state.lossMarker.recordLoss(lossTimeNs, timestampNs);
        }
    }

    /** A gateway that still runs has state of the lost entries, so it is fenced and stops. */
    private static void endConnections(EngineState state) {
        for (int sessionId = 0; sessionId < state.directory.getSessionCount(); sessionId++) {
            LostHistory.distrustDelivery(sessionId, state.sessions, state.numbering, state.streams);
        }
        for (int clientId = 0; clientId < GatewaySet.MAX_ID_COUNT; clientId++) {
            if (state.clients.getEpoch(clientId) > 0) {
                state.clients.startEpoch(clientId, /* incarnation= */ 0, /* journalMark= */ 0);
                state.numbering.orphanSessions(clientId, /* isJournalTrusted= */ false);
            }
        }
    }
}
