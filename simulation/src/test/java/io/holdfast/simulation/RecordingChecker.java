package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.GatewayFaults;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.VenueRules;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.history.DisconnectReason;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.platform.simulation.SimulatedNode;
import java.time.Duration;
import java.util.List;
import java.util.Set;

/** Checks what the brokers of one run recorded, and excuses only what the declared faults explain. */
final class RecordingChecker {
    /** A leader may use its own clock while that is close to the majority's. */
    private static final long MAX_LOG_TIME_ERROR_NS = 500 * MILLISECOND_NS;

    private static final Set<DisconnectReason> LOSS_REASONS = Set.of(
            DisconnectReason.LOGOUT_BY_VENUE, DisconnectReason.CLOSED_BY_VENUE, DisconnectReason.SILENCE_TIMEOUT);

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
                this::getGatewayFaults,
                /* allowOperatorCancels= */ faults.hasUsedKillSwitch,
                faults.operatorCloseCount > 0 || plan.getScheduledCloseNs() <= nowNs + faults.maxClockErrorNs,
                getCloseEpochNs(),
                Duration.ofNanos(faults.maxClockErrorNs + MAX_LOG_TIME_ERROR_NS),
                VenueRules.ofConfig(plan.config(), faults.firmBlocks));
        CheckResult result = HistoryChecker.checkRecordings(List.of(recording), options);
        // A reclaimed range is gap-filled, as a lost report or a skipped lease is.
        boolean mayHaveReclaimed = plan.reclaimsReports() && faults.operatorCloseCount > 1;
        result.examples().stream()
                .filter(violation -> !(mayHaveReclaimed && violation.kind() == ViolationKind.REPORT_GAP_FILLED))
                .forEach(violation -> report.addFailure(violation.toString()));
        result.counts().forEach((counter, count) -> report.addCount("brokers " + counter, count));
        long sequenceLease = plan.config().matcherSettings().sequenceLease();
        recording.sessions().stream()
                .filter(history -> !mayHaveReclaimed || history.getEventCount() < sequenceLease)
                .forEach(history -> checkNumbering(history, originNs));
        recording.sessions().forEach(this::checkConnections);
    }

    private GatewayFaults getGatewayFaults(String sessionName, int addressIndex) {
        return new InjectedGatewayFaults(
                getGateway(sessionName, addressIndex),
                getGateway(sessionName, 1 - addressIndex),
                simulation.cluster.matchers,
                simulation.getBrokerOriginNs());
    }

    private GatewayMember getGateway(String sessionName, int addressIndex) {
        List<GatewayMember> gateways = simulation.cluster.gateways;
        return gateways.get((plan.getPrimaryGatewayIndex(sessionName) + addressIndex) % gateways.size());
    }

    private long getCloseEpochNs() {
        long closeNs = plan.getScheduledCloseNs();
        return closeNs == Long.MAX_VALUE || faults.mayHaveWrongLogTime
                ? CheckOptions.NO_CLOSE
                : SimulatedNode.START_EPOCH_NS + closeNs;
    }

    private void checkConnections(SessionHistory history) {
        Event event = new Event();
        for (int index = 0; index < history.getEventCount(); index++) {
            if (history.getEvent(index, event).getType() == EventType.DISCONNECTED
                    && LOSS_REASONS.contains(event.getDisconnectReason())
                    && !mayLoseSession(history.getProfile())) {
                report.addFailure("session lost without a gateway fault: "
                        + history.getProfile().name() + " " + event);
            }
        }
    }

    private void checkNumbering(SessionHistory history, long originNs) {
        List<Long> diskLossTimesNs = getGateway(history.getProfile().name(), 0).faults.diskLossTimesNs.stream()
                .map(timeNs -> originNs + timeNs)
                .toList();
        new ExactNumberingChecker(history, diskLossTimesNs, plan.getSequenceLease(), report).checkLogons();
    }

    /** A gateway that has used up a session's lease stops reading from it, and in the end disconnects it. */
    private boolean mayExhaustLease() {
        return report.getCount("metric gateway_pending_notices") + report.getCount("metric gateway_unavailable_rejects")
                >= plan.getSequenceLease() / 2;
    }

    private boolean mayLoseSession(SessionProfile profile) {
        return faults.hasGatewayFault || mayExhaustLease() || (simulation.hasSlowReaders() && profile.delaysItself());
    }

    private static String formatHistory(SessionHistory history, long originNs) {
        StringBuilder text = new StringBuilder(history.getProfile().toString());
        Event event = new Event();
        for (int index = 1; index < history.getEventCount(); index++) {
            history.getEvent(index, event);
            text.append("%n%11.6f %s %s link=#%d code=%d range=%d-%d%s%s%s%s"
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
                            event.hasFlag(Event.GAP_FILLED) ? " gap-filled" : "",
                            event.hasFlag(Event.RESET) ? " 141=Y" : ""));
        }
        return text.toString();
    }
}
