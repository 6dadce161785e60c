package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.FileExtent;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The files that the attempts to download a snapshot have completed so far. A later snapshot shares most of them. */
final class DownloadProgress {
    private final Map<FileExtent, String> stagedPaths = new HashMap<>();

    /** The staged or held files that the current source has sent, or whose end has matched its own. */
    private final Set<FileExtent> confirmedFiles = new HashSet<>();

    private Set<FileExtent> previousExtents = Set.of();
    private long term;
    private int source;

    /** Forgets the files that {@code snapshot} lacks. Another source or term may belong to another history. */
    void startAttempt(Snapshot snapshot, int newSource) {
        if (snapshot.term() != term || newSource != source) {
            confirmedFiles.clear();
        }
        term = snapshot.term();
        source = newSource;
        Set<FileExtent> extents = Set.copyOf(snapshot.extents());
        stagedPaths.keySet().retainAll(extents);
        confirmedFiles.retainAll(extents);
    }

    /** Returns the indexes of the extents, first those that have outlasted a snapshot and so are likely to outlast this one. */
    List<Integer> orderExtents(Snapshot snapshot) {
        Set<FileExtent> stableExtents = previousExtents;
        previousExtents = Set.copyOf(snapshot.extents());
        return IntStream.range(0, snapshot.extents().size())
                .boxed()
                .sorted(Comparator.comparing(
                        index -> !stableExtents.contains(snapshot.extents().get(index))))
                .toList();
    }

    @Nullable
    String findStagedPath(FileExtent extent) {
        return stagedPaths.get(extent);
    }

    Set<String> listStagedPaths() {
        return Set.copyOf(stagedPaths.values());
    }

    boolean hasStagedFiles() {
        return !stagedPaths.isEmpty();
    }

    boolean isConfirmed(FileExtent extent) {
        return confirmedFiles.contains(extent);
    }

    void onStaged(FileExtent extent, String path) {
        stagedPaths.put(extent, path);
        confirmedFiles.add(extent);
    }

    void onConfirmed(FileExtent extent) {
        confirmedFiles.add(extent);
    }

    void onMismatch(FileExtent extent) {
        stagedPaths.remove(extent);
    }

    /** The staged files move into the state, where they stay confirmed. */
    void onInstalled() {
        stagedPaths.clear();
    }

    void clearFiles() {
        stagedPaths.clear();
        confirmedFiles.clear();
        previousExtents = Set.of();
    }
}
