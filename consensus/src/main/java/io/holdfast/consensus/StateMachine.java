package io.holdfast.consensus;

import io.holdfast.platform.FileExtent;
import io.holdfast.platform.SnapshotCheck;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** What a {@link ReplicatedLog} drives. Every call and callback runs on the event loop and takes bounded time. */
public interface StateMachine {
    /** The directory that holds every file of the state machine. */
    String STATE_DIRECTORY = "state";

    /**
     * Applies a committed entry; a leader's first entry is empty. Returns false if the entry is unfinished, and the log
     * then passes the same entry again in a later {@code doWork}.
     */
    boolean applyEntry(long index, long term, long timestampNs, DirectBuffer buffer, int offset, int length);

    /**
     * Shows a committed entry before it is applied, so that work on it can start. The calls are in index order from the next
     * entry to apply, and may repeat. Returns false to end them for now. The bytes are valid only during the call.
     */
    default boolean previewEntry(long index, DirectBuffer buffer, int offset, int length) {
        return false;
    }

    /** Tells whether {@link #applyEntry} may be called. A state machine that queues entries for another thread may be full. */
    default boolean hasCapacity() {
        return true;
    }

    /** Counts the entries that {@link #applyEntry} has accepted, but only queued. A snapshot starts after them. */
    default long countQueuedEntries() {
        return 0;
    }

    /** Drops the queued entries, because the state is about to be replaced. A snapshot that waits for them fails. */
    default void dropQueuedEntries() {}

    /**
     * Returns the first entry of a leader whose election was forced, in place of the empty one.
     *
     * @param lastTimestampNs that of the last entry which has survived
     */
    default DirectBuffer createDataLossEntry(long lastTimestampNs) {
        return new UnsafeBuffer(new byte[0]);
    }

    void onRoleChanged(Role role, long term);

    /**
     * Captures the state between two entries and writes it in the background. {@code onDurable} receives the fsynced
     * extents that make up the snapshot. They stay unchanged on disk until {@link #retainSnapshot} names a later one.
     * An empty list tells that the files failed their read-back, and the log then tries again later.
     */
    void startSnapshot(long index, Consumer<List<FileExtent>> onDurable);

    /** Tells that only this snapshot is still needed, so files that only older ones use can be deleted. */
    void retainSnapshot(List<FileExtent> snapshot);

    /** Drops all state and closes all files, so that the log may replace the content of {@link #STATE_DIRECTORY}. */
    void discardState(Runnable onDiscarded);

    /**
     * Loads {@code snapshot}, or the initial state if it is empty, in the background. If it is intact, this may remove
     * from {@link #STATE_DIRECTORY} what lies outside it, and otherwise it changes no file.
     */
    void loadSnapshot(List<FileExtent> snapshot, Consumer<SnapshotCheck> onLoaded);

    /**
     * Precedes the download of a peer's {@code snapshot}. {@code onPrepared} receives those of its extents that are durable
     * at their paths already. The download leaves out each one that ends with the same bytes as the peer's.
     */
    default void prepareDownload(List<FileExtent> snapshot, Consumer<List<FileExtent>> onPrepared) {
        onPrepared.accept(List.of());
    }

    /**
     * Checks a peer's {@code snapshot}, whose extents lie at {@code stagedPaths}, in the background. It leaves the
     * current state and its files unchanged, and may repair the staged files from them. An extent that was not
     * downloaded has its own path in {@code stagedPaths}.
     */
    void verifySnapshot(List<FileExtent> snapshot, List<String> stagedPaths, Consumer<SnapshotCheck> onVerified);
}
