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
    private static final HistoryConfig CONFIG = new HistoryConfig(0, 1, 1, 128, 32);
    private static final int KEYS_PER_TASK = 10_000;

    private final StateMemory memory = StateMemory.onHeap(4096);

    @ParameterizedTest
    @ValueSource(ints = {0, 100_000, 300_000})
    void findsEachKeyInAboutTenBytes(int loadedCount) {
        PartitionedKeyIndex index = new PartitionedKeyIndex(memory, CONFIG, _ -> false);
        long[] hashes = new SplittableRandom(1).longs(300_000).toArray();
        IntStream.range(0, loadedCount / KEYS_PER_TASK).parallel().forEach(task -> {
            PartitionedKeyIndex.Appender appender = index.new Appender();
            IntStream.range(task * KEYS_PER_TASK, (task + 1) * KEYS_PER_TASK)
                    .forEach(record -> appender.appendKey(hashes[record], record));
            appender.flushKeys();
        });
        IntStream.range(0, index.getSortStepCount()).parallel().forEach(index::runSortStep);
        for (int record = loadedCount; record < hashes.length; record++) {
            addKey(index, hashes[record], record);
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
        PartitionedKeyIndex index = new PartitionedKeyIndex(memory, CONFIG, _ -> false);
        IntStream.range(0, 50).forEach(record -> addKey(index, hash, record));

        assertThat(findRecords(index, hash)).hasSize(50).doesNotHaveDuplicates();
    }

    @Test
    void replacesAnObsoleteRecordOfTheSameHash() {
        PartitionedKeyIndex index = new PartitionedKeyIndex(memory, CONFIG, record -> record != 0);
        IntStream.range(0, 1000).forEach(record -> addKey(index, 42, record));

        assertThat(findRecords(index, 42)).containsExactlyInAnyOrder(0, 999);
    }

    private static void addKey(PartitionedKeyIndex index, long hash, int record) {
        index.addKeys(new long[] {hash}, new int[] {record}, 1);
    }

    private static IntArrayList findRecords(PartitionedKeyIndex index, long hash) {
        IntArrayList records = new IntArrayList();
        index.findRecords(hash, records);
        return records;
    }
}
