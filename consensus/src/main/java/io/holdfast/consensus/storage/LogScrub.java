package io.holdfast.consensus.storage;

import io.holdfast.platform.Environment;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.ScrubCounters;
import java.util.function.LongSupplier;

/** Reads every durable entry back from disk, in paced passes. Its cursor reports those that are missing. */
final class LogScrub {
    /** A long pass is followed by a pause this many times as long. */
    private static final int PAUSE_FACTOR = 4;

    private final LogIndex index;
    private final LongSupplier durableIndex;
    private final DiskCursor cursor;
    private final ScrubCounters counters;
    private final Runnable fileCheck;
    private final IoPacer pacer;
    private final EntryRange range = new EntryRange();
    private boolean isInPass;
    private long passStartNs;
    private long passLastIndex;
    private long nextIndex;

    /** {@code fileCheck} runs at the start of each pass. The first pass waits, since start-up has just read the log. */
    LogScrub(
            Environment environment,
            LogIndex index,
            LongSupplier durableIndex,
            DiskCursor cursor,
            ScrubCounters counters,
            Runnable fileCheck) {
        this.index = index;
        this.durableIndex = durableIndex;
        this.cursor = cursor;
        this.counters = counters;
        this.fileCheck = fileCheck;
        pacer = new IoPacer(environment, IoPacer.SCRUB_BYTES_PER_SECOND);
        pacer.pause(IoPacer.SCRUB_PAUSE_NS, environment.getClock().getNanoTime());
    }

    void doWork(long nowNs) {
        long byteCount = cursor.pollLoadedBytes();
        if (byteCount > 0) {
            counters.onScrubbed(byteCount);
            pacer.onTransferred(byteCount, nowNs);
        }
        if (!pacer.isDue(nowNs)) {
            return;
        }
        if (!isInPass) {
            isInPass = true;
            passStartNs = nowNs;
            passLastIndex = durableIndex.getAsLong();
            nextIndex = 0;
            cursor.discardEntries();
            fileCheck.run();
        }
        if (readEntries()) {
            isInPass = false;
            pacer.pause(Math.max(IoPacer.SCRUB_PAUSE_NS, PAUSE_FACTOR * (nowNs - passStartNs)), nowNs);
        }
    }

    /** Continues up to the next load from disk, and returns whether the pass is complete. */
    private boolean readEntries() {
        nextIndex = Math.max(nextIndex, index.getBaseIndex() + 1);
        while (nextIndex <= Math.min(passLastIndex, durableIndex.getAsLong())) {
            switch (cursor.read(index, nextIndex, Integer.MAX_VALUE, range)) {
                case FOUND -> nextIndex = range.getLastIndex() + 1;
                case MISSING -> nextIndex = cursor.getLastMissingIndex() + 1;
                case LOADING -> {
                    return false;
                }
            }
        }
        return true;
    }
}
