package io.holdfast.engine.matching.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.memory.StateMemory;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyIndexTest {
    private static final HistoryConfig CONFIG = new HistoryConfig(0, 1, 1, 16, 32);

    private final StateMemory memory = StateMemory.onHeap(4096);

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000, 300_000})
    void findsEachKeyInAboutTenBytes(int loadedCount) {
        KeyIndex index = new KeyIndex(memory, CONFIG, _ -> false);
        long[] hashes = new SplittableRandom(1).longs(300_000).toArray();
        IntStream.range(0, loadedCount).forEach(record -> index.appendEntry(hashes[record], record));
        IntStream.range(0, index.getShardCount()).forEach(index::sortShard);
        for (int record = loadedCount; record < hashes.length; record++) {
            index.addKeys(new long[] {hashes[record]}, new int[] {record}, 1);
        }

        assertThat(IntStream.range(0, hashes.length))
                .allMatch(record -> findRecords(index, hashes[record]).contains(record));
        assertThat(new SplittableRandom(2)
                        .longs(100_000)
                        .filter(hash -> !findRecords(index, hash).isEmpty())
                        .count())
                .isLessThan(5);
        assertThat(memory.getAllocatedBytes()).isLessThan(12L * hashes.length);
    }

    /** These hashes have the first and the last slot of their shard. */
    @ParameterizedTest
    @ValueSource(longs = {0, -1})
    void holdsManyRecordsOfOneHash(long hash) {
        KeyIndex index = new KeyIndex(memory, CONFIG, _ -> false);
        IntStream.range(0, 50).forEach(record -> index.addEntry(hash, record));

        assertThat(findRecords(index, hash)).hasSize(50).doesNotHaveDuplicates();
    }

    @Test
    void replacesAnObsoleteRecordOfTheSameHash() {
        KeyIndex index = new KeyIndex(memory, CONFIG, record -> record != 0);
        IntStream.range(0, 1000).forEach(record -> index.addEntry(42, record));

        assertThat(findRecords(index, 42)).containsExactlyInAnyOrder(0, 999);
    }

    private static IntArrayList findRecords(KeyIndex index, long hash) {
        IntArrayList records = new IntArrayList();
        index.findRecords(hash, records);
        return records;
    }
}
