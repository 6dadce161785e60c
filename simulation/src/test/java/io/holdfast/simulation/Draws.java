package io.holdfast.simulation;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/** Random choices from lists. */
final class Draws {
    private Draws() {}

    static <T> T drawValue(RandomGenerator random, List<T> values) {
        return values.get(random.nextInt(values.size()));
    }

    static <T> List<T> drawSubset(RandomGenerator random, List<T> values, int count) {
        List<T> shuffled = new ArrayList<>(values);
        Collections.shuffle(shuffled, random);
        return shuffled.subList(0, count);
    }
}
