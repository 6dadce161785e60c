package io.holdfast.engine.store;

import io.holdfast.platform.UnsupportedVersionException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Name and header of a segment file. Segment n holds the store positions from n times the segment size. */
public final class SegmentFormat {
    public static final String DIRECTORY = "state";
    public static final String PATH_PREFIX = DIRECTORY + "/reports-";
    public static final String COMPACTED_PATH_PREFIX = DIRECTORY + "/compacted-";
    static final int HEADER_SIZE = 24;
    private static final Pattern PATH_PATTERN =
            Pattern.compile("(?:" + PATH_PREFIX + "|" + COMPACTED_PATH_PREFIX + "[0-9]{18}-)([0-9]{12})\\.dat");
    private static final long MAGIC = 0x5354_5250_5246_4448L;
    /** The header has no checksum, so a later version must differ in two bits at least: one bit means damage. */
    private static final int VERSION = 1;

    private static final int VERSION_OFFSET = 8;

    private SegmentFormat() {}

    static String getPath(long segmentIndex) {
        return PATH_PREFIX + String.format(Locale.ROOT, "%012d.dat", segmentIndex);
    }

    /** Returns what the paths of the files that the snapshot at {@code logIndex} compacts start with. */
    public static String getCompactedPathPrefix(long logIndex) {
        return COMPACTED_PATH_PREFIX + String.format(Locale.ROOT, "%018d-", logIndex);
    }

    static String getCompactedPath(long logIndex, long segmentIndex) {
        return getCompactedPathPrefix(logIndex) + String.format(Locale.ROOT, "%012d.dat", segmentIndex);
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
        if (header.getLong(0) == MAGIC && Integer.bitCount(version ^ VERSION) > 1) {
            throw new UnsupportedVersionException("the file " + path, version, VERSION, VERSION);
        }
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
