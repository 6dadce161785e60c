package io.holdfast.consensus;

import java.util.function.LongConsumer;

/**
 * Receives a log's durations, in nanoseconds, on the event loop.
 *
 * @param write each write of this replica's log, with its fsync
 * @param replication for a sample of this replica's proposals, the time until a majority has stored the entry
 * @param leaderSilence each gap between two messages of the leader, without the time in which this replica was stalled
 * @param apply for a sample of the entries, the time from their commit until this replica has applied them
 */
public record LogTimers(LongConsumer write, LongConsumer replication, LongConsumer leaderSilence, LongConsumer apply) {
    public static final LogTimers NONE = new LogTimers(_ -> {}, _ -> {}, _ -> {}, _ -> {});
}
