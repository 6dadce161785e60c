package io.holdfast.platform;

import java.nio.ByteBuffer;
import org.agrona.BitUtil;
import org.agrona.BufferUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A buffer for direct I/O that grows on demand. It belongs to one thread. */
public final class AlignedBuffer {
    private ByteBuffer bytes = ByteBuffer.allocate(0);

    /** {@link DiskFile#read}, for a file that may lie outside a data directory. */
    public interface Source {
        int read(ByteBuffer target, long position);
    }

    /** Returns up to {@code length} bytes from the aligned {@code position}. They are valid until the next call. */
    public DirectBuffer readBytes(Source file, long position, int length) {
        int readLength = file.read(reserveBlocks(length), position);
        return new UnsafeBuffer(bytes, 0, Math.clamp(readLength, 0, length));
    }

    /** Writes {@code content} at the aligned {@code position}, and zeros up to the next block boundary. */
    public void writeBytes(DiskFile file, long position, byte[] content) {
        ByteBuffer blocks = reserveBlocks(content.length).put(content);
        file.write(blocks.put(new byte[blocks.remaining()]).flip(), position);
    }

    private ByteBuffer reserveBlocks(int length) {
        int alignedLength = BitUtil.align(length, DiskFile.BLOCK_SIZE);
        if (bytes.capacity() < alignedLength) {
            bytes = BufferUtil.allocateDirectAligned(
                    BitUtil.findNextPositivePowerOfTwo(alignedLength), DiskFile.BLOCK_SIZE);
        }
        return bytes.clear().limit(alignedLength);
    }
}
