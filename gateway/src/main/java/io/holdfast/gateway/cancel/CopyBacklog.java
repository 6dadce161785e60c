package io.holdfast.gateway.cancel;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.cancel.CopyAgeIndex;
import io.holdfast.cancel.CopyStore;
import io.holdfast.gateway.buffer.ByteQueue;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Int2IntHashMap;

/** Reads back the held requests that no other node is known to have stored, one batch at a time. */
final class CopyBacklog {
    private static final int MAX_ENTRIES_PER_STEP = 1024;

    private final RecordStream records;
    private final CopyAgeIndex ages;
    private final ByteQueue batch = new ByteQueue(1024);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeldRequestDecoder held = new HeldRequestDecoder();
    private final OrderRequestDecoder request = new OrderRequestDecoder();

    /** By session: the last epoch with a request that is not held, because its connection had closed. */
    private final Int2IntHashMap closedEpochs = new Int2IntHashMap(-1);

    private long startPosition;
    private long position;
    private long endPosition;

    /** Starts with all that an earlier process has left. */
    CopyBacklog(RecordStream records, long nowNs) {
        this.records = records;
        position = records.getCommittedPosition();
        endPosition = position + records.getUncommittedBytes();
        ages = new CopyAgeIndex(endPosition, nowNs);
    }

    static boolean isBatchId(long storedPosition) {
        return storedPosition >= CopyStore.BACKLOG_POSITION_BASE;
    }

    /** The range must follow the earlier ones. */
    void addRange(long rangeStartPosition, long rangeEndPosition, long holdTimeNs) {
        if (position >= endPosition) {
            startPosition = rangeStartPosition;
            ages.clearRanges();
        }
        endPosition = rangeEndPosition;
        ages.addRange(endPosition, holdTimeNs);
    }

    boolean isEmpty() {
        return batch.isEmpty() && position >= endPosition;
    }

    /** A batch ID is sent as an endPosition, which a holder echoes. It is above every position of the record stream. */
    long getBatchId() {
        return CopyStore.BACKLOG_POSITION_BASE + position;
    }

    long getBatchAgeNs(long nowNs) {
        return ages.getAgeNs(position - 1, nowNs);
    }

    /** Returns the same requests until {@link #onStored} confirms them. It is empty if none has been read. */
    ByteQueue readBatch() {
        if (records.getCommittedPosition() >= position) {
            position = records.getCommittedPosition();
            batch.consumeTo(batch.getTail());
        }
        if (!batch.isEmpty()) {
            return batch;
        }
        for (int count = 0; count < MAX_ENTRIES_PER_STEP && position < endPosition; count++) {
            DirectBuffer entry = records.readEntry(position);
            if (entry == null) {
                break;
            }
            if (Messages.getTemplateId(entry, 0) == OrderRequestDecoder.TEMPLATE_ID) {
                request.wrapAndApplyHeader(entry, 0, header);
                closedEpochs.put(request.sessionId(), request.sessionEpoch());
            } else if (position >= startPosition && canCopy(entry)) {
                if (batch.getSize() + LENGTH_PREFIX_SIZE + entry.capacity() > CopyStore.MAX_BATCH_LENGTH) {
                    break;
                }
                batch.appendFrame(entry, 0, entry.capacity());
            }
            position += LENGTH_PREFIX_SIZE + entry.capacity();
        }
        return batch;
    }

    /** A copy must not overtake an earlier request that has none. */
    private boolean canCopy(DirectBuffer entry) {
        if (Messages.getTemplateId(entry, 0) != HeldRequestDecoder.TEMPLATE_ID) {
            return false;
        }
        held.wrapAndApplyHeader(entry, 0, header);
        request.wrapAndApplyHeader(entry, held.limit() + HeldRequestDecoder.requestHeaderLength(), header);
        if (held.orderId() == Messages.NO_NOTICE_ORDER_ID) {
            // Its connection is closed, and it relies on its position among that connection's records.
            closedEpochs.put(request.sessionId(), request.sessionEpoch());
        }
        return closedEpochs.get(request.sessionId()) != request.sessionEpoch()
                && held.firstSeqNum() != Messages.UNORDERED_FIRST_SEQ_NUM;
    }

    void onStored(long storedBatchId) {
        if (storedBatchId == getBatchId()) {
            batch.consumeTo(batch.getTail());
        }
    }
}
