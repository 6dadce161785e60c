package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.config.Metrics;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.cluster.Fetch;
import io.holdfast.gateway.cluster.FetchScheduler;
import io.holdfast.protocol.sbe.FetchResendEncoder;
import io.holdfast.protocol.sbe.FetchStatus;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ResendBatchDecoder;
import io.holdfast.protocol.sbe.ResendItemDecoder;
import java.util.ArrayDeque;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Serves one connection's ResendRequests in order, and merges those that are open-ended. It holds one batch at a time and fetches the next only when the
 * socket has taken it, so a resend of any length runs in constant memory at the broker's pace.
 */
final class Resender implements Fetch {
    private static final int MAX_QUEUED_RANGES = 16;
    private static final int MAX_SHORT_RANGE_LENGTH = 64;

    private final FetchScheduler fetches;
    private final Metrics.Counter resentMessages;
    private final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private final FetchOwner session;
    private final MessageEncoder encoder;
    private final OutputQueue output;
    private final DeliveryTracker delivery;
    private final DeliveryGapTimer gapTimer;
    private final RecoveryHold hold;
    private final ArrayDeque<Range> ranges = new ArrayDeque<>(1);
    private final FetchResendEncoder request = new FetchResendEncoder();
    private final ResendBatchDecoder batch = new ResendBatchDecoder();
    private final ResendItemDecoder item = new ResendItemDecoder();
    private boolean fetching;
    private boolean isCancelled;
    private boolean hasCancelledRequest;

    // The bounds of the stored messages that were queued for the socket.
    private long firstResentSeqNum = Long.MAX_VALUE;
    private long endResentSeqNum;

    /** The new messages from {@code outputPosition} on, the first of which has {@code seqNum}, wait for a resend. */
    private record Barrier(long outputPosition, long seqNum, long deadlineNs) {
        boolean hasExpired(long nowNs) {
            return nowNs - deadlineNs >= 0;
        }
    }

    /** One request. It starts when the output before it is written and its watermark is released. */
    private static final class Range {
        private long beginSeqNum;
        private long nextSeqNum;

        /** Numbers from {@code nextSeqNum} up to this one wait for their gap fill, which may span batches. */
        private long fetchSeqNum;

        private long endSeqNum;
        private Barrier barrier;
        private long watermarkPosition;
        private long lastReportIndex;

        /** The broker waits for nothing, so it gets no gap fill and new messages are not delayed. */
        private boolean isUnrequested;

        private boolean isOpenEnded;
        private boolean isStarted;

        /** Where the last merged request began. The broker may expect this number, and ignore a gap fill that starts below it. */
        private long mergedBeginSeqNum;

        Range(long beginSeqNum, long endSeqNum, Barrier barrier, long watermarkPosition) {
            setBegin(beginSeqNum);
            this.endSeqNum = endSeqNum;
            this.barrier = barrier;
            this.watermarkPosition = watermarkPosition;
        }

        private void setBegin(long seqNum) {
            beginSeqNum = seqNum;
            nextSeqNum = seqNum;
            fetchSeqNum = seqNum;
        }

        private void mergeRange(Range later) {
            mergedBeginSeqNum = Math.max(beginSeqNum, later.beginSeqNum);
            setBegin(Math.min(beginSeqNum, later.beginSeqNum));
            if (later.endSeqNum > endSeqNum) {
                endSeqNum = later.endSeqNum;
                barrier = later.barrier;
                watermarkPosition = later.watermarkPosition;
            }
        }
    }

    Resender(
            FetchScheduler fetches,
            Metrics.Counter resentMessages,
            FetchOwner session,
            MessageEncoder encoder,
            OutputQueue output,
            DeliveryTracker delivery,
            DeliveryGapTimer gapTimer,
            RecoveryHold hold) {
        this.fetches = fetches;
        this.resentMessages = resentMessages;
        this.session = session;
        this.encoder = encoder;
        this.output = output;
        this.delivery = delivery;
        this.gapTimer = gapTimer;
        this.hold = hold;
    }

    boolean isIdle() {
        return ranges.isEmpty();
    }

    /** Tells whether the broker waits for a range, which may be cancelled. */
    boolean hasUnservedRequest() {
        return hasCancelledRequest || ranges.stream().anyMatch(range -> !range.isUnrequested);
    }

    /** Tells whether a stored message was resent on this connection, or may yet be. */
    boolean hasResend() {
        return hasUnservedRequest() || firstResentSeqNum < endResentSeqNum;
    }

    boolean isFull() {
        return ranges.size() >= MAX_QUEUED_RANGES;
    }

    long getFirstResentSeqNum() {
        return firstResentSeqNum;
    }

    long getEndResentSeqNum() {
        return endResentSeqNum;
    }

    /** {@code nextSeqNum} is that of the next new message. The range ends before any new messages that are held, which follow it. */
    void addRange(
            long beginSeqNum,
            long endSeqNum,
            boolean isOpenEnded,
            long nextSeqNum,
            long watermarkPosition,
            long barrierEndNs,
            long nowNs) {
        if (isCancelled) {
            return;
        }
        Barrier barrier = findActiveBarrier(barrierEndNs, nowNs);
        if (barrier == null || beginSeqNum >= barrier.seqNum()) {
            barrier = new Barrier(output.getMessages().getTail(), nextSeqNum, barrierEndNs);
        }
        Range range = new Range(beginSeqNum, Math.min(endSeqNum, barrier.seqNum() - 1), barrier, watermarkPosition);
        range.isOpenEnded = isOpenEnded;
        if (!isOpenEnded || !tryMergeRange(range)) {
            ranges.add(range);
        }
    }

    private @Nullable Barrier findActiveBarrier(long barrierEndNs, long nowNs) {
        if (hold.isActive()) {
            return new Barrier(hold.getPosition(), hold.getSeqNum(), barrierEndNs);
        }
        Range last = ranges.peekLast();
        return last != null
                        && !last.barrier.hasExpired(nowNs)
                        && output.getReleasedPosition() <= last.barrier.outputPosition()
                ? last.barrier
                : null;
    }

    /** An engine that discards what arrives above its gap asks once for each such message. Returns true if nothing is left to add. */
    private boolean tryMergeRange(Range range) {
        for (Range earlier : ranges) {
            if (earlier.isOpenEnded && !earlier.isStarted) {
                earlier.mergeRange(range);
                return true;
            }
            // A request for what has already been resent may be deliberate, so it is served in full.
            if (earlier.isOpenEnded && earlier.nextSeqNum == range.beginSeqNum) {
                if (earlier.endSeqNum >= range.endSeqNum) {
                    return true;
                }
                range.setBegin(earlier.endSeqNum + 1);
            }
        }
        return false;
    }

    /**
     * Writes the undelivered messages that the broker has not asked for. It usually has them from a connection that ended
     * before its watermark, but only this proves it, and until then no later report can be reclaimed.
     */
    void resendGapIfDue(long nowNs) {
        if (delivery.hasGap()
                && gapTimer.pollTimeout(delivery, nowNs)
                && delivery.hasBrokerResponded()
                && isIdle()
                && !isCancelled) {
            Barrier expiredBarrier = new Barrier(output.getMessages().getTail(), /* seqNum= */ 0, nowNs);
            Range range = new Range(
                    delivery.getGapBeginSeqNum(),
                    delivery.getGapEndSeqNum() - 1,
                    expiredBarrier,
                    /* watermarkPosition= */ 0);
            range.isUnrequested = true;
            ranges.add(range);
        }
    }

    /** Serves no range any more. */
    void cancelResends() {
        isCancelled = true;
        hasCancelledRequest = hasUnservedRequest();
        if (hasCancelledRequest) {
            delivery.stopTracking();
        }
        ranges.clear();
    }

    /** Returns the output position from which new messages must wait for the resend. */
    long getBarrierPosition(long nowNs) {
        Range range = ranges.peek();
        return Math.min(
                hold.getPosition(),
                range == null || range.barrier.hasExpired(nowNs) ? Long.MAX_VALUE : range.barrier.outputPosition());
    }

    /** Moves on once the socket has taken the current batch. Returns true if a range was completed. */
    boolean continueResend(long releasedPosition) {
        Range range = ranges.peek();
        if (range == null || fetching || !output.getResentMessages().isEmpty()) {
            return false;
        }
        delivery.onRecovered(range.beginSeqNum, range.nextSeqNum, range.lastReportIndex);
        if (range.nextSeqNum > range.endSeqNum) {
            ranges.remove();
            return true;
        }
        if (output.hasBulkCapacity()
                && output.getMessages().getHead() >= range.barrier.outputPosition()
                && releasedPosition >= range.watermarkPosition) {
            fetching = true;
            range.isStarted = true;
            // The last number is always fetched, because the reply to that fetch ends the range.
            range.fetchSeqNum = Math.max(
                    range.fetchSeqNum, Math.min(range.endSeqNum, delivery.skipRepeatedMessages(range.beginSeqNum)));
            fetches.schedule(this);
        }
        return false;
    }

    @Override
    public boolean hasCredit() {
        return session.hasCredit();
    }

    @Override
    public boolean isNeeded() {
        return session.isConnected() && !isCancelled;
    }

    /** A gap after a reconnection is usually a few messages, and the broker takes nothing new until it is filled. */
    @Override
    public boolean isShort() {
        Range range = ranges.peek();
        return range == null || range.endSeqNum - range.fetchSeqNum < MAX_SHORT_RANGE_LENGTH;
    }

    @Override
    public int encodeRequest(MutableDirectBuffer buffer, long fetchId) {
        Range range = ranges.element();
        request.wrapAndApplyHeader(buffer, 0, headerEncoder)
                .fetchId(fetchId)
                .sessionId(session.getSessionId())
                .sessionEpoch(session.getEpoch())
                .fromSeqNum(range.fetchSeqNum)
                .toSeqNum(range.endSeqNum);
        return HEADER_LENGTH + request.encodedLength();
    }

    @Override
    public boolean onReply(DirectBuffer buffer, int offset) {
        FetchStatus status =
                batch.wrapAndApplyHeader(buffer, offset, headerDecoder).status();
        if (status == FetchStatus.STALE_EPOCH) {
            session.onTakenOver();
        }
        if (status != FetchStatus.OK) {
            return false;
        }
        Range range = ranges.element();
        int position = batch.limit() + ResendBatchDecoder.itemsHeaderLength();
        int limit = position + batch.itemsLength();
        for (; position < limit; position += LENGTH_PREFIX_SIZE + buffer.getInt(position)) {
            if (!tryResendItem(range, buffer, position + LENGTH_PREFIX_SIZE)) {
                range.fetchSeqNum = item.seqNum();
                return false;
            }
        }
        range.fetchSeqNum = batch.nextSeqNum();
        if (range.fetchSeqNum > range.endSeqNum) {
            fillGap(range, range.fetchSeqNum);
        }
        fetching = false;
        return true;
    }

    private boolean tryResendItem(Range range, DirectBuffer buffer, int offset) {
        item.wrapAndApplyHeader(buffer, offset, headerDecoder);
        int messageOffset = item.limit() + ResendItemDecoder.messageHeaderLength();
        if (range.isUnrequested
                && item.reportIndex() != 0
                && item.reportIndex() <= delivery.getDeliveredReportIndex()) {
            return true;
        }
        if (item.seqNum() < delivery.skipRepeatedMessages(range.beginSeqNum)) {
            return true;
        }
        fillGap(range, item.seqNum());
        if (!encoder.isOwnerKnown(buffer, messageOffset)) {
            return false;
        }
        firstResentSeqNum = Math.min(firstResentSeqNum, range.nextSeqNum);
        endResentSeqNum = Math.max(endResentSeqNum, range.nextSeqNum + 1);
        ByteQueue queue = output.getResentMessages();
        encoder.writeStoredMessage(
                queue,
                range.nextSeqNum++,
                buffer,
                messageOffset,
                item.pendingStatus(),
                true,
                item.possResend() == Flag.TRUE);
        range.lastReportIndex = Math.max(range.lastReportIndex, item.reportIndex());
        resentMessages.increment();
        return true;
    }

    private void fillGap(Range range, long newSeqNum) {
        if (range.nextSeqNum < range.mergedBeginSeqNum && range.mergedBeginSeqNum < newSeqNum) {
            fillGap(range, range.mergedBeginSeqNum);
        }
        if (newSeqNum > range.nextSeqNum && !range.isUnrequested) {
            encoder.writeGapFill(output.getResentMessages(), range.nextSeqNum, newSeqNum);
        }
        range.nextSeqNum = Math.max(range.nextSeqNum, newSeqNum);
    }
}
