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

    /** Prefers the last write, which looks most like a torn one, and the start of a block, which is not padding. */
    static long drawPosition(SimulatedDisk disk, String path, RandomGenerator random) {
        long size = disk.getFileSize(path);
        long position = random.nextInt(3) == 0 ? disk.getLastWritePosition(path) : random.nextLong(size);
        int offset = random.nextInt(Draws.drawValue(random, List.of(64, 512, DiskFile.BLOCK_SIZE)));
        return (position - position % DiskFile.BLOCK_SIZE + offset) % size;
    }

    /** In half of the draws, each kind of file is equally likely, however many files it has. */
    static Optional<String> drawPath(SimulatedDisk disk, Predicate<String> filter, RandomGenerator random) {
        List<String> paths = disk.listAllFiles().stream()
                .filter(path -> disk.getFileSize(path) > 0 && filter.test(path))
                .toList();
        if (paths.isEmpty()) {
            return Optional.empty();
        }
        List<String> kinds = paths.stream().map(FileDamage::getFileKind).toList();
        String kind = Draws.drawValue(
                random, random.nextBoolean() ? kinds : kinds.stream().distinct().toList());
        return Optional.of(Draws.drawValue(
                random,
                paths.stream().filter(path -> getFileKind(path).equals(kind)).toList()));
    }

    /** Returns {@code path} without numbers, and the same for both copies of a file. */
    static String getFileKind(String path) {
        return path.replaceAll("[0-9]+", "N").replace(".copy", "");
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
