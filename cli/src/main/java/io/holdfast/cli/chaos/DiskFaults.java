package io.holdfast.cli.chaos;

import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.platform.DataDirectory;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.agrona.IoUtil;

/** Replaces or damages the data directory of a stopped node. It knows file names, but no file format. */
final class DiskFaults {
    private static final int MAX_TORN_LENGTH = 300;
    private static final int SCAN_BLOCK_LENGTH = 64 * 1024;

    /** What a node finds when it restarts. All but the first can lose confirmed data. */
    enum Kind {
        CURRENT,
        OLD,
        EMPTY,
        TORN,
        CORRUPT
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
                case CORRUPT -> flipBit(node, random);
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

    /**
     * A corrupt report is found only when it is read, perhaps episodes later, so only one matcher gets those. A node
     * with a corrupt identity file refuses to start, which needs an operator.
     */
    private String flipBit(NodeId node, RandomGenerator random) throws IOException {
        List<Path> paths = cluster.listDataFiles(node).stream()
                .filter(file -> file.toFile().length() > 0 && !file.endsWith(DataDirectory.IDENTITY_FILE))
                .filter(file ->
                        node.index() == 0 || !file.getFileName().toString().startsWith("reports-"))
                .toList();
        Path path = paths.get(random.nextInt(paths.size()));
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            long offset = random.nextLong(Math.max(1, findDataEnd(file)));
            file.seek(offset);
            int value = file.read();
            file.seek(offset);
            file.write(value ^ (1 << random.nextInt(Byte.SIZE)));
            return "its disk, with a bit flipped in " + path.getFileName() + " at offset " + offset;
        }
    }

    /** Returns the offset after the last byte that is not zero, because files are preallocated. */
    private static long findDataEnd(RandomAccessFile file) throws IOException {
        byte[] block = new byte[SCAN_BLOCK_LENGTH];
        for (long endOffset = file.length(); endOffset > 0; endOffset -= block.length) {
            int length = (int) Math.min(block.length, endOffset);
            file.seek(endOffset - length);
            file.readFully(block, 0, length);
            for (int index = length - 1; index >= 0; index--) {
                if (block[index] != 0) {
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
