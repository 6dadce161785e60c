package io.holdfast.engine.store;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Locale;

/** Name and header of a segment file. Segment n holds the store positions from n times the segment size. */
public final class SegmentFormat {
    public static final String DIRECTORY = "state";
    public static final String PATH_PREFIX = DIRECTORY + "/reports-";
    static final int HEADER_SIZE = 24;
    private static final long MAGIC = 0x5354_5250_5246_4448L;
    private static final int VERSION = 1;

    private SegmentFormat() {}

    static String getPath(long segmentIndex) {
        return PATH_PREFIX + String.format(Locale.ROOT, "%012d.dat", segmentIndex);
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
