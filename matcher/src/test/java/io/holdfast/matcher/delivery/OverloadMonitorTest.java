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

    /** {@code ratesBySession} are per millisecond. */
    private void applyRequests(int durationMs, int... ratesBySession) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs++) {
            monitor.pollBacklog(BACKLOG_NS, nowNs);
            for (int sessionId = 0; sessionId < ratesBySession.length; sessionId++) {
                for (int count = 0; count < ratesBySession[sessionId]; count++) {
                    monitor.countRequest(sessionId);
                }
            }
            nowNs += MILLISECOND_NS;
        }
    }
}
