package io.holdfast.marketdata.fix;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;

/** Writes the queued messages of all connections in turn, and bounds their memory. */
final class OutputScheduler {
    /** Above this memory of all queued messages, the subscriber with the longest queue is disconnected. */
    static final long MAX_TOTAL_BYTES = 256L * 1024 * 1024;

    /** Bounds the output of one iteration, so that input, timers and the books are served during a large refresh. */
    private static final int WRITE_BUDGET_BYTES = 4 * 1024 * 1024;

    /** Has every output whose queue is not empty. */
    private final Deque<FixOutput> outputs = new ArrayDeque<>();

    private long totalBytes;
    private long refreshIndex;

    /** Identifies the messages that are queued between two calls of {@link #endRefresh}. */
    long getRefreshIndex() {
        return refreshIndex;
    }

    void endRefresh() {
        refreshIndex++;
    }

    /** {@code message} has joined the queue of {@code output}. */
    void onMessageQueued(FixOutput output, QueuedMessage message) {
        if (!output.isScheduled) {
            output.isScheduled = true;
            outputs.addLast(output);
        }
        totalBytes += message.retainParts();
        while (totalBytes > MAX_TOTAL_BYTES) {
            Collections.max(outputs, Comparator.comparingLong(FixOutput::getQueueLength))
                    .disconnectAsSlow();
        }
    }

    void onMessageRemoved(QueuedMessage message) {
        totalBytes -= message.releaseParts();
    }

    /** Returns the count of written bytes. */
    int writeMessages() {
        int writtenBytes = 0;
        for (int idleCount = 0; idleCount < outputs.size() && writtenBytes < WRITE_BUDGET_BYTES; ) {
            FixOutput output = outputs.removeFirst();
            int byteCount = output.writeBlock();
            writtenBytes += byteCount;
            output.isScheduled = output.getQueueLength() > 0;
            if (output.isScheduled) {
                outputs.addLast(output);
                idleCount = byteCount == 0 ? idleCount + 1 : 0;
            }
        }
        return writtenBytes;
    }
}
