package io.holdfast.engine.matching;

import org.agrona.DirectBuffer;

/** Receives encoded SBE {@code Report} messages, header included, in match order. */
@FunctionalInterface
public interface ReportSink {
    /** The bytes are valid only during the call, which must not re-enter the {@link MatchingEngine}. */
    void onReport(int sessionId, DirectBuffer buffer, int offset, int length);
}
