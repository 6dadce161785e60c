package io.holdfast.marketdata.wire;

import java.util.Locale;

/**
 * A feed session and the number of the next message in it: the payload of Login Accepted, and the end of Login Request. A
 * request has an empty session for the current one, and the number 0 for the next message that is published.
 */
public record FeedPosition(String session, long sequenceNumber) {
    static final int TEXT_LENGTH = 30;

    /** Throws NumberFormatException if the number is neither blank nor a long that is 0 or positive. */
    public static FeedPosition parsePayload(String payload) {
        String number = payload.substring(SoupPackets.SESSION_LENGTH).strip();
        long sequenceNumber = number.isEmpty() ? 0 : Long.parseLong(number);
        if (sequenceNumber < 0) {
            throw new NumberFormatException("sequenceNumber is negative: " + sequenceNumber);
        }
        return new FeedPosition(payload.substring(0, SoupPackets.SESSION_LENGTH).strip(), sequenceNumber);
    }

    public String toPayload() {
        return String.format(Locale.ROOT, "%10s%20d", session, sequenceNumber);
    }
}
