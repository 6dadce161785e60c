package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixValidator;

/**
 * The settings and scratch objects that all sessions of one event loop share.
 *
 * @param queuedMessage parses messages that arrived ahead of a gap
 */
public record SessionRules(long sendingTimeToleranceNs, FixValidator validator, FixMessage queuedMessage) {
    public SessionRules(long sendingTimeToleranceNs) {
        this(sendingTimeToleranceNs, new FixValidator(), new FixMessage());
    }

    /** Tells whether a SendingTime is present and too far from {@code epochNs}. */
    boolean isInaccurate(long sendingTimeNs, long epochNs) {
        return isInaccurate(sendingTimeNs, epochNs, 0);
    }

    /** The message may have been unread for up to {@code inputDelayNs}. */
    boolean isInaccurate(long sendingTimeNs, long epochNs, long inputDelayNs) {
        return sendingTimeNs != FixMessage.INVALID
                && (sendingTimeNs < epochNs - inputDelayNs - sendingTimeToleranceNs
                        || sendingTimeNs > epochNs + sendingTimeToleranceNs);
    }
}
