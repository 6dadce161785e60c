package io.holdfast.engine.snapshot;

import static io.holdfast.engine.store.SegmentFormat.DIRECTORY;

import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Names the snapshot files and removes obsolete files. A snapshot's extents are its image, then its segments. */
public final class SnapshotFiles {
    private static final String PATH_PREFIX = DIRECTORY + "/snapshot-";
    private static final Pattern PATH_PATTERN = Pattern.compile(PATH_PREFIX + "([0-9]{18})\\.dat");

    private SnapshotFiles() {}

    public static String getPath(long logIndex) {
        return PATH_PREFIX + String.format(Locale.ROOT, "%018d.dat", logIndex);
    }

    static long parseLogIndex(String path) throws IOException {
        Matcher matcher = PATH_PATTERN.matcher(path);
        if (!matcher.matches()) {
            throw new IOException("not the path of a snapshot image: " + path);
        }
        return Long.parseLong(matcher.group(1));
    }

    /**
     * Deletes every file of the state directory that is not part of {@code snapshot}, except later segments. Those may hold
     * the last copy of a report, which is not computed again if a peer's snapshot takes the place of the replay.
     */
    public static void deleteOtherFiles(Disk disk, List<FileExtent> snapshot) {
        Predicate<String> isObsoleteSegment = SegmentFormat.selectObsoleteFiles(snapshot);
        deleteFiles(
                disk,
                snapshot,
                path -> (path.startsWith(SegmentFormat.PATH_PREFIX)
                                || path.startsWith(SegmentFormat.COMPRESSED_PATH_PREFIX))
                        ? isObsoleteSegment.test(path)
                        : !path.equals(SpareImage.PATH));
    }

    /** Deletes the images and segments that precede those of {@code snapshot} and are not part of it, except a {@link SpareImage}. */
    public static void deleteOlderFiles(Disk disk, SnapshotConfig config, List<FileExtent> snapshot) {
        Predicate<String> isObsoleteSegment = SegmentFormat.selectObsoleteFiles(snapshot);
        deleteFiles(
                disk,
                snapshot,
                path -> (isOlderImage(path, snapshot)
                                && !SpareImage.tryKeepFile(disk, config, path, snapshot.getFirst()))
                        || isObsoleteSegment.test(path)
                        || wasCompactedBefore(path, snapshot));
    }

    /** The next snapshot may already be writing compacted files, which must stay. */
    private static boolean wasCompactedBefore(String path, List<FileExtent> snapshot) {
        if (!SegmentFormat.isCompacted(path) || snapshot.isEmpty()) {
            return false;
        }
        Matcher image = PATH_PATTERN.matcher(snapshot.getFirst().path());
        return image.matches()
                && path.compareTo(SegmentFormat.getCompactedPathPrefix(Long.parseLong(image.group(1)))) < 0;
    }

    private static boolean isOlderImage(String path, List<FileExtent> snapshot) {
        return path.startsWith(PATH_PREFIX)
                && snapshot.stream()
                        .map(FileExtent::path)
                        .anyMatch(other -> other.startsWith(PATH_PREFIX) && other.compareTo(path) > 0);
    }

    private static void deleteFiles(Disk disk, List<FileExtent> snapshot, Predicate<String> isObsolete) {
        Set<String> retainedPaths = snapshot.stream().map(FileExtent::path).collect(Collectors.toSet());
        disk.listFiles(DIRECTORY).stream()
                .map(name -> DIRECTORY + "/" + name)
                .filter(path -> !retainedPaths.contains(path) && isObsolete.test(path))
                .forEach(disk::deleteFile);
    }
}
