package io.holdfast.engine.matching.report;

import io.holdfast.engine.memory.PrefetchQueue;
import org.agrona.DirectBuffer;

/** Receives encoded SBE {@code Report} messages, header included, in match order. */
@FunctionalInterface
public interface ReportSink {
    /** The bytes are valid only during the call, which must not re-enter the {@code MatchingEngine}. */
    void onReport(int sessionId, DirectBuffer buffer, int offset, int length);

    /** Like {@link #onReport}, for an answer that takes no storage and no report index. */
    default void onUnstoredAnswer(int sessionId, DirectBuffer buffer, int offset, int length) {}

    /** Returns how many of the reports that the session has caused are still stored. It is replicated state. */
    default long countRetainedReports(int sessionId) {
        return 0;
    }

    /** Queues the first cache lines that reports for {@code sessionIds} will need. An ID may be invalid. */
    default void prefetchStreams(int[] sessionIds, int sessionCount, PrefetchQueue queue) {}

    /** Queues the cache lines that those of {@link #prefetchStreams} point to. */
    default void prefetchStreamEnds(int[] sessionIds, int sessionCount, PrefetchQueue queue) {}

    /** Tells whether the session gets the reports of every firm. */
    default boolean isVenueDropCopy(int sessionId) {
        return false;
    }
}
