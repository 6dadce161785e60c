package io.holdfast.platform.link;

import io.holdfast.platform.NodeId;
import io.holdfast.platform.ring.MessageQueue;
import io.holdfast.platform.ring.MessageRing;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;

/** A link as the handler of a {@link LinkBridge} sees it. Its byte counts are those of the frames on the socket. */
final class RingLink implements Link {
    /** The type of this link's messages in both rings. */
    final int id;

    /** The bytes that the socket has accepted. Its loop writes them. */
    final AtomicLong writtenBytes = new AtomicLong();

    final AtomicBoolean isSocketFull = new AtomicBoolean();

    /** The inbound bytes that the handler has consumed. The socket's loop reads them. */
    final AtomicLong consumedBytes = new AtomicLong();

    private final Link socketLink;
    private final NodeId peer;
    private final int peerMaxVersion;
    private final Credential peerCredential;
    private final MessageRing ring;
    private final int maxQueuedBytes;
    private final MessageQueue output = new MessageQueue();
    private final MessageQueue stalledInput = new MessageQueue();
    private long offeredBytes;
    private long knownWrittenBytes;
    private boolean isOpen = true;

    RingLink(int id, Link socketLink, MessageRing ring, int maxQueuedBytes) {
        this.id = id;
        this.socketLink = socketLink;
        this.ring = ring;
        this.maxQueuedBytes = maxQueuedBytes;
        peer = socketLink.getPeer();
        peerMaxVersion = socketLink.getPeerMaxVersion();
        peerCredential = socketLink.getPeerCredential();
    }

    @Override
    public NodeId getPeer() {
        return peer;
    }

    @Override
    public int getPeerMaxVersion() {
        return peerMaxVersion;
    }

    @Override
    public Credential getPeerCredential() {
        return peerCredential;
    }

    @Override
    public boolean isOpen() {
        return isOpen;
    }

    @Override
    public boolean offer(DirectBuffer buffer, int offset, int length) {
        if (!reserveFrame(length)) {
            return false;
        }
        output.appendMessage(buffer, offset, length);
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
        if (!reserveFrame(headerLength + bodyLength)) {
            return false;
        }
        int offset = output.claimMessage(headerLength + bodyLength);
        output.getBuffer().putBytes(offset, header, headerOffset, headerLength);
        output.getBuffer().putBytes(offset + headerLength, body, bodyOffset, bodyLength);
        return true;
    }

    /** The count falls only in {@link LinkBridge#doWork}, so that a call per report reads no shared memory. */
    @Override
    public int getQueuedBytes() {
        return (int) (offeredBytes - knownWrittenBytes);
    }

    @Override
    public boolean isSocketFull() {
        return isSocketFull.get();
    }

    /** The queued messages pass the ring as one, and so share a socket write. */
    @Override
    public void flush() {
        if (!output.isEmpty()) {
            ring.writeMessage(
                    id, MessageRing.NO_BYTES, output.getBuffer(), output.getHeadOffset(), output.getByteCount());
            output.clear();
            ring.flush();
        }
    }

    @Override
    public void close(String reason) {
        if (isOpen) {
            flush();
            markClosed();
            ring.writeTask(() -> socketLink.close(reason));
        }
    }

    @Override
    public String toString() {
        return "link to " + peer;
    }

    void markClosed() {
        isOpen = false;
        output.clear();
    }

    void readProgress() {
        knownWrittenBytes = writtenBytes.get();
    }

    void dispatchMessage(LinkHandler handler, DirectBuffer buffer, int offset, int length) {
        if (isOpen && !(stalledInput.isEmpty() && tryConsume(handler, buffer, offset, length))) {
            stalledInput.appendMessage(buffer, offset, length);
        }
    }

    /** Offers the unconsumed messages again, and returns the count consumed. */
    int retryStalledInput(LinkHandler handler) {
        int messageCount = 0;
        while (isOpen
                && !stalledInput.isEmpty()
                && tryConsume(
                        handler,
                        stalledInput.getBuffer(),
                        stalledInput.getFirstOffset(),
                        stalledInput.getFirstLength())) {
            stalledInput.removeFirst();
            messageCount++;
        }
        return messageCount;
    }

    private boolean tryConsume(LinkHandler handler, DirectBuffer buffer, int offset, int length) {
        if (!handler.onMessage(this, buffer, offset, length)) {
            return false;
        }
        consumedBytes.setRelease(consumedBytes.getPlain() + Frames.OVERHEAD_LENGTH + length);
        return true;
    }

    private boolean reserveFrame(int length) {
        Frames.checkMessageLength(length);
        // The socket's queue may also hold one keep-alive.
        if (!isOpen || getQueuedBytes() + Frames.OVERHEAD_LENGTH + length > maxQueuedBytes - Frames.PREFIX_LENGTH) {
            return false;
        }
        offeredBytes += Frames.OVERHEAD_LENGTH + length;
        return true;
    }
}
