package io.holdfast.gateway.session;

/**
 * Tracks through which stored message the broker's socket has received everything, which is all that a sequence reset
 * may waive and a close may reclaim. The messages that the cluster numbered for this connection form a gap, until a resend
 * has written them or NextExpectedMsgSeqNum(789) has confirmed them. It also tracks which of the written messages the broker has shown to have read.
 */
final class DeliveryTracker {
    /** An engine may send a Logout and close without reading what is on its way. */
    private static final long LOGOUT_CONFIRMATION_DELAY_NS = 2_000_000_000L;

    private final long confirmationDelayNs;
    private final boolean needsConfirmation;
    private final long grantedReportIndex;
    private final long replySeqNum;
    private final long repeatedBeginSeqNum;
    private final long repeatedEndSeqNum;
    private final DeliveryConfirmation reportConfirmation;
    private final DeliveryConfirmation seqNumConfirmation;
    private long gapBeginSeqNum;
    private long gapEndSeqNum;

    // The latest contiguous range of resent numbers that starts inside the gap.
    private long resentBeginSeqNum;
    private long resentEndSeqNum;

    // The last report and the last stored message before the gap.
    private long recoveredReportIndex;
    private long recoveredSeqNum;

    private long writtenReportIndex;
    private long writtenSeqNum;
    private boolean hasBrokerResponded;
    private boolean isStopped;

    /** The broker's last ResendRequest has not been served up to the reply, so its engine may only have queued what follows that. */
    private boolean isBrokerRecovering;

    /** An engine only queues the new messages until its ResendRequest is served, and discards them at a Logout. */
    private boolean isResendPending;

    /**
     * @param confirmationDelayNs exceeds the silence after which the broker disconnects
     * @param needsConfirmation false if writing a message delivers it
     */
    DeliveryTracker(LogonGrant grant, long confirmationDelayNs, boolean needsConfirmation) {
        this.needsConfirmation = needsConfirmation;
        reportConfirmation = new DeliveryConfirmation(this::getContiguousReportIndex);
        seqNumConfirmation = new DeliveryConfirmation(this::getContiguousSeqNum);
        this.confirmationDelayNs = confirmationDelayNs;
        grantedReportIndex = grant.deliveredReportIndex();
        replySeqNum = grant.replySeqNum();
        repeatedBeginSeqNum = grant.repeatedBeginSeqNum();
        repeatedEndSeqNum = grant.repeatedEndSeqNum();
        recoveredReportIndex = grantedReportIndex;
        boolean isBehindReply = grant.renumberedCount() > 0;
        gapBeginSeqNum = isBehindReply ? grant.replySeqNum() + 1 : grant.firstUndeliveredSeqNum();
        gapEndSeqNum = isBehindReply ? gapBeginSeqNum + grant.renumberedCount() : grant.replySeqNum();
        writtenReportIndex = grant.replyReportIndex() + grant.renumberedReportCount();
        writtenSeqNum = gapEndSeqNum - 1;
        recoveredSeqNum = gapBeginSeqNum - 1;
    }

    long getDeliveredReportIndex() {
        if (!hasBrokerResponded) {
            return grantedReportIndex;
        }
        return Math.max(grantedReportIndex, needsConfirmation ? getConfirmedReportIndex() : getContiguousReportIndex());
    }

    /** Returns a MsgSeqNum through which every stored message is delivered, or 0. */
    long getDeliveredSeqNum() {
        if (!hasBrokerResponded) {
            return 0;
        }
        return needsConfirmation ? getConfirmedSeqNum() : getContiguousSeqNum();
    }

    long getConfirmedReportIndex() {
        return hasBrokerResponded ? reportConfirmation.getPosition() : 0;
    }

    long getConfirmedSeqNum() {
        return hasBrokerResponded ? seqNumConfirmation.getPosition() : 0;
    }

    boolean hasBrokerResponded() {
        return hasBrokerResponded;
    }

    boolean hasGap() {
        return gapBeginSeqNum < gapEndSeqNum;
    }

    long getGapBeginSeqNum() {
        return gapBeginSeqNum;
    }

    /** Returns the number after the gap. */
    long getGapEndSeqNum() {
        return gapEndSeqNum;
    }

    /**
     * Returns the number up to which a resend from {@code beginSeqNum} is gap-filled. A broker that asks from within the messages that
     * repeat after a refused Logon may have skipped the earlier ones, so it must get the later ones only as repeats, in order.
     */
    long skipRepeatedMessages(long beginSeqNum) {
        return beginSeqNum > repeatedBeginSeqNum ? Math.max(beginSeqNum, repeatedEndSeqNum) : beginSeqNum;
    }

    /** Until a message other than a Logout follows its Logon, the broker may have discarded the reply and all behind it. */
    void onBrokerMessage(long sentNs) {
        hasBrokerResponded = true;
        confirmOutput(sentNs - confirmationDelayNs);
    }

    /** An engine answers in sequence, so it has read all before the venue's TestRequest with {@code testRequestSeqNum}. */
    void onTestResponse(long testRequestSeqNum, long nowNs) {
        if (testRequestSeqNum > writtenSeqNum) {
            sampleOutput(nowNs);
            confirmOutput(nowNs);
        }
    }

    void sampleOutput(long nowNs) {
        if (!isResendPending) {
            reportConfirmation.addSample(nowNs);
            seqNumConfirmation.addSample(nowNs);
        }
    }

    void onResendRequest(long beginSeqNum) {
        if (beginSeqNum < replySeqNum) {
            // The broker has handled nothing behind its gap.
            reportConfirmation.discardSamples();
            seqNumConfirmation.discardSamples();
        }
        isBrokerRecovering = true;
        isResendPending = true;
    }

    /** Not for a Logout behind the venue's, which is no answer if the broker has skipped the TestRequest before that. */
    void onBrokerLogout(long sentNs) {
        if (!isBrokerRecovering) {
            confirmOutput(sentNs - LOGOUT_CONFIRMATION_DELAY_NS);
        }
    }

    /** Counts no further output. An engine handles a Logout ahead of its gap, and discards the rest of the resend. */
    void stopTracking() {
        isStopped = true;
    }

    void onWritten(long reportIndex, long lastStoredSeqNum) {
        if (isStopped) {
            return;
        }
        writtenSeqNum = Math.max(writtenSeqNum, lastStoredSeqNum);
        writtenReportIndex = reportIndex;
        isResendPending = false;
    }

    /**
     * The broker has the numbers from {@code beginSeqNum} and below {@code endSeqNum}.
     *
     * @param lastReportIndex the last report among them, or 0 if it is unknown
     */
    void onRecovered(long beginSeqNum, long endSeqNum, long lastReportIndex) {
        if (isStopped) {
            return;
        }
        isBrokerRecovering &= endSeqNum < replySeqNum;
        if (beginSeqNum <= gapBeginSeqNum) {
            if (endSeqNum > gapBeginSeqNum) {
                gapBeginSeqNum = endSeqNum;
                recoveredSeqNum = endSeqNum - 1;
                recoveredReportIndex = Math.max(recoveredReportIndex, lastReportIndex);
            }
            return;
        }
        if (beginSeqNum < resentBeginSeqNum || beginSeqNum > resentEndSeqNum) {
            resentBeginSeqNum = beginSeqNum;
            resentEndSeqNum = endSeqNum;
        }
        resentEndSeqNum = Math.max(resentEndSeqNum, endSeqNum);
        if (resentEndSeqNum >= gapEndSeqNum) {
            gapEndSeqNum = Math.min(gapEndSeqNum, resentBeginSeqNum);
        }
    }

    private void confirmOutput(long timeNs) {
        reportConfirmation.confirmSamples(timeNs);
        seqNumConfirmation.confirmSamples(timeNs);
    }

    private long getContiguousReportIndex() {
        return hasGap() || isResendPending ? recoveredReportIndex : writtenReportIndex;
    }

    private long getContiguousSeqNum() {
        return hasGap() || isResendPending ? recoveredSeqNum : writtenSeqNum;
    }
}
