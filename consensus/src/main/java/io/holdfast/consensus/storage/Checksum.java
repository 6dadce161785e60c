package io.holdfast.consensus.storage;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** CRC-32C without allocation. An instance belongs to one thread. */
public final class Checksum {
    private final CRC32C crc = new CRC32C();

    /** Returns the checksum of {@code buffer} from {@code start} to {@code end}. Changes its position and limit. */
    public int computeChecksum(ByteBuffer buffer, int start, int end) {
        crc.reset();
        crc.update(buffer.limit(end).position(start));
        return (int) crc.getValue();
    }
}
