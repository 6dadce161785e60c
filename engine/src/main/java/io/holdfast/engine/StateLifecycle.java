package io.holdfast.engine;

import io.holdfast.engine.matching.history.HistoryStore;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.RetainedReportScan;
import io.holdfast.engine.snapshot.BlockPool;
import io.holdfast.engine.snapshot.SnapshotFiles;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.engine.snapshot.SnapshotWriter;
import io.holdfast.engine.snapshot.SpareImage;
import io.holdfast.engine.store.DownloadPlanner;
import io.holdfast.engine.store.MessageBatch;
import io.holdfast.engine.store.RecordSource;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.RetainedRecords;
import io.holdfast.engine.store.SegmentCompactor;
import io.holdfast.engine.store.SegmentCompressor;
import io.holdfast.engine.store.StoreRepairer;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.Agent;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.ScrubCounters;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current {@link EngineState}, and snapshots, discards and restores it. */
final class StateLifecycle implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(StateLifecycle.class);
    /** A session's reports lie far apart, so reading them takes one disk access each. See journal/decisions/report-store.md. */
    private static final int READ_WORKER_COUNT = 4;

    /** One compresses less than the image's write rate allows. */
    private static final int COMPRESSION_WORKER_COUNT = 2;

    /** One encodes about 30 MB of an archive in a second. */
    private static final int ARCHIVE_WORKER_COUNT = 2;

    private final Environment environment;
    private final Disk disk;
    private final DownloadPlanner downloadPlanner;
    private final EngineConfig config;
    private final EngineListener listener;
    private final ChunkAllocator allocator;
    private final List<Worker> stageWorkers;
    private final Worker writeWorker;
    private final List<Worker> readWorkers;
    private final IntFunction<Worker> historyWorkers;
    private final List<Worker> archiveWorkers;
    private final Worker segmentWorker;

    /** Those that open the store's files by path. The last is the snapshot worker. */
    private final List<Worker> storeWorkers;

    private final Worker snapshotWorker;
    private final List<Worker> compressionWorkers;
    private final StorageCounters counters = new StorageCounters(new ScrubCounters(), new ScrubCounters());
    private final RecordSource recordSource;
    private final StoreRepairer repairer;
    private final StorageScrubber scrubber;
    private final SegmentCompressor segmentCompressor;
    private final SnapshotLoader loader;
    private EngineState state;
    private Pipeline pipeline;
    private EntryApplier applier;
    private BlockPool blockPool;
    private @Nullable SnapshotWriter snapshotWriter;
    private @Nullable SegmentCompactor compactor;
    /** The newest durable snapshot of the current state's history, or empty. */
    private List<FileExtent> lastSnapshot = List.of();

    private long lastSnapshotIndex;

    StateLifecycle(
            Environment environment,
            EngineConfig config,
            EngineListener listener,
            ChunkAllocator allocator,
            Function<String, Worker> workerFactory) {
        this.environment = environment;
        this.disk = environment.getDisk();
        this.config = config;
        this.downloadPlanner = new DownloadPlanner(disk, config.store());
        this.listener = listener;
        this.allocator = allocator;
        this.blockPool = new BlockPool(allocator, config.snapshot());
        this.stageWorkers = IntStream.range(1, config.pipeline().threadCount())
                .mapToObj(index -> workerFactory.apply("engine-stage-" + index))
                .toList();
        this.writeWorker = workerFactory.apply("report-writer");
        this.readWorkers = IntStream.range(0, READ_WORKER_COUNT)
                .mapToObj(index -> workerFactory.apply("report-reader-" + index))
                .toList();
        Map<Integer, Worker> startedWorkers = new HashMap<>();
        this.historyWorkers =
                index -> startedWorkers.computeIfAbsent(index, _ -> workerFactory.apply("history-reader-" + index));
        this.snapshotWorker = workerFactory.apply("snapshot");
        this.compressionWorkers = IntStream.range(0, COMPRESSION_WORKER_COUNT)
                .mapToObj(index -> workerFactory.apply("snapshot-compressor-" + index))
                .toList();
        submitTask(snapshotWorker, SnapshotReader::loadCompressionLibrary, () -> {});
        Worker repairWorker = workerFactory.apply("report-repair");
        this.archiveWorkers = IntStream.range(0, ARCHIVE_WORKER_COUNT)
                .mapToObj(index -> workerFactory.apply("archive-encoder-" + index))
                .toList();
        this.segmentWorker = workerFactory.apply("report-compressor");
        this.storeWorkers = Stream.of(readWorkers, archiveWorkers, List.of(repairWorker, snapshotWorker))
                .flatMap(List::stream)
                .toList();
        this.segmentCompressor = new SegmentCompressor(
                environment,
                config.store(),
                segmentWorker,
                snapshotWorker,
                action -> submitAfterTasks(storeWorkers, () -> {}, action),
                this::requestSnapshotUnlessRunning);
        this.recordSource = new RecordSource(disk, config.store(), repairWorker);
        this.repairer =
                new StoreRepairer(environment, config.store(), recordSource, snapshotWorker, counters.reports());
        this.scrubber = new StorageScrubber(environment, config, snapshotWorker, counters, listener::onSnapshotDamaged);
        setState(createState(new StateMemory(allocator)));
        this.loader = new SnapshotLoader(disk, config, allocator, this::createState, state.memory.getRegionNames());
    }

    StorageCounters getCounters() {
        return counters;
    }

    RecordSource getRecordSource() {
        return recordSource;
    }

    StoreRepairer getRepairer() {
        return repairer;
    }

    /** The scrub pauses for a snapshot, which uses the same worker and the same disk. */
    int scrubAndRepair(long nowNs) {
        if (snapshotWriter == null) {
            scrubber.doWork(state, nowNs);
        }
        return repairer.doWork(nowNs) + segmentCompressor.doWork(nowNs);
    }

    void setDiskBudget(long budgetBytes) {
        segmentCompressor.setDiskBudget(budgetBytes);
    }

    void setSpareDiskSpace(long spareBytes) {
        segmentCompressor.setSpareDiskSpace(spareBytes);
    }

    EngineState getState() {
        return state;
    }

    List<Worker> getReadWorkers() {
        return readWorkers;
    }

    List<Worker> getArchiveWorkers() {
        return archiveWorkers;
    }

    Pipeline getPipeline() {
        return pipeline;
    }

    EntryApplier getApplier() {
        return applier;
    }

    @Override
    public int doWork(long nowNs) {
        if (snapshotWriter == null) {
            blockPool.trimPool(nowNs);
        }
        allocator.doWork();
        pipeline.doWork();
        state.store.doWork(pipeline.hasBacklog());
        state.storedHistory.retryFailedReads(nowNs);
        return applier.continueListing()
                + state.matching.getHistory().continueLoading()
                + (compactor == null ? 0 : compactor.doWork())
                + (snapshotWriter == null ? 0 : snapshotWriter.doWork(nowNs));
    }

    void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        if (snapshotWriter != null) {
            throw new IllegalStateException("a snapshot is already running: index=" + index);
        }
        List<FileExtent> existing = lastSnapshot;
        if (!existing.isEmpty() && index == lastSnapshotIndex && !scrubber.isImageDamaged()) {
            // Writing the image again would change a file that the log may be sending to a peer.
            submitTask(snapshotWorker, () -> {}, () -> onDurable.accept(existing));
            return;
        }
        pipeline.prepareCapture();
        ReportStore store = state.store;
        List<FileExtent> extents = new ArrayList<>(store.getExtents());
        long usedStateBytes = state.memory.getUsedImageBytes();
        store.pinFiles(extents);
        SegmentCompactor newCompactor =
                new SegmentCompactor(disk, snapshotWorker, config.store(), store, createScanFactory(state), index);
        Runnable finishSnapshot = () -> {
            state.lastImageSize = new ImageSize(extents.getFirst().length(), usedStateBytes);
            snapshotWriter = null;
            compactor = null;
            lastSnapshot = store.applyReplacements(extents);
            lastSnapshotIndex = index;
            scrubber.setImage(lastSnapshot.getFirst());
            onDurable.accept(lastSnapshot);
            if (newCompactor.needsNextSnapshot()) {
                listener.onReportsFreed();
            }
        };
        compactor = newCompactor;
        Consumer<FileExtent> onImageDurable = image -> {
            extents.addFirst(image);
            store.startSync(() -> {
                newCompactor.startCompaction(finishSnapshot);
                environment.requestWakeUp(environment.getClock().getNanoTime());
            });
        };
        Consumer<String> onImageDamaged = damage -> {
            LOG.warn("The new snapshot is not used, because {}", damage);
            snapshotWriter = null;
            compactor = null;
            if (index != lastSnapshotIndex) {
                submitTask(snapshotWorker, () -> disk.deleteFile(SnapshotFiles.getPath(index)), () -> {});
            }
            onDurable.accept(List.of());
        };
        snapshotWriter = new SnapshotWriter(
                environment,
                new SnapshotWriter.Workers(snapshotWorker, compressionWorkers),
                allocator,
                blockPool,
                config.snapshot(),
                state.memory,
                index,
                onImageDurable,
                onImageDamaged);
    }

    /** Deletes after the running reads, so that they still find their segments. */
    void retainSnapshot(List<FileExtent> snapshot) {
        List<FileExtent> extents = List.copyOf(snapshot);
        ReportStore store = state.store;
        submitAfterTasks(
                storeWorkers,
                () -> SnapshotFiles.deleteOlderFiles(disk, config.snapshot(), extents),
                () -> store.onSnapshotRetained(extents));
    }

    /** Switches to an empty state at once, and frees the old one after each worker has finished with it. */
    void discardState(Runnable onDiscarded) {
        EngineState oldState = state;
        SnapshotWriter oldWriter = snapshotWriter;
        BlockPool oldPool = blockPool;
        blockPool = new BlockPool(allocator, config.snapshot());
        pipeline.stopHelpers();
        oldState.store.stopWriting();
        oldState.storedHistory.cancelReads();
        if (oldWriter != null) {
            oldWriter.abort();
        }
        if (compactor != null) {
            compactor.abort();
        }
        compactor = null;
        snapshotWriter = null;
        lastSnapshot = List.of();
        scrubber.abortPass();
        // A load replaces this state, so it takes no huge page for each region.
        setState(createState(StateMemory.onHeap(allocator.getChunkSize())));
        Runnable releaseOldState = () -> {
            if (oldWriter != null) {
                oldWriter.closeFile();
            }
            freeState(oldState);
        };
        Runnable drainSnapshotWorker = () -> submitTask(snapshotWorker, releaseOldState, () -> {
            oldPool.freeChunks();
            onDiscarded.run();
        });
        Runnable drainCompressors = () -> submitAfterTasks(compressionWorkers, () -> {}, drainSnapshotWorker);
        Runnable drainReadWorkers = () -> submitAfterTasks(readWorkers, () -> {}, drainCompressors);
        submitTask(writeWorker, oldState.store::closeFile, () -> submitTask(segmentWorker, () -> {}, drainReadWorkers));
    }

    /** The caller starts no other discard or load before {@code onLoaded}. */
    void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded) {
        List<FileExtent> extents = List.copyOf(snapshot);
        List<Worker> partWorkers =
                Stream.concat(readWorkers.stream(), compressionWorkers.stream()).toList();
        discardState(() -> loader.startLoad(extents, snapshotWorker, partWorkers, result -> {
            EngineState restored = result.state();
            if (restored != null) {
                freeState(state);
                setState(restored);
                lastSnapshot = extents;
                lastSnapshotIndex = restored.venue.getAppliedIndex();
                restored.lastImageSize = extents.isEmpty()
                        ? null
                        : new ImageSize(extents.getFirst().length(), restored.memory.getUsedImageBytes());
                scrubber.setImage(extents.isEmpty() ? null : extents.getFirst());
            }
            onLoaded.accept(result.check());
        }));
    }

    void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        submitTask(snapshotWorker, () -> SpareImage.deleteFile(disk, snapshot), () -> {});
        state.store.pinFiles(snapshot);
        Set<FileExtent> scrubbedFiles = Set.copyOf(state.store.getWrittenExtents());
        computeInBackground(() -> downloadPlanner.planDownload(snapshot, scrubbedFiles), onPrepared);
    }

    void verifySnapshot(List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified) {
        computeInBackground(() -> loader.verifyStagedFiles(snapshot, stagedPaths), onVerified);
    }

    /** Frees the state. No task may be running, and nothing may be called afterwards. */
    void free() {
        blockPool.freeChunks();
        freeState(state);
    }

    private <T> void computeInBackground(Supplier<T> work, Consumer<T> onComplete) {
        snapshotWorker.submit(new ResultTask<>(work, onComplete));
    }

    static RetainedRecords.Factory createScanFactory(EngineState state) {
        return range -> new RetainedReportScan(state.directory, state.streams, state.runs, state.store, range);
    }

    private EngineState createState(StateMemory memory) {
        ReportStore store = new ReportStore(memory, allocator, disk, writeWorker, config.store());
        store.setClusterVersion(new ActiveVersion(memory)::getVersion);
        StoredHistory history = new StoredHistory(
                store,
                historyWorkers,
                () -> new MessageBatch(disk, config.store().segmentSize(), HistoryStore.MAX_RECORDS_PER_READ),
                listener::onHistoryRead);
        return new EngineState(memory, store, history, listener, config);
    }

    private void setState(EngineState newState) {
        state = newState;
        repairer.setStore(newState.store, createScanFactory(newState));
        segmentCompressor.setStore(newState.store);
        pipeline = new Pipeline(newState, listener, config.pipeline(), stageWorkers);
        applier = new EntryApplier(
                newState,
                pipeline,
                new StepBudget(newState.venue, config.operationsPerStep(), this::isBackPressured),
                listener,
                config);
    }

    private void requestSnapshotUnlessRunning() {
        if (snapshotWriter == null) {
            listener.onReportsFreed();
        }
    }

    private boolean isBackPressured() {
        return state.store.isBackPressured()
                || segmentCompressor.isBackPressured()
                || (snapshotWriter != null && snapshotWriter.isBackPressured());
    }

    /** Passes through {@code workers} in turn, and runs {@code work} on the last. */
    private static void submitAfterTasks(List<Worker> workers, Runnable work, Runnable onComplete) {
        if (workers.size() == 1) {
            submitTask(workers.getFirst(), work, onComplete);
        } else {
            submitTask(
                    workers.getFirst(),
                    () -> {},
                    () -> submitAfterTasks(workers.subList(1, workers.size()), work, onComplete));
        }
    }

    private static void freeState(EngineState oldState) {
        oldState.store.free();
        oldState.memory.free();
    }

    private static void submitTask(Worker worker, Runnable work, Runnable onComplete) {
        worker.submit(new CallbackTask(work, onComplete));
    }
}
