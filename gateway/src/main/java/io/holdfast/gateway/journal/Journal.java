package io.holdfast.gateway.journal;

import static io.holdfast.gateway.journal.JournalFile.FIRST_CHUNK_OFFSET;

import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.FileCompaction;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Map;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs the journal's writes, one at a time, on a worker, and its read-back on another. */
final class Journal {
    private static final Logger LOG = LoggerFactory.getLogger(Journal.class);
    private static final long WRITE_TIMEOUT_NS = 5_000_000_000L;
    private static final long READ_TIMEOUT_NS = 1_000_000_000L;
    private static final long RETRY_DELAY_NS = 250_000_000L;

    /** Without a majority, every response waits for the write that removes the mark. */
    private static final long MARK_REMOVAL_RETRY_DELAY_NS = 10_000_000L;

    /** A longer interval is a pause of the process, which must not count against the disk. */
    private static final long MAX_CHECK_INTERVAL_NS = 50_000_000L;

    private final Clock clock;
    private final Worker worker;
    private final JournalFile file;
    private final JournalContent recovered;
    private final WriteTask write = new WriteTask();
    private final Worker readWorker;
    private JournalReader reader;

    /** A second position in the same chunks, for the held requests that have no copy. */
    private JournalReader copyReader;

    /** A third, which passes the entries of {@link DeferredSessions}. */
    private JournalReader aheadReader;

    /** The appends of this process that may have an uncommitted entry, and the one before them. */
    private final ArrayDeque<Append> appends = new ArrayDeque<>();

    /** Where the chunks ended that the last compaction has failed to drop. */
    private long failedCompactionOffset = FIRST_CHUNK_OFFSET;

    private long durableMark;
    private long durablePosition;
    private long endOffset;
    private boolean mayHaveMark = true;
    private int failureCount;
    private long checkedNs;
    private long readStartNs;

    /** Where a write has ended, in the stream and in the file. */
    private record Append(long endPosition, long endOffset) {}

    Journal(Environment environment) {
        worker = environment.createWorker("journal");
        file = new JournalFile(environment.getDisk());
        recovered = JournalRecovery.recoverContent(environment.getDisk());
        clock = environment.getClock();
        write.isFileDamaged = recovered.damagePosition() != JournalContent.INTACT;
        readWorker = environment.createWorker("journal-reader");
        reader = new JournalReader(file, readWorker, recovered.startPosition(), recovered.chunkOffsetsAfterDamage());
        copyReader =
                new JournalReader(file, readWorker, recovered.startPosition(), recovered.chunkOffsetsAfterDamage());
        aheadReader =
                new JournalReader(file, readWorker, recovered.startPosition(), recovered.chunkOffsetsAfterDamage());
        durableMark = recovered.mark();
        durablePosition = recovered.endPosition();
        endOffset = recovered.endOffset();
    }

    JournalContent getRecovered() {
        return recovered;
    }

    long getDurableMark() {
        return durableMark;
    }

    /** Returns the stream position through which entries are on disk or were committed before they got there. */
    long getDurablePosition() {
        return durablePosition;
    }

    /** The write after a first failure starts at once, because it is the one that removes the mark. */
    boolean canWrite(long nowNs) {
        long retryDelayNs = mayHaveMark ? MARK_REMOVAL_RETRY_DELAY_NS : RETRY_DELAY_NS;
        return !write.running && (failureCount < 2 || nowNs - write.startNs >= retryDelayNs);
    }

    /** Tells whether the last write has failed, or hangs. */
    boolean isFailing(long nowNs) {
        write.observedNs += Math.clamp(nowNs - checkedNs, 0, MAX_CHECK_INTERVAL_NS);
        checkedNs = nowNs;
        return failureCount > 0 || (write.running && write.observedNs >= WRITE_TIMEOUT_NS);
    }

    boolean isReadStalled(long nowNs) {
        return reader.isRunning() && nowNs - readStartNs >= READ_TIMEOUT_NS;
    }

    /** Tells whether a restart could find a mark. A failed write may have reached the disk. */
    boolean mayHaveMark() {
        return mayHaveMark;
    }

    boolean hasChunks() {
        return endOffset > FIRST_CHUNK_OFFSET;
    }

    /**
     * Appends whole entries that start at {@code streamPosition}. One write takes any backlog, because a busy event loop
     * starts few of them.
     */
    void append(long streamPosition, DirectBuffer entries, int offset, int length) {
        if (!hasChunks()) {
            restartReaders(streamPosition);
        }
        write.entries.putBytes(0, entries, offset, length);
        write.start(durableMark, endOffset, streamPosition + length, length);
    }

    void writeMark(long mark) {
        write.start(mark, endOffset, durablePosition, 0);
    }

    /** Drops every chunk, unless one is being read. The caller has seen all of them committed. */
    void clear() {
        if (!isReading()) {
            write.start(durableMark, FIRST_CHUNK_OFFSET, durablePosition, 0);
        }
    }

    /** Starts to drop the committed chunks if they are most of a large file, which a standing backlog keeps from being cleared. */
    boolean tryCompact(long committedPosition) {
        Append committed = null;
        while (!appends.isEmpty() && appends.getFirst().endPosition <= committedPosition) {
            committed = appends.removeFirst();
        }
        if (committed == null) {
            return false;
        }
        appends.addFirst(committed);
        boolean isDue =
                FileCompaction.isDue(committed.endOffset - failedCompactionOffset, endOffset - committed.endOffset);
        if (!isDue || write.isFileDamaged || failureCount > 0 || isReading()) {
            return false;
        }
        write.startCompaction(committed);
        return true;
    }

    private boolean isReading() {
        return reader.isRunning() || copyReader.isRunning() || aheadReader.isRunning();
    }

    /** No read starts while a write drops chunks. */
    private long getReadLimitOffset() {
        return write.running && write.dropsChunks ? FIRST_CHUNK_OFFSET : endOffset;
    }

    private void restartReaders(long firstChunkPosition) {
        reader = new JournalReader(file, readWorker, firstChunkPosition, Map.of());
        copyReader = new JournalReader(file, readWorker, firstChunkPosition, Map.of());
        aheadReader = new JournalReader(file, readWorker, firstChunkPosition, Map.of());
    }

    /** Returns the entries from {@code streamPosition} that have been read so far. Positions must not fall. */
    ByteQueue readEntries(long streamPosition) {
        if (!reader.isRunning()) {
            readStartNs = clock.getNanoTime();
        }
        return reader.readEntries(streamPosition, getReadLimitOffset());
    }

    /** Like {@link #readEntries}, with a position of its own. */
    ByteQueue readEntriesToCopy(long streamPosition) {
        return copyReader.readEntries(streamPosition, getReadLimitOffset());
    }

    /** Like {@link #readEntries}, with a position of its own. */
    ByteQueue readEntriesAhead(long streamPosition) {
        return aheadReader.readEntries(streamPosition, getReadLimitOffset());
    }

    private final class WriteTask {
        private final Worker.Task task = new FallibleTask(this::writeFile, this::onComplete);
        private final ByteBuffer chunk = JournalFile.allocateChunk();
        private final ExpandableArrayBuffer entries = new ExpandableArrayBuffer();
        private int entriesLength;
        private boolean running;
        private boolean dropsChunks;
        private long mark;
        private long appendOffset;
        private long startNs;
        private long observedNs;
        private boolean isFileDamaged;
        private long endPosition;

        /** Keeps the chunks below {@code appendOffset}, and writes the first {@code entriesLength} bytes of entries there. */
        void start(long mark, long appendOffset, long endPosition, int entriesLength) {
            this.mark = mark;
            this.appendOffset = appendOffset;
            this.endPosition = endPosition;
            this.entriesLength = entriesLength;
            dropsChunks = appendOffset < endOffset;
            mayHaveMark |= mark != 0;
            submitTask(task);
        }

        /** Drops the chunks through {@code committed}. A failure leaves the journal as it was, so it is not bypassed for one. */
        void startCompaction(Append committed) {
            dropsChunks = true;
            submitTask(new FallibleTask(
                    () -> {
                        file.dropChunksBefore(committed.endOffset, endOffset, durableMark);
                        return 0;
                    },
                    (_, failure) -> onCompacted(committed, failure)));
        }

        private void submitTask(Worker.Task nextTask) {
            running = true;
            startNs = clock.getNanoTime();
            observedNs = 0;
            worker.submit(nextTask);
        }

        private void onCompacted(Append committed, @Nullable UncheckedIOException failure) {
            running = false;
            if (failure != null) {
                failedCompactionOffset = committed.endOffset;
                LOG.warn("Cannot compact the journal: {}", failure.getMessage());
                return;
            }
            long droppedBytes = committed.endOffset - FIRST_CHUNK_OFFSET;
            endOffset -= droppedBytes;
            failedCompactionOffset = FIRST_CHUNK_OFFSET;
            for (int count = appends.size(); count > 0; count--) {
                Append append = appends.removeFirst();
                appends.add(new Append(append.endPosition, append.endOffset - droppedBytes));
            }
            restartReaders(committed.endPosition);
        }

        private long writeFile() {
            if (isFileDamaged && appendOffset == FIRST_CHUNK_OFFSET) {
                file.setFileAside();
                isFileDamaged = false;
            }
            long nextEndOffset = entriesLength == 0
                    ? appendOffset
                    : file.writeChunks(chunk, appendOffset, endPosition - entriesLength, entries, entriesLength);
            file.writeHeader(mark, nextEndOffset);
            if (appendOffset < endOffset) {
                file.deleteChunks();
            }
            return nextEndOffset;
        }

        private void onComplete(long nextEndOffset, @Nullable UncheckedIOException failure) {
            running = false;
            if (failure == null) {
                failureCount = 0;
                mayHaveMark = mark != 0;
                durableMark = mark;
                durablePosition = endPosition;
                endOffset = nextEndOffset;
                if (entriesLength > 0) {
                    appends.add(new Append(endPosition, endOffset));
                } else if (!hasChunks()) {
                    appends.clear();
                    failedCompactionOffset = FIRST_CHUNK_OFFSET;
                }
            } else if (failureCount++ == 0) {
                LOG.warn("Cannot write the journal: {}", failure.getMessage());
            }
        }
    }
}
