package io.holdfast.platform.ring;

import java.nio.ByteOrder;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * One thread's FIFO of messages, which lie side by side, each behind its length. It grows on demand, so its owner must
 * bound it. An append may move the messages.
 */
public final class MessageQueue {
    public static final int PREFIX_LENGTH = Integer.BYTES;

    private static final int INITIAL_CAPACITY = 256;

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[INITIAL_CAPACITY]);
    private int head;
    private int tail;

    public boolean isEmpty() {
        return head == tail;
    }

    /** Includes the length prefixes. */
    public int getByteCount() {
        return tail - head;
    }

    public UnsafeBuffer getBuffer() {
        return buffer;
    }

    /** Returns the offset of the first message's length prefix. */
    public int getHeadOffset() {
        return head;
    }

    public int getFirstOffset() {
        return head + PREFIX_LENGTH;
    }

    public int getFirstLength() {
        return getLengthAt(head);
    }

    public int getLengthAt(int prefixOffset) {
        return buffer.getInt(prefixOffset, ByteOrder.LITTLE_ENDIAN);
    }

    public void appendMessage(DirectBuffer source, int offset, int length) {
        buffer.putBytes(claimMessage(length), source, offset, length);
    }

    /** Appends a message of {@code length} bytes, which the caller writes at the returned offset. */
    public int claimMessage(int length) {
        if (PREFIX_LENGTH + length > buffer.capacity() - tail) {
            compactBuffer(PREFIX_LENGTH + length);
        }
        buffer.putInt(tail, length, ByteOrder.LITTLE_ENDIAN);
        tail += PREFIX_LENGTH + length;
        return tail - length;
    }

    public void removeFirst() {
        removeBytes(PREFIX_LENGTH + getFirstLength());
    }

    /** {@code byteCount} must cover whole messages. An empty queue restarts at 0, which keeps it in the CPU cache. */
    public void removeBytes(int byteCount) {
        head += byteCount;
        if (head == tail) {
            clear();
        }
    }

    public void clear() {
        head = 0;
        tail = 0;
    }

    /** Leaves half of the buffer free, so that each byte moves a constant number of times on average. */
    private void compactBuffer(int addedBytes) {
        int byteCount = getByteCount();
        int capacity = BitUtil.findNextPositivePowerOfTwo(2 * byteCount + addedBytes);
        byte[] source = buffer.byteArray();
        byte[] target = capacity > source.length ? new byte[capacity] : source;
        System.arraycopy(source, head, target, 0, byteCount);
        buffer.wrap(target);
        head = 0;
        tail = byteCount;
    }
}
