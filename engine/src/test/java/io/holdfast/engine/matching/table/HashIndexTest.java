package io.holdfast.engine.matching.table;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;

class HashIndexTest {
    /** Few hash bits force long overflow chains and equal hashes. */
    @Property(seed = "1", tries = 40, shrinking = ShrinkingMode.OFF)
    void agreesWithMapWhileItGrows(@ForAll long seed, @ForAll @IntRange(min = 2, max = 32) int hashBitCount) {
        Random random = new Random(seed);
        HashIndex index = new HashIndex(StateMemory.onHeap(4096), "index");
        Map<Integer, Integer> hashesByHandle = new HashMap<>();
        for (int step = 0; step < 10_000; step++) {
            int handle = 1 + random.nextInt(3000);
            Integer storedHash = hashesByHandle.remove(handle);
            int hash = storedHash != null ? storedHash : random.nextInt() >> (Integer.SIZE - hashBitCount);
            assertThat(index.findHandle(hash, candidate -> candidate == handle))
                    .isEqualTo(storedHash != null ? handle : 0);
            index.removeHandle(hash, handle);
            assertThat(index.findHandle(hash, candidate -> candidate == handle)).isZero();
            if (storedHash == null) {
                index.addHandle(hash, handle);
                hashesByHandle.put(handle, hash);
            }
            assertThat(index.getEntryCount()).isEqualTo(hashesByHandle.size());
        }
    }
}
