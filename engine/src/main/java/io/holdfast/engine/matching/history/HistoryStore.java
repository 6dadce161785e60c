package io.holdfast.engine.matching.history;

import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The durable records of the history. A record is returned with at least {@link #PADDING_SIZE} further bytes. */
public interface HistoryStore {
    /** The requester of a read that no request waits for. */
    int NO_SESSION = -1;

    int MAX_RECORDS_PER_READ = 128;

    /** Fields are copied in whole words, which may extend this far beyond the last one. */
    int PADDING_SIZE = 48;

    /** Returns a locator that is the same on every replica. */
    long appendRecord(DirectBuffer buffer, int offset, int length);

    /** Returns null unless the record is still in memory. */
    byte @Nullable [] copyRecentRecord(long locator);

    /**
     * Reads up to {@link #MAX_RECORDS_PER_READ} records in the background, and retries until all are intact. {@code onRead}
     * runs on the event loop, after this call. The read is charged to {@code sessionId}.
     */
    void startRead(long[] locators, int sessionId, Consumer<byte[][]> onRead);

    /** Like {@link #startRead} for no session, but {@code task} gets the records on a worker, and {@code onDone} then runs on the event loop. */
    void startTask(long[] locators, Consumer<byte[][]> task, Runnable onDone);

    /** Waits for the tasks that are running. No earlier task starts, and no earlier read completes, afterwards. */
    void cancelReads();

    /** Tells whether a read waits for the repair of a record. */
    boolean isRepairing();
}
