package io.holdfast.gateway.broker;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Connection;

/** The bytes that were read from one connection and are not parsed yet, with the time of each read. */
final class InputQueue {
    private static final int MIN_READ_LENGTH = 1024;
    private static final int MAX_READ_LENGTH = 32 * 1024;
    private static final int READ_RECORD_LENGTH = 2 * Long.BYTES;

    private final ByteBudget budget;
    private final ByteQueue bytes;

    /** The end position and the time of each read. */
    private final ByteQueue reads;

    private int readLength = MIN_READ_LENGTH;

    enum ReadResult {
        DRAINED,
        /** The read filled its buffer, so the socket probably holds more. */
        FILLED,
        END_OF_STREAM
    }

    InputQueue(ByteBudget budget) {
        this.budget = budget;
        bytes = new ByteQueue(MIN_READ_LENGTH, budget);
        reads = new ByteQueue(READ_RECORD_LENGTH * 2, budget);
    }

    ByteQueue getBytes() {
        return bytes;
    }

    ReadResult readFrom(Connection connection, long nowNs) {
        readLength = budget.isExhausted() ? MIN_READ_LENGTH : readLength;
        int offset = bytes.reserve(readLength);
        int byteCount = connection.read(bytes.getBuffer(), offset, readLength);
        if (byteCount < 0) {
            return ReadResult.END_OF_STREAM;
        }
        if (byteCount > 0) {
            bytes.commit(byteCount);
            int recordOffset = reads.reserve(READ_RECORD_LENGTH);
            reads.getBuffer().putLong(recordOffset, bytes.getTail());
            reads.getBuffer().putLong(recordOffset + Long.BYTES, nowNs);
            reads.commit(READ_RECORD_LENGTH);
        }
        if (byteCount < readLength) {
            return ReadResult.DRAINED;
        }
        readLength = Math.min(readLength * 4, MAX_READ_LENGTH);
        return ReadResult.FILLED;
    }

    /** Removes {@code length} bytes, at least one, and returns the time at which the last of them was read. */
    long consumeBytes(int length) {
        bytes.consume(length);
        while (reads.getBuffer().getLong(reads.getHeadOffset()) < bytes.getHead()) {
            reads.consume(READ_RECORD_LENGTH);
        }
        return reads.getBuffer().getLong(reads.getHeadOffset() + Long.BYTES);
    }

    /** Returns the time of the read that holds the first byte, or of the one before it. Requires a byte. */
    long getHeadReadNs() {
        return reads.getBuffer().getLong(reads.getHeadOffset() + Long.BYTES);
    }

    void releaseBudget() {
        bytes.releaseBudget();
        reads.releaseBudget();
    }

    void shrink() {
        bytes.shrink();
        reads.shrink();
    }
}
