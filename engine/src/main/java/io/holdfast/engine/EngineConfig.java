package io.holdfast.engine;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.HugePageAllocator;
import io.holdfast.engine.memory.SmallPageAllocator;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.snapshot.SnapshotConfig;
import io.holdfast.engine.store.StoreConfig;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.ClusterVersion;
import java.util.function.Function;

/**
 * Sizes of an engine. Only the store's segment size, the snapshot's block size and the history's rules must be equal on all replicas.
 *
 * @param operationsPerStep the requests plus reports after which {@code applyEntry} yields
 * @param maxMessagesPerRead how many reports one read of the store or one page holds at most
 * @param runsWarmUp whether the constructor runs {@link EngineWarmUp}, which only an engine in real time needs
 * @param maxClusterVersion the highest version that a log entry or a snapshot may activate
 */
public record EngineConfig(
        Function<Environment, ChunkAllocator> allocatorFactory,
        StoreConfig store,
        SnapshotConfig snapshot,
        int operationsPerStep,
        int maxMessagesPerRead,
        boolean runsWarmUp,
        int maxClusterVersion,
        PipelineConfig pipeline,
        HistoryConfig history) {
    private static final int KIB = 1024;
    private static final int MIB = 1024 * KIB;
    private static final int READY_CHUNK_COUNT = 32;

    /** Has the latest cluster version and the simulation's pipeline. */
    public EngineConfig(
            Function<Environment, ChunkAllocator> allocatorFactory,
            StoreConfig store,
            SnapshotConfig snapshot,
            int operationsPerStep,
            int maxMessagesPerRead,
            boolean runsWarmUp) {
        this(
                allocatorFactory,
                store,
                snapshot,
                operationsPerStep,
                maxMessagesPerRead,
                runsWarmUp,
                ClusterVersion.LATEST,
                PipelineConfig.SIMULATION,
                HistoryConfig.PRODUCTION);
    }

    public EngineConfig withMaxClusterVersion(int version) {
        return new EngineConfig(
                allocatorFactory,
                store,
                snapshot,
                operationsPerStep,
                maxMessagesPerRead,
                runsWarmUp,
                version,
                pipeline,
                history);
    }

    public EngineConfig withPipeline(PipelineConfig newPipeline) {
        return new EngineConfig(
                allocatorFactory,
                store,
                snapshot,
                operationsPerStep,
                maxMessagesPerRead,
                runsWarmUp,
                maxClusterVersion,
                newPipeline,
                history);
    }

    public EngineConfig withHistory(HistoryConfig newHistory) {
        return new EngineConfig(
                allocatorFactory,
                store,
                snapshot,
                operationsPerStep,
                maxMessagesPerRead,
                runsWarmUp,
                maxClusterVersion,
                pipeline,
                newHistory);
    }

    /** For a caller that runs {@link EngineWarmUp#runWarmUp} instead. */
    public EngineConfig withoutWarmUp() {
        return new EngineConfig(
                allocatorFactory,
                store,
                snapshot,
                operationsPerStep,
                maxMessagesPerRead,
                /* runsWarmUp= */ false,
                maxClusterVersion,
                pipeline,
                history);
    }

    public EngineConfig withThreadCount(int threadCount) {
        return withPipeline(pipeline.withThreadCount(threadCount));
    }

    public static EngineConfig forProduction() {
        return new EngineConfig(
                        environment -> new HugePageAllocator(environment.createWorker("memory"), READY_CHUNK_COUNT),
                        new StoreConfig(64 * MIB, 512 * MIB, 64 * MIB, 128 * KIB),
                        new SnapshotConfig(128 * KIB, 180 * MIB, 512 * MIB),
                        600,
                        180,
                        /* runsWarmUp= */ true)
                .withPipeline(PipelineConfig.SINGLE_THREAD);
    }

    /** Returns little memory, on which orders take the same branches as in production. */
    public static EngineConfig forWarmUp() {
        EngineConfig production = forProduction();
        return new EngineConfig(
                        _ -> new SmallPageAllocator(),
                        new StoreConfig(MIB, 256 * KIB, MIB, SmallPageAllocator.CHUNK_SIZE),
                        new SnapshotConfig(SmallPageAllocator.CHUNK_SIZE, 180 * MIB, MIB),
                        production.operationsPerStep,
                        production.maxMessagesPerRead,
                        /* runsWarmUp= */ false)
                .withPipeline(production.pipeline)
                .withHistory(HistoryConfig.WARM_UP);
    }

    /** Returns heap memory and sizes so small that a short run reaches the disk and every limit. */
    public static EngineConfig forSimulation() {
        return new EngineConfig(
                _ -> ChunkAllocator.onHeap(DiskFile.BLOCK_SIZE),
                new StoreConfig(16 * KIB, 8 * KIB, 32 * KIB, DiskFile.BLOCK_SIZE),
                new SnapshotConfig(DiskFile.BLOCK_SIZE, 16 * MIB, 64 * KIB),
                32,
                8,
                /* runsWarmUp= */ false);
    }
}
