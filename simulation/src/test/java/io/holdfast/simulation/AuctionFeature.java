package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.PriceBand;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import java.util.List;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** In half of the seeds the operator starts auctions, which end by a command or by themselves. */
final class AuctionFeature implements MarketFeature {
    private static final long MAX_INTERVAL_NS = 1500 * MILLISECOND_NS;

    private final RandomGenerator random;
    private final boolean isUsed;
    private long endNs;
    private boolean isFinished;

    AuctionFeature(RandomGenerator random) {
        this.random = random;
        isUsed = random.nextBoolean();
    }

    boolean isUsed() {
        return isUsed;
    }

    /** A price band beside auctions excuses cancels, so half of these seeds have none. */
    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        if (!isUsed || random.nextBoolean()) {
            return plan;
        }
        ClusterConfig config = plan.config();
        List<InstrumentDefinition> instruments = config.instruments().stream()
                .map(instrument -> instrument.withBand(PriceBand.NONE))
                .toList();
        return new ClusterPlan(
                config.withDefinitions(config.sessions(), instruments),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        if (isUsed) {
            endNs = simulation.simulator.getNowNs() + simulation.load.duration().toNanos();
            scheduleChange(simulation);
        }
    }

    /** An uncross after the brokers' Logout would be missing from their record. */
    @Override
    public void finishCommands(Simulation simulation) {
        endNs = 0;
        for (int attemptCount = 0; isUsed && !isFinished && attemptCount < 20; attemptCount++) {
            setPhase(simulation, InstrumentPhase.CONTINUOUS, "", 0, () -> isFinished = true);
            simulation.simulator.runFor(SECOND_NS);
        }
    }

    private void scheduleChange(Simulation simulation) {
        simulation.simulator.schedule(random.nextLong(MAX_INTERVAL_NS), () -> {
            if (simulation.simulator.getNowNs() < endNs) {
                changePhase(simulation);
                scheduleChange(simulation);
            }
        });
    }

    private void changePhase(Simulation simulation) {
        InstrumentDefinition instrument =
                Draws.drawValue(random, simulation.plan.config().instruments());
        String symbols = random.nextBoolean() ? "" : instrument.symbol();
        if (random.nextInt(3) == 0) {
            setPhase(simulation, InstrumentPhase.CONTINUOUS, symbols, 0, () -> {});
            return;
        }
        DeclaredFaults faults = simulation.declaredFaults;
        if (!instrument.band().equals(PriceBand.NONE)) {
            faults.firstBandedAuctionNs = Math.min(faults.firstBandedAuctionNs, simulation.getBrokerTimeNs());
        }
        long durationNs = random.nextInt(3) == 0 ? 0 : random.nextLong(MAX_INTERVAL_NS);
        setPhase(
                simulation,
                durationNs % 2 == 0 ? InstrumentPhase.AUCTION : InstrumentPhase.CLOSING_AUCTION,
                symbols,
                durationNs,
                () -> {});
    }

    private static void setPhase(
            Simulation simulation, InstrumentPhase phase, String symbols, long durationNs, Runnable onSuccess) {
        SetInstrumentPhaseEncoder command = new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .phase(phase)
                .durationNs(durationNs)
                .symbols(symbols)
                .reason("simulation");
        simulation
                .cluster
                .findLeader()
                .ifPresent(leader -> SimulatedOperator.commitCommand(
                        simulation.simulator,
                        leader,
                        new UnsafeBuffer(command.buffer(), 0, command.limit()),
                        onSuccess));
    }
}
