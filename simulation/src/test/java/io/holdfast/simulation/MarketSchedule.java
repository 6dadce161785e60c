package io.holdfast.simulation;

import io.holdfast.loadgen.options.LoadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** Gives the seeds from {@link #FIRST_SEED} on the market's features, beside their controls and faults. */
final class MarketSchedule implements MarketFeature {
    static final long FIRST_SEED = 40_000_000_000L;

    /** Each feature has a generator of its own. Append a new one, which leaves the draws of the others as they are. */
    private static final List<Function<RandomGenerator, MarketFeature>> FEATURE_FACTORIES = List.of(
            MifidFeature::new,
            TradeCancelFeature::new,
            SupervisionFeature::new,
            MarketSchedule::drawAuctionFeature,
            OrderTermsFeature::new,
            DailyLimitFeature::new,
            AdjustmentFeature::new);

    private final List<MarketFeature> features = new ArrayList<>();

    MarketSchedule(long seed) {
        if (seed >= FIRST_SEED) {
            SplittableRandom random = new SplittableRandom(Long.reverse(seed));
            FEATURE_FACTORIES.forEach(factory -> features.add(factory.apply(random.split())));
        }
    }

    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        ClusterPlan result = plan;
        for (MarketFeature feature : features) {
            result = feature.configureCluster(result);
        }
        return result;
    }

    @Override
    public void configureLoad(LoadOptions.Builder load) {
        features.forEach(feature -> feature.configureLoad(load));
    }

    @Override
    public void scheduleCommands(Simulation simulation) {
        features.forEach(feature -> feature.scheduleCommands(simulation));
    }

    @Override
    public void finishCommands(Simulation simulation) {
        features.forEach(feature -> feature.finishCommands(simulation));
    }

    @Override
    public void checkRun(Simulation simulation) {
        features.forEach(feature -> feature.checkRun(simulation));
    }

    /** The operator's commands would override the calendar, so a seed has at most one of the two. */
    private static MarketFeature drawAuctionFeature(RandomGenerator random) {
        AuctionFeature operatorAuctions = new AuctionFeature(random);
        return operatorAuctions.isUsed() ? operatorAuctions : new ScheduledAuctionFeature(random);
    }
}
