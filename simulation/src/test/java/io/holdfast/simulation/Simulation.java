package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.TradingDay;
import io.holdfast.loadgen.broker.BrokerFleet;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.Clock;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One run: a cluster, the brokers of {@code holdfast load}, and the verdict on what they recorded. */
final class Simulation {
    /** The load generator's own timeouts end each phase before this. */
    private static final long PHASE_TIMEOUT_NS = 1000 * SECOND_NS;

    /** A leader may use its own clock while that is close to the majority's. */
    private static final long MAX_LOG_TIME_ERROR_NS = 500 * MILLISECOND_NS;

    final ClusterPlan plan;
    final LoadOptions load;
    final Simulator simulator;
    final RunReport report;
    final SimulatedCluster cluster;
    final SimulatedNode brokerNode;

    private final BrokerFleet fleet;
    private Clock brokerClock;
    private boolean mayDisconnectBrokers;
    private boolean hasOperatorClosedDay;
    private long maxClockOffsetNs;

    Simulation(long seed, ClusterPlan plan, LoadOptions load, boolean printsTrace) {
        this.plan = plan;
        this.load = load;
        simulator = new Simulator(seed, plan.machines());
        report = new RunReport(simulator, printsTrace);
        cluster = new SimulatedCluster(plan, simulator, report);
        fleet = new BrokerFleet(load, seed, 1);
        brokerNode = simulator.addNode("brokers", environment -> {
            brokerClock = environment.getClock();
            return fleet.createHeapGroup(0, environment);
        });
    }

    /** Runs a cluster, a workload and a fault schedule that {@code seed} alone determines. */
    static Simulation runSeed(long seed, boolean printsTrace) {
        RandomGenerator random = new SplittableRandom(seed).split();
        SeedPlanner planner = new SeedPlanner(random);
        ClusterPlan plan = planner.createClusterPlan();
        Simulation simulation = new Simulation(seed, plan, planner.createLoad(plan), printsTrace);
        simulation.runWithFaults(() -> {
            if (plan.config().matchers().size() > 1 && random.nextInt(6) == 0) {
                new MinorityFaultSchedule(simulation, random).injectFaults();
            } else {
                FaultSchedule.injectFaults(simulation, random);
            }
        });
        return simulation;
    }

    /** Calls {@code injectFaults} when the load starts, repairs everything when it returns, and fills the report. */
    void runWithFaults(Runnable injectFaults) {
        report.printTrace(() -> plan + "\n" + load);
        LogCapture.runWithReport(report, () -> {
            try {
                runPhases(injectFaults);
                cluster.finishRun();
                checkRecording(fleet.getRecording());
            } catch (RuntimeException | AssertionError e) {
                cluster.finishRun();
                report.addFailure(e.toString());
                report.printTrace(() -> formatStackTrace(e));
            }
        });
        report.addCount("simulated milliseconds", simulator.getNowNs() / MILLISECOND_NS);
    }

    Recording getRecording() {
        return fleet.getRecording();
    }

    long getUnansweredCount() {
        return fleet.getProgress().unsettledCount();
    }

    int getLoggedOnCount() {
        return fleet.getProgress().loggedOnCount();
    }

    long getBrokerTimeNs() {
        return brokerClock.getNanoTime();
    }

    /** Declares a fault that may end broker connections, and may delay responses for {@code outageNs}. */
    void markGatewayFault(String name, long outageNs) {
        mayDisconnectBrokers = true;
        fleet.addFault(new Fault(name, getBrokerTimeNs(), outageNs));
    }

    /**
     * Declares a fault that may keep a gateway from every leader, which is a cause for cancel-on-disconnect. It is
     * dated before the first request, so that it excuses no late response.
     */
    void markGatewayLoss(String name) {
        fleet.addFault(new Fault(name, getBrokerOriginNs(), 1));
    }

    /** Declares that the clock of a gateway, or of a majority of the matchers, may be off by {@code offsetNs}. */
    void allowClockError(long offsetNs) {
        maxClockOffsetNs = Math.max(maxClockOffsetNs, offsetNs);
    }

    /** Does nothing if a close would turn a reused ClOrdID into a new order, or may reclaim reports that are unread. */
    void closeDay(MatcherMember leader) {
        boolean hasReadEveryReport = !mayDisconnectBrokers
                && !hasSlowReaders()
                && fleet.getProgress().synchronizedCount()
                        == plan.config().sessions().size();
        if (load.misbehavior().duplicateRatio() == 0 && (hasReadEveryReport || !plan.reclaimsReports())) {
            hasOperatorClosedDay = true;
            SimulatedOperator.closeDay(simulator, leader);
        }
    }

    /** Returns the start of the run on the brokers' clock. */
    private long getBrokerOriginNs() {
        return getBrokerTimeNs() - simulator.getNowNs();
    }

    private boolean hasSlowReaders() {
        return load.misbehavior().nonReaderCount() + load.misbehavior().slowReaderCount() > 0;
    }

    private boolean mayHaveClosedDay() {
        return hasOperatorClosedDay || getScheduledCloseNs() <= simulator.getNowNs() + maxClockOffsetNs;
    }

    /** Returns the first close of the day in the simulator's time. */
    private long getScheduledCloseNs() {
        TradingDay schedule = plan.config().matcherSettings().tradingDay();
        long startNs = SimulatedNode.START_EPOCH_NS;
        return schedule == null ? Long.MAX_VALUE : schedule.getNextCloseNs(startNs) - startNs;
    }

    private void runPhases(Runnable injectFaults) {
        cluster.repairAll();
        cluster.waitUntilLive();
        brokerNode.start();
        waitUntilPhase(Phase.TIMED);
        long loadStartNs = simulator.getNowNs();
        injectFaults.run();
        report.printTrace(() -> "all faults end");
        cluster.repairAll();
        cluster.waitUntilLive();
        waitUntilPhase(Phase.DONE);
        cluster.waitUntilLive();
        if (!hasOperatorClosedDay
                && getScheduledCloseNs() > loadStartNs
                && getScheduledCloseNs() < simulator.getNowNs()) {
            cluster.waitUntil(
                    "the scheduled close of the day",
                    () -> report.getCounts().keySet().stream()
                            .anyMatch(name -> name.startsWith("log DayCloseScheduler: closing")));
        }
        cluster.compareReplicas();
    }

    void waitUntilPhase(Phase phase) {
        cluster.waitUntil("phase " + phase, () -> fleet.getPhase().hasReached(phase), PHASE_TIMEOUT_NS);
    }

    private void checkRecording(Recording recording) {
        recording.sessions().forEach(history -> report.printTrace(() -> formatHistory(history)));
        // A gateway that has used up a session's lease stops reading from it, and in the end disconnects it.
        long lateResponseCount = report.getCount("metric gateway_pending_notices")
                + report.getCount("metric gateway_unavailable_rejects");
        boolean mayExhaustLease = lateResponseCount >= plan.getSequenceLease() / 2;
        CheckOptions options = new CheckOptions(
                mayExhaustLease ? Duration.ofNanos(simulator.getNowNs()) : CheckOptions.DEFAULT.responseTimeout(),
                cluster.gateways.stream().anyMatch(gateway -> !gateway.diskLossTimesNs.isEmpty()),
                mayHaveClosedDay(),
                Duration.ofNanos(maxClockOffsetNs + MAX_LOG_TIME_ERROR_NS));
        CheckResult result = HistoryChecker.checkRecordings(List.of(recording), options);
        boolean mayHaveReclaimed = plan.reclaimsReports() && hasOperatorClosedDay;
        result.examples().stream()
                .filter(violation -> !(mayHaveReclaimed && violation.kind() == ViolationKind.REPORT_GAP_FILLED))
                .forEach(violation -> report.addFailure(violation.toString()));
        result.counts().forEach((counter, count) -> report.addCount("brokers " + counter, count));
        // A reclaimed range is gap-filled, as a skipped lease is.
        for (SessionHistory history : mayHaveReclaimed ? List.<SessionHistory>of() : recording.sessions()) {
            GatewayMember primary = cluster.gateways.get(
                    plan.getPrimaryGatewayIndex(history.getProfile().name()));
            new ExactNumberingChecker(
                            history,
                            primary.diskLossTimesNs.stream()
                                    .map(timeNs -> getBrokerOriginNs() + timeNs)
                                    .toList(),
                            plan.getSequenceLease(),
                            report)
                    .checkLogons();
        }
        long lostSessionCount = result.getCount(Counter.LOGOUTS) + result.getCount(Counter.DISCONNECTS);
        if (lostSessionCount > 0 && !mayDisconnectBrokers && !mayExhaustLease && !hasSlowReaders()) {
            report.addFailure("sessions lost without a gateway fault: " + lostSessionCount);
        }
    }

    private String formatHistory(SessionHistory history) {
        long originNs = getBrokerOriginNs();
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

    private static String formatStackTrace(Throwable error) {
        StringWriter text = new StringWriter();
        error.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
