package io.holdfast.platform.link;

import io.holdfast.platform.Connection;
import java.util.zip.CRC32C;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** A ring of unsent bytes that starts small and grows on demand, so that an idle link costs little memory. */
final class SendQueue {
    private final int maxBytes;
    private final UnsafeBuffer ring;
    private int head;
    private int size;

    SendQueue(int initialBytes, int maxBytes) {
        this.maxBytes = maxBytes;
        this.ring = new UnsafeBuffer(new byte[BitUtil.findNextPositivePowerOfTwo(initialBytes)]);
    }

    int getSize() {
        return size;
    }

    /** Makes room for {@code length} more bytes, or returns false if they would exceed the limit. */
    boolean reserveBytes(int length) {
        if (length > maxBytes - size) {
            return false;
        }
        if (length > ring.capacity() - size) {
            byte[] larger = new byte[BitUtil.findNextPositivePowerOfTwo(size + length)];
            int firstLength = getContiguousLength();
            ring.getBytes(head, larger, 0, firstLength);
            ring.getBytes(0, larger, firstLength, size - firstLength);
            ring.wrap(larger);
            head = 0;
        }
        return true;
    }

    /** Appends {@code value} in little-endian order. */
    void appendInt(int value) {
        byte[] bytes = ring.byteArray();
        for (int shift = 0; shift < Integer.SIZE; shift += Byte.SIZE) {
            bytes[(head + size++) & (bytes.length - 1)] = (byte) (value >> shift);
        }
    }

    void appendBytes(DirectBuffer source, int offset, int length) {
        int tail = (head + size) & (ring.capacity() - 1);
        int firstLength = Math.min(length, ring.capacity() - tail);
        ring.putBytes(tail, source, offset, firstLength);
        if (firstLength < length) {
            ring.putBytes(0, source, offset + firstLength, length - firstLength);
        }
        size += length;
    }

    /** Passes the last {@code length} queued bytes to {@code crc}. */
    void updateChecksum(CRC32C crc, int length) {
        int start = (head + size - length) & (ring.capacity() - 1);
        int firstLength = Math.min(length, ring.capacity() - start);
        crc.update(ring.byteArray(), start, firstLength);
        if (firstLength < length) {
            crc.update(ring.byteArray(), 0, length - firstLength);
        }
    }

    void copyTail(int length, MutableDirectBuffer target) {
        int start = (head + size - length) & (ring.capacity() - 1);
        int firstLength = Math.min(length, ring.capacity() - start);
        target.putBytes(0, ring.byteArray(), start, firstLength);
        target.putBytes(firstLength, ring.byteArray(), 0, length - firstLength);
    }

    void removeTail(int length) {
        size -= length;
    }

    /** Writes until the queue is empty or a write is short. Returns false on a connection error. */
    boolean writeTo(Connection connection) {
        while (size > 0) {
            int length = getContiguousLength();
            int byteCount = connection.write(ring, head, length);
            if (byteCount < 0) {
                return false;
            }
            size -= byteCount;
            // An empty ring restarts at 0, which keeps the working set in the CPU cache.
            head = size == 0 ? 0 : (head + byteCount) & (ring.capacity() - 1);
            if (byteCount < length) {
                break;
            }
        }
        return true;
    }

    private int getContiguousLength() {
        return Math.min(size, ring.capacity() - head);
    }
}
