package io.holdfast.engine;

import static io.holdfast.engine.MessageValidator.MALFORMED;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.RequestDecoder;
import io.holdfast.engine.matching.RequestGroup;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RefusedReplaceDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/** Finds and validates the frequent requests of the queued entries, across their batches. Each entry gives at least one group. */
final class DecodeStage extends Stage {
    /** The end offset of an entry's last group. */
    static final int END_OF_ENTRY = Integer.MAX_VALUE;

    /** Bounds the search among other requests and commands. */
    private static final int MAX_ITEMS_PER_GROUP = 2 * RequestGroup.MAX_SIZE;

    private final EntryQueue entries;
    private final RequestDecoder decoder;
    private volatile long entrySequence;

    // The progress in that entry: the length of the commands so far, and the unread requests of the last one.
    private int scannedLength;
    private int requestOffset;
    private int requestsEnd;

    DecodeStage(EntryQueue entries, RequestDecoder decoder) {
        this.entries = entries;
        this.decoder = decoder;
    }

    @Override
    protected boolean hasWork() {
        return entrySequence < entries.addedCount.getValue() && decoder.hasFreeGroup();
    }

    @Override
    protected void runStep() {
        decodeGroup(0);
    }

    /** Requires the lock. It leaves out the requests below {@code minOffset}. */
    void decodeGroup(int minOffset) {
        UnsafeBuffer buffer = entries.buffer;
        RequestGroup group = decoder.startGroup(buffer.byteArray());
        int entryStart = entries.getStartOffset(entrySequence);
        int entryEnd = entries.getEndOffset(entrySequence);
        for (int itemCount = 0; requestOffset < requestsEnd || entryStart + scannedLength < entryEnd; itemCount++) {
            if (group.isFull() || itemCount == MAX_ITEMS_PER_GROUP) {
                decoder.publishGroup(group, requestOffset < requestsEnd ? requestOffset : entryStart + scannedLength);
                return;
            }
            if (requestOffset < requestsEnd) {
                requestOffset = scanRequest(buffer, group, minOffset);
            } else {
                scannedLength = scanCommand(buffer, entryStart + scannedLength, entryEnd) - entryStart;
            }
        }
        finishEntry();
        decoder.publishGroup(group, END_OF_ENTRY);
    }

    @SuppressWarnings("NonAtomicVolatileUpdate") // The lock is held.
    private void finishEntry() {
        scannedLength = 0;
        entrySequence++;
    }

    /** Returns the offset of the next request. */
    private int scanRequest(UnsafeBuffer buffer, RequestGroup group, int minOffset) {
        int length = MessageValidator.getItemLength(buffer, requestOffset, requestsEnd);
        if (length == MALFORMED) {
            return requestsEnd;
        }
        int offset = requestOffset + LENGTH_PREFIX_SIZE;
        if (offset >= minOffset) {
            decodeRequest(buffer, group, offset, length);
        }
        return offset + length;
    }

    private void decodeRequest(UnsafeBuffer buffer, RequestGroup group, int offset, int length) {
        switch (MessageValidator.getValidTemplateId(buffer, offset, length)) {
            case OrderRequestDecoder.TEMPLATE_ID -> decoder.addOrder(group, offset, offset);
            case RefusedReplaceDecoder.TEMPLATE_ID -> decoder.addRefusedReplace(group, offset);
            case SequenceRecordDecoder.TEMPLATE_ID -> decoder.addSequenceRecord(group, offset);
            case HeldRequestDecoder.TEMPLATE_ID -> {
                if (MessageValidator.holdsValidOrder(buffer, offset)) {
                    decoder.addOrder(
                            group, offset, MessageValidator.getPayloadOffset(buffer, offset) + LENGTH_PREFIX_SIZE);
                }
            }
            default -> {}
        }
    }

    /** Returns the offset of the next command. */
    private int scanCommand(UnsafeBuffer buffer, int commandOffset, int entryEnd) {
        int length = MessageValidator.getItemLength(buffer, commandOffset, entryEnd);
        if (length == MALFORMED) {
            return entryEnd;
        }
        int offset = commandOffset + LENGTH_PREFIX_SIZE;
        if (MessageValidator.getValidTemplateId(buffer, offset, length) == RequestBatchDecoder.TEMPLATE_ID) {
            int payloadOffset = MessageValidator.getPayloadOffset(buffer, offset);
            requestOffset = payloadOffset + LENGTH_PREFIX_SIZE;
            requestsEnd = requestOffset + buffer.getInt(payloadOffset);
        }
        return offset + length;
    }
}
