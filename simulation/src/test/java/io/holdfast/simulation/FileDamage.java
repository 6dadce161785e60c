package io.holdfast.simulation;

import io.holdfast.platform.DiskFile;
import io.holdfast.platform.simulation.SimulatedDisk;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;

/** The ways in which one file loses data. None depends on a file format. */
enum FileDamage {
    FLIPPED_BIT,
    BAD_BLOCK,
    TRUNCATION,
    REMOVAL,
    DIRECTORY_REMOVAL;

    /** Most of a block is padding, so half of the positions lie in its first bytes. */
    static long drawPosition(SimulatedDisk disk, String path, RandomGenerator random) {
        long size = disk.getFileSize(path);
        long position = random.nextLong(size);
        return random.nextBoolean()
                ? position
                : Math.min(size - 1, position / DiskFile.BLOCK_SIZE * DiskFile.BLOCK_SIZE + random.nextInt(64));
    }

    static Optional<String> drawPath(SimulatedDisk disk, Predicate<String> filter, RandomGenerator random) {
        List<String> paths = disk.listAllFiles().stream()
                .filter(path -> disk.getFileSize(path) > 0 && filter.test(path))
                .toList();
        return paths.isEmpty() ? Optional.empty() : Optional.of(Draws.drawValue(random, paths));
    }

    /** Returns whether a device causes this, also under a running process. An operator or fsck causes the others. */
    boolean isMediaError() {
        return this == FLIPPED_BIT || this == BAD_BLOCK;
    }

    void applyTo(SimulatedDisk disk, String path, long position, RandomGenerator random) {
        switch (this) {
            case FLIPPED_BIT -> disk.flipBit(path, position, random.nextInt(Byte.SIZE));
            case BAD_BLOCK -> disk.markBadBlock(path, position);
            case TRUNCATION ->
                disk.truncateFile(
                        path,
                        Draws.drawValue(random, List.of(0L, position, position - position % DiskFile.BLOCK_SIZE)));
            case REMOVAL -> disk.removeFile(path);
            case DIRECTORY_REMOVAL -> disk.removeFiles(path.substring(0, path.indexOf('/') + 1));
        }
    }
}
