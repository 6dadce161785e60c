package io.holdfast.consensus.raft;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Link;
import java.util.function.ObjIntConsumer;
import org.agrona.DirectBuffer;

/** Accepts every message, and stays open however often it is closed. */
final class DiscardingLink implements Link {
    private final NodeId peer;
    int closeCount;

    /** Receives the buffer and the offset of each offered message. */
    ObjIntConsumer<DirectBuffer> messageObserver = (_, _) -> {};

    DiscardingLink(NodeId peer) {
        this.peer = peer;
    }

    @Override
    public NodeId getPeer() {
        return peer;
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public boolean offer(DirectBuffer buffer, int offset, int length) {
        messageObserver.accept(buffer, offset);
        return true;
    }

    @Override
    public boolean offer(
            DirectBuffer header,
            int headerOffset,
            int headerLength,
            DirectBuffer body,
            int bodyOffset,
            int bodyLength) {
        return offer(header, headerOffset, headerLength);
    }

    @Override
    public int getQueuedBytes() {
        return 0;
    }

    @Override
    public void flush() {}

    @Override
    public void close(String reason) {
        closeCount++;
    }
}
