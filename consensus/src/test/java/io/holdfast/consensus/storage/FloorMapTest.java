package io.holdfast.consensus.storage;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class FloorMapTest {
    @Test
    void agreesWithTreeMapWhileItGrowsAndIsTrimmed() {
        Random random = new Random(1);
        FloorMap map = new FloorMap();
        map.reset(0, 0);
        TreeMap<Long, Long> expected = new TreeMap<>(Map.of(0L, 0L));
        for (int step = 0; step < 20_000; step++) {
            long key = random.nextLong(expected.firstKey(), expected.lastKey() + 3);
            assertThat(Map.entry(map.getFloorKey(key), map.getValue(key))).isEqualTo(expected.floorEntry(key));
            switch (random.nextInt(1000)) {
                case 0 -> {
                    map.removeAbove(key);
                    expected.tailMap(key, false).clear();
                }
                case 1 -> {
                    map.removeBelow(key);
                    expected.headMap(expected.floorKey(key)).clear();
                }
                default -> {
                    expected.put(expected.lastKey() + random.nextInt(1, 5), random.nextLong());
                    map.append(expected.lastKey(), expected.lastEntry().getValue());
                }
            }
        }
    }
}
