package io.holdfast.engine;

import static io.holdfast.engine.MessageValidator.MALFORMED;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.stage.RequestDecoder;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.pipeline.Stage;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Finds and validates the frequent requests of the queued entries. A group spans batches, and entries that are adjacent in
 * the queue, because a replayed log mostly has small ones.
 */
final class DecodeStage extends Stage {
    /** The offset in the position that follows all of an entry. */
    static final int END_OF_ENTRY = Integer.MAX_VALUE;

    /** Bounds the search among other requests and commands. */
    private static final int MAX_ITEMS_PER_GROUP = 2 * RequestGroup.MAX_SIZE;

    private final PreviewQueue entries;
    private final RequestDecoder decoder;
    private int itemCount;
    private volatile long entrySequence;

    // The progress in that entry: the length of the commands so far, and the unread requests of the last one.
    private int scannedLength;
    private int requestOffset;
    private int requestsEnd;

    DecodeStage(PreviewQueue entries, RequestDecoder decoder) {
        this.entries = entries;
        this.decoder = decoder;
    }

    /** Positions rise through all entries. They wrap, so only their differences count. */
    static long toPosition(long entrySequence, int offset) {
        return entrySequence << Integer.SIZE | offset;
    }

    @Override
    protected boolean hasWork() {
        return decoder.hasFreeGroup() && entrySequence < entries.addedCount.getValue();
    }

    @Override
    protected void runStep() {
        decodeGroup(toPosition(entrySequence, 0));
    }

    /** Requires the lock. It leaves out the requests before {@code minPosition}. */
    void decodeGroup(long minPosition) {
        RequestGroup group = decoder.startGroup(entries.buffer.byteArray());
        long endSequence = entries.addedCount.getValue();
        long sequence = entrySequence;
        long endPosition;
        itemCount = 0;
        do {
            int endOffset = scanEntry(sequence, group, minPosition);
            endPosition = toPosition(sequence, endOffset);
            if (endOffset != END_OF_ENTRY) {
                break;
            }
            sequence++;
        } while (sequence < endSequence
                && hasRoom(group)
                && entries.getStartOffset(sequence) == entries.getEndOffset(sequence - 1));
        entrySequence = sequence;
        decoder.publishGroup(group, endPosition);
    }

    /** Returns the offset at which the group has become full, or {@link #END_OF_ENTRY}. */
    private int scanEntry(long sequence, RequestGroup group, long minPosition) {
        int entryStart = entries.getStartOffset(sequence);
        int entryEnd = entries.getEndOffset(sequence);
        long minOffset = minPosition - toPosition(sequence, 0);
        for (; requestOffset < requestsEnd || entryStart + scannedLength < entryEnd; itemCount++) {
            if (!hasRoom(group)) {
                return requestOffset < requestsEnd ? requestOffset : entryStart + scannedLength;
            }
            if (requestOffset < requestsEnd) {
                requestOffset = scanRequest(entries.buffer, group, minOffset);
            } else {
                scannedLength = scanCommand(entries.buffer, entryStart + scannedLength, entryEnd) - entryStart;
            }
        }
        scannedLength = 0;
        return END_OF_ENTRY;
    }

    private boolean hasRoom(RequestGroup group) {
        return !group.isFull() && itemCount < MAX_ITEMS_PER_GROUP;
    }

    /** Returns the offset of the next request. */
    private int scanRequest(UnsafeBuffer buffer, RequestGroup group, long minOffset) {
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
