package io.holdfast.matcher.delivery;

import java.util.ArrayDeque;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The recent answers that the report store does not hold. Every replica keeps them, so that a subscription which starts at a
 * new leader, or catches up, misses none.
 */
final class UnstoredAnswers {
    private static final int MAX_TOTAL_BYTES = 8 * 1024 * 1024;

    /** The refusal of a cancel is the outcome of its pending notice, so it must outlast a partition of its gateway. */
    private static final long MAX_AGE_NS = 600_000_000_000L;

    private final ArrayDeque<Answer> answers = new ArrayDeque<>();
    private final Int2ObjectHashMap<Answer> firstBySessionId = new Int2ObjectHashMap<>();
    private final Int2ObjectHashMap<Answer> lastBySessionId = new Int2ObjectHashMap<>();
    private int totalBytes;

    static final class Answer {
        /** The index of the session's report that follows this answer. */
        final long nextReportIndex;

        final UnsafeBuffer message;
        private final int sessionId;
        private final long createdNs;
        private @Nullable Answer nextOfSession;
        private boolean isEvicted;

        private Answer(int sessionId, long nextReportIndex, UnsafeBuffer message, long createdNs) {
            this.sessionId = sessionId;
            this.nextReportIndex = nextReportIndex;
            this.message = message;
            this.createdNs = createdNs;
        }
    }

    /** Keeps {@code message}, which the caller must not change. */
    void addAnswer(int sessionId, long nextReportIndex, UnsafeBuffer message, long nowNs) {
        Answer answer = new Answer(sessionId, nextReportIndex, message, nowNs);
        Answer previous = lastBySessionId.put(sessionId, answer);
        if (previous == null) {
            firstBySessionId.put(sessionId, answer);
        } else {
            previous.nextOfSession = answer;
        }
        answers.add(answer);
        totalBytes += message.capacity();
        evictAnswers(nowNs);
    }

    /** Returns the session's oldest answer after {@code previous}, or its oldest of all if that is null. */
    @Nullable
    Answer findNextAnswer(int sessionId, @Nullable Answer previous) {
        if (answers.isEmpty()) {
            return null;
        }
        return (previous == null || previous.isEvicted) ? firstBySessionId.get(sessionId) : previous.nextOfSession;
    }

    void evictAnswers(long nowNs) {
        while (!answers.isEmpty()
                && (totalBytes > MAX_TOTAL_BYTES || nowNs - answers.element().createdNs > MAX_AGE_NS)) {
            Answer oldest = answers.remove();
            if (oldest.nextOfSession == null) {
                firstBySessionId.remove(oldest.sessionId);
                lastBySessionId.remove(oldest.sessionId);
            } else {
                firstBySessionId.put(oldest.sessionId, oldest.nextOfSession);
            }
            totalBytes -= oldest.message.capacity();
            oldest.isEvicted = true;
            oldest.nextOfSession = null;
        }
    }
}
