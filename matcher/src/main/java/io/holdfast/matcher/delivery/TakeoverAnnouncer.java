package io.holdfast.matcher.delivery;

import io.holdfast.config.GatewayBackups;
import io.holdfast.engine.Engine;
import io.holdfast.engine.SessionQueries;
import io.holdfast.matcher.replica.GatewayLiveness;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Sends the states of a silent gateway's sessions to its backup, which preloads their orders while the brokers still wait for their
 * heartbeat timeout. It repeats them, because a preload expires. See journal/decisions/takeover-preload.md.
 */
public final class TakeoverAnnouncer {
    private static final long MIN_SILENCE_NS = 500_000_000L;
    private static final long CHECK_INTERVAL_NS = 100_000_000L;
    private static final long REPEAT_INTERVAL_NS = 1_000_000_000L;

    private final int[] backupIds;
    private final long[] nextAnnouncementsNs;
    private final SessionQueries sessions;
    private final GatewayLiveness liveness;
    private final GatewayOutput output;
    private long nextCheckNs;

    public TakeoverAnnouncer(
            GatewayBackups backups, Engine engine, GatewayLiveness liveness, GatewayOutput output, long nowNs) {
        backupIds = IntStream.range(0, backups.gateways().size())
                .map(backups::findBackup)
                .toArray();
        nextAnnouncementsNs = new long[backupIds.length];
        Arrays.fill(nextAnnouncementsNs, nowNs);
        sessions = engine.getSessions();
        this.liveness = liveness;
        this.output = output;
        nextCheckNs = nowNs;
    }

    /** Only the leader calls it. */
    public void pollTimer(long nowNs) {
        if (nowNs - nextCheckNs < 0) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        for (int clientId = 0; clientId < backupIds.length; clientId++) {
            if (liveness.getSilenceNs(clientId) >= MIN_SILENCE_NS && nowNs - nextAnnouncementsNs[clientId] >= 0) {
                nextAnnouncementsNs[clientId] = nowNs + REPEAT_INTERVAL_NS;
                announceSessions(clientId);
            }
        }
    }

    private void announceSessions(int clientId) {
        for (int sessionId = 0; sessionId < sessions.getSessionCount(); sessionId++) {
            if (sessions.findConnectedClientId(sessionId) == clientId) {
                output.requestSessionState(sessionId, backupIds[clientId]);
            }
        }
    }
}
