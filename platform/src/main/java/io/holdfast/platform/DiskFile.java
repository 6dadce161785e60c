package io.holdfast.platform;

import java.nio.ByteBuffer;

/** An open file. A power loss may drop any subset of the 512-byte sectors written since the last sync. */
public interface DiskFile extends AutoCloseable {
    int BLOCK_SIZE = 4096;

    /** Fills {@code target} from {@code position}, up to the end of the file, and returns the byte count. */
    int read(ByteBuffer target, long position);

    /** Writes all remaining bytes of {@code source} at {@code position}. */
    void write(ByteBuffer source, long position);

    /** Calls fdatasync. */
    void sync();

    long getSize();

    void truncate(long size);

    @Override
    void close();
}
