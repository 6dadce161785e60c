package io.holdfast.loadgen.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DistributionTest {
    private static final int DRAW_COUNT = 1_000_000;

    private final SplittableRandom random = new SplittableRandom(1);

    @ParameterizedTest
    @ValueSource(doubles = {2, 500, 1_600_000})
    void arrivalsKeepMeanRateDespiteBursts(double rate) {
        ArrivalProcess arrivals = new ArrivalProcess(rate, 3, random);
        arrivals.startSchedule(0);
        for (int count = 0; count < DRAW_COUNT; count++) {
            arrivals.takeArrival();
        }
        assertThat(DRAW_COUNT * 1e9 / arrivals.getNextArrivalNs()).isCloseTo(rate, withinPercentage(1.5));
    }

    @Test
    void samplerFollowsZipfWeights() {
        double[] weights = WeightedSampler.createZipfWeights(4000, 0);
        WeightedSampler sampler = new WeightedSampler(weights);
        double[] shares = new double[weights.length];
        for (int count = 0; count < DRAW_COUNT; count++) {
            shares[sampler.drawIndex(random)] += 1.0 / DRAW_COUNT;
        }
        assertThat(shares[0]).isBetween(0.03, 0.05).isCloseTo(weights[0], withinPercentage(2));
        assertThat(shares[20]).isCloseTo(weights[20], withinPercentage(6));
    }
}
