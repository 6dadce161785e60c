package io.holdfast.gateway.order;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.function.IntConsumer;
import org.agrona.MutableDirectBuffer;

/** One session's OrderRequests from arrival until their first response, oldest first. The transmitted ones lead. */
public final class RequestQueue {
    public static final int NO_OFFSET = -1;

    /** The request number of one that was refused out of turn. It stays until it is the oldest, and is never transmitted. */
    private static final long REFUSED = -1;

    private static final int ARRIVAL_OFFSET = 0;
    private static final int REQUEST_NUMBER_OFFSET = 8;
    private static final int SEQ_NUM_OFFSET = 16;
    private static final int WAIT_CLOCK_OFFSET = 24;
    private static final int LENGTH_OFFSET = 32;
    private static final int IS_EXCESS_OFFSET = 34;
    private static final int ENTRY_HEADER_LENGTH = 36;
    private static final int REQUEST_TYPE_OFFSET =
            Messages.HEADER_LENGTH + OrderRequestEncoder.requestTypeEncodingOffset();

    private final ByteQueue entries;
    private long transmitPosition;
    private long urgentEndPosition;
    private int untransmittedCancelCount;
    private int untransmittedOrderCount;
    private int nonStatusCount;
    private int untransmittedAmendmentBytes;

    /** The queue counts against {@code budget} until {@link #releaseBudget}. */
    public RequestQueue(ByteBudget budget) {
        entries = new ByteQueue(1024, budget);
    }

    public MutableDirectBuffer getBuffer() {
        return entries.getBuffer();
    }

    public int getSizeBytes() {
        return entries.getSize();
    }

    public boolean isEmpty() {
        return entries.isEmpty();
    }

    public boolean hasUntransmitted() {
        return transmitPosition < entries.getTail();
    }

    /** Returns the offset at which to encode the next request. */
    public int reserveRequest() {
        return entries.reserve(ENTRY_HEADER_LENGTH + Messages.MAX_REQUEST_LENGTH) + ENTRY_HEADER_LENGTH;
    }

    /** Adds the request that was encoded at the reserved offset. */
    public void addRequest(int length, long seqNum, long arrivalNs, long waitClockNs, boolean isExcess) {
        int offset = entries.getOffset(entries.getTail());
        getBuffer().putLong(offset + ARRIVAL_OFFSET, arrivalNs);
        getBuffer().putLong(offset + REQUEST_NUMBER_OFFSET, 0);
        getBuffer().putLong(offset + SEQ_NUM_OFFSET, seqNum);
        getBuffer().putLong(offset + WAIT_CLOCK_OFFSET, waitClockNs);
        getBuffer().putShort(offset + LENGTH_OFFSET, (short) length);
        getBuffer().putByte(offset + IS_EXCESS_OFFSET, (byte) (isExcess ? 1 : 0));
        countUntransmitted(offset, 1);
        nonStatusCount += isStatus(offset) ? 0 : 1;
        entries.commit(ENTRY_HEADER_LENGTH + length);
    }

    /** Requires {@link #hasUntransmitted}, as the next two do. */
    public long getNextArrivalNs() {
        return getBuffer().getLong(entries.getOffset(transmitPosition) + ARRIVAL_OFFSET);
    }

    public long getNextSeqNum() {
        return getBuffer().getLong(entries.getOffset(transmitPosition) + SEQ_NUM_OFFSET);
    }

    public long getNextWaitClockNs() {
        return getBuffer().getLong(entries.getOffset(transmitPosition) + WAIT_CLOCK_OFFSET);
    }

    /** Tells whether the request at {@code offset} is a new order or a query. */
    public boolean isOrderOrQuery(int offset) {
        return !isCancel(offset - ENTRY_HEADER_LENGTH)
                && getBuffer().getByte(offset + REQUEST_TYPE_OFFSET) != RequestType.REPLACE.value();
    }

    /** Tells whether the request at {@code offset} has arrived beyond the share of a firm that is shed. */
    public boolean isExcess(int offset) {
        return getBuffer().getByte(offset - ENTRY_HEADER_LENGTH + IS_EXCESS_OFFSET) != 0;
    }

    /** Includes the requests among them that were refused. */
    public long getUntransmittedBytes() {
        return entries.getTail() - transmitPosition;
    }

    public int getUntransmittedCancelCount() {
        return untransmittedCancelCount;
    }

    /** Tells whether the first untransmitted request is a cancel or mass cancel. */
    public boolean isNextCancel() {
        return hasUntransmitted() && isCancel(entries.getOffset(transmitPosition));
    }

    /** Returns the size of the untransmitted cancels, mass cancels and replaces. */
    public int getUntransmittedAmendmentBytes() {
        return untransmittedAmendmentBytes;
    }

    /** Tells whether every untransmitted request is a query. */
    public boolean hasOnlyQueries() {
        return untransmittedOrderCount == 0 && untransmittedAmendmentBytes == 0;
    }

    /** Tells whether the oldest request is an OrderStatusRequest that a matcher may have seen. */
    public boolean isHeadTransmittedStatus() {
        return getHeadRequestNumber() > 0 && isStatus(entries.getHeadOffset());
    }

    public boolean hasOnlyStatusRequests() {
        return nonStatusCount == 0;
    }

    private boolean isStatus(int entryOffset) {
        return getBuffer().getByte(entryOffset + ENTRY_HEADER_LENGTH + REQUEST_TYPE_OFFSET)
                == RequestType.STATUS.value();
    }

    private void countUntransmitted(int entryOffset, int sign) {
        int offset = entryOffset + ENTRY_HEADER_LENGTH;
        if (!isOrderOrQuery(offset)) {
            untransmittedAmendmentBytes += sign * getLength(offset);
            untransmittedCancelCount += isCancel(entryOffset) ? sign : 0;
        } else if (getBuffer().getByte(offset + REQUEST_TYPE_OFFSET) == RequestType.NEW_ORDER.value()) {
            untransmittedOrderCount += sign;
        }
    }

    private boolean isCancel(int entryOffset) {
        byte type = getBuffer().getByte(entryOffset + ENTRY_HEADER_LENGTH + REQUEST_TYPE_OFFSET);
        return type == RequestType.CANCEL.value() || type == RequestType.MASS_CANCEL.value();
    }

    public void markAllUrgent() {
        urgentEndPosition = entries.getTail();
    }

    /** Tells whether the first untransmitted request was queued at the last {@link #markAllUrgent}. */
    public boolean isNextUrgent() {
        return transmitPosition < urgentEndPosition;
    }

    /** Returns the request's number. */
    public long transmitNext(RequestSubmitter submitter) {
        int offset = entries.getOffset(transmitPosition);
        countUntransmitted(offset, -1);
        int length = getBuffer().getShort(offset + LENGTH_OFFSET);
        long requestNumber = submitter.submit(getBuffer(), offset + ENTRY_HEADER_LENGTH, length);
        getBuffer().putLong(offset + REQUEST_NUMBER_OFFSET, requestNumber);
        transmitPosition += ENTRY_HEADER_LENGTH + length;
        skipRefused();
        return requestNumber;
    }

    /** Returns the offset of the first untransmitted request, or {@link #NO_OFFSET}. */
    public int findFirstUntransmitted() {
        return hasUntransmitted() ? entries.getOffset(transmitPosition) + ENTRY_HEADER_LENGTH : NO_OFFSET;
    }

    /** Passes the offset of each request whose number is above {@code committedNumber} to {@code consumer}. */
    public void forEachInFlight(long committedNumber, IntConsumer consumer) {
        for (long position = entries.getHead(); position < transmitPosition; ) {
            int offset = entries.getOffset(position);
            if (getBuffer().getLong(offset + REQUEST_NUMBER_OFFSET) > committedNumber) {
                consumer.accept(offset + ENTRY_HEADER_LENGTH);
            }
            position += ENTRY_HEADER_LENGTH + getBuffer().getShort(offset + LENGTH_OFFSET);
        }
    }

    /** Returns the offset of the untransmitted request after the one at {@code offset}, or {@link #NO_OFFSET}. */
    public int findNextUntransmitted(int offset) {
        int tailOffset = entries.getOffset(entries.getTail());
        int nextOffset = offset;
        do {
            nextOffset += getLength(nextOffset) + ENTRY_HEADER_LENGTH;
        } while (nextOffset < tailOffset && isRefused(nextOffset));
        return nextOffset < tailOffset ? nextOffset : NO_OFFSET;
    }

    public long getArrivalNs(int offset) {
        return getBuffer().getLong(offset - ENTRY_HEADER_LENGTH + ARRIVAL_OFFSET);
    }

    public int getLength(int offset) {
        return getBuffer().getShort(offset - ENTRY_HEADER_LENGTH + LENGTH_OFFSET);
    }

    /** Excludes the untransmitted request at {@code offset} from transmission. */
    public void markRefused(int offset) {
        countUntransmitted(offset - ENTRY_HEADER_LENGTH, -1);
        getBuffer().putLong(offset - ENTRY_HEADER_LENGTH + REQUEST_NUMBER_OFFSET, REFUSED);
        skipRefused();
    }

    public boolean isHeadRefused() {
        return !isEmpty() && isRefused(getHeadOffset());
    }

    private boolean isRefused(int offset) {
        return getBuffer().getLong(offset - ENTRY_HEADER_LENGTH + REQUEST_NUMBER_OFFSET) == REFUSED;
    }

    private void skipRefused() {
        for (int offset; (offset = findFirstUntransmitted()) != NO_OFFSET && isRefused(offset); ) {
            transmitPosition += ENTRY_HEADER_LENGTH + getLength(offset);
        }
    }

    /** Returns the offset of the transmitted request with {@code seqNum}, or -1. */
    public int findTransmittedRequest(long seqNum) {
        for (long position = entries.getHead(); position < transmitPosition; ) {
            int offset = entries.getOffset(position);
            long entrySeqNum = getBuffer().getLong(offset + SEQ_NUM_OFFSET);
            if (entrySeqNum >= seqNum) {
                return entrySeqNum == seqNum ? offset + ENTRY_HEADER_LENGTH : -1;
            }
            position += ENTRY_HEADER_LENGTH + getBuffer().getShort(offset + LENGTH_OFFSET);
        }
        return -1;
    }

    public long getHeadArrivalNs() {
        return getBuffer().getLong(entries.getHeadOffset() + ARRIVAL_OFFSET);
    }

    /** Returns the time of the cluster client's wait clock at which the oldest request was parsed. */
    public long getHeadWaitClockNs() {
        return getBuffer().getLong(entries.getHeadOffset() + WAIT_CLOCK_OFFSET);
    }

    /** Returns the oldest request's number, or 0 if it has not been transmitted. */
    public long getHeadRequestNumber() {
        return getBuffer().getLong(entries.getHeadOffset() + REQUEST_NUMBER_OFFSET);
    }

    public long getHeadSeqNum() {
        return getBuffer().getLong(entries.getHeadOffset() + SEQ_NUM_OFFSET);
    }

    public int getHeadOffset() {
        return entries.getHeadOffset() + ENTRY_HEADER_LENGTH;
    }

    public int getHeadLength() {
        return getBuffer().getShort(entries.getHeadOffset() + LENGTH_OFFSET);
    }

    public void removeHead() {
        if (getHeadRequestNumber() == 0) {
            countUntransmitted(entries.getHeadOffset(), -1);
        }
        nonStatusCount -= isStatus(entries.getHeadOffset()) ? 0 : 1;
        entries.consume(ENTRY_HEADER_LENGTH + getHeadLength());
        transmitPosition = Math.max(transmitPosition, entries.getHead());
        skipRefused();
    }

    public void releaseBudget() {
        entries.releaseBudget();
    }

    public void shrink() {
        entries.shrink();
    }
}
