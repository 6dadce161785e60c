package io.holdfast.fix.session;

/**
 * Decides when the venue repeats its ResendRequest. A broker that discards messages above its own gap never sees a
 * request in that gap, because the venue's resend replaces it with a gap fill.
 */
final class OutstandingResendRequest {
    /** Lets a broker that did keep the request start its resend, and leaves most of the 2 s of a response. */
    private static final long RETRY_DELAY_NS = 250_000_000L;

    private long outboundSeqNum;
    private long beginSeqNo;
    private boolean isGapFilled;
    private long delayStartNs;

    /** Notes that the message numbered {@code outboundSeqNum} asks for the numbers from {@code beginSeqNo}. */
    void onSent(long outboundSeqNum, long beginSeqNo) {
        this.outboundSeqNum = outboundSeqNum;
        this.beginSeqNo = beginSeqNo;
        isGapFilled = false;
    }

    /** Notes that the broker has asked for this range of outbound numbers. */
    void onResendRequested(long firstSeqNum, long lastSeqNum, long nowNs) {
        if (firstSeqNum <= outboundSeqNum && outboundSeqNum <= lastSeqNum) {
            isGapFilled = true;
            delayStartNs = nowNs;
        }
    }

    /** Tells whether the request is gap-filled and the broker has resent nothing. */
    boolean mayBeLost(long nextInboundSeqNum) {
        return isGapFilled && nextInboundSeqNum == beginSeqNo;
    }

    boolean isRetryDue(long nextInboundSeqNum, long nowNs, boolean isTimerSuspended) {
        if (isTimerSuspended) {
            delayStartNs = nowNs;
        }
        return mayBeLost(nextInboundSeqNum) && nowNs - delayStartNs >= RETRY_DELAY_NS;
    }
}
