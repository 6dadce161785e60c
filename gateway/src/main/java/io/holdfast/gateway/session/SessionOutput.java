package io.holdfast.gateway.session;

import io.holdfast.gateway.broker.OutputQueue;

/** Paces one session's output: writes the queue to the socket, and pauses reports and input while it is backlogged. */
final class SessionOutput {
    private static final int PAUSE_BACKLOG_BYTES = 128 * 1024;
    private static final int RESUME_BACKLOG_BYTES = 32 * 1024;
    private static final int MAX_INPUT_BACKLOG_BYTES = 1024 * 1024;
    private static final int MAX_HELD_MESSAGES = 1024;
    private static final int LEASE_RESERVE_DIVISOR = 16;

    private final SessionContext context;
    private final OutputQueue queue;
    private final OutboundSequence outbound;
    private final DeliveryTracker delivery;
    private final Resender resender;
    private final ReportSubscription subscription;
    private final LogonReplyGate logonGate;

    SessionOutput(
            SessionContext context,
            OutputQueue queue,
            OutboundSequence outbound,
            DeliveryTracker delivery,
            Resender resender,
            ReportSubscription subscription,
            LogonReplyGate logonGate) {
        this.context = context;
        this.queue = queue;
        this.outbound = outbound;
        this.delivery = delivery;
        this.resender = resender;
        this.subscription = subscription;
        this.logonGate = logonGate;
    }

    /** Tells whether the response to one more inbound message fits every bound. */
    boolean canAcceptResponse() {
        return !logonGate.isClosed()
                && !resender.isFull()
                && !context.records.isFull()
                && queue.getHoldCount() < MAX_HELD_MESSAGES
                && queue.getBacklogBytes() < MAX_INPUT_BACKLOG_BYTES
                && outbound.getRemainingLease() > context.client.getSequenceLease() / LEASE_RESERVE_DIVISOR;
    }

    boolean isNextReport(long reportIndex) {
        return reportIndex == getNextReportIndex() && subscription.isOpen();
    }

    boolean isBacklogged() {
        return queue.getBacklogBytes() >= PAUSE_BACKLOG_BYTES && !logonGate.hasCapacity();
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
        if (isPaused() && (queue.getBacklogBytes() < RESUME_BACKLOG_BYTES || logonGate.hasCapacity())) {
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
        long barrierPosition = logonGate.isClosed() ? 0 : resender.getBarrierPosition();
        queue.flush(context.records.getReleasedPosition(), barrierPosition, context.getNowNs());
        if (queue.hasFailed()) {
            return false;
        }
        logonGate.setBacklogBytes(queue.getBacklogBytes());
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

    private long getNextReportIndex() {
        return outbound.getReportIndex() + 1;
    }
}
