package io.holdfast.gateway.session;

import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.journal.RecordStream;

/** Paces one session's output: writes the queue to the socket, and pauses reports and input while it is backlogged. */
final class SessionOutput {
    private static final int PAUSE_RELEASED_BYTES = 128 * 1024;
    private static final int RESUME_RELEASED_BYTES = 32 * 1024;
    private static final int MAX_INPUT_BACKLOG_BYTES = 1024 * 1024;

    /**
     * These two also count the output that waits for a commit. That must stop the input before it stops the reports: a request
     * whose report is paused gets a pending notice, which waits for a commit too, and so would prolong the pause.
     */
    private static final int PAUSE_BACKLOG_BYTES = 2 * MAX_INPUT_BACKLOG_BYTES;

    private static final int RESUME_BACKLOG_BYTES = 3 * MAX_INPUT_BACKLOG_BYTES / 2;
    private static final int LEASE_RESERVE_DIVISOR = 16;

    private final RecordStream records;
    private final long slowReaderTimeoutNs;
    private final OutputQueue queue;
    private final OutboundSequence outbound;
    private final DeliveryTracker delivery;
    private final Resender resender;
    private final ReportSubscription subscription;
    private final LogonReplyGate logonGate;
    private long firstSeqNumAfterResend;

    SessionOutput(
            RecordStream records,
            long slowReaderTimeoutNs,
            OutputQueue queue,
            OutboundSequence outbound,
            DeliveryTracker delivery,
            Resender resender,
            ReportSubscription subscription,
            LogonReplyGate logonGate) {
        this.records = records;
        this.slowReaderTimeoutNs = slowReaderTimeoutNs;
        this.queue = queue;
        this.outbound = outbound;
        this.delivery = delivery;
        this.resender = resender;
        this.subscription = subscription;
        this.logonGate = logonGate;
    }

    /** Tells whether the response to one more inbound message fits every bound. */
    boolean canAcceptResponse(long sequenceLease) {
        return !logonGate.isClosed()
                && !resender.isFull()
                && !records.isFull()
                && queue.isBacklogBelow(MAX_INPUT_BACKLOG_BYTES)
                && hasLeaseCapacity(sequenceLease);
    }

    /** Tells whether one more response leaves the part of the lease that is kept for session messages. */
    boolean hasLeaseCapacity(long sequenceLease) {
        return sequenceLease - outbound.getUncommittedLocalCount() > sequenceLease / LEASE_RESERVE_DIVISOR;
    }

    boolean isNextReport(long reportIndex) {
        return reportIndex == getNextReportIndex() && subscription.isOpen();
    }

    /** A new leader repeats what its predecessor sent last, and its stream reaches the next report unasked. */
    boolean isRepeatedReport(long reportIndex) {
        return reportIndex < getNextReportIndex() && subscription.isOpen();
    }

    boolean isBacklogged() {
        return !isBacklogBelow(PAUSE_RELEASED_BYTES, PAUSE_BACKLOG_BYTES) && !hasLogonCapacity();
    }

    boolean isDrained() {
        return queue.isEmpty() && resender.isIdle();
    }

    /** See {@link OutputQueue#getAwaitedPosition}. */
    long getAwaitedPosition() {
        return queue.getAwaitedPosition();
    }

    boolean hasSlowReader(long nowNs) {
        return queue.getStalledNs(nowNs) >= slowReaderTimeoutNs;
    }

    /** See {@link OutputQueue#allowRetry}. */
    boolean allowWriteRetry(long nowNs) {
        return queue.allowRetry(nowNs);
    }

    /** See {@link OutputQueue#mayBeUnread}. */
    boolean mayBeUnread(long nowNs) {
        return queue.mayBeUnread(nowNs);
    }

    boolean isPaused() {
        return !subscription.isOpen();
    }

    /** Tells whether reports are late because the broker reads slowly or has yet to log on again. A notice would not help. */
    boolean isBrokerBehind(long nowNs) {
        return outbound.hasSentLogout() || queue.isBrokerBehind(nowNs);
    }

    /** Returns true if a resend was completed. */
    boolean continueResend() {
        boolean isCompleted = resender.continueResend(records.getReleasedPosition());
        if (isCompleted) {
            firstSeqNumAfterResend = outbound.getNextSeqNum() - queue.countUnwrittenMessages();
        }
        return isCompleted;
    }

    /** Tells whether the new message {@code seqNum} was written before the end of a resend. */
    boolean hasPassedResend(long seqNum) {
        return resender.hasResend()
                && (seqNum < firstSeqNumAfterResend || !resender.isIdle() || resender.hasUnservedRequest());
    }

    void pauseReports() {
        subscription.close();
    }

    void resumeReportsIfCaughtUp() {
        if (isPaused() && (isBacklogBelow(RESUME_RELEASED_BYTES, RESUME_BACKLOG_BYTES) || hasLogonCapacity())) {
            subscription.openAt(getNextReportIndex());
        }
    }

    void confirmSubscription() {
        subscription.informLeader(getNextReportIndex());
    }

    void onWritable(long nowNs) {
        queue.onWritable(nowNs);
    }

    /** Writes what is released. Returns false if the socket has failed. */
    boolean flushQueue(long nowNs) {
        long barrierPosition = logonGate.isClosed() ? 0 : resender.getBarrierPosition(nowNs);
        queue.flush(records.getReleasedPosition(), barrierPosition, nowNs);
        if (queue.hasFailed()) {
            return false;
        }
        logonGate.setBacklogBytes(queue.getBacklogBytes());
        if (!resender.isIdle() && outbound.hasSentLogout()) {
            delivery.stopTracking();
        }
        if (resender.isIdle() && queue.getBacklogBytes() == 0) {
            delivery.onWritten(outbound.getReportIndex(), outbound.getLastStoredSeqNum());
        }
        if (outbound.isLogoutOmitted()) {
            queue.sendEndOfStreamIfEmpty();
        }
        return true;
    }

    /** Appends a watermark if delivery has advanced, and frees unused buffer capacity. */
    void recordProgress(boolean hasLeader, long nowNs) {
        if (hasLeader && !logonGate.isClosed()) {
            resender.resendGapIfDue(nowNs);
            outbound.appendWatermarkIfChanged();
        }
        queue.shrink();
    }

    private boolean isBacklogBelow(int maxReleasedBytes, int maxTotalBytes) {
        return queue.getReleasedBacklogBytes() < maxReleasedBytes && queue.isBacklogBelow(maxTotalBytes);
    }

    private boolean hasLogonCapacity() {
        return logonGate.hasCapacity() && queue.hasBulkCapacity();
    }

    private long getNextReportIndex() {
        return outbound.getReportIndex() + 1;
    }
}
