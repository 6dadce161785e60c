package io.holdfast.testbed.chaos;

import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Replaces or damages the data directory of a stopped node. It knows file names, but no file format. */
final class DiskFaults {
    private static final int MAX_TORN_LENGTH = 300;
    private static final int SCAN_BLOCK_LENGTH = 64 * 1024;

    /** Exceeds the length of a stored report. */
    private static final int REPORT_STRIPE_LENGTH = 1024;

    /** What a node finds when it restarts. All but the first can lose confirmed data. */
    enum Kind {
        CURRENT,
        OLD,
        EMPTY,
        TORN,
        CORRUPT,
        SHORT_FILE,
        MISSING_FILE,
        /** A report that no other matcher loses, so that all matchers may have this at once. */
        CORRUPT_REPORT
    }

    private final TemporaryCluster cluster;

    /** Takes each node's first backup, which a pause makes consistent. */
    DiskFaults(TemporaryCluster cluster) {
        this.cluster = cluster;
        for (NodeId node : cluster.getNodes().getConfig().listNodes()) {
            cluster.getNodes().pauseNode(node);
            applyFault(node, Kind.CURRENT, () -> 0);
            cluster.getNodes().resumeNode(node);
        }
    }

    /** Returns a description of the disk. A current disk becomes the node's next old one. */
    String applyFault(NodeId node, Kind kind, RandomGenerator random) {
        Path directory = cluster.getNodes().getDataDirectory(node);
        Path backup = directory.resolveSibling(node + ".backup");
        try {
            return switch (kind) {
                case CURRENT -> {
                    copyDirectory(directory, backup);
                    yield "its disk";
                }
                case OLD -> {
                    copyDirectory(backup, directory);
                    yield "an old disk";
                }
                case EMPTY -> {
                    cluster.getNodes().wipeNode(node);
                    yield "an empty disk";
                }
                case TORN -> tearLastWrite(node, random);
                case CORRUPT -> corruptFile(drawFile(node, _ -> true, random), random);
                case SHORT_FILE -> truncateFile(drawFile(node, _ -> true, random), random);
                case MISSING_FILE -> removeFile(drawFile(node, _ -> true, random), random);
                case CORRUPT_REPORT -> corruptReport(node, random);
            };
        } catch (IOException e) {
            throw new UncheckedIOException("cannot change " + directory + ": " + e, e);
        }
    }

    /** Zeroes the end of the journal, or of the log segment that was written last. */
    private String tearLastWrite(NodeId node, RandomGenerator random) throws IOException {
        Path path = cluster.listDataFiles(node).stream()
                .filter(file -> file.toString().endsWith(".log") || file.endsWith("journal"))
                .max(Comparator.comparingLong(file -> file.toFile().lastModified()))
                .orElseThrow(() -> new IOException("it has neither a log nor a journal"));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long endOffset = findDataEnd(file);
            int length = (int) Math.min(endOffset, 1 + random.nextInt(MAX_TORN_LENGTH));
            file.seek(endOffset - length);
            file.write(new byte[length]);
            return "its disk, with " + length + " bytes torn off " + path.getFileName() + " before offset " + endOffset;
        }
    }

    private Path drawFile(NodeId node, Predicate<String> nameFilter, RandomGenerator random) {
        List<Path> paths = cluster.listDataFiles(node).stream()
                .filter(file -> file.toFile().length() > 0
                        && nameFilter.test(file.getFileName().toString()))
                .toList();
        return paths.get(random.nextInt(paths.size()));
    }

    /** A report has the same offset on every matcher, so each one takes its own stripe, with a free one between. */
    private String corruptReport(NodeId node, RandomGenerator random) throws IOException {
        Path path = drawFile(node, name -> name.startsWith("reports-"), random);
        long period = 2L * REPORT_STRIPE_LENGTH * cluster.listMatchers().size();
        long offset = drawOffset(path, random) / period * period
                + 2L * REPORT_STRIPE_LENGTH * node.index()
                + random.nextInt(REPORT_STRIPE_LENGTH);
        return offset < Files.size(path) ? flipBit(path, offset, random) : "its disk";
    }

    private static String corruptFile(Path path, RandomGenerator random) throws IOException {
        return flipBit(path, drawOffset(path, random), random);
    }

    private static String flipBit(Path path, long offset, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
            return "its disk, with a bit flipped in " + path.getFileName() + " at offset " + offset;
        }
    }

    private static String truncateFile(Path path, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.setLength(drawOffset(path, random));
            return "its disk, with " + path.getFileName() + " truncated to " + file.length() + " bytes";
        }
    }

    private static String removeFile(Path path, RandomGenerator random) {
        Path removedPath = random.nextInt(3) == 0 ? Objects.requireNonNull(path.getParent()) : path;
        IoUtil.delete(removedPath.toFile(), false);
        return "its disk, without " + removedPath.getFileName();
    }

    private static long drawOffset(Path path, RandomGenerator random) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
            return random.nextLong(Math.max(1, findDataEnd(file)));
        }
    }

    /** Returns the offset after the data. The preallocated space that follows repeats one 8-byte word. */
    private static long findDataEnd(RandomAccessFile file) throws IOException {
        byte[] block = new byte[SCAN_BLOCK_LENGTH];
        byte[] lastWord = new byte[(int) Math.min(Long.BYTES, file.length())];
        file.seek(file.length() - lastWord.length);
        file.readFully(lastWord);
        for (long endOffset = file.length(); endOffset > 0; endOffset -= block.length) {
            int length = (int) Math.min(block.length, endOffset);
            file.seek(endOffset - length);
            file.readFully(block, 0, length);
            for (int index = length - 1; index >= 0; index--) {
                if (block[index] != lastWord[Math.floorMod(index - length, lastWord.length)]) {
                    return endOffset - length + index + 1;
                }
            }
        }
        return 0;
    }

    private static void copyDirectory(Path source, Path target) throws IOException {
        IoUtil.delete(target.toFile(), false);
        try (Stream<Path> paths = Files.walk(source)) {
            for (Path path : paths.toList()) {
                Files.copy(path, target.resolve(source.relativize(path)));
            }
        }
    }
}
