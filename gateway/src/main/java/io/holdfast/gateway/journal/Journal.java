package io.holdfast.gateway.journal;

import static io.holdfast.gateway.journal.JournalFile.CHUNK_HEADER_LENGTH;
import static io.holdfast.gateway.journal.JournalFile.FIRST_CHUNK_OFFSET;

import io.holdfast.platform.Environment;
import io.holdfast.platform.Worker;
import java.nio.ByteBuffer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Runs the journal's writes, one at a time, and its read-back on a worker. */
final class Journal {
    private final Worker worker;
    private final JournalFile file;
    private final JournalFile.Content recovered;
    private final WriteTask write = new WriteTask();
    private final ReadTask read = new ReadTask();
    private long durableMark;
    private long durablePosition;
    private long endOffset;

    Journal(Environment environment) {
        worker = environment.createWorker("journal");
        file = new JournalFile(environment.getDisk());
        recovered = file.recoverContent(JournalFile.allocateChunk());
        durableMark = recovered.mark();
        durablePosition = recovered.endPosition();
        endOffset = recovered.endOffset();
    }

    JournalFile.Content getRecovered() {
        return recovered;
    }

    long getDurableMark() {
        return durableMark;
    }

    /** Returns the stream position through which entries are on disk or were committed before they got there. */
    long getDurablePosition() {
        return durablePosition;
    }

    boolean isBusy() {
        return write.running || read.running;
    }

    boolean hasChunks() {
        return endOffset > FIRST_CHUNK_OFFSET;
    }

    /**
     * Appends whole entries that start at {@code streamPosition}. One write takes any backlog, because a busy event loop
     * starts few of them.
     */
    void append(long streamPosition, DirectBuffer entries, int offset, int length) {
        write.entries.putBytes(0, entries, offset, length);
        write.start(durableMark, endOffset, streamPosition + length, length);
    }

    void writeMark(long mark) {
        write.start(mark, endOffset, durablePosition, 0);
    }

    /** Drops every chunk. The caller has seen all of them committed. */
    void clear() {
        read.nextOffset = FIRST_CHUNK_OFFSET;
        write.start(durableMark, FIRST_CHUNK_OFFSET, durablePosition, 0);
    }

    DirectBuffer getReadBuffer() {
        return read.view;
    }

    /**
     * Returns the offset in {@link #getReadBuffer} of the entry at {@code streamPosition}, or -1 while it is being
     * read. Positions must be asked for in rising order.
     */
    int findEntry(long streamPosition) {
        if (read.running) {
            return -1;
        }
        if (streamPosition < read.endPosition) {
            return CHUNK_HEADER_LENGTH + (int) (streamPosition - JournalFile.getChunkPosition(read.chunk));
        }
        read.running = true;
        worker.submit(read);
        return -1;
    }

    private final class WriteTask implements Worker.Task {
        private final ByteBuffer chunk = JournalFile.allocateChunk();
        private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer();
        private int entriesLength;
        private boolean running;
        private long mark;
        private long appendOffset;
        private long nextEndOffset;
        private long endPosition;

        /** Keeps the chunks below {@code appendOffset}, and writes the first {@code entriesLength} bytes of entries there. */
        void start(long mark, long appendOffset, long endPosition, int entriesLength) {
            this.mark = mark;
            this.appendOffset = appendOffset;
            this.endPosition = endPosition;
            this.entriesLength = entriesLength;
            running = true;
            worker.submit(this);
        }

        @Override
        public void run() {
            nextEndOffset = entriesLength == 0
                    ? appendOffset
                    : file.writeChunks(chunk, appendOffset, endPosition - entriesLength, entries, entriesLength);
            file.writeHeader(mark, nextEndOffset);
            if (appendOffset < endOffset) {
                file.deleteChunks();
            }
        }

        @Override
        public void onComplete() {
            durableMark = mark;
            durablePosition = endPosition;
            endOffset = nextEndOffset;
            running = false;
        }
    }

    private final class ReadTask implements Worker.Task {
        private final ByteBuffer chunk = JournalFile.allocateChunk();
        private final UnsafeBuffer view = new UnsafeBuffer(chunk);
        private boolean running;
        private long nextOffset = FIRST_CHUNK_OFFSET;
        private long endPosition;

        @Override
        public void run() {
            if (!file.readChunk(chunk, nextOffset)) {
                throw new IllegalStateException("the journal chunk at offset " + nextOffset + " is corrupt");
            }
        }

        @Override
        public void onComplete() {
            nextOffset += chunk.limit();
            endPosition = JournalFile.getChunkPosition(chunk) + chunk.limit() - CHUNK_HEADER_LENGTH;
            running = false;
        }
    }
}
