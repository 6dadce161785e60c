package io.holdfast.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.broker.BrokerFleet;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.mock.MockVenue;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.platform.Environment;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import java.time.Duration;
import java.util.List;

/** Brokers and a mock venue in the simulator. */
final class SimulatedRun {
    static final int PRIMARY_PORT = 1;
    static final int BACKUP_PORT = 2;

    private static final long TIMEOUT_NS = Duration.ofMinutes(10).toNanos();

    final Simulator simulator;
    final SimulatedNode venueNode;
    MockVenue venue;

    private LoadOptions options;
    private BrokerFleet fleet;
    private Environment brokerEnvironment;

    SimulatedRun(long seed) {
        simulator = new Simulator(seed);
        venueNode = simulator.addNode("venue", environment -> {
            venue = new MockVenue(environment, PRIMARY_PORT, BACKUP_PORT);
            return venue;
        });
        venueNode.start();
    }

    static LoadOptions.Builder createOptions() {
        return LoadOptions.builder(MockVenue.createDescription(PRIMARY_PORT, BACKUP_PORT))
                .setRate(500)
                .setWarmUp(Duration.ofMillis(100))
                .setDuration(Duration.ofSeconds(2))
                .setRestingOrderCount(100)
                .setAudit(AuditSettings.COMPLETE);
    }

    /** Starts new brokers, and runs until their timed phase begins. */
    SimulatedRun startBrokers(LoadOptions.Builder builder) {
        options = builder.build();
        fleet = new BrokerFleet(options, simulator.getRandom().nextLong(), 1);
        simulator
                .addNode("brokers-" + simulator.getNodes().size(), environment -> {
                    brokerEnvironment = environment;
                    return fleet.createHeapGroup(0, environment);
                })
                .start();
        runUntilPhase(Phase.TIMED);
        return this;
    }

    void markFault(String name, Duration gatewayOutage) {
        fleet.addFault(new Fault(name, brokerEnvironment.getClock().getNanoTime(), gatewayOutage.toNanos()));
    }

    void suspendLoad(Duration duration) {
        fleet.setLoadSuspended(true);
        simulator.runFor(duration.toNanos());
        fleet.setLoadSuspended(false);
    }

    Recording finishRecording() {
        runUntilPhase(Phase.DONE);
        return fleet.getRecording();
    }

    LoadResult finishRun() {
        return LoadResult.analyzeRecordings(List.of(finishRecording()), options.check());
    }

    private void runUntilPhase(Phase phase) {
        assertThat(simulator.runUntil(() -> fleet.getPhase().hasReached(phase), TIMEOUT_NS))
                .isTrue();
    }
}
