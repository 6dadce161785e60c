package io.holdfast.matcher.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Each session is a firm, and the leader always has an apply backlog. */
class OverloadMonitorTest {
    private static final long MILLISECOND_NS = 1_000_000;
    private static final long BACKLOG_NS = 50 * MILLISECOND_NS;

    private final List<Integer> heavySessionIds = new ArrayList<>();
    private final OverloadMonitor monitor = new OverloadMonitor(new FirmLoads(
            /* minRequestCount= */ 1,
            sessionId -> sessionId,
            _ -> 0,
            (sessionId, _) -> heavySessionIds.add(sessionId)));
    private boolean isLeader = true;
    private long nowNs;

    @Test
    void namesTheHeavyFirmsLongBeforeAnOverloadIsCertain() {
        applyRequests(160, 1, 3);

        assertThat(monitor.isOverloaded(nowNs)).isFalse();
        assertThat(heavySessionIds).containsExactly(1);
    }

    @Test
    void namesNoLightFirmForOneBusyInterval() {
        applyRequests(2150, 4, 10);
        applyRequests(500, 8, 6);

        assertThat(heavySessionIds).containsOnly(1);

        applyRequests(1500, 8, 6);
        assertThat(heavySessionIds).endsWith(0);
    }

    /** The gateways transmit an election's backlog in equal turns. */
    @Test
    void namesNoLightFirmForItsBacklogAfterAnElection() {
        isLeader = false;
        applyRequests(2000, 1, 9);
        applyRequests(400);
        isLeader = true;
        applyRequests(160, 3, 3);

        assertThat(heavySessionIds).containsExactly(1);
    }

    @Test
    void namesNoFirmForRequestsLongBeforeAnElection() {
        isLeader = false;
        applyRequests(2000, 1, 9);
        applyRequests(5000);
        isLeader = true;
        applyRequests(160, 3, 1);

        assertThat(heavySessionIds).containsExactly(0);
    }

    /** {@code ratesBySession} are per millisecond. */
    private void applyRequests(int durationMs, int... ratesBySession) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            monitor.pollBacklog(isLeader ? BACKLOG_NS : 0, isLeader, nowNs);
            for (int sessionId = 0; sessionId < ratesBySession.length; sessionId++) {
                for (int count = 0; count < ratesBySession[sessionId]; count++) {
                    monitor.countRequest(sessionId);
                }
            }
            nowNs += MILLISECOND_NS;
        }
    }
}
