package io.holdfast.engine.matching.history;

import io.holdfast.engine.matching.stage.EvictedKeys;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.RegionView;
import io.holdfast.engine.memory.StateMemory;
import java.util.Arrays;
import java.util.function.IntPredicate;
import org.agrona.collections.IntArrayList;

/**
 * {@link KeyIndex}es that share no memory, so that several workers can load them at once. A hash's highest bits select one. During the
 * load a partition's monitor guards it, and afterwards the index stage's lock guards all.
 */
final class PartitionedKeyIndex implements EvictedKeys {
    private static final String REGION_PREFIX = "history.keys.";
    private static final int PARTITION_BITS = 3;
    private static final int QUEUE_CAPACITY = 256;
    private static final int KEYS_PER_APPEND = 1024;
    private static final int SHARDS_PER_SORT_STEP = 32;

    private final PrefetchQueue ownQueue = new PrefetchQueue(QUEUE_CAPACITY);
    private final StateMemory memory;
    private final KeyIndex[] partitions;
    private int nextPreallocationIndex;

    /** A new entry may replace one with the same hash whose record {@code isObsolete}. */
    PartitionedKeyIndex(StateMemory memory, HistoryConfig config, IntPredicate isObsolete) {
        this.memory = memory;
        partitions = new KeyIndex[Math.min(config.shardCount(), 1 << PARTITION_BITS)];
        Arrays.setAll(
                partitions,
                index -> new KeyIndex(
                        new RegionView(memory, REGION_PREFIX + index),
                        config.shardCount() / partitions.length,
                        config.fingerprintBits(),
                        isObsolete));
    }

    void freeMemory() {
        for (int index = 0; index < partitions.length; index++) {
            memory.removeRegion(REGION_PREFIX + index);
        }
    }

    @Override
    public void prefetchLookup(long hash, PrefetchQueue queue) {
        partitions[toPartition(hash)].prefetchLookup(hash, queue);
    }

    @Override
    public boolean mayContain(long hash) {
        return partitions[toPartition(hash)].mayContain(hash);
    }

    @Override
    public void addKeys(long[] hashes, int[] records, int count) {
        for (int index = 0; index < count; index++) {
            partitions[toPartition(hashes[index])].prefetchInsertion(hashes[index], ownQueue);
        }
        ownQueue.readLines();
        for (int index = 0; index < count; index++) {
            partitions[toPartition(hashes[index])].addEntry(hashes[index], records[index]);
        }
        nextPreallocationIndex = (nextPreallocationIndex + 1) % partitions.length;
        partitions[nextPreallocationIndex].preallocateRows();
    }

    /** Adds the record numbers of {@code hash} to {@code target}, in no particular order. */
    void findRecords(long hash, IntArrayList target) {
        partitions[toPartition(hash)].findRecords(hash, target);
    }

    /** Each of these steps must run once, after the last {@link Appender} and before any other use. */
    int getSortStepCount() {
        return partitions.length * Math.ceilDiv(partitions[0].getShardCount(), SHARDS_PER_SORT_STEP);
    }

    /** Consecutive steps have different partitions, so they can run at once. */
    void runSortStep(int step) {
        KeyIndex partition = partitions[step % partitions.length];
        int firstShard = step / partitions.length * SHARDS_PER_SORT_STEP;
        int endShard = Math.min(partition.getShardCount(), firstShard + SHARDS_PER_SORT_STEP);
        synchronized (partition) {
            for (int shard = firstShard; shard < endShard; shard++) {
                partition.sortShard(shard);
            }
        }
    }

    private int toPartition(long hash) {
        return (int) (hash >>> (HASH_BITS - PARTITION_BITS)) & (partitions.length - 1);
    }

    /** One worker's buffer of loaded keys. */
    final class Appender {
        private final long[][] hashes = new long[partitions.length][KEYS_PER_APPEND];
        private final int[][] records = new int[partitions.length][KEYS_PER_APPEND];
        private final int[] counts = new int[partitions.length];

        void appendKey(long hash, int record) {
            int index = toPartition(hash);
            hashes[index][counts[index]] = hash;
            records[index][counts[index]] = record;
            if (++counts[index] == KEYS_PER_APPEND) {
                flushPartition(index);
            }
        }

        void flushKeys() {
            for (int index = 0; index < partitions.length; index++) {
                flushPartition(index);
            }
        }

        private void flushPartition(int index) {
            KeyIndex partition = partitions[index];
            synchronized (partition) {
                partition.appendEntries(hashes[index], records[index], counts[index]);
            }
            counts[index] = 0;
        }
    }
}
