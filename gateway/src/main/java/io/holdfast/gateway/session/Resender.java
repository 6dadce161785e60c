package io.holdfast.gateway.session;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.config.Metrics;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.cluster.Fetch;
import io.holdfast.gateway.cluster.FetchScheduler;
import io.holdfast.protocol.Deadlines;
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

/**
 * Serves one connection's ResendRequests in order. It holds one batch at a time and fetches the next only when the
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

    /** One request. It starts when the output before it is written and its watermark is released. */
    private static final class Range {
        private long beginSeqNum;
        private long nextSeqNum;

        /** Numbers from {@code nextSeqNum} up to this one wait for their gap fill, which may span batches. */
        private long fetchSeqNum;

        private long endSeqNum;
        private long outputPosition;
        private long watermarkPosition;
        private long requestedNs;
        private long lastReportIndex;

        /** The broker waits for nothing, so it gets no gap fill and new messages are not delayed. */
        private boolean isUnrequested;
    }

    Resender(
            FetchScheduler fetches,
            Metrics.Counter resentMessages,
            FetchOwner session,
            MessageEncoder encoder,
            OutputQueue output,
            DeliveryTracker delivery,
            DeliveryGapTimer gapTimer) {
        this.fetches = fetches;
        this.resentMessages = resentMessages;
        this.session = session;
        this.encoder = encoder;
        this.output = output;
        this.delivery = delivery;
        this.gapTimer = gapTimer;
    }

    boolean isIdle() {
        return ranges.isEmpty();
    }

    /** Tells whether the broker waits for a range, which may be cancelled. */
    boolean hasUnservedRequest() {
        return hasCancelledRequest || ranges.stream().anyMatch(range -> !range.isUnrequested);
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

    void addRange(long beginSeqNum, long endSeqNum, long watermarkPosition, long nowNs) {
        if (isCancelled) {
            return;
        }
        Range range = new Range();
        range.beginSeqNum = beginSeqNum;
        range.nextSeqNum = beginSeqNum;
        range.fetchSeqNum = beginSeqNum;
        range.endSeqNum = endSeqNum;
        range.outputPosition = output.getMessages().getTail();
        range.watermarkPosition = watermarkPosition;
        range.requestedNs = nowNs;
        ranges.add(range);
    }

    /**
     * Writes the undelivered messages that the broker has not asked for. It usually has them from a connection that ended
     * before its watermark, but only this proves it, and until then no later report can be reclaimed.
     */
    void resendGapIfDue(long nowNs) {
        if (delivery.hasGap() && gapTimer.pollTimeout(delivery, nowNs) && delivery.hasBrokerResponded() && isIdle()) {
            addRange(delivery.getGapBeginSeqNum(), delivery.getGapEndSeqNum() - 1, /* watermarkPosition= */ 0, nowNs);
            ranges.forEach(range -> range.isUnrequested = true);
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
        return range == null || range.isUnrequested || nowNs - range.requestedNs >= Deadlines.RESEND_BARRIER_TIMEOUT_NS
                ? Long.MAX_VALUE
                : range.outputPosition;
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
                && output.getMessages().getHead() >= range.outputPosition
                && releasedPosition >= range.watermarkPosition) {
            fetching = true;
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
        if (newSeqNum > range.nextSeqNum && !range.isUnrequested) {
            encoder.writeGapFill(output.getResentMessages(), range.nextSeqNum, newSeqNum);
        }
        range.nextSeqNum = Math.max(range.nextSeqNum, newSeqNum);
    }
}
