package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.OutageImpact;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.platform.simulation.Simulator;
import java.time.Duration;
import java.util.List;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Scripted runs with production timeouts, windows and buffer sizes, and brokers with HeartBtInt=1. */
final class Scenarios {
    private static final long ELECTION_NS = 400 * MILLISECOND_NS;

    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int MAX_IN_FLIGHT_COUNT = 8192;
    private static final int SYMBOL_COUNT = 20;

    private Scenarios() {}

    /** The size of a scenario. {@code rate} is in requests per second. */
    record Scale(int matcherCount, int gatewayCount, int sessionCount, int rate, Duration duration) {}

    static Simulation createSimulation(long seed, Scale scale) {
        return createSimulation(seed, scale, MatcherSettings.DEFAULT, ClusterPlan::createSession, 0);
    }

    static Simulation createSimulation(
            long seed,
            Scale scale,
            MatcherSettings matcherSettings,
            IntFunction<SessionDefinition> sessionFactory,
            int restingOrderCount) {
        ClusterConfig config = ClusterPlan.createConfig(
                        scale.matcherCount(), scale.gatewayCount(), matcherSettings, GatewaySettings.DEFAULT)
                .withDefinitions(
                        IntStream.range(0, scale.sessionCount())
                                .mapToObj(sessionFactory)
                                .toList(),
                        ClusterPlan.createInstruments(SYMBOL_COUNT));
        ClusterPlan plan = createPlan(config);
        LoadOptions load = LoadOptions.builder(plan.createVenue())
                .setSeed(seed)
                .setRate(scale.rate())
                .setWarmUp(Duration.ZERO)
                .setDuration(scale.duration())
                .setTraffic(new TrafficShape(1, 0, 0))
                .setSessions(SessionSettings.DEFAULT.withHeartbeatSeconds(1))
                .setRestingOrderCount(restingOrderCount)
                .build();
        return new Simulation(seed, plan, load, false);
    }

    static ClusterPlan createPlan(ClusterConfig config) {
        Simulator.Options defaults = Simulator.Options.DEFAULT;
        Simulator.Options machines =
                new Simulator.Options(defaults.networkDelay(), defaults.taskDelay(), defaults.iterationDelay(), MIB, 0);
        return new ClusterPlan(config, machines, createMatcherOptions(), MAX_IN_FLIGHT_COUNT);
    }

    /**
     * Stops the leader under load, and keeps the others from electing a new one for {@link #ELECTION_NS}. Returns how
     * many requests are unanswered by then.
     */
    static long forceSlowElection(Simulation simulation) {
        simulation.simulator.runFor(100 * MILLISECOND_NS);
        simulation.cluster.findLeader().orElseThrow().node.powerOff();
        simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
        simulation.simulator.runFor(ELECTION_NS);
        long unansweredCount = simulation.getUnansweredCount();
        simulation.cluster.matchers.forEach(matcher -> matcher.node.resume());
        simulation.cluster.waitUntil(
                "a new leader exists", () -> simulation.cluster.findLeader().isPresent());
        return unansweredCount;
    }

    /** Pauses every matcher for {@code outageNs}. Every disk stays slow until the load ends. */
    static OutageImpact runOutageWithSlowDisks(Simulation simulation, long outageNs, long diskLatencyNs) {
        simulation.runWithFaults(() -> {
            long endNs =
                    simulation.simulator.getNowNs() + simulation.load.duration().toNanos();
            simulation.cluster.members.forEach(member -> member.node.getDisk().setExtraLatencyNs(diskLatencyNs));
            simulation.simulator.runFor(500 * MILLISECOND_NS);
            simulation.cluster.matchers.forEach(matcher -> matcher.node.pause());
            simulation.simulator.runFor(outageNs);
            simulation.cluster.matchers.forEach(matcher -> matcher.node.resume());
            simulation.simulator.runFor(endNs - simulation.simulator.getNowNs());
        });
        assertThat(simulation.report.getFailures()).isEmpty();
        List<OutageImpact> outages = LoadResult.analyzeRecordings(
                        List.of(simulation.getRecording()), simulation.load.check())
                .outages();
        assertThat(outages).hasSize(1);
        return outages.getFirst();
    }

    static List<Event> listEvents(SessionHistory history, Predicate<Event> filter) {
        return IntStream.range(1, history.getEventCount())
                .mapToObj(index -> history.getEvent(index, new Event()))
                .filter(filter)
                .toList();
    }

    /** The production limits on heap memory, with shorter files. */
    private static MatcherOptions createMatcherOptions() {
        EngineConfig production = EngineConfig.forProduction();
        EngineConfig engine = new EngineConfig(
                _ -> ChunkAllocator.onHeap(128 * KIB),
                new StoreConfig(4 * MIB, 4 * MIB, 4 * MIB, 128 * KIB),
                production.snapshot(),
                production.operationsPerStep(),
                production.maxMessagesPerRead(),
                /* runsWarmUp= */ false);
        RaftConfig.Sizes sizes = RaftConfig.Sizes.DEFAULT;
        return new MatcherOptions(
                engine,
                new RaftConfig.Sizes(sizes.maxEntryLength(), 8 * MIB, MIB, 8 * MIB, sizes.snapshotBytesPerSecond()),
                LinkTransport.Options.DEFAULT,
                DeliveryLimits.DEFAULT,
                new MatcherOptions.Threading(/* isSingleThreaded= */ false, MIB / 2));
    }
}
