package io.holdfast.simulation;

import io.holdfast.loadgen.options.LoadOptions;
import java.util.List;
import java.util.random.RandomGenerator;

/** In two thirds of the seeds, brokers send post-only orders, icebergs and MinQty. */
record OrderTermsFeature(RandomGenerator random) implements MarketFeature {
    @Override
    public void configureLoad(LoadOptions.Builder load) {
        load.setOrderTermsRatio(Draws.drawValue(random, List.of(0.0, 0.2, 0.5)));
    }
}
