package io.holdfast.simulation;

import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.simulation.SimulatedNode;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.random.RandomGenerator;

/** In two thirds of the seeds, brokers send post-only orders, icebergs, MinQty and good-till-date orders. */
record OrderTermsFeature(RandomGenerator random) implements MarketFeature {
    @Override
    public void configureLoad(LoadOptions.Builder load) {
        load.setOrderTermsRatio(Draws.drawValue(random, List.of(0.0, 0.2, 0.5)));
        load.setExpireDate(Integer.parseInt(
                LocalDate.ofInstant(Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS), ZoneOffset.UTC)
                        .format(DateTimeFormatter.BASIC_ISO_DATE)));
    }
}
