package io.holdfast.gateway.buffer;

import io.holdfast.protocol.Messages;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A FIFO of bytes that are always contiguous, addressed by positions that never repeat. It grows on demand, so its
 * owner sets the bound. Offsets into {@link #getBuffer} are valid until the next {@link #reserve} or {@link #shrink}.
 */
public final class ByteQueue {
    private final int minCapacity;
    private final UnsafeBuffer buffer;
    private @Nullable ByteBudget budget;
    private long basePosition;
    private long head;
    private long tail;
    private int peakDemand;

    public ByteQueue(int minCapacity) {
        this(minCapacity, 0);
    }

    public ByteQueue(int minCapacity, long startPosition) {
        this.minCapacity = minCapacity;
        buffer = new UnsafeBuffer(new byte[minCapacity]);
        basePosition = startPosition;
        head = startPosition;
        tail = startPosition;
    }

    /** Creates a queue whose capacity counts against {@code budget} until {@link #releaseBudget}. */
    public ByteQueue(int minCapacity, ByteBudget budget) {
        this(minCapacity);
        this.budget = budget;
        budget.addBytes(minCapacity);
    }

    public UnsafeBuffer getBuffer() {
        return buffer;
    }

    public long getHead() {
        return head;
    }

    public long getTail() {
        return tail;
    }

    public int getSize() {
        return (int) (tail - head);
    }

    public boolean isEmpty() {
        return head == tail;
    }

    public int getOffset(long position) {
        return (int) (position - basePosition);
    }

    public int getHeadOffset() {
        return getOffset(head);
    }

    /** Makes room for {@code length} more bytes and returns the offset at which to write them. */
    public int reserve(int length) {
        int demand = getSize() + length;
        peakDemand = Math.max(peakDemand, demand);
        if (getOffset(tail) + length > buffer.capacity()) {
            // Keeping half of the buffer free bounds the bytes moved to one per byte appended.
            moveToStart(Math.max(buffer.capacity(), BitUtil.findNextPositivePowerOfTwo(demand + getSize())));
        }
        return getOffset(tail);
    }

    /** Adds {@code length} bytes that were written at the reserved offset. */
    public void commit(int length) {
        tail += length;
    }

    /** Appends an int32 {@code length} and then that many bytes. */
    public void appendFrame(DirectBuffer source, int offset, int length) {
        int target = reserve(Messages.LENGTH_PREFIX_SIZE + length);
        tail += Messages.putItem(buffer, target, source, offset, length) - target;
    }

    /** Removes every byte before {@code position}. */
    public void consumeTo(long position) {
        head = position;
        if (head == tail) {
            basePosition = head;
        }
    }

    public void consume(int length) {
        consumeTo(head + length);
    }

    /** Gives back the capacity that was not needed since the previous call. */
    public void shrink() {
        int capacity = Math.max(minCapacity, BitUtil.findNextPositivePowerOfTwo(peakDemand * 4));
        if (capacity <= buffer.capacity() / (budget != null && budget.isExhausted() ? 2 : 16)) {
            moveToStart(capacity);
        }
        peakDemand = getSize();
    }

    /** Called when the owner is about to drop the queue. Idempotent. */
    public void releaseBudget() {
        addUsedBytes(-buffer.capacity());
        budget = null;
    }

    private void addUsedBytes(int byteCount) {
        if (budget != null) {
            budget.addBytes(byteCount);
        }
    }

    private void moveToStart(int capacity) {
        byte[] source = buffer.byteArray();
        byte[] target = capacity == source.length ? source : new byte[capacity];
        System.arraycopy(source, getHeadOffset(), target, 0, getSize());
        addUsedBytes(capacity - source.length);
        buffer.wrap(target);
        basePosition = head;
    }
}
