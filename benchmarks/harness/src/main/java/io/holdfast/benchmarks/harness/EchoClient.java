package io.holdfast.benchmarks.harness;

import java.nio.ByteBuffer;

/** A non-blocking connection to the leader, which returns each batch unchanged once a majority has fsynced it. */
public interface EchoClient extends AutoCloseable {
    /** The size of one request. It starts with its little-endian int64 sequence number. */
    int REQUEST_LENGTH = 64;

    int MAX_BATCH_REQUEST_COUNT = 64;

    /** Sends the first {@code length} bytes of {@code batch}. Returns false on back pressure or without a leader. */
    boolean trySendBatch(ByteBuffer batch, int length);

    /** Passes the events that have arrived to the listener. */
    void pollEvents();

    @Override
    void close();

    /** Receives events inside {@link #pollEvents}. */
    interface Listener {
        void onBatchEchoed(long firstSequence, int requestCount);

        /** Every batch without an echo may have been dropped. */
        void onLeaderChanged(int leaderIndex);
    }
}
