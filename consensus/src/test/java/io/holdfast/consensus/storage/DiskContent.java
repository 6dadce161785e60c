package io.holdfast.consensus.storage;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Map;
import java.util.stream.Collectors;

/** Reads and patches the files of a simulated disk. */
public final class DiskContent {
    private DiskContent() {}

    /** Returns a hash of each file's bytes. */
    public static Map<String, Integer> hashFiles(SimulatedDisk disk) {
        return disk.listAllFiles().stream()
                .collect(Collectors.toMap(
                        path -> path, path -> readFile(disk, path).hashCode()));
    }

    static ByteBuffer readFile(SimulatedDisk disk, String path) {
        try (DiskFile file = disk.openFile(path)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) file.getSize()).order(ByteOrder.LITTLE_ENDIAN);
            file.read(bytes, 0);
            return bytes.flip();
        }
    }

    static void writeBytes(SimulatedDisk disk, String path, long position, ByteBuffer bytes) {
        try (DiskFile file = disk.openFile(path)) {
            file.write(bytes.clear(), position);
            file.sync();
        }
        disk.syncDirectory(CheckpointFile.DIRECTORY);
    }

    /** Sets the format version of a checkpoint's copy, with a valid checksum. */
    static void setCheckpointVersion(SimulatedDisk disk, String path, int version) {
        ByteBuffer bytes = readFile(disk, path).putShort(10, (short) version);
        bytes.putInt(0, new Checksum().computeChecksum(bytes, Integer.BYTES, bytes.capacity()));
        writeBytes(disk, path, 0, bytes);
    }
}
