package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.TreeSet;

/** The directory that holds a snapshot's files while they are downloaded. Every instance method blocks. */
final class StagingArea {
    private static final String DIRECTORY = "incoming";

    private final Disk disk;

    StagingArea(Disk disk) {
        this.disk = disk;
    }

    DiskFile openFile(long transferId, int extentIndex) {
        return disk.openDirectFile(getPath(transferId, extentIndex));
    }

    /** Tells whether the file at {@code path} holds {@code expected} at {@code position}. An unreadable one does not. */
    boolean hasContent(String path, long position, ByteBuffer expected) {
        ByteBuffer actual = ByteBuffer.allocate(expected.remaining());
        try (DiskFile file = disk.openFile(path)) {
            file.read(actual, position);
            return actual.flip().equals(expected);
        } catch (UncheckedIOException e) {
            return false;
        }
    }

    void sync() {
        disk.syncDirectory(DIRECTORY);
        disk.syncDirectory("");
    }

    /** Moves the files of a transfer to their paths, and deletes all others. It can be repeated after a crash. */
    void moveIntoState(long transferId, Snapshot snapshot) {
        Set<String> directories = new TreeSet<>();
        for (int extentIndex = 0;
                transferId != 0 && extentIndex < snapshot.extents().size();
                extentIndex++) {
            String path = snapshot.extents().get(extentIndex).path();
            renameIfPresent(getPath(transferId, extentIndex), path);
            for (int end = path.indexOf('/'); end > 0 && disk.hasFile(path); end = path.indexOf('/', end + 1)) {
                directories.add(path.substring(0, end));
            }
        }
        directories.forEach(disk::syncDirectory);
        if (transferId != 0) {
            sync();
        }
        retainFiles(Set.of());
    }

    void renameIfPresent(String sourcePath, String targetPath) {
        if (disk.hasFile(sourcePath)) {
            disk.renameFile(sourcePath, targetPath);
        }
    }

    /** Deletes every staged file but those at {@code paths}. */
    void retainFiles(Set<String> paths) {
        for (String name : disk.listFiles(DIRECTORY)) {
            if (!paths.contains(DIRECTORY + "/" + name)) {
                disk.deleteFile(DIRECTORY + "/" + name);
            }
        }
    }

    static String getPath(long transferId, int extentIndex) {
        return DIRECTORY + "/" + Long.toHexString(transferId) + "-" + extentIndex;
    }
}
