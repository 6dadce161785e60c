package io.holdfast.engine;

import static io.holdfast.engine.MessageValidator.MALFORMED;
import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.RequestBatchDecoder;
import org.agrona.DirectBuffer;

/**
 * Validates, decodes and prefetches the next order requests of an entry, across its batches. It changes no replicated
 * state. It stops at any other command, which could redefine an instrument that a decoded request refers to.
 */
final class OrderLookahead {
    static final int NOT_FOUND = -1;

    /** Bounds the search for orders among other requests. */
    private static final int MAX_ITEM_COUNT = 4 * MatchingEngine.MAX_GROUP_SIZE;

    private final EngineState state;
    private final EngineListener listener;
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final RequestBatchDecoder batch = new RequestBatchDecoder();
    private final OrderRequestDecoder order = new OrderRequestDecoder();
    private final PrefetchQueue queue = new PrefetchQueue(MatchingEngine.MAX_PREFETCH_LINE_COUNT);

    /** The distance of each order from the entry's end, because an unfinished entry may return at another offset. */
    private final int[] remainingLengths = new int[MatchingEngine.MAX_GROUP_SIZE];

    private final int[] sessionIds = new int[MatchingEngine.MAX_GROUP_SIZE];

    private int orderCount;
    private int nextIndex;
    private int itemCount;
    private int batchEnd;
    private int entryEnd;

    OrderLookahead(EngineState state, EngineListener listener) {
        this.state = state;
        this.listener = listener;
    }

    /** Must be called between two entries. */
    void clear() {
        orderCount = 0;
        nextIndex = 0;
    }

    /** Must be called before each step of a batch, with the offsets at which it and its entry end. */
    void startBatch(int batchEnd, int entryEnd) {
        this.batchEnd = batchEnd;
        this.entryEnd = entryEnd;
    }

    /** Returns the group index of the item at {@code position} if it is a well-formed order. Positions must rise. */
    int findOrder(DirectBuffer buffer, int position, int requestsEnd) {
        int remainingLength = entryEnd - position;
        while (nextIndex < orderCount && remainingLengths[nextIndex] > remainingLength) {
            nextIndex++;
        }
        if (nextIndex == orderCount
                && isOrder(buffer, position, MessageValidator.getItemLength(buffer, position, requestsEnd))) {
            loadGroup(buffer, position, requestsEnd);
        }
        return nextIndex < orderCount && remainingLengths[nextIndex] == remainingLength ? nextIndex++ : NOT_FOUND;
    }

    private void loadGroup(DirectBuffer buffer, int position, int requestsEnd) {
        clear();
        itemCount = 0;
        state.matching.clearGroup();
        addOrders(buffer, position, requestsEnd);
        for (int next = batchEnd; hasCapacity(); itemCount++) {
            int length = MessageValidator.getItemLength(buffer, next, entryEnd);
            next += LENGTH_PREFIX_SIZE;
            if (MessageValidator.getValidTemplateId(buffer, next, length) != RequestBatchDecoder.TEMPLATE_ID) {
                break;
            }
            int start =
                    batch.wrapAndApplyHeader(buffer, next, header).limit() + RequestBatchDecoder.requestsHeaderLength();
            addOrders(buffer, start, start + batch.requestsLength());
            next += length;
        }
        listener.onReportsExpected(sessionIds, orderCount);
        state.store.prefetchEnd(orderCount, queue);
        state.matching.finishGroup(queue);
    }

    private void addOrders(DirectBuffer buffer, int start, int end) {
        for (int position = start; hasCapacity(); itemCount++) {
            int length = MessageValidator.getItemLength(buffer, position, end);
            if (length == MALFORMED) {
                return;
            }
            int offset = position + LENGTH_PREFIX_SIZE;
            if (isOrder(buffer, position, length)) {
                state.matching.addToGroup(order.wrapAndApplyHeader(buffer, offset, header));
                state.sessions.prefetchRow(order.sessionId(), queue);
                sessionIds[orderCount] = order.sessionId();
                remainingLengths[orderCount++] = entryEnd - position;
            }
            position = offset + length;
        }
    }

    private static boolean isOrder(DirectBuffer buffer, int position, int length) {
        return MessageValidator.getValidTemplateId(buffer, position + LENGTH_PREFIX_SIZE, length)
                == OrderRequestDecoder.TEMPLATE_ID;
    }

    private boolean hasCapacity() {
        return orderCount < MatchingEngine.MAX_GROUP_SIZE && itemCount < MAX_ITEM_COUNT;
    }
}
