package io.holdfast.gateway.session;

/**
 * Tracks through which stored message the broker's socket has received everything, which is all that a sequence reset
 * may waive and a close may reclaim. The messages that the cluster numbered for this connection form a gap, until a resend
 * has written them or NextExpectedMsgSeqNum(789) has confirmed them.
 */
final class DeliveryTracker {
    private final long grantedReportIndex;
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

    DeliveryTracker(LogonGrant grant) {
        grantedReportIndex = grant.deliveredReportIndex();
        recoveredReportIndex = grantedReportIndex;
        boolean isBehindReply = grant.renumberedCount() > 0;
        gapBeginSeqNum = isBehindReply ? grant.replySeqNum() + 1 : grant.firstUndeliveredSeqNum();
        gapEndSeqNum = isBehindReply ? gapBeginSeqNum + grant.renumberedCount() : grant.replySeqNum();
        writtenReportIndex = grant.replyReportIndex() + grant.renumberedReportCount();
        writtenSeqNum = hasGap() ? gapEndSeqNum - 1 : 0;
    }

    long getDeliveredReportIndex() {
        if (!hasBrokerResponded) {
            return grantedReportIndex;
        }
        return hasGap() ? recoveredReportIndex : writtenReportIndex;
    }

    /** Returns a MsgSeqNum through which every stored message is delivered, or 0. */
    long getDeliveredSeqNum() {
        if (!hasBrokerResponded) {
            return 0;
        }
        return hasGap() ? recoveredSeqNum : writtenSeqNum;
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

    /** Until a message other than a Logout follows its Logon, the broker may have discarded the reply and all behind it. */
    void onBrokerMessage() {
        hasBrokerResponded = true;
    }

    void onWritten(long reportIndex, long lastStoredSeqNum) {
        writtenSeqNum = Math.max(writtenSeqNum, lastStoredSeqNum);
        writtenReportIndex = reportIndex;
    }

    /**
     * The broker has the numbers from {@code beginSeqNum} and below {@code endSeqNum}.
     *
     * @param lastReportIndex the last report among them, or 0 if it is unknown
     */
    void onRecovered(long beginSeqNum, long endSeqNum, long lastReportIndex) {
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
}
