package io.holdfast.engine.matching.book;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;

class PriceLevelsTest {
    @Property(seed = "1", tries = 15, shrinking = ShrinkingMode.OFF)
    void agreesWithSortedMapOnKeysOfEveryMagnitude(@ForAll long seed) {
        Random random = new Random(seed);
        PriceLevels levels = new PriceLevels(StateMemory.onHeap(4096));
        int book = levels.createBook();
        TreeMap<Long, Integer> expected = new TreeMap<>();
        for (int step = 0; step < 2000; step++) {
            long magnitude = random.nextLong() >>> random.nextInt(1, Long.SIZE);
            long key = random.nextBoolean() ? magnitude : Long.MAX_VALUE - magnitude;
            Map.Entry<Long, Integer> neighbor = expected.ceilingEntry(key);
            if (random.nextInt(100) == 0) {
                List<Integer> removed = expected.tailMap(key).values().stream()
                        .limit(random.nextInt(40))
                        .toList();
                levels.removeLevelsWhile(book, key, removed::contains);
                expected.values().removeAll(removed);
            } else if (neighbor != null && random.nextInt(100) < (step < 1000 ? 30 : 90)) {
                levels.removeLevel(book, expected.remove(neighbor.getKey()));
            } else {
                int level = levels.findOrCreateLevel(book, key);
                assertThat(expected.computeIfAbsent(key, _ -> level)).isEqualTo(level);
            }
            List<Integer> actual = new ArrayList<>();
            for (int level = levels.getBestLevel(book);
                    level != 0;
                    level = levels.findLevelAbove(book, levels.getKey(level))) {
                actual.add(level);
            }
            assertThat(actual).isEqualTo(List.copyOf(expected.values()));
        }
    }
}
