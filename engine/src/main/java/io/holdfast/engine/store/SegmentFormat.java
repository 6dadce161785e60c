package io.holdfast.engine.store;

import io.holdfast.platform.FileExtent;
import io.holdfast.platform.UnsupportedVersionException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Name and header of a segment file. Segment n holds the store positions from n times the segment size. */
public final class SegmentFormat {
    public static final String DIRECTORY = "state";
    public static final String PATH_PREFIX = DIRECTORY + "/reports-";
    public static final String COMPACTED_PATH_PREFIX = DIRECTORY + "/compacted-";
    public static final String COMPRESSED_PATH_PREFIX = DIRECTORY + "/compressed-";

    /** Marks a compacted file that is a {@link CompressedSegment}, with zeros for the dropped records. */
    private static final String COMPRESSED_SUFFIX = ".zst";

    static final int HEADER_SIZE = 24;
    private static final Pattern PATH_PATTERN = Pattern.compile("(?:" + PATH_PREFIX + "|" + COMPRESSED_PATH_PREFIX + "|"
            + COMPACTED_PATH_PREFIX + "[0-9]{18}-)([0-9]{12})\\.(?:dat|zst)");
    private static final long MAGIC = 0x5354_5250_5246_4448L;
    private static final long COMPRESSED_MAGIC = 0x4454_535a_5246_4448L;
    /** The header has no checksum, so a later version must differ in two bits at least: one bit means damage. */
    private static final int VERSION = 1;

    private static final int VERSION_OFFSET = 8;

    private SegmentFormat() {}

    static String getPath(long segmentIndex) {
        return PATH_PREFIX + String.format(Locale.ROOT, "%012d.dat", segmentIndex);
    }

    static String getCompressedPath(long segmentIndex) {
        return COMPRESSED_PATH_PREFIX + String.format(Locale.ROOT, "%012d.dat", segmentIndex);
    }

    public static boolean isCompressed(String path) {
        return path.startsWith(COMPRESSED_PATH_PREFIX) || path.endsWith(COMPRESSED_SUFFIX);
    }

    /** Returns the end of the offsets at which the slices of {@code extent} are verified. Those of a compressed file are its segment's. */
    public static long getContentLength(FileExtent extent, StoreConfig config) {
        return isCompressed(extent.path()) ? config.segmentSize() : extent.length();
    }

    /**
     * Selects the paths of the uncompressed and compressed files that {@code snapshot} has reclaimed or replaced. Those of later
     * segments are not among them, and neither is the compressed file of a segment that it lists uncompressed.
     */
    public static Predicate<String> selectObsoleteFiles(List<FileExtent> snapshot) {
        Set<String> paths = snapshot.stream().map(FileExtent::path).collect(Collectors.toSet());
        long segmentCount = countSegments(snapshot);
        return path -> {
            long index = isCompacted(path) ? -1 : parseSegmentIndex(path);
            return index >= 0 && index < segmentCount && !paths.contains(path) && !paths.contains(getPath(index));
        };
    }

    /** Returns the index after that of the last segment in {@code extents}. */
    static long countSegments(List<FileExtent> extents) {
        return extents.stream()
                .mapToLong(extent -> parseSegmentIndex(extent.path()) + 1)
                .max()
                .orElse(0);
    }

    /** Goes by {@code path} only if the magic in {@code header} is damaged. */
    static boolean hasCompressedContent(String path, ByteBuffer header) {
        long magic = header.order(ByteOrder.LITTLE_ENDIAN).getLong(0);
        return magic == COMPRESSED_MAGIC || (magic != MAGIC && isCompressed(path));
    }

    /** Returns what the paths of the files that the snapshot at {@code logIndex} compacts start with. */
    public static String getCompactedPathPrefix(long logIndex) {
        return COMPACTED_PATH_PREFIX + String.format(Locale.ROOT, "%018d-", logIndex);
    }

    static String getCompactedPath(long logIndex, long segmentIndex, boolean isCompressed) {
        return getCompactedPathPrefix(logIndex)
                + String.format(Locale.ROOT, "%012d", segmentIndex)
                + (isCompressed ? COMPRESSED_SUFFIX : ".dat");
    }

    public static boolean isCompacted(String path) {
        return path.startsWith(COMPACTED_PATH_PREFIX);
    }

    /** Returns -1 if {@code path} is not that of a segment. */
    public static long parseSegmentIndex(String path) {
        Matcher matcher = PATH_PATTERN.matcher(path);
        return matcher.matches() ? Long.parseLong(matcher.group(1)) : -1;
    }

    /** Throws if {@code header} is that of another format version. Any other difference is damage. */
    static void checkVersion(ByteBuffer header, String path) {
        int version = header.order(ByteOrder.LITTLE_ENDIAN).getInt(VERSION_OFFSET);
        long magic = header.getLong(0);
        if ((magic == MAGIC || magic == COMPRESSED_MAGIC) && Integer.bitCount(version ^ VERSION) > 1) {
            throw new UnsupportedVersionException("the file " + path, version, VERSION, VERSION);
        }
    }

    static ByteBuffer encodeCompressedHeader(long segmentIndex, int segmentSize) {
        return encodeHeader(segmentIndex, segmentSize).putLong(0, COMPRESSED_MAGIC);
    }

    static ByteBuffer encodeHeader(long segmentIndex, int segmentSize) {
        return ByteBuffer.allocate(HEADER_SIZE)
                .order(ByteOrder.LITTLE_ENDIAN)
                .putLong(MAGIC)
                .putInt(VERSION)
                .putInt(segmentSize)
                .putLong(segmentIndex)
                .flip();
    }
}
