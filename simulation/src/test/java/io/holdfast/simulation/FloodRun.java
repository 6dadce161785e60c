package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.StorageSettings;
import io.holdfast.engine.EngineConfig;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.flood.FloodBroker;
import io.holdfast.loadgen.flood.FloodFirm;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.platform.simulation.Simulator.Delay;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/** One flood beside a light load, on machines so slow that the leader applies about as many reports as a real one. */
final class FloodRun {
    static final String FIRM = "FLOOD";
    static final int BOOK_DEPTH = 5_000;

    /** A matcher makes 64 steps in an iteration, and here each step makes one report. */
    static final int REPORTS_PER_SECOND = 320_000;

    private static final Delay ITERATION_DELAY = new Delay(190_000, 210_000);
    private static final int SESSION_COUNT = 9;
    private static final int SYMBOL_COUNT = 10;
    private static final int RATE = 4_000;
    private static final long SEED = 12;
    private static final long USUAL_NS = 200 * MILLISECOND_NS;
    private static final long PREPARATION_NS = 100 * MILLISECOND_NS;

    final Simulation simulation;
    FloodFirm firm;
    LatencySummary usualLatency;
    LatencySummary floodedLatency;

    private final Flood flood;
    private final long floodNs;
    private final int floodSessionCount;
    private final long floodSeed;
    private LatencyWindow usualWindow;
    private LatencyWindow floodWindow;

    FloodRun(Flood flood, long floodNs) {
        this(flood, floodNs, 1, SEED, StorageSettings.DEFAULT);
    }

    /** The flooding firm has the first sessions, and a symbol for each after those of the load. */
    FloodRun(Flood flood, long floodNs, int floodSessionCount, long floodSeed, StorageSettings storage) {
        this.flood = flood;
        this.floodNs = floodNs;
        this.floodSessionCount = floodSessionCount;
        this.floodSeed = floodSeed;
        List<SessionDefinition> sessions = IntStream.range(0, floodSessionCount + flood.getDropCopyCount())
                .mapToObj(index ->
                        flood.createSession(ClusterPlan.createSession(index), FIRM, index >= floodSessionCount))
                .toList();
        ClusterPlan plan = createPlan(sessions, floodSessionCount == 1 ? 2 : 4, storage, flood == Flood.HALTED_ORDERS);
        VenueDescription venue = plan.createVenue().selectBrokers(index -> index >= sessions.size());
        List<InstrumentDefinition> instruments = venue.instruments().subList(0, SYMBOL_COUNT - 1);
        simulation = createSimulation(
                plan,
                LoadOptions.builder(new VenueDescription(
                                venue.brokers(), instruments, venue.definitions(), SESSION_COUNT - 1))
                        .setRate(RATE)
                        .setDuration(Duration.ofNanos(USUAL_NS + PREPARATION_NS + floodNs)));
    }

    /** Creates a run without a flooder at the venue's peak rate, with {@code busyShare} of it on one session. */
    static Simulation createPeakSimulation(double busyShare, Duration duration) {
        ClusterPlan plan = createPlan(List.of(ClusterPlan.createSession(0)), 2, StorageSettings.DEFAULT, false);
        return createSimulation(
                plan,
                LoadOptions.builder(plan.createVenue())
                        .setRate(150_000)
                        .setRestingOrderCount(BOOK_DEPTH)
                        .setTraffic(new TrafficShape(1, busyShare, 0))
                        .setDuration(duration));
    }

    /** Runs the whole simulation, and calls {@code midwayAction} in the middle of the flood. */
    void runFlood(Runnable midwayAction) {
        simulation.runWithFaults(() -> {
            usualWindow = runFor(USUAL_NS);
            startBroker();
            simulation.cluster.waitUntil("the resting orders are placed", firm::isPrepared);
            firm.startFlood();
            long startNs = runFor(floodNs / 2).startNs();
            midwayAction.run();
            floodWindow = new LatencyWindow(startNs, runFor(floodNs / 2).endNs());
            firm.stopFlood();
        });
        if (simulation.report.getFailures().isEmpty()) {
            usualLatency =
                    usualWindow.summarizeLatency(simulation.getRecording().sessions());
            floodedLatency =
                    floodWindow.summarizeLatency(simulation.getRecording().sessions());
        }
    }

    private LatencyWindow runFor(long durationNs) {
        long startNs = simulation.getBrokerTimeNs();
        simulation.simulator.runFor(durationNs);
        return new LatencyWindow(startNs, simulation.getBrokerTimeNs());
    }

    private void startBroker() {
        simulation
                .simulator
                .addNode(
                        "flooder",
                        machine -> firm = new FloodFirm(IntStream.range(0, floodSessionCount + flood.getDropCopyCount())
                                .mapToObj(index ->
                                        new FloodBroker(planBroker(index), machine.getNetwork(), machine.getClock()))
                                .toList()))
                .start();
    }

    private FloodBroker.Plan planBroker(int index) {
        ClusterConfig config = simulation.plan.config();
        return new FloodBroker.Plan(
                flood,
                simulation.plan.createBroker(
                        index, flood.selectGateway(index, config.gateways().size())),
                index >= floodSessionCount,
                config.instruments().get(SYMBOL_COUNT - 1 + index).symbol(),
                flood == Flood.REPEATED_SWEEPS ? 25 * BOOK_DEPTH : BOOK_DEPTH,
                floodSessionCount,
                floodSeed);
    }

    private static Simulation createSimulation(ClusterPlan plan, LoadOptions.Builder load) {
        return new Simulation(
                SEED, plan, load.setSeed(SEED).setWarmUp(Duration.ZERO).build(), false);
    }

    private static ClusterPlan createPlan(
            List<SessionDefinition> firstSessions, int gatewayCount, StorageSettings storage, boolean haltsLastSymbol) {
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        MatcherSettings settings = new MatcherSettings(
                defaults.sequenceLease(),
                defaults.gatewayLostTimeout(),
                defaults.minFailureTimeout(),
                defaults.snapshotThresholdBytes(),
                null,
                storage);
        int addedCount = firstSessions.size() - 1;
        List<InstrumentDefinition> instruments =
                new ArrayList<>(ClusterPlan.createInstruments(SYMBOL_COUNT + addedCount));
        instruments.add(instruments.removeLast().withHalted(haltsLastSymbol));
        ClusterConfig config = ClusterPlan.createConfig(3, gatewayCount, settings, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, SESSION_COUNT + addedCount)
                                .mapToObj(index -> index <= addedCount
                                        ? firstSessions.get(index)
                                        : ClusterPlan.createSession(index))
                                .toList(),
                        instruments);
        ClusterPlan plan = Scenarios.createPlan(config);
        Simulator.Options machines = plan.machines();
        MatcherOptions matcher = plan.matcherOptions();
        EngineConfig engine = matcher.engineConfig();
        return new ClusterPlan(
                config,
                new Simulator.Options(
                        machines.networkDelay(),
                        machines.taskDelay(),
                        ITERATION_DELAY,
                        machines.socketBufferBytes(),
                        0),
                new MatcherOptions(
                        new EngineConfig(
                                engine.allocatorFactory(),
                                engine.store(),
                                engine.snapshot(),
                                /* operationsPerStep= */ 1,
                                engine.maxMessagesPerRead(),
                                /* runsWarmUp= */ false),
                        matcher.logSizes(),
                        matcher.linkOptions(),
                        matcher.deliveryLimits(),
                        matcher.threading()),
                plan.maxInFlightCount());
    }
}
