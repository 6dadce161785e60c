package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;

/** The directory that holds a snapshot's files while they are downloaded. Every instance method blocks. */
final class StagingArea {
    private static final String DIRECTORY = "incoming";

    private final Disk disk;

    StagingArea(Disk disk) {
        this.disk = disk;
    }

    /** Returns where the extents of {@code snapshot} lie until they are moved. */
    static List<String> listPaths(long transferId, Snapshot snapshot) {
        return IntStream.range(0, snapshot.extents().size())
                .mapToObj(extentIndex -> getPath(transferId, extentIndex))
                .toList();
    }

    DiskFile openFile(long transferId, int extentIndex) {
        return disk.openDirectFile(getPath(transferId, extentIndex));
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
            if (disk.hasFile(getPath(transferId, extentIndex))) {
                disk.renameFile(getPath(transferId, extentIndex), path);
            }
            for (int end = path.indexOf('/'); end > 0 && disk.hasFile(path); end = path.indexOf('/', end + 1)) {
                directories.add(path.substring(0, end));
            }
        }
        directories.forEach(disk::syncDirectory);
        if (transferId != 0) {
            sync();
        }
        clear();
    }

    void clear() {
        for (String name : disk.listFiles(DIRECTORY)) {
            disk.deleteFile(DIRECTORY + "/" + name);
        }
    }

    private static String getPath(long transferId, int extentIndex) {
        return DIRECTORY + "/" + Long.toHexString(transferId) + "-" + extentIndex;
    }
}
