package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.InstrumentCommands.ALL_SYMBOLS;

import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import io.holdfast.simulation.InstrumentCommands.Effect;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** In half of the seeds the operator starts auctions, which end by a command or by themselves, and halts instruments. */
final class AuctionFeature implements MarketFeature {
    private static final long MAX_INTERVAL_NS = 1500 * MILLISECOND_NS;
    private static final List<InstrumentPhase> PHASES = List.of(
            InstrumentPhase.CONTINUOUS,
            InstrumentPhase.CONTINUOUS,
            InstrumentPhase.AUCTION,
            InstrumentPhase.AUCTION,
            InstrumentPhase.CLOSING_AUCTION,
            InstrumentPhase.HALTED);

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
            setPhase(simulation, InstrumentPhase.CONTINUOUS, ALL_SYMBOLS, 0, () -> isFinished = true);
            simulation.simulator.runFor(SECOND_NS);
        }
        if (isUsed) {
            // A command outside the opening hours uncrosses at the next open.
            long epochNs = SimulatedNode.START_EPOCH_NS + simulation.simulator.getNowNs();
            TradingCalendar.Phase phase =
                    simulation.plan.config().controls().calendar().findPhase(epochNs);
            simulation.simulator.runFor(SECOND_NS + (phase.isOpen() ? 0 : phase.endNs() - epochNs));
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
        int symbolIndex = random.nextBoolean()
                ? ALL_SYMBOLS
                : random.nextInt(simulation.plan.config().instruments().size());
        InstrumentPhase phase = Draws.drawValue(random, PHASES);
        boolean isAuction = phase == InstrumentPhase.AUCTION || phase == InstrumentPhase.CLOSING_AUCTION;
        long durationNs = isAuction && random.nextInt(3) != 0 ? random.nextLong(MAX_INTERVAL_NS) : 0;
        setPhase(simulation, phase, symbolIndex, durationNs, () -> {});
    }

    private static void setPhase(
            Simulation simulation, InstrumentPhase phase, int symbolIndex, long durationNs, Runnable onSuccess) {
        SetInstrumentPhaseEncoder command = new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .phase(phase)
                .durationNs(durationNs)
                .symbols(
                        symbolIndex == ALL_SYMBOLS
                                ? ""
                                : simulation
                                        .plan
                                        .config()
                                        .instruments()
                                        .get(symbolIndex)
                                        .symbol())
                .reason("simulation");
        boolean isEndless = phase == InstrumentPhase.AUCTION && durationNs == 0;
        Set<Effect> effects = phase == InstrumentPhase.HALTED
                ? Set.of(Effect.HALTS)
                : Set.of(Effect.LIFTS_HALT, isEndless ? Effect.CLEARS_AUCTION_END : Effect.SETS_AUCTION_END);
        InstrumentCommands.commitCommand(
                simulation, symbolIndex, effects, new UnsafeBuffer(command.buffer(), 0, command.limit()), onSuccess);
    }
}
