package io.holdfast.gateway.session;

/**
 * Tracks through which report the broker's socket has received everything, which is all that a sequence reset may
 * waive. Reports that were numbered before the Logon reply form a gap until a resend has written them.
 */
final class DeliveryTracker {
    /** An engine asks for what it missed right after the Logon; one that has not asked by now missed nothing. */
    private static final long RESEND_REQUEST_TIMEOUT_NS = 5_000_000_000L;

    private final LogonGrant grant;
    private final long logonNs;
    private boolean hasGap;
    private boolean hasBrokerResponded;
    private long writtenReportIndex;

    DeliveryTracker(LogonGrant grant, long nowNs) {
        this.grant = grant;
        logonNs = nowNs;
        hasGap = grant.deliveredReportIndex() < grant.replyReportIndex();
        writtenReportIndex = grant.replyReportIndex();
    }

    long getDeliveredReportIndex() {
        return hasGap || !hasBrokerResponded ? grant.deliveredReportIndex() : writtenReportIndex;
    }

    /** Until a message follows its Logon, the broker may have given up on the reply, and would then reset again. */
    void onBrokerMessage() {
        hasBrokerResponded = true;
    }

    void onWritten(long reportIndex) {
        writtenReportIndex = reportIndex;
    }

    /** The broker holds every report through {@code reportIndex}, by a resend or by its own word. */
    void onRecovered(long reportIndex) {
        hasGap &= reportIndex < grant.replyReportIndex();
    }

    /** Called while no resend is in progress. After a crash, reports above the last watermark were often written. */
    void onIdle(long nowNs) {
        hasGap &= !(grant.deliveryUncertain() && nowNs - logonNs >= RESEND_REQUEST_TIMEOUT_NS);
    }
}
