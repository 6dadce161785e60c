package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.BatchHeaderEncoder;
import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Builds one batch on the event loop and makes it durable on a worker. No block of the log is written twice. */
final class BatchWriter implements Worker.Task {
    static final int HEADER_LENGTH = BatchHeaderEncoder.ENCODED_LENGTH;
    static final int CHECKSUM_LENGTH = Integer.BYTES;

    private final Worker worker;
    private final SegmentFiles files;
    private final ByteBuffer bytes;
    private final UnsafeBuffer buffer;
    private final BatchHeaderEncoder header = new BatchHeaderEncoder();
    private final Checksum checksum = new Checksum();
    private final Runnable onDurable;
    private long position;
    private int length = HEADER_LENGTH;
    private boolean isBusy;

    BatchWriter(Environment environment, StorageLimits limits, long logId, long position, Runnable onDurable) {
        worker = environment.createWorker("raft-writer");
        files = new SegmentFiles(environment.getDisk(), limits);
        bytes = limits.allocateBuffer(limits.getMaxBatchBytes());
        buffer = new UnsafeBuffer(bytes);
        header.wrap(buffer, 0).logId(logId);
        this.position = position;
        this.onDurable = onDurable;
    }

    boolean isBusy() {
        return isBusy;
    }

    /** Returns the end of the durable batches. */
    long getPosition() {
        return position;
    }

    int getRemainingBytes() {
        return buffer.capacity() - length;
    }

    void addEntries(EntryRange range) {
        buffer.putBytes(length, range.getBuffer(), range.getOffset(), range.getLength());
        length += range.getLength();
    }

    void submit(HardState hardState, long commitIndex) {
        header.entriesLength(length - HEADER_LENGTH)
                .position(position)
                .term(hardState.term())
                .commitIndex(commitIndex)
                .votedFor((byte) hardState.votedFor())
                .isReplacement((byte) (hardState.isReplacement() ? 1 : 0));
        isBusy = true;
        worker.submit(this);
    }

    @Override
    public void run() {
        int paddedLength = StorageLimits.alignToBlock(length);
        buffer.setMemory(length, paddedLength - length, (byte) 0);
        header.checksum(checksum.computeChecksum(bytes, CHECKSUM_LENGTH, length));
        files.writeAndSync(bytes, paddedLength, position);
    }

    @Override
    public void onComplete() {
        position += StorageLimits.alignToBlock(length);
        length = HEADER_LENGTH;
        isBusy = false;
        onDurable.run();
    }
}
