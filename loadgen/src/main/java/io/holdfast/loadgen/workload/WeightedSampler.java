package io.holdfast.loadgen.workload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayList;

/** Draws indexes in proportion to their weights in constant time, by the alias method. */
public final class WeightedSampler {
    /** Gives the busiest of 4,000 sessions 4.6% of the flow, and the busiest of 1,000 symbols 6.5%. */
    private static final double ZIPF_EXPONENT = 0.8;

    private final double[] thresholds;
    private final int[] aliases;

    /** At least one of {@code weights} must be positive. */
    public WeightedSampler(double[] weights) {
        double meanWeight = Arrays.stream(weights).average().orElseThrow();
        thresholds = Arrays.stream(weights).map(weight -> weight / meanWeight).toArray();
        aliases = new int[weights.length];
        IntArrayList light = new IntArrayList();
        IntArrayList heavy = new IntArrayList();
        for (int index = 0; index < weights.length; index++) {
            aliases[index] = index;
            (thresholds[index] < 1 ? light : heavy).addInt(index);
        }
        while (!light.isEmpty() && !heavy.isEmpty()) {
            int receiver = light.popInt();
            int donor = heavy.popInt();
            aliases[receiver] = donor;
            thresholds[donor] -= 1 - thresholds[receiver];
            (thresholds[donor] < 1 ? light : heavy).addInt(donor);
        }
    }

    /** Returns {@code count} falling weights with a sum of 1, of which {@code hotShare} is added to the first. */
    public static double[] createZipfWeights(int count, double hotShare) {
        double[] weights = new double[count];
        Arrays.setAll(weights, rank -> StrictMath.pow(rank + 1, -ZIPF_EXPONENT));
        double scale = (1 - hotShare) / Arrays.stream(weights).sum();
        Arrays.setAll(weights, rank -> weights[rank] * scale + (rank == 0 ? hotShare : 0));
        return weights;
    }

    public int drawIndex(RandomGenerator random) {
        double position = random.nextDouble() * thresholds.length;
        int index = (int) position;
        return position - index < thresholds[index] ? index : aliases[index];
    }
}
