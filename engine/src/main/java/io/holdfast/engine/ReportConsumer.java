package io.holdfast.engine;

import org.agrona.DirectBuffer;

/** Receives a session's stored reports in order. */
@FunctionalInterface
public interface ReportConsumer {
    /** Returns false to leave this report unconsumed and end the read. The bytes are valid during the call. */
    boolean onReport(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length);
}
