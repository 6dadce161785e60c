package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.simulation.InstrumentCommands.Effect;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.concurrent.UnsafeBuffer;

/** In a quarter of the seeds the operator gives instruments a tick table and takes it away, or delists and relists them, which cancels their orders. */
final class AdjustmentFeature implements MarketFeature {
    private final RandomGenerator random;
    private boolean isFinished;

    AdjustmentFeature(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        for (int count = random.nextInt(4) == 0 ? random.nextInt(1, 5) : 0; count > 0; count--) {
            simulation.simulator.schedule(
                    random.nextLong(simulation.load.duration().toNanos()), () -> adjustInstrument(simulation));
        }
    }

    @Override
    public void finishCommands(Simulation simulation) {
        isFinished = true;
    }

    private void adjustInstrument(Simulation simulation) {
        if (isFinished) {
            return;
        }
        ClusterConfig config = simulation.plan.config();
        InstrumentDefinition old = Draws.drawValue(random, config.instruments());
        TickTable table = random.nextBoolean()
                ? TickTable.NONE
                : new TickTable(List.of(new TickTable.Row(100 * Messages.PRICE_SCALE, 2 * old.tickSize())));
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[InstrumentDefinition.MAX_ENCODED_LENGTH]);
        boolean isDelisted = random.nextInt(3) == 0;
        int length = new InstrumentDefinition(
                        old.symbol(),
                        old.tickSize(),
                        old.lotSize(),
                        old.minPrice(),
                        old.maxPrice(),
                        old.maxQuantity(),
                        old.halted(),
                        old.band(),
                        old.identifiers(),
                        table,
                        isDelisted)
                .encodeAdjustment(buffer, 0, /* resetsReferencePrice= */ false, "simulation");
        InstrumentCommands.commitCommand(
                simulation,
                config.instruments().indexOf(old),
                isDelisted ? Set.of(Effect.CANCELS_ORDERS) : Set.of(Effect.CANCELS_ORDERS, Effect.LIFTS_HALT),
                new UnsafeBuffer(buffer, 0, length),
                () -> {});
    }
}
