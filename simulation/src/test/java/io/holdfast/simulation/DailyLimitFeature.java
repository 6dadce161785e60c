package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.FirmDefinition;
import java.util.List;
import java.util.random.RandomGenerator;

/** In a quarter of the seeds one firm has a limit on executed notional, which it is likely to reach. */
final class DailyLimitFeature implements MarketFeature {
    private final RandomGenerator random;

    DailyLimitFeature(RandomGenerator random) {
        this.random = random;
    }

    @Override
    public ClusterPlan configureCluster(ClusterPlan plan) {
        if (random.nextInt(4) != 0) {
            return plan;
        }
        ClusterConfig config = plan.config();
        String firm = Draws.drawValue(random, config.sessions()).firm();
        long limit = Draws.drawValue(random, List.of(30_000, 100_000, 300_000));
        List<FirmDefinition> firms = config.controls().firms().stream()
                .map(definition -> definition.firm().equals(firm)
                        ? new FirmDefinition(firm, definition.maxOpenNotional(), limit)
                        : definition)
                .toList();
        return new ClusterPlan(
                config.withControls(
                        new ControlDefinitions(firms, config.controls().calendar())),
                plan.machines(),
                plan.matcherOptions(),
                plan.maxInFlightCount());
    }
}
