package io.holdfast.gateway.session;

/**
 * Tracks through which report the broker's socket has received everything, which is all that a sequence reset may
 * waive. Reports that were numbered before the Logon reply form a gap until a resend has written them. Stored local
 * messages are tracked too, because a close reclaims only the delivered ones.
 */
final class DeliveryTracker {
    /** An engine asks for what it missed right after the Logon; one that has not asked by now missed nothing. */
    private static final long RESEND_REQUEST_TIMEOUT_NS = 5_000_000_000L;

    private static final long NEVER = Long.MAX_VALUE;

    private final LogonGrant grant;
    private final long logonNs;
    private boolean hasGap;
    private boolean hasBrokerResponded;
    private long writtenReportIndex;
    private long writtenSeqNum;
    private boolean mayRequestResend = true;
    private long idleSinceNs = NEVER;

    DeliveryTracker(LogonGrant grant, long nowNs) {
        this.grant = grant;
        logonNs = nowNs;
        hasGap = grant.deliveredReportIndex() < grant.replyReportIndex();
        writtenReportIndex = grant.replyReportIndex();
    }

    long getDeliveredReportIndex() {
        return hasGap || !hasBrokerResponded ? grant.deliveredReportIndex() : writtenReportIndex;
    }

    /** Returns the MsgSeqNum through which every stored local message is delivered, or 0 if that is unknown. */
    long getDeliveredSeqNum() {
        return hasGap || mayRequestResend ? 0 : Math.max(grant.replySeqNum(), writtenSeqNum);
    }

    /** Until a message follows its Logon, the broker may have given up on the reply, and would then reset again. */
    void onBrokerMessage() {
        hasBrokerResponded = true;
    }

    void onWritten(long reportIndex, long lastStoredSeqNum) {
        writtenSeqNum = lastStoredSeqNum;
        writtenReportIndex = reportIndex;
    }

    /** The broker holds every report through {@code reportIndex}, by a resend or by its own word. */
    void onRecovered(long reportIndex) {
        hasGap &= reportIndex < grant.replyReportIndex();
        idleSinceNs = NEVER;
    }

    /** Called while no resend is in progress. After a crash, reports above the last watermark were often written. */
    void onIdle(long nowNs) {
        hasGap &= !(grant.deliveryUncertain() && nowNs - logonNs >= RESEND_REQUEST_TIMEOUT_NS);
        if (hasBrokerResponded) {
            idleSinceNs = Math.min(idleSinceNs, nowNs);
            mayRequestResend &= nowNs - idleSinceNs < RESEND_REQUEST_TIMEOUT_NS;
        }
    }
}
