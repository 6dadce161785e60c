package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.SessionMoves;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;

/** Drains every gateway in turn, and moves its sessions back before the next. */
final class DrainScenario {
    private static final String DRAIN = "drain";
    private static final String REBALANCE = "rebalance";
    private static final Duration SETTLE_TIME = Duration.ofMillis(200);
    private static final double MAX_EXTRA_WAIT_MS = 100;
    private static final List<Counter> REFUSALS = List.of(
            Counter.DISCONNECTS,
            Counter.BUSINESS_REJECTS,
            Counter.PENDING_NOTICES,
            Counter.ORDER_REJECTS,
            Counter.OTHER_CANCEL_REJECTS,
            Counter.ABANDONED_REQUESTS,
            Counter.REPEATED_REPORTS);

    /**
     * One session's move.
     *
     * @param brokerDelayMs from the Logout until the broker opened the connection on which it logged on
     * @param loggedOutMs from the Logout until the Logon reply, which is the longest wait of an order that was due meanwhile
     */
    private record Reconnect(double brokerDelayMs, double loggedOutMs) {}

    private DrainScenario() {}

    static void runDrains(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        bench.requireTwoGateways();
        SessionMoves moves = new SessionMoves(
                cluster.getNodes().getClient(),
                cluster.getNodes().getConfig(),
                SessionMoves.DEFAULT_RECONNECT_TIMEOUT_S);
        List<BrokerEntry> brokers = cluster.getNodes().getClusterFile().readBrokers();
        List<Reconnect> reconnects = new ArrayList<>();

        LoadOptions.Builder plan = bench.planLoadForFaults(
                        cluster.listGateways().size())
                .setSessions(SessionSettings.DEFAULT
                        .withHeartbeatSeconds(bench.options.heartbeatSeconds)
                        .withoutGapFills());
        Measurement measurement = bench.runLoad(figures, plan, steps -> {
            for (NodeId gateway : cluster.listGateways()) {
                steps.runStep(DRAIN, SETTLE_TIME, () -> {
                    moves.drainGateway(gateway, brokers);
                    steps.getLoad().waitUntilSynchronized();
                });
                steps.runStep(REBALANCE, SETTLE_TIME, () -> {
                    moves.undoDrain(gateway);
                    rebalanceSessions(moves, brokers, steps.getLoad());
                });
            }
            steps.addAnalysis((recording, _) ->
                    recording.sessions().forEach(history -> reconnects.addAll(listReconnects(history))));
        });
        Bench.checkCounters(figures, measurement.result(), REFUSALS);
        // A broker sends nothing while it is logged out.
        long skippedCount = measurement.result().generator().skippedCount();
        figures.addDiagnostic("skipped_requests", (double) skippedCount);
        Bench.checkLoadOffered(figures, measurement.result(), skippedCount);
        addFigures(figures, measurement, reconnects);
    }

    static void rebalanceSessions(SessionMoves moves, List<BrokerEntry> brokers, ActiveLoad load) {
        List<SessionMoves.Move> pendingMoves = moves.listMoves(brokers);
        long lossCount = load.getSessionLossCount() + pendingMoves.size();
        moves.startMoves(pendingMoves);
        if (!Polling.waitUntil(() -> load.getSessionLossCount() >= lossCount, TemporaryCluster.RECOVERY_TIMEOUT)) {
            throw new CommandException("not all of " + pendingMoves.size() + " sessions were logged out");
        }
        load.waitUntilSynchronized();
    }

    private static void addFigures(Figures figures, Measurement measurement, List<Reconnect> reconnects) {
        double brokerDelayMs = reconnects.stream()
                .mapToDouble(Reconnect::brokerDelayMs)
                .average()
                .orElse(0);
        Target target = Target.atMost(Math.rint(brokerDelayMs + MAX_EXTRA_WAIT_MS));
        figures.addDiagnostic("reconnects", reconnects.size());
        figures.addFigure("broker_delay_ms", brokerDelayMs);
        figures.addMaximum("max_wait_ms", measurement.getWorstWaitsMs(DRAIN), target);
        figures.addMaximum("rebalance_max_wait_ms", measurement.getWorstWaitsMs(REBALANCE), target);
        figures.addMedian("logged_out_median_ms", reconnects.stream().mapToDouble(Reconnect::loggedOutMs), null);
        figures.addMaximum("logged_out_max_ms", reconnects.stream().mapToDouble(Reconnect::loggedOutMs), target);
        figures.addMaximum("drain_max_s", measurement.getDurationsS(DRAIN), null);
    }

    private static List<Reconnect> listReconnects(SessionHistory history) {
        List<Reconnect> reconnects = new ArrayList<>();
        Event event = new Event();
        OptionalLong logoutNs = OptionalLong.empty();
        long connectedNs = 0;
        for (int index = 1; index < history.getEventCount(); index++) {
            long timeNs = history.getEvent(index, event).getTimeNs();
            if (event.getType() == EventType.LOGOUT) {
                logoutNs = OptionalLong.of(timeNs);
            } else if (event.getType() == EventType.CONNECTED) {
                connectedNs = timeNs;
            } else if (event.getType() == EventType.LOGON && logoutNs.isPresent()) {
                reconnects.add(new Reconnect(
                        (connectedNs - logoutNs.getAsLong()) / 1e6, (timeNs - logoutNs.getAsLong()) / 1e6));
                logoutNs = OptionalLong.empty();
            }
        }
        return reconnects;
    }
}
