package io.holdfast.gateway.cluster;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NoOperationEncoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** The requests that have a number and are not known to be committed, kept in the layout of a RequestBatch. */
final class InFlightRequests {
    private static final int BATCH_HEADER_LENGTH =
            HEADER_LENGTH + RequestBatchEncoder.BLOCK_LENGTH + RequestBatchEncoder.requestsHeaderLength();

    private static final int SLICES_PER_REWIND = 10;
    private static final int MIN_SLICE_COUNT = 16;

    private final ByteQueue bytes = new ByteQueue(16 * 1024);
    private final long[] positions;
    private final long[] recordPositions;
    private final boolean[] expired;
    private final int indexMask;
    private final int maxBatchLength;
    private final UnsafeBuffer batchHeader = new UnsafeBuffer(new byte[BATCH_HEADER_LENGTH]);
    private final RequestBatchEncoder batchEncoder = new RequestBatchEncoder();
    private final OrderRequestEncoder orderEncoder = new OrderRequestEncoder();
    private final NoOperationEncoder noOperationEncoder = new NoOperationEncoder();
    private final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();
    private long committedNumber;
    private long sentNumber;
    private long lastNumber;
    private int recordCount;
    private long recordBytes;
    private long lastRewoundNumber;
    private long sliceCount;

    /** Creates the queue for at most {@code maxCount} requests, a power of two. */
    InFlightRequests(int maxCount, int maxBatchLength) {
        this.maxBatchLength = maxBatchLength;
        positions = new long[maxCount];
        recordPositions = new long[maxCount];
        expired = new boolean[maxCount];
        indexMask = maxCount - 1;
        batchEncoder.wrapAndApplyHeader(batchHeader, 0, headerEncoder);
    }

    void setClient(int clientId, int clientEpoch) {
        batchEncoder.clientId(clientId).clientEpoch(clientEpoch);
    }

    long getCommittedNumber() {
        return committedNumber;
    }

    long getLastNumber() {
        return lastNumber;
    }

    /** Returns the size of all requests that have been committed. */
    long getCommittedBytes() {
        return bytes.getHead();
    }

    /** Returns the size of the uncommitted entries of the record stream. */
    long getRecordBytes() {
        return recordBytes;
    }

    int getRecordCount() {
        return recordCount;
    }

    boolean isEmpty() {
        return lastNumber == committedNumber;
    }

    boolean hasUnansweredBatch() {
        return sentNumber > committedNumber;
    }

    /** Tells whether less than {@code windowBytes} is in flight and more than {@code reservedCount} slots are free. */
    boolean hasCapacity(int windowBytes, int reservedCount) {
        return bytes.getSize() < windowBytes && lastNumber - committedNumber + reservedCount < positions.length;
    }

    /** Adds a request and returns its number. {@code recordPosition} is 0 unless it comes from the record stream. */
    long add(DirectBuffer buffer, int offset, int length, long recordPosition) {
        if (lastNumber - committedNumber == positions.length) {
            throw new IllegalStateException(
                    "request " + (lastNumber + 1) + " exceeds the limit of " + positions.length + " in flight");
        }
        int index = getIndex(++lastNumber);
        positions[index] = bytes.getTail();
        recordPositions[index] = recordPosition;
        expired[index] = false;
        bytes.appendFrame(buffer, offset, length);
        if (recordPosition != 0) {
            recordCount++;
            recordBytes += LENGTH_PREFIX_SIZE + length;
        }
        return lastNumber;
    }

    DirectBuffer getBuffer() {
        return bytes.getBuffer();
    }

    int getOffset(long number) {
        requireInFlight(number);
        return bytes.getOffset(positions[getIndex(number)]) + LENGTH_PREFIX_SIZE;
    }

    long getRecordPosition(long number) {
        return recordPositions[getIndex(number)];
    }

    boolean isOrderRequest(long number) {
        return Messages.getTemplateId(getBuffer(), getOffset(number)) == OrderRequestEncoder.TEMPLATE_ID;
    }

    long getOrderReceipt(long number) {
        return getBuffer().getLong(getOffset(number) + HEADER_LENGTH + OrderRequestEncoder.receiptEncodingOffset());
    }

    int getOrderSessionId(long number) {
        return getBuffer().getInt(getOffset(number) + HEADER_LENGTH + OrderRequestEncoder.sessionIdEncodingOffset());
    }

    boolean isExpired(long number) {
        return expired[getIndex(number)];
    }

    /** Turns an uncommitted order request into an expiry marker for its next transmission. */
    void expireRequest(long number) {
        if (!isOrderRequest(number)) {
            throw new IllegalStateException("request " + number + " is no order request, so it cannot expire");
        }
        orderEncoder.wrap(bytes.getBuffer(), getOffset(number) + HEADER_LENGTH).refusal(Reason.EXPIRED);
        expired[getIndex(number)] = true;
    }

    /** Turns an uncommitted request into a NoOperation for its next transmission. */
    void abandonRequest(long number) {
        noOperationEncoder.wrapAndApplyHeader(bytes.getBuffer(), getOffset(number), headerEncoder);
    }

    void commitThrough(long number) {
        requireInFlight(number);
        for (long next = committedNumber + 1; recordCount > 0 && next <= number; next++) {
            if (getRecordPosition(next) != 0) {
                recordCount--;
                recordBytes -= getEndPosition(next) - positions[getIndex(next)];
            }
        }
        committedNumber = number;
        sentNumber = Math.max(sentNumber, number);
        bytes.consumeTo(getEndPosition(number));
    }

    /** Makes every uncommitted request due for transmission again, in order and under the same number. Returns the earliest epoch time at which one of the orders was received, or Long.MAX_VALUE. */
    long rewindTransmission() {
        long firstReceivedNs = Long.MAX_VALUE;
        for (long number = committedNumber + 1; number <= lastNumber; number++) {
            if (isOrderRequest(number)) {
                int offset = getOffset(number) + HEADER_LENGTH + OrderRequestEncoder.receiptEncodingOffset();
                long receipt = getBuffer().getLong(offset);
                bytes.getBuffer().putLong(offset, Receipt.markResubmitted(receipt));
                firstReceivedNs = Math.min(firstReceivedNs, Receipt.getTimeNs(receipt));
            }
        }
        sentNumber = committedNumber;
        lastRewoundNumber = lastNumber;
        sliceCount = Math.max(MIN_SLICE_COUNT, (lastNumber - committedNumber) / SLICES_PER_REWIND);
        return firstReceivedNs;
    }

    /**
     * Sends the requests that are due, in as few batches as fit, and returns their count. After a rewind each call sends
     * one slice, so that the leader applies the oldest requests of all gateways before the newest of any.
     */
    int sendBatches(Link link) {
        return sendBatches(link, maxBatchLength);
    }

    /** A batch has at most {@code lengthLimit} bytes, or else one request. */
    int sendBatches(Link link, int lengthLimit) {
        long firstSentNumber = sentNumber;
        long endNumber = sentNumber < lastRewoundNumber ? Math.min(lastNumber, sentNumber + sliceCount) : lastNumber;
        while (sentNumber < endNumber) {
            long start = getEndPosition(sentNumber);
            long through = Math.min(findBatchEnd(start, Math.min(lengthLimit, maxBatchLength)), endNumber);
            int length = (int) (getEndPosition(through) - start);
            batchEncoder.firstRequestNumber(sentNumber + 1);
            batchHeader.putInt(BATCH_HEADER_LENGTH - RequestBatchEncoder.requestsHeaderLength(), length);
            if (!link.offer(batchHeader, 0, BATCH_HEADER_LENGTH, bytes.getBuffer(), bytes.getOffset(start), length)) {
                break;
            }
            sentNumber = through;
        }
        return (int) (sentNumber - firstSentNumber);
    }

    /** The slot of any other number holds a different request. */
    private void requireInFlight(long number) {
        if (number <= committedNumber || number > lastNumber) {
            throw new IllegalStateException(
                    "request " + number + " is not in flight, expected " + (committedNumber + 1) + " to " + lastNumber);
        }
    }

    private long findBatchEnd(long startPosition, int lengthLimit) {
        long limit = startPosition + lengthLimit - BATCH_HEADER_LENGTH;
        if (bytes.getTail() <= limit) {
            return lastNumber;
        }
        long through = sentNumber + 1;
        while (through < lastNumber && getEndPosition(through + 1) <= limit) {
            through++;
        }
        return through;
    }

    private long getEndPosition(long number) {
        return number == lastNumber ? bytes.getTail() : positions[getIndex(number + 1)];
    }

    private int getIndex(long number) {
        return (int) number & indexMask;
    }
}
