package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.VenueRules;
import io.holdfast.loadgen.history.DisconnectReason;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.simulation.FaultHistory.StoredData;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Checks what the brokers of one run recorded, and excuses only what the declared faults explain. */
final class RecordingChecker {
    /** A leader may use its own clock while that is close to the majority's. */
    private static final long MAX_LOG_TIME_ERROR_NS = 500 * MILLISECOND_NS;

    /** For this long after a fault has ended, a connection that it ends may still deliver messages. */
    private static final long MAX_DISCONNECT_DELAY_NS = 1000 * MILLISECOND_NS;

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

        recording.sessions().forEach(history -> report.printTrace(() -> formatHistory(history, originNs)));
        InjectedVenueEvents events = new InjectedVenueEvents(
                simulation,
                listDayCloses(),
                recording.sessions().stream()
                        .collect(Collectors.toMap(
                                history -> history.getProfile().name(),
                                history -> new LeaseUsage(history, plan.getSequenceLease()))));
        CheckOptions options = new CheckOptions(
                CheckOptions.DEFAULT.responseTimeout(),
                this::getGatewayFaults,
                events,
                getCloseEpochNs(),
                Duration.ofNanos(faults.maxClockErrorNs + MAX_LOG_TIME_ERROR_NS),
                VenueRules.ofConfig(getFinalConfig(), faults.firmBlocks));
        CheckResult result = HistoryChecker.checkRecordings(List.of(recording), options, simulation.feedRecording);
        result.examples().forEach(violation -> report.addFailure(violation.toString()));
        result.counts().forEach((counter, count) -> report.addCount("brokers " + counter, count));
        // A reclaimed range is gap-filled, as a skipped lease is.
        boolean mayHaveReclaimed = events.mayReclaimReports(originNs);
        long sequenceLease = plan.config().matcherSettings().sequenceLease();
        recording.sessions().stream()
                .filter(history -> !mayHaveReclaimed || history.getEventCount() < sequenceLease)
                .forEach(history -> checkNumbering(history, originNs));
        recording.sessions().forEach(history -> checkConnections(history, recording.faults(), events));
    }

    /** A quarantine has halted its instrument for a part of the run. */
    private ClusterConfig getFinalConfig() {
        ClusterConfig config = plan.config();
        return config.withDefinitions(
                config.sessions(),
                config.instruments().stream()
                        .map(instrument -> faults.quarantinedRequests.stream()
                                        .anyMatch(request -> request.symbol().equals(instrument.symbol()))
                                ? instrument.withHalted(true)
                                : instrument)
                        .toList());
    }

    /** The scheduled close enters the log with the first entry after its time, which an outage may delay. */
    private List<Interval> listDayCloses() {
        List<Interval> closes = new ArrayList<>(faults.operatorCloses);
        long earliestNs = plan.getScheduledCloseNs() - faults.maxClockErrorNs - MAX_LOG_TIME_ERROR_NS;
        if (earliestNs <= simulation.simulator.getNowNs()) {
            long originNs = simulation.getBrokerOriginNs();
            long latestNs = report.findFirstCountNs(Simulation.SCHEDULED_CLOSE_COUNT_NAME)
                    .orElse(simulation.simulator.getNowNs());
            closes.add(new Interval(originNs + earliestNs, originNs + latestNs));
        }
        return closes;
    }

    private InjectedGatewayFaults getGatewayFaults(String sessionName, int addressIndex) {
        return new InjectedGatewayFaults(
                sessionName,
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

    /** Only a fault of its own gateway, its own backlog, its lease or its scheduled reset may end a connection. */
    private void checkConnections(SessionHistory history, List<Fault> injectedFaults, InjectedVenueEvents events) {
        SessionProfile profile = history.getProfile();
        Event event = new Event();
        Event connect = new Event();
        long lastReceivedNs = 0;
        for (int index = 0; index < history.getEventCount(); index++) {
            EventType type = history.getEvent(index, event).getType();
            if (type == EventType.CONNECTED) {
                history.getEvent(index, connect);
            } else if (type.isReceived() && type != EventType.LOGOUT) {
                lastReceivedNs = event.getTimeNs();
            } else if (type == EventType.DISCONNECTED && LOSS_REASONS.contains(event.getDisconnectReason())) {
                Interval connection = new Interval(connect.getTimeNs(), event.getTimeNs());
                Interval end = new Interval(lastReceivedNs - MAX_DISCONNECT_DELAY_NS, event.getTimeNs());
                InjectedGatewayFaults gateway = getGatewayFaults(profile.name(), connect.getCode());
                if (!gateway.mayEndConnection(connection, end, injectedFaults)
                        && !simulation.mayReadSlowly(profile)
                        && !events.maySuspendFirm(profile.firm(), end)
                        && !(events.leasesBySession().get(profile.name()).mayBeOversubscribed(index)
                                && gateway.mayLackLeader(connection))
                        && !(resetsAtEndOfDay(profile) && events.mayCloseDay(connection))) {
                    report.addFailure("session lost without a fault of its gateway: " + profile.name() + " " + event);
                }
            }
        }
    }

    private boolean resetsAtEndOfDay(SessionProfile profile) {
        return plan.config().sessions().stream()
                .anyMatch(session -> session.senderCompId().equals(profile.name()) && session.resetAtEndOfDay());
    }

    private void checkNumbering(SessionHistory history, long originNs) {
        InjectedGatewayFaults primary = getGatewayFaults(history.getProfile().name(), 0);
        GatewayMember gateway = primary.gateway();
        // A journal that ends in an outage may be an image.
        List<Long> diskLossTimesNs = Stream.concat(
                        gateway.faults.listLossTimesNs(StoredData.RECORDS).stream(),
                        gateway.faults.listStopTimesNs().stream().filter(timeNs -> mayBeInOutage(primary, timeNs)))
                .map(timeNs -> originNs + timeNs)
                .toList();
        new ExactNumberingChecker(history, diskLossTimesNs, plan.getSequenceLease(), report).checkLogons();
    }

    private static boolean mayBeInOutage(InjectedGatewayFaults faults, long timeNs) {
        long brokerTimeNs = faults.originNs() + timeNs;
        // An outage can outlast its faults, as when a bare majority waits for a gateway.
        return faults.gateway().hadOutage(new Interval(timeNs - Durations.SECOND_NS, timeNs))
                // The stop at timeNs is itself a fault of the gateway.
                || faults.mayLackLeader(new Interval(brokerTimeNs - 1, brokerTimeNs - 1));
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
