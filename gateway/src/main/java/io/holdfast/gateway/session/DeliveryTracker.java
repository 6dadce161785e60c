package io.holdfast.gateway.session;

/**
 * Tracks through which stored message the broker's socket has received everything.
 * The messages that the cluster numbered for this connection form a gap, until a resend
 * has written them or NextExpectedMsgSeqNum(789) has confirmed them. It also tracks which of the written messages the broker has
 * confirmed, by 789 or by its answer to a TestRequest. A sequence reset waives only those, and a close reclaims only those.
 */
final class DeliveryTracker {
    private final boolean needsConfirmation;
    private final long grantedReportIndex;
    private final long replySeqNum;
    private final long repeatedBeginSeqNum;
    private final long repeatedEndSeqNum;
    private final DeliveryConfirmation confirmation;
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
    private long confirmedReportIndex;
    private long confirmedSeqNum;
    private boolean hasBrokerResponded;
    private boolean hasRejectedOutput;
    private boolean hasAnsweredProbe;
    private boolean isStopped;

    /** The lowest rejected MsgSeqNum while the Reject of a lower one may still follow. Otherwise 0. */
    private long tentativeRejectSeqNum;

    // Lower bounds on the SendingTime of the next message and of the unconfirmed ones, or 0.
    private long epochNs;
    private long unconfirmedSinceNs;

    /** An engine only queues the new messages until its ResendRequest is served, and discards them at a Logout. */
    private boolean isResendPending;

    /**
     * @param probeIntervalNs for how long a message may be unconfirmed before a TestRequest follows it
     * @param needsConfirmation false if writing a message delivers it
     */
    DeliveryTracker(LogonGrant grant, long probeIntervalNs, boolean needsConfirmation) {
        this.needsConfirmation = needsConfirmation;
        confirmation = new DeliveryConfirmation(probeIntervalNs);
        confirmedSeqNum = grant.firstUnconfirmedSeqNum() - 1;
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
        return hasBrokerResponded ? confirmedReportIndex : 0;
    }

    long getConfirmedSeqNum() {
        return hasBrokerResponded ? confirmedSeqNum : 0;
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
    void onBrokerMessage() {
        hasBrokerResponded = true;
    }

    /** Takes the Logon's NextExpectedMsgSeqNum(789), which must not exceed the reply's number. */
    void onNextExpectedSeqNum(long nextExpectedSeqNum) {
        onRecovered(1, nextExpectedSeqNum, /* lastReportIndex= */ 0);
        if (nextExpectedSeqNum == replySeqNum) {
            confirmThrough(getContiguousReportIndex(), getContiguousSeqNum());
        }
    }

    /** Tells whether the answer to a TestRequest would confirm a message. {@code lastStoredSeqNum} is the last one that is numbered. */
    boolean hasUnconfirmedOutput(long lastStoredSeqNum) {
        return countUnconfirmedSeqNums(lastStoredSeqNum) > 0;
    }

    long countUnconfirmedSeqNums(long lastStoredSeqNum) {
        return Math.max(0, getConfirmableSeqNum(lastStoredSeqNum) - confirmedSeqNum);
    }

    boolean pollTestRequestDue(long lastStoredSeqNum, long nowNs) {
        return confirmation.pollProbeDue(
                hasUnconfirmedOutput(lastStoredSeqNum) ? getConfirmableSeqNum(lastStoredSeqNum) : 0, nowNs);
    }

    long getUnconfirmedSinceNs() {
        return unconfirmedSinceNs;
    }

    void advanceTime(long lastStoredSeqNum, long nowEpochNs) {
        epochNs = nowEpochNs;
        if (Math.max(writtenSeqNum, lastStoredSeqNum) <= confirmedSeqNum) {
            unconfirmedSinceNs = epochNs;
        }
    }

    void onTestRequest(long seqNum, long reportIndex, long lastStoredSeqNum) {
        // The messages that a reset has renumbered precede every TestRequest.
        confirmation.addProbe(new DeliveryConfirmation.Probe(
                seqNum, reportIndex, Math.max(writtenSeqNum, lastStoredSeqNum), epochNs));
    }

    /** An engine answers in sequence, so it has read all before the venue's TestRequest with {@code testRequestSeqNum}. */
    void onTestResponse(long testRequestSeqNum) {
        DeliveryConfirmation.Probe probe = confirmation.takeProbe(testRequestSeqNum);
        if (probe == null || hasRejectedOutput) {
            return;
        }
        hasAnsweredProbe = true;
        if (!isStopped) {
            // The queue of a slow reader may never be empty.
            writtenReportIndex = Math.max(writtenReportIndex, probe.reportIndex());
            writtenSeqNum = Math.max(writtenSeqNum, probe.storedSeqNum());
        }
        confirmThrough(
                Math.min(probe.reportIndex(), getContiguousReportIndex()),
                Math.min(probe.storedSeqNum(), getContiguousSeqNum()));
        if (confirmedSeqNum < probe.storedSeqNum()) {
            confirmation.requireNewProbe();
        } else {
            unconfirmedSinceNs = Math.max(unconfirmedSinceNs, probe.epochNs());
        }
    }

    void onResendRequest() {
        isResendPending = true;
        confirmation.requireNewProbe();
    }

    /**
     * The broker has discarded {@code seqNum} for its SendingTime, so no later answer confirms anything. Returns the MsgSeqNum from
     * which the messages must repeat, or 0 if they already do.
     *
     * @param hasPassedResend whether it is a new message that the engine may have rejected ahead of a resend
     */
    long onSendingTimeReject(long seqNum, boolean hasPassedResend) {
        if (seqNum < repeatedEndSeqNum) {
            return 0;
        }
        if (hasRejectedOutput) {
            tentativeRejectSeqNum = Math.min(tentativeRejectSeqNum, seqNum);
            return 0;
        }
        hasRejectedOutput = true;
        if (hasPassedResend && !hasAnsweredProbe) {
            tentativeRejectSeqNum = seqNum;
            return Math.min(seqNum, confirmedSeqNum + 1);
        }
        return findFirstRepeatedSeqNum(seqNum);
    }

    boolean hasTentativeReject() {
        return tentativeRejectSeqNum != 0;
    }

    /** The answer to a later TestRequest follows all earlier Rejects. Returns the MsgSeqNum from which the messages must repeat, or 0. */
    long resolveTentativeReject(long testRequestSeqNum) {
        long seqNum = tentativeRejectSeqNum;
        if (seqNum == 0 || testRequestSeqNum <= seqNum || confirmation.takeProbe(testRequestSeqNum) == null) {
            return 0;
        }
        tentativeRejectSeqNum = 0;
        return findFirstRepeatedSeqNum(seqNum);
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

    private long findFirstRepeatedSeqNum(long rejectedSeqNum) {
        return hasGap() ? Math.min(rejectedSeqNum, gapBeginSeqNum) : rejectedSeqNum;
    }

    private void confirmThrough(long reportIndex, long seqNum) {
        confirmedReportIndex = Math.max(confirmedReportIndex, reportIndex);
        confirmedSeqNum = Math.max(confirmedSeqNum, seqNum);
    }

    private long getConfirmableSeqNum(long lastStoredSeqNum) {
        return hasGap() || isStopped ? getContiguousSeqNum() : Math.max(writtenSeqNum, lastStoredSeqNum);
    }

    private long getContiguousReportIndex() {
        return hasGap() || isResendPending ? recoveredReportIndex : writtenReportIndex;
    }

    private long getContiguousSeqNum() {
        return hasGap() || isResendPending ? recoveredSeqNum : writtenSeqNum;
    }
}
