package io.holdfast.engine;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.session.RetainedReportScan;
import io.holdfast.engine.snapshot.SnapshotFiles;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.engine.snapshot.SnapshotWriter;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.SegmentCompactor;
import io.holdfast.engine.store.SegmentVerifier;
import io.holdfast.platform.Agent;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Holds the current {@link EngineState}, and snapshots, discards and restores it. */
final class StateLifecycle implements Agent {
    private static final Logger LOG = LoggerFactory.getLogger(StateLifecycle.class);
    /** A session's reports lie far apart, so reading them takes one disk access each. See journal/report-store.md. */
    private static final int READ_WORKER_COUNT = 4;

    private final Environment environment;
    private final Disk disk;
    private final EngineConfig config;
    private final EngineListener listener;
    private final ChunkAllocator allocator;
    private final Worker writeWorker;
    private final List<Worker> readWorkers;
    private final Worker snapshotWorker;
    private EngineState state;
    private EntryApplier applier;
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
        this.listener = listener;
        this.allocator = allocator;
        this.writeWorker = workerFactory.apply("report-writer");
        this.readWorkers = IntStream.range(0, READ_WORKER_COUNT)
                .mapToObj(index -> workerFactory.apply("report-reader-" + index))
                .toList();
        this.snapshotWorker = workerFactory.apply("snapshot");
        setState(createState(new StateMemory(allocator)));
    }

    EngineState getState() {
        return state;
    }

    List<Worker> getReadWorkers() {
        return readWorkers;
    }

    EntryApplier getApplier() {
        return applier;
    }

    @Override
    public int doWork(long nowNs) {
        allocator.doWork();
        state.store.doWork();
        return (compactor == null ? 0 : compactor.doWork())
                + (snapshotWriter == null ? 0 : snapshotWriter.doWork(nowNs));
    }

    void startSnapshot(long index, Consumer<List<FileExtent>> onDurable) {
        if (snapshotWriter != null) {
            throw new IllegalStateException("a snapshot is already running: index=" + index);
        }
        List<FileExtent> existing = lastSnapshot;
        if (!existing.isEmpty() && index == lastSnapshotIndex) {
            // Writing the image again would change a file that the log may be sending to a peer.
            submitTask(snapshotWorker, () -> {}, () -> onDurable.accept(existing));
            return;
        }
        ReportStore store = state.store;
        List<FileExtent> extents = new ArrayList<>(store.getExtents());
        Runnable finishSnapshot = () -> {
            snapshotWriter = null;
            compactor = null;
            lastSnapshot = store.applyCompaction(extents);
            lastSnapshotIndex = index;
            onDurable.accept(lastSnapshot);
        };
        SegmentCompactor newCompactor = new SegmentCompactor(
                disk,
                snapshotWorker,
                config.store(),
                store,
                new RetainedReportScan(state.directory, state.streams, store.getSegments()),
                index,
                listener::onStorageCorrupt);
        compactor = newCompactor;
        snapshotWriter = new SnapshotWriter(
                environment, snapshotWorker, allocator, config.snapshot(), state.memory, index, image -> {
                    extents.addFirst(image);
                    store.startSync(() -> {
                        newCompactor.startCompaction(finishSnapshot);
                        environment.requestWakeUp(environment.getClock().getNanoTime());
                    });
                });
    }

    /** Deletes after the running reads, so that they still find their segments. */
    void retainSnapshot(List<FileExtent> snapshot) {
        List<FileExtent> extents = List.copyOf(snapshot);
        submitAfterReads(0, () -> SnapshotFiles.deleteOlderFiles(disk, extents), () -> {});
    }

    /** Switches to an empty state at once, and frees the old one after each worker has finished with it. */
    void discardState(Runnable onDiscarded) {
        EngineState oldState = state;
        SnapshotWriter oldWriter = snapshotWriter;
        oldState.store.stopWriting();
        if (oldWriter != null) {
            oldWriter.abort();
        }
        if (compactor != null) {
            compactor.abort();
        }
        compactor = null;
        snapshotWriter = null;
        lastSnapshot = List.of();
        setState(createState(new StateMemory(allocator)));
        Runnable releaseOldState = () -> {
            if (oldWriter != null) {
                oldWriter.closeFile();
                oldWriter.free();
            }
            freeState(oldState);
        };
        Runnable drainSnapshotWorker = () -> submitTask(snapshotWorker, releaseOldState, onDiscarded);
        Runnable drainReadWorkers = () -> submitAfterReads(0, () -> {}, drainSnapshotWorker);
        submitTask(writeWorker, oldState.store::closeFile, drainReadWorkers);
    }

    /** The caller starts no other discard or restore before {@code onRestored}. */
    void restoreSnapshot(List<FileExtent> snapshot, boolean verifiesRecords, Consumer<Boolean> onRestored) {
        List<FileExtent> extents = List.copyOf(snapshot);
        AtomicReference<@Nullable EngineState> result = new AtomicReference<>();
        discardState(() -> submitTask(snapshotWorker, () -> result.set(loadState(extents, verifiesRecords)), () -> {
            EngineState restored = result.get();
            if (restored != null) {
                freeState(state);
                setState(restored);
                lastSnapshot = extents;
                lastSnapshotIndex = restored.venue.getAppliedIndex();
            }
            onRestored.accept(restored != null);
        }));
    }

    /** Frees the state. No task may be running, and nothing may be called afterwards. */
    void free() {
        freeState(state);
    }

    /** Runs on the snapshot worker. Returns null if a file is corrupt or missing. */
    private @Nullable EngineState loadState(List<FileExtent> snapshot, boolean verifiesRecords) {
        StateMemory memory = new StateMemory(allocator);
        try {
            if (!snapshot.isEmpty()) {
                new SnapshotReader(allocator, config.snapshot(), memory).readImage(disk, snapshot.getFirst());
            }
            EngineState loaded = createState(memory);
            List<FileExtent> segments = snapshot.stream().skip(1).toList();
            loaded.store.recoverFiles(segments);
            if (verifiesRecords) {
                SegmentVerifier verifier = new SegmentVerifier(disk, config.store());
                for (FileExtent segment : segments) {
                    verifier.verifySegment(segment);
                }
            }
            SnapshotFiles.deleteOtherFiles(disk, snapshot);
            return loaded;
        } catch (IOException e) {
            LOG.warn("Snapshot cannot be restored: {}", e.getMessage());
            memory.free();
            return null;
        }
    }

    private EngineState createState(StateMemory memory) {
        return new EngineState(memory, new ReportStore(memory, allocator, disk, writeWorker, config.store()), listener);
    }

    private void setState(EngineState newState) {
        state = newState;
        applier = new EntryApplier(
                newState,
                new StepBudget(newState.venue, config.operationsPerStep(), this::isBackPressured),
                listener,
                config.maxClusterVersion());
    }

    private boolean isBackPressured() {
        return state.store.isBackPressured() || (snapshotWriter != null && snapshotWriter.isBackPressured());
    }

    /** Passes through the read workers from {@code workerIndex} on, and runs {@code work} on the last. */
    private void submitAfterReads(int workerIndex, Runnable work, Runnable onComplete) {
        Worker worker = readWorkers.get(workerIndex);
        if (workerIndex == READ_WORKER_COUNT - 1) {
            submitTask(worker, work, onComplete);
        } else {
            submitTask(worker, () -> {}, () -> submitAfterReads(workerIndex + 1, work, onComplete));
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
