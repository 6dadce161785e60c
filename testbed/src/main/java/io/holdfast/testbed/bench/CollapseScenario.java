package io.holdfast.testbed.bench;

import io.holdfast.control.Polling;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Pauses one leader after another on a noisy host, and checks that the venue is back to normal before each next pause. */
final class CollapseScenario {
    private static final String PAUSE = "pause";
    private static final int PAUSE_COUNT = 9;
    private static final Duration PAUSE_TIME = Duration.ofSeconds(6);
    private static final Duration NORMAL_TIME = Duration.ofSeconds(2);
    private static final Duration MAX_SYNC_JITTER = Duration.ofMillis(20);
    private static final double CONTENDED_CPU_SHARE = 0.2;
    private static final long MAX_NORMAL_P99_US = 250_000;

    private CollapseScenario() {}

    static void runPauses(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        Duration recoveryTime = bench.options.faultTime.minus(PAUSE_TIME).minus(NORMAL_TIME);
        if (recoveryTime.isNegative()) {
            throw new IllegalArgumentException("--fault-time is " + bench.options.faultTime.toSeconds()
                    + " s; expected at least " + PAUSE_TIME.plus(NORMAL_TIME).toSeconds());
        }
        Measurement measurement = bench.runLoad(figures, bench.planLoadForFaults(PAUSE_COUNT), steps -> {
            List<LatencyWindow> windows = new ArrayList<>();
            bench.getFaultFiles()
                    .replaceFaults(cluster.listMatchers(), MachineFaults.NONE.withSyncJitter(MAX_SYNC_JITTER));
            try (CpuContention _ = new CpuContention(CONTENDED_CPU_SHARE)) {
                Polling.sleepFor(NORMAL_TIME);
                for (int count = 0; count < PAUSE_COUNT; count++) {
                    steps.runStep(PAUSE, recoveryTime, () -> pauseLeader(cluster));
                    windows.add(steps.timeWindow(() -> Polling.sleepFor(NORMAL_TIME)));
                }
            } finally {
                bench.getFaultFiles().replaceFaults(cluster.listMatchers(), MachineFaults.NONE);
            }
            steps.addAnalysis((recording, _) -> addRecoveries(figures, windows, recording.sessions()));
        });

        LoadResult result = measurement.result();
        Bench.checkCounters(figures, result, List.of(Counter.LOGOUTS, Counter.DISCONNECTS));
        figures.addEachWait(measurement.listImpacts(PAUSE));
        figures.addDiagnostic("rejects", (double) result.check().getCount(Counter.BUSINESS_REJECTS));
        figures.addDiagnostic("notices", (double) result.check().getCount(Counter.PENDING_NOTICES));
        figures.addDiagnostic("elections", measurement.failovers().elections().size());
    }

    private static void pauseLeader(TemporaryCluster cluster) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        try {
            cluster.getNodes().pauseNode(leader);
            Polling.sleepFor(PAUSE_TIME);
        } finally {
            cluster.getNodes().resumeNode(leader);
        }
    }

    private static void addRecoveries(Figures figures, List<LatencyWindow> windows, List<SessionHistory> sessions) {
        int unrecoveredCount = 0;
        long maxP99Us = 0;
        long requestCount = 0;
        long durationNs = 0;
        for (LatencyWindow window : windows) {
            LatencySummary latency = window.summarizeLatency(sessions);
            unrecoveredCount += latency.p99Us() > MAX_NORMAL_P99_US || window.countRefusals(sessions) > 0 ? 1 : 0;
            maxP99Us = Math.max(maxP99Us, latency.p99Us());
            requestCount += latency.count();
            durationNs += window.endNs() - window.startNs();
        }
        figures.addFigure("unrecovered_pauses", unrecoveredCount, Target.atMost(0));
        figures.addFigure("recovered_p99_ms", maxP99Us / 1e3);
        figures.addDiagnostic("recovered_answers_per_s", Math.rint(requestCount * 1e9 / durationNs));
    }
}
