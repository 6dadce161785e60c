package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.broker.BrokerFleet;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.GatewayFaults.Interval;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.Clock;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** One run: a cluster, the brokers of {@code holdfast load}, and the verdict on what they recorded. */
final class Simulation {
    private static final long FIRST_BOOT_ID_SEED = 36_000_000_000L;

    /** The load generator's own timeouts end each phase before this. */
    private static final long PHASE_TIMEOUT_NS = 1000 * SECOND_NS;

    static final String SCHEDULED_CLOSE_COUNT_NAME = "log DayCloser: closing the trading day that ended at {}";

    final long seed;
    /** Once every node is live, all copies of held requests must have their outcomes within this time. */
    private static final long LATE_COPY_TIMEOUT_NS = SECOND_NS;

    final ClusterPlan plan;
    final LoadOptions load;
    final Simulator simulator;
    final RunReport report;
    final SimulatedCluster cluster;
    final SimulatedNode brokerNode;
    final DeclaredFaults declaredFaults = new DeclaredFaults();
    final Optional<SimulatedLearners> learners;

    /** Null in a run without learners. */
    FeedRecording feedRecording;

    private final BrokerFleet fleet;
    private Clock brokerClock;
    private Runnable beforeLogout = () -> {};

    Simulation(long seed, ClusterPlan plan, LoadOptions load, boolean printsTrace) {
        this.seed = seed;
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
        learners = plan.config().learners().isEmpty()
                ? Optional.empty()
                : Optional.of(new SimulatedLearners(this, fleet::getPhase));
    }

    /** Runs a cluster, a workload and a fault schedule that {@code seed} alone determines. */
    static Simulation runSeed(long seed, boolean printsTrace) {
        RandomGenerator random = new SplittableRandom(seed).split();
        SeedPlanner planner = new SeedPlanner(
                random,
                LateCopySchedule.isUsedBy(seed),
                SiteSchedule.isUsedBy(seed) ? SiteSchedule.MIN_LOAD_DURATION : Duration.ZERO);
        ControlsSchedule controls = new ControlsSchedule(seed);
        MarketSchedule market = new MarketSchedule(seed);
        ClusterPlan drawnPlan = market.configureCluster(controls.addControls(planner.createClusterPlan(seed)));
        ClusterPlan venue = SiteSchedule.hasSites(seed) ? SiteSchedule.addSites(drawnPlan, random) : drawnPlan;
        ClusterPlan plan = SimulatedLearners.isUsedBy(seed) ? SimulatedLearners.addLearners(venue) : venue;
        LoadOptions.Builder load = planner.createLoadBuilder(plan);
        market.configureLoad(load);
        Simulation simulation = new Simulation(seed, plan, load.build(), printsTrace);
        if (seed >= FIRST_BOOT_ID_SEED) {
            simulation.cluster.matchers.forEach(matcher -> matcher.node.enableBootId());
        }
        HistoryReadSchedule.varyHistoryReads(simulation);
        if (QuarantineSchedule.isUsedBy(seed)) {
            QuarantineSchedule schedule = new QuarantineSchedule(simulation);
            simulation.runWithFaults(() -> {
                simulation.learners.ifPresent(SimulatedLearners::startFaults);
                schedule.injectFaults();
            });
            StorageSchedule.checkSuspensions(simulation.report);
            return simulation;
        }
        GatewayOperations operations = new GatewayOperations(simulation);
        operations.prepareCluster();
        simulation.beforeLogout = () -> market.finishCommands(simulation);
        simulation.runWithFaults(() -> {
            controls.scheduleKillSwitch(simulation);
            market.scheduleCommands(simulation);
            simulation.learners.ifPresent(SimulatedLearners::startFaults);
            new StorageSchedule(simulation).scheduleShortage();
            LagSchedule.addSyncJitter(simulation);
            OverloadSchedule.scheduleOverload(simulation);
            if (operations.isUsed()) {
                operations.scheduleOperations();
                FaultSchedule.injectFaults(simulation, random, operations.listExcludedFaults());
            } else if (SiteSchedule.isUsedBy(seed)) {
                new SiteSchedule(simulation, random).injectFaults();
            } else if (ReplacementSchedule.isUsedBy(seed, plan)) {
                new ReplacementSchedule(simulation, random).injectFaults();
            } else if (LagSchedule.isUsedBy(seed, plan)) {
                new LagSchedule(simulation, random).injectFaults();
            } else if (LateCopySchedule.isUsedBy(seed)) {
                new LateCopySchedule(simulation, random).injectFaults();
            } else if (plan.config().matchers().size() > 1
                    && !OverloadSchedule.isUsedBy(seed)
                    && random.nextInt(6) == 0) {
                new MinorityFaultSchedule(simulation, random).injectFaults();
            } else {
                FaultSchedule.injectFaults(simulation, random, List.of());
            }
        });
        StorageSchedule.checkSuspensions(simulation.report);
        // A run that has thrown may have no recording.
        if (simulation.report.getFailures().isEmpty()) {
            market.checkRun(simulation);
        }
        return simulation;
    }

    /** Calls {@code injectFaults} when the load starts, repairs everything when it returns, and fills the report. */
    void runWithFaults(Runnable injectFaults) {
        report.printTrace(() -> plan + "\n" + load);
        LogCapture.runWithReport(report, () -> {
            try {
                runPhases(injectFaults);
                cluster.finishRun();
                new RecordingChecker(this).checkRecording(fleet.getRecording());
                if (mayHaveUnsentRanges()
                        || cluster.matchers.stream().anyMatch(matcher -> matcher.getGauge("closed_days") > 0)) {
                    new ArchiveChecker(this).checkArchive();
                }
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

    void setRate(double rate) {
        fleet.setRate(rate);
    }

    void stopLoad() {
        fleet.requestStop();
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
        declaredFaults.hasGatewayFault = true;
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
        declaredFaults.maxClockErrorNs = Math.max(declaredFaults.maxClockErrorNs, offsetNs);
    }

    /** Does nothing if a close may reclaim reports that are unread. */
    void closeDay(MatcherMember leader) {
        boolean hasReadEveryReport = !declaredFaults.hasGatewayFault
                && !hasSlowReaders()
                && fleet.getProgress().synchronizedCount()
                        == plan.config().sessions().size();
        if (hasReadEveryReport || !plan.reclaimsReports()) {
            List<Interval> closes = declaredFaults.operatorCloses;
            int index = closes.size();
            long sentNs = getBrokerTimeNs();
            closes.add(new Interval(sentNs, Long.MAX_VALUE));
            SimulatedOperator.closeDay(
                    simulator, leader, () -> closes.set(index, new Interval(sentNs, getBrokerTimeNs())));
        }
    }

    /** Returns the start of the run on the brokers' clock. */
    long getBrokerOriginNs() {
        return getBrokerTimeNs() - simulator.getNowNs();
    }

    boolean mayReadSlowly(SessionProfile session) {
        return session.readsSlowly();
    }

    boolean hasSlowReaders() {
        return load.misbehavior().nonReaderCount() + load.misbehavior().slowReaderCount() > 0;
    }

    /** A number that was never written becomes final at a sequence reset. */
    private boolean mayHaveUnsentRanges() {
        return load.misbehavior().resetsPerSecond() > 0;
    }

    private void runPhases(Runnable injectFaults) {
        cluster.repairAll();
        cluster.waitUntilLive();
        learners.ifPresent(SimulatedLearners::startNodes);
        brokerNode.start();
        waitUntilPhase(Phase.TIMED);
        long loadStartNs = simulator.getNowNs();
        fleet.setLogoutDeferred(true);
        injectFaults.run();
        report.printTrace(() -> "all faults end");
        learners.ifPresent(SimulatedLearners::repairAll);
        cluster.repairAll();
        cluster.waitUntilLive();
        learners.ifPresent(SimulatedLearners::waitUntilSubscribed);
        if (cluster.gateways.size() > 1 || declaredFaults.hasGatewayFault) {
            // A broker does not wait for the outcome of a request that it has gap-filled.
            simulator.runFor(LATE_COPY_TIMEOUT_NS);
        }
        waitUntilPhase(Phase.DONE);
        cluster.waitUntilLive();
        waitForScheduledClose(loadStartNs);
        cluster.compareReplicas();
        feedRecording = learners.map(SimulatedLearners::finishRecording).orElse(null);
    }

    private void waitForScheduledClose(long loadStartNs) {
        long closeNs = plan.getScheduledCloseNs();
        if (closeNs > loadStartNs && closeNs < simulator.getNowNs()) {
            cluster.waitUntil("the scheduled close of the day", () -> report.getCount(SCHEDULED_CLOSE_COUNT_NAME) > 0);
        }
    }

    void waitUntilPhase(Phase phase) {
        if (phase == Phase.DONE && fleet.getPhase() != Phase.DONE) {
            beforeLogout.run();
        }
        fleet.setLogoutDeferred(false);
        cluster.waitUntil("phase " + phase, () -> fleet.getPhase().hasReached(phase), PHASE_TIMEOUT_NS);
    }

    private static String formatStackTrace(Throwable error) {
        StringWriter text = new StringWriter();
        error.printStackTrace(new PrintWriter(text));
        return text.toString();
    }
}
