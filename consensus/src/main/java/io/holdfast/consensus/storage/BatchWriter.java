package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.BatchDescriptorEncoder;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Builds one batch on the event loop and makes it durable on a worker. A batch is a descriptor, entries, padding and
 * the descriptor again, so that the end of the log stays known if the last batch is damaged.
 */
final class BatchWriter implements Worker.Task {
    static final short FORMAT_VERSION = 2;
    static final int DESCRIPTOR_LENGTH = BatchDescriptorEncoder.ENCODED_LENGTH;
    static final int CHECKSUM_LENGTH = Integer.BYTES;

    private final Worker worker;
    private final SegmentFiles files;
    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final BatchDescriptorEncoder descriptor = new BatchDescriptorEncoder();
    private final Checksum checksum = new Checksum();
    private final Runnable onDurable;
    private long position;
    private int entriesEnd = DESCRIPTOR_LENGTH;
    private boolean isBusy;

    BatchWriter(Environment environment, StorageLimits limits, long logId, long position, Runnable onDurable) {
        worker = environment.createWorker("raft-writer");
        files = new SegmentFiles(environment.getDisk(), limits);
        bytes = limits.allocateBuffer(limits.getMaxBatchBytes());
        buffer = new UnsafeBuffer(bytes);
        descriptor.wrap(buffer, 0).formatVersion(FORMAT_VERSION).logId(logId);
        this.position = position;
        this.onDurable = onDurable;
    }

    static int getPaddedLength(int entriesLength) {
        return StorageLimits.alignToBlock(entriesLength + 2 * DESCRIPTOR_LENGTH);
    }

    boolean isBusy() {
        return isBusy;
    }

    /** Returns the end of the durable batches. */
    long getPosition() {
        return position;
    }

    /** Puts the next batch at {@code minPosition} or later. No write may be running. */
    void skipTo(long minPosition) {
        position = Math.max(position, minPosition);
    }

    int getRemainingBytes() {
        return buffer.capacity() - DESCRIPTOR_LENGTH - entriesEnd;
    }

    void addEntries(DirectBuffer source, int offset, int length) {
        buffer.putBytes(entriesEnd, source, offset, length);
        entriesEnd += length;
    }

    /** {@code previousTerm} is that of the entry before the batch's first. The other values describe the whole log. */
    void submit(long previousTerm, HardState hardState, long commitIndex, long lastIndex, long lastTerm) {
        descriptor
                .entriesLength(entriesEnd - DESCRIPTOR_LENGTH)
                .position(position)
                .previousTerm(previousTerm)
                .term(hardState.term())
                .votedFor((byte) hardState.votedFor())
                .isReplacement((byte) (hardState.isReplacement() ? 1 : 0))
                .commitIndex(commitIndex)
                .lastIndex(lastIndex)
                .lastTerm(lastTerm);
        isBusy = true;
        worker.submit(this);
    }

    @Override
    public void run() {
        int paddedLength = getPaddedLength(entriesEnd - DESCRIPTOR_LENGTH);
        buffer.setMemory(entriesEnd, paddedLength - entriesEnd, (byte) 0);
        descriptor.entriesChecksum(checksum.computeChecksum(bytes, DESCRIPTOR_LENGTH, entriesEnd));
        descriptor.checksum(checksum.computeChecksum(bytes, CHECKSUM_LENGTH, DESCRIPTOR_LENGTH));
        buffer.putBytes(paddedLength - DESCRIPTOR_LENGTH, buffer, 0, DESCRIPTOR_LENGTH);
        files.writeAndSync(bytes, paddedLength, position);
    }

    @Override
    public void onComplete() {
        position += getPaddedLength(entriesEnd - DESCRIPTOR_LENGTH);
        entriesEnd = DESCRIPTOR_LENGTH;
        isBusy = false;
        onDurable.run();
    }
}
