package io.holdfast.engine.store;

import io.holdfast.platform.FileExtent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The compressed and compacted files that replace segments. It is local to one replica. */
final class ReplacementFiles {
    private final int segmentSize;
    private final Map<Long, FileExtent> replacements = new HashMap<>();

    /** The compressed segments whose uncompressed file stays, because a snapshot may list it. */
    private final NavigableSet<Long> duplicatedIndexes = new TreeSet<>();

    /** The purged bytes that each compressed file lacks. */
    private final Map<Long, Long> droppedBytes = new HashMap<>();

    private long pinnedSegmentCount;
    private long changeCount;

    ReplacementFiles(int segmentSize) {
        this.segmentSize = segmentSize;
    }

    @Nullable
    FileExtent findReplacement(long segmentIndex) {
        return replacements.get(segmentIndex);
    }

    void setReplacement(long segmentIndex, FileExtent file) {
        replacements.put(segmentIndex, file);
        changeCount++;
    }

    void setDroppedBytes(long segmentIndex, long byteCount) {
        droppedBytes.put(segmentIndex, byteCount);
        changeCount++;
    }

    /** Rises whenever the length of a segment's file changes. */
    long getChangeCount() {
        return changeCount;
    }

    /** Returns the length that the file of a full segment would have without compression. */
    long getUncompressedLength(long segmentIndex) {
        FileExtent replacement = findReplacement(segmentIndex);
        return (replacement == null || isCompressed(segmentIndex))
                ? segmentSize - droppedBytes.getOrDefault(segmentIndex, 0L)
                : replacement.length();
    }

    boolean isCompressed(long segmentIndex) {
        FileExtent replacement = findReplacement(segmentIndex);
        return replacement != null && SegmentFormat.isCompressed(replacement.path());
    }

    String getPath(long segmentIndex) {
        FileExtent replacement = findReplacement(segmentIndex);
        return replacement == null ? SegmentFormat.getPath(segmentIndex) : replacement.path();
    }

    /** A segment that was not full when {@code extents} were listed is continued in its uncompressed file after a restart. */
    List<FileExtent> applyReplacements(List<FileExtent> extents) {
        return extents.stream()
                .map(extent -> extent.length() < segmentSize
                        ? extent
                        : replacements.getOrDefault(SegmentFormat.parseSegmentIndex(extent.path()), extent))
                .toList();
    }

    /** From now on, only the retention of a snapshot deletes an uncompressed file of the first {@code segmentCount} segments. */
    void pinSegments(long segmentCount) {
        pinnedSegmentCount = Math.max(pinnedSegmentCount, segmentCount);
    }

    boolean isPinned(long segmentIndex) {
        return segmentIndex < pinnedSegmentCount;
    }

    void addDuplicate(long segmentIndex) {
        duplicatedIndexes.add(segmentIndex);
    }

    int getDuplicateCount() {
        return duplicatedIndexes.size();
    }

    /** Drops the duplicates that the retention of {@code snapshot} deletes. */
    void removeDuplicates(List<FileExtent> snapshot) {
        Predicate<String> isObsolete = SegmentFormat.selectObsoleteFiles(snapshot);
        duplicatedIndexes.removeIf(index -> isObsolete.test(SegmentFormat.getPath(index)));
    }
}
