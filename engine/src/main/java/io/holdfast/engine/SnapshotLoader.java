package io.holdfast.engine;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.ImageFile;
import io.holdfast.engine.snapshot.SnapshotFiles;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.engine.store.RedundantSegments;
import io.holdfast.engine.store.StagedSegmentVerifier;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Turns a snapshot's files into a state, and checks those of a peer.  */
final class SnapshotLoader {
    /** {@code state} is present if the snapshot is intact. */
    record Result(SnapshotCheck check, @Nullable EngineState state) {}

    private final Disk disk;
    private final EngineConfig config;
    private final ChunkAllocator allocator;
    private final Function<StateMemory, EngineState> stateFactory;
    private final List<String> regionNames;

    /** {@code regionNames} are those that a new state has. */
    SnapshotLoader(
            Disk disk,
            EngineConfig config,
            ChunkAllocator allocator,
            Function<StateMemory, EngineState> stateFactory,
            List<String> regionNames) {
        this.disk = disk;
        this.config = config;
        this.allocator = allocator;
        this.stateFactory = stateFactory;
        this.regionNames = regionNames;
    }

    /** Changes no file unless the snapshot is intact. Without a snapshot, the files that may be last copies stay. */
    void startLoad(List<FileExtent> snapshot, Worker mainWorker, List<Worker> partWorkers, Consumer<Result> onLoaded) {
        StateMemory memory = new StateMemory(allocator);
        if (snapshot.isEmpty()) {
            Supplier<Result> createEmptyState = () -> {
                RedundantSegments.deleteFiles(disk, config.store(), snapshot);
                return new Result(SnapshotCheck.INTACT, stateFactory.apply(memory));
            };
            mainWorker.submit(new ResultTask<>(createEmptyState, onLoaded));
        } else {
            new Load(snapshot, memory).startSteps(mainWorker, partWorkers, onLoaded);
        }
    }

    /** Blocks. */
    SnapshotCheck verifyStagedFiles(List<FileExtent> snapshot, List<String> stagedPaths) {
        StagedSegmentVerifier verifier = new StagedSegmentVerifier(disk, config.store());
        try {
            for (int index = 0; index < snapshot.size(); index++) {
                if (index == 0) {
                    new ImageFile(disk, config.snapshot()).repairImage(snapshot.get(index), stagedPaths.get(index));
                } else if (!stagedPaths.get(index).equals(snapshot.get(index).path())) {
                    verifier.verifySegment(snapshot.get(index), stagedPaths.get(index));
                }
            }
            return SnapshotCheck.INTACT;
        } catch (IOException | UnsupportedVersionException e) {
            return describeFailure(e);
        }
    }

    private Result createState(List<FileExtent> snapshot, StateMemory memory, Map<String, Integer> layouts)
            throws IOException {
        FileExtent image = snapshot.getFirst();

        int clusterVersion = new ActiveVersion(memory).getVersion();
        if (clusterVersion > config.maxClusterVersion()) {
            throw new UnsupportedVersionException(
                    "the cluster state in " + image.path(),
                    clusterVersion,
                    ClusterVersion.V1,
                    config.maxClusterVersion());
        }
        Optional<String> mismatch = config.snapshot().layout().findMismatch(layouts, clusterVersion, regionNames);
        if (mismatch.isPresent()) {
            return new Result(
                    new SnapshotCheck.UnknownVersion("the file " + image.path() + " " + mismatch.get()), null);
        }
        EngineState state = stateFactory.apply(memory);
        state.store.recoverFiles(snapshot.subList(1, snapshot.size()));
        SnapshotFiles.deleteOtherFiles(disk, snapshot);
        RedundantSegments.deleteFiles(disk, config.store(), snapshot);
        return new Result(SnapshotCheck.INTACT, state);
    }

    private static SnapshotCheck describeFailure(Exception failure) {
        String description = String.valueOf(failure.getMessage());
        return failure instanceof UnsupportedVersionException
                ? new SnapshotCheck.UnknownVersion(description)
                : new SnapshotCheck.Damaged(description);
    }

    private interface Step {
        void runStep() throws IOException;
    }

    /** One load: the image's region names, then its parts in parallel, then the owners of the state. */
    private final class Load {
        private final List<FileExtent> snapshot;
        private final StateMemory memory;
        private final SnapshotReader reader;
        private Map<String, Integer> layouts = Map.of();
        private int finishedPartCount;

        /** Set by the last step, or by one that fails. */
        private volatile @Nullable Result result;

        Load(List<FileExtent> snapshot, StateMemory memory) {
            this.snapshot = snapshot;
            this.memory = memory;
            this.reader = new SnapshotReader(disk, config.snapshot(), memory, snapshot.getFirst());
        }

        void startSteps(Worker mainWorker, List<Worker> partWorkers, Consumer<Result> onLoaded) {
            Runnable onPartLoaded = () -> {
                if (++finishedPartCount == partWorkers.size()) {
                    mainWorker.submit(new ResultTask<>(this::finishLoad, onLoaded));
                }
            };
            IntConsumer startPart = index ->
                    submitStep(partWorkers.get(index), () -> reader.readPart(index, partWorkers.size()), onPartLoaded);
            Step readRegionNames = () -> layouts = reader.readRegionNames();
            submitStep(
                    mainWorker,
                    readRegionNames,
                    () -> IntStream.range(0, partWorkers.size()).forEach(startPart));
        }

        private Result finishLoad() {
            runUnlessFailed(() -> result = createState(snapshot, memory, layouts));
            Result finalResult = Objects.requireNonNull(result);
            if (finalResult.state == null) {
                memory.free();
            }
            return finalResult;
        }

        private void submitStep(Worker worker, Step step, Runnable onComplete) {
            worker.submit(new CallbackTask(() -> runUnlessFailed(step), onComplete));
        }

        private void runUnlessFailed(Step step) {
            try {
                if (result == null) {
                    step.runStep();
                }
            } catch (IOException | UnsupportedVersionException e) {
                result = new Result(describeFailure(e), null);
            }
        }
    }
}
