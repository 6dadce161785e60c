package io.holdfast.engine;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.snapshot.ImageFile;
import io.holdfast.engine.snapshot.SnapshotFiles;
import io.holdfast.engine.snapshot.SnapshotReader;
import io.holdfast.engine.snapshot.StateLayout;
import io.holdfast.engine.store.StagedSegmentVerifier;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.UnsupportedVersionException;
import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Turns a snapshot's files into a state, and checks those of a peer. It blocks, so it runs on the snapshot worker. */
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

    /** Changes no file unless the snapshot is intact. Without a snapshot, the files may be last copies, so they stay. */
    Result loadState(List<FileExtent> snapshot) {
        StateMemory memory = new StateMemory(allocator);
        Result result;
        try {
            result = snapshot.isEmpty()
                    ? new Result(SnapshotCheck.INTACT, stateFactory.apply(memory))
                    : readSnapshot(snapshot, memory);
        } catch (IOException | UnsupportedVersionException e) {
            result = new Result(describeFailure(e), null);
        }
        if (result.state == null) {
            memory.free();
        }
        return result;
    }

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

    private Result readSnapshot(List<FileExtent> snapshot, StateMemory memory) throws IOException {
        FileExtent image = snapshot.getFirst();
        Map<String, Integer> layouts = new SnapshotReader(disk, allocator, config.snapshot(), memory).readImage(image);
        int clusterVersion = new ActiveVersion(memory).getVersion();
        if (clusterVersion > config.maxClusterVersion()) {
            throw new UnsupportedVersionException(
                    "the cluster state in " + image.path(),
                    clusterVersion,
                    ClusterVersion.V1,
                    config.maxClusterVersion());
        }
        Optional<String> mismatch = StateLayout.findMismatch(layouts, clusterVersion, regionNames);
        if (mismatch.isPresent()) {
            return new Result(
                    new SnapshotCheck.UnknownVersion("the file " + image.path() + " " + mismatch.get()), null);
        }
        EngineState state = stateFactory.apply(memory);
        state.store.recoverFiles(snapshot.subList(1, snapshot.size()));
        SnapshotFiles.deleteOtherFiles(disk, snapshot);
        return new Result(SnapshotCheck.INTACT, state);
    }

    private static SnapshotCheck describeFailure(Exception failure) {
        String description = String.valueOf(failure.getMessage());
        return failure instanceof UnsupportedVersionException
                ? new SnapshotCheck.UnknownVersion(description)
                : new SnapshotCheck.Damaged(description);
    }
}
