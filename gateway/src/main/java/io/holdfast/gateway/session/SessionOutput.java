package io.holdfast.gateway.session;

import io.holdfast.gateway.broker.OutputQueue;

/** Paces one session's output: writes the queue to the socket, and pauses reports and input while it is backlogged. */
final class SessionOutput {
    private static final int PAUSE_BACKLOG_BYTES = 128 * 1024;
    private static final int RESUME_BACKLOG_BYTES = 32 * 1024;
    /** What may be queued behind a held Logon reply, in one session and in all of them. */
    private static final int MAX_LOGON_BACKLOG_BYTES = 8 * 1024 * 1024;

    private static final int MAX_TOTAL_LOGON_BACKLOG_BYTES = 32 * 1024 * 1024;
    private static final int MAX_INPUT_BACKLOG_BYTES = 1024 * 1024;
    private static final int MAX_HELD_MESSAGES = 1024;
    private static final int LEASE_RESERVE_DIVISOR = 16;

    private final SessionContext context;
    private final OutputQueue queue;
    private final OutboundSequence outbound;
    private final DeliveryTracker delivery;
    private final Resender resender;
    private final ReportSubscription subscription;
    private int logonBacklogBytes;
    private boolean logonReplyHeld = true;

    SessionOutput(
            SessionContext context,
            OutputQueue queue,
            OutboundSequence outbound,
            DeliveryTracker delivery,
            Resender resender,
            ReportSubscription subscription) {
        this.context = context;
        this.queue = queue;
        this.outbound = outbound;
        this.delivery = delivery;
        this.resender = resender;
        this.subscription = subscription;
    }

    /** Tells whether the response to one more inbound message fits every bound. */
    boolean canAcceptResponse() {
        return !logonReplyHeld
                && !resender.isFull()
                && !context.records.isFull()
                && queue.getHoldCount() < MAX_HELD_MESSAGES
                && queue.getBacklogBytes() < MAX_INPUT_BACKLOG_BYTES
                && outbound.getRemainingLease() > context.client.getSequenceLease() / LEASE_RESERVE_DIVISOR;
    }

    /** Tells whether nothing may be written yet. Reports are still numbered and queued behind the reply. */
    boolean isLogonReplyHeld() {
        return logonReplyHeld;
    }

    void releaseLogonReply() {
        logonReplyHeld = false;
        setLogonBacklogBytes(0);
    }

    boolean isNextReport(long reportIndex) {
        return reportIndex == getNextReportIndex() && subscription.isOpen();
    }

    boolean isBacklogged() {
        boolean mayExceedLimit = logonReplyHeld && context.logonBacklogBytes < MAX_TOTAL_LOGON_BACKLOG_BYTES;
        return queue.getBacklogBytes() >= (mayExceedLimit ? MAX_LOGON_BACKLOG_BYTES : PAUSE_BACKLOG_BYTES);
    }

    boolean isDrained() {
        return queue.isEmpty() && resender.isIdle();
    }

    /** Tells whether output waits for a commit or a resend, neither of which sends the session an event. */
    boolean isWaiting() {
        return queue.getHoldCount() > 0 || !resender.isIdle();
    }

    boolean hasSlowReader(long nowNs) {
        return queue.getStalledNs(nowNs) >= context.slowReaderTimeoutNs;
    }

    boolean isPaused() {
        return !subscription.isOpen();
    }

    /** Tells whether reports are late because the broker reads slowly, which a notice would only make worse. */
    boolean isBrokerBehind() {
        return queue.isBrokerBehind(context.getNowNs());
    }

    void pauseReports() {
        subscription.close();
    }

    void resumeReportsIfCaughtUp() {
        if (isPaused() && (logonReplyHeld ? !isBacklogged() : queue.getBacklogBytes() < RESUME_BACKLOG_BYTES)) {
            subscription.openAt(getNextReportIndex());
        }
    }

    void confirmSubscription() {
        subscription.informLeader(getNextReportIndex());
    }

    void onWritable() {
        queue.onWritable(context.getNowNs());
    }

    /** Writes what is released. Returns false if the socket has failed. */
    boolean flushQueue() {
        long barrierPosition = logonReplyHeld ? 0 : resender.getBarrierPosition();
        queue.flush(context.records.getReleasedPosition(), barrierPosition, context.getNowNs());
        if (queue.hasFailed()) {
            return false;
        }
        if (logonReplyHeld) {
            setLogonBacklogBytes(queue.getBacklogBytes());
        }
        if (queue.getBacklogBytes() == 0) {
            delivery.onWritten(outbound.getReportIndex());
        }
        return true;
    }

    /** Appends a watermark if delivery has advanced, and frees unused buffer capacity. */
    void recordProgress(long nowNs) {
        if (resender.isIdle()) {
            delivery.onIdle(nowNs);
        }
        if (context.client.getLeaderLink() != null) {
            outbound.appendWatermarkIfChanged();
        }
        queue.shrink();
    }

    private void setLogonBacklogBytes(int byteCount) {
        context.logonBacklogBytes += byteCount - logonBacklogBytes;
        logonBacklogBytes = byteCount;
    }

    private long getNextReportIndex() {
        return outbound.getReportIndex() + 1;
    }
}
