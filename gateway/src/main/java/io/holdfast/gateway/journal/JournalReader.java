package io.holdfast.gateway.journal;

import static io.holdfast.gateway.journal.JournalFile.CHUNK_HEADER_LENGTH;
import static io.holdfast.gateway.journal.JournalFile.FIRST_CHUNK_OFFSET;

import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import java.util.Map;
import org.agrona.ExpandableArrayBuffer;

/**
 * Reads the journal's chunks ahead of their transmission. A backlog shrinks only while it is read faster than it grows, so
 * a read takes many chunks and never waits for a write. See journal/decisions/outage-recovery.md.
 */
final class JournalReader implements Worker.Task {
    private static final int READ_AHEAD_LENGTH = 512 * 1024;

    private final JournalFile file;
    private final Worker worker;
    private final Map<Long, Long> chunkOffsetsAfterDamage;
    private final ByteQueue entries;
    private final ExpandableArrayBuffer readBuffer = new ExpandableArrayBuffer();
    private int readLength;
    private long nextOffset = FIRST_CHUNK_OFFSET;
    private long readLimitOffset;
    private boolean isRunning;

    /** {@code startPosition} is the stream position of the file's first chunk. */
    JournalReader(JournalFile file, Worker worker, long startPosition, Map<Long, Long> chunkOffsetsAfterDamage) {
        this.file = file;
        this.worker = worker;
        this.chunkOffsetsAfterDamage = chunkOffsetsAfterDamage;
        entries = new ByteQueue(0, startPosition);
    }

    boolean isRunning() {
        return isRunning;
    }

    /** Returns the entries from {@code streamPosition} that have been read, and reads on towards {@code endOffset}. */
    ByteQueue readEntries(long streamPosition, long endOffset) {
        entries.consumeTo(Math.min(streamPosition, entries.getTail()));
        if (!isRunning && entries.getSize() < READ_AHEAD_LENGTH && nextOffset < endOffset) {
            isRunning = true;
            readLimitOffset = endOffset;
            worker.submit(this);
        }
        return entries;
    }

    @Override
    public void run() {
        ByteBuffer chunk = JournalFile.allocateChunk();
        readLength = 0;
        while (readLength < READ_AHEAD_LENGTH) {
            nextOffset = chunkOffsetsAfterDamage.getOrDefault(nextOffset, nextOffset);
            if (nextOffset >= readLimitOffset) {
                return;
            }
            file.readChunk(chunk, nextOffset);
            readBuffer.putBytes(readLength, chunk, CHUNK_HEADER_LENGTH, chunk.limit() - CHUNK_HEADER_LENGTH);
            readLength += chunk.limit() - CHUNK_HEADER_LENGTH;
            nextOffset += chunk.limit();
        }
    }

    @Override
    public void onComplete() {
        int offset = entries.reserve(readLength);
        entries.getBuffer().putBytes(offset, readBuffer, 0, readLength);
        entries.commit(readLength);
        isRunning = false;
    }
}
