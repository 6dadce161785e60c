package io.holdfast.engine;

import io.holdfast.engine.matching.stage.RequestDecoder;
import io.holdfast.engine.pipeline.SharedCounter;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Copies of the entry being applied and of the next ones, which the match thread adds and removes and the decode stage
 * reads. Entries are numbered from 0 as they are added.
 */
final class PreviewQueue {
    /** A power of two. */
    private static final int MAX_ENTRY_COUNT = 1024;

    final SharedCounter addedCount = new SharedCounter();

    /** Wraps another array only while the queue is empty. */
    final UnsafeBuffer buffer;

    private final int[] startOffsets = new int[MAX_ENTRY_COUNT];
    private final int[] endOffsets = new int[MAX_ENTRY_COUNT];

    PreviewQueue(int capacity) {
        buffer = new UnsafeBuffer(new byte[capacity + RequestDecoder.PADDING_SIZE]);
    }

    int getStartOffset(long sequence) {
        return startOffsets[toSlot(sequence)];
    }

    int getEndOffset(long sequence) {
        return endOffsets[toSlot(sequence)];
    }

    /** Returns false if the entries from {@code firstSequence} on leave no room. An empty queue takes any entry. */
    boolean tryAddEntry(long firstSequence, DirectBuffer source, int offset, int length) {
        long sequence = addedCount.getValue();
        if (sequence == firstSequence && 2 * length > getCapacity()) {
            buffer.wrap(new byte[3 * length + RequestDecoder.PADDING_SIZE]);
        }
        int start = sequence == firstSequence
                ? 0
                : findFreeOffset(getStartOffset(firstSequence), getEndOffset(sequence - 1), length);
        if (start < 0 || sequence - firstSequence == MAX_ENTRY_COUNT) {
            return false;
        }
        buffer.putBytes(start, source, offset, length);
        startOffsets[toSlot(sequence)] = start;
        endOffsets[toSlot(sequence)] = start + length;
        addedCount.setValue(sequence + 1);
        return true;
    }

    /** Returns -1 if there is none. A wrapped end stays below the start, so that it is not mistaken for an unwrapped one. */
    private int findFreeOffset(int usedStart, int usedEnd, int length) {
        if (usedEnd < usedStart) {
            return usedEnd + length < usedStart ? usedEnd : -1;
        }
        if (usedEnd + length <= getCapacity()) {
            return usedEnd;
        }
        return length < usedStart ? 0 : -1;
    }

    private int getCapacity() {
        return buffer.capacity() - RequestDecoder.PADDING_SIZE;
    }

    private static int toSlot(long sequence) {
        return (int) sequence & (MAX_ENTRY_COUNT - 1);
    }
}
