package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import java.time.Duration;
import java.util.List;

/** Checks what the brokers of one run recorded, and excuses only what the declared faults explain. */
final class RecordingChecker {
    /** A leader may use its own clock while that is close to the majority's. */
    private static final long MAX_LOG_TIME_ERROR_NS = 500 * MILLISECOND_NS;

    /** A gateway logs a session out after this many requests beyond its rate limit. */
    private static final int FLOOD_REQUEST_COUNT = 10_000;

    private final Simulation simulation;
    private final ClusterPlan plan;
    private final RunReport report;
    private final DeclaredFaults faults;

    RecordingChecker(Simulation simulation) {
        this.simulation = simulation;
        plan = simulation.plan;
        report = simulation.report;
        faults = simulation.declaredFaults;
    }

    void checkRecording(Recording recording) {
        long originNs = simulation.getBrokerOriginNs();
        long nowNs = simulation.simulator.getNowNs();
        recording.sessions().forEach(history -> report.printTrace(() -> formatHistory(history, originNs)));
        CheckOptions options = new CheckOptions(
                mayExhaustLease() ? Duration.ofNanos(nowNs) : CheckOptions.DEFAULT.responseTimeout(),
                simulation.cluster.gateways.stream().anyMatch(gateway -> !gateway.diskLossTimesNs.isEmpty()),
                faults.operatorCloseCount > 0 || plan.getScheduledCloseNs() <= nowNs + faults.maxClockErrorNs,
                Duration.ofNanos(faults.maxClockErrorNs + MAX_LOG_TIME_ERROR_NS));
        CheckResult result = HistoryChecker.checkRecordings(List.of(recording), options);
        // A reclaimed range is gap-filled, as a lost report or a skipped lease is.
        boolean mayHaveReclaimed = plan.reclaimsReports() && faults.operatorCloseCount > 1;
        result.examples().stream()
                .filter(violation -> !(mayHaveReclaimed && violation.kind() == ViolationKind.REPORT_GAP_FILLED))
                .forEach(violation -> report.addFailure(violation.toString()));
        result.counts().forEach((counter, count) -> report.addCount("brokers " + counter, count));
        if (!mayHaveReclaimed) {
            recording.sessions().forEach(history -> checkNumbering(history, originNs));
        }
        long lostSessionCount = result.getCount(Counter.LOGOUTS) + result.getCount(Counter.DISCONNECTS);
        if (lostSessionCount > 0 && !mayLoseSessions()) {
            report.addFailure("sessions lost without a gateway fault: " + lostSessionCount);
        }
    }

    private void checkNumbering(SessionHistory history, long originNs) {
        GatewayMember primary = simulation.cluster.gateways.get(
                plan.getPrimaryGatewayIndex(history.getProfile().name()));
        List<Long> diskLossTimesNs = primary.diskLossTimesNs.stream()
                .map(timeNs -> originNs + timeNs)
                .toList();
        new ExactNumberingChecker(history, diskLossTimesNs, plan.getSequenceLease(), report).checkLogons();
    }

    /** A gateway that has used up a session's lease stops reading from it, and in the end disconnects it. */
    private boolean mayExhaustLease() {
        return report.getCount("metric gateway_pending_notices") + report.getCount("metric gateway_unavailable_rejects")
                >= plan.getSequenceLease() / 2;
    }

    private boolean mayLoseSessions() {
        return faults.hasGatewayFault
                || mayExhaustLease()
                || simulation.hasSlowReaders()
                || report.getCount("metric gateway_throttled_requests") >= FLOOD_REQUEST_COUNT;
    }

    private static String formatHistory(SessionHistory history, long originNs) {
        StringBuilder text = new StringBuilder(history.getProfile().toString());
        Event event = new Event();
        for (int index = 1; index < history.getEventCount(); index++) {
            history.getEvent(index, event);
            text.append("%n%11.6f %s %s link=#%d code=%d range=%d-%d%s%s%s"
                    .formatted(
                            (event.getTimeNs() - originNs) / 1e9,
                            history.getProfile().name(),
                            event,
                            event.getLink(),
                            event.getCode(),
                            event.getRangeBegin(),
                            event.getRangeEnd(),
                            event.hasFlag(Event.POSS_DUP) ? " 43=Y" : "",
                            event.hasFlag(Event.POSS_RESEND) ? " 97=Y" : "",
                            event.hasFlag(Event.RESET) ? " 141=Y" : ""));
        }
        return text.toString();
    }
}
