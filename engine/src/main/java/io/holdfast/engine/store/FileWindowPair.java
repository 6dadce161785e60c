package io.holdfast.engine.store;

import io.holdfast.platform.Disk;
import java.nio.ByteBuffer;

/**
 * Two {@link FileWindow}s on one file, of which a miss moves the less recently used. A reader that alternates between two
 * offsets, or returns to bytes just before the last miss, causes no second read of the device. It blocks.
 */
final class FileWindowPair {
    private FileWindow recent;
    private FileWindow older;

    FileWindowPair(Disk disk, int size) {
        recent = new FileWindow(disk, size);
        older = new FileWindow(disk, size);
    }

    void selectFile(String path) {
        recent.selectFile(path);
        older.selectFile(path);
    }

    /** See {@link FileWindow#readBytes}. */
    int readBytes(ByteBuffer target, long offset) {
        if (!recent.containsRange(offset, target.remaining())) {
            FileWindow previous = recent;
            recent = older;
            older = previous;
        }
        return recent.readBytes(target, offset);
    }

    long getFileSize() {
        return recent.getFileSize();
    }

    long getReadFailureCount() {
        return recent.getReadFailureCount() + older.getReadFailureCount();
    }
}
