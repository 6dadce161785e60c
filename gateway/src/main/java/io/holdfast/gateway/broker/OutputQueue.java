package io.holdfast.gateway.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.buffer.ByteQueue;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/**
 * The encoded output of one connection. New messages leave in the order in which they were numbered, and a <em>hold</em>
 * keeps a message and all later ones back until the record stream has released a given position. Resent messages are
 * queued apart and cut in only between whole messages.
 */
public final class OutputQueue {
    public static final long NO_HOLD = Long.MAX_VALUE;

    private static final byte SOH = 1;
    private static final int HOLD_LENGTH = 2 * Long.BYTES;
    private static final long SLOW_READER_BALANCE_NS = 500_000_000L;
    private static final long MAX_BALANCE_NS = 2_000_000_000L;

    /** The rate that a broker is allowed for the output in the kernel's buffers, whose progress cannot be observed. */
    private static final long READ_NS_PER_BYTE = 1_000_000_000L / (8 * 1024);

    private static final long MAX_UNREAD_BYTES = 1024 * 1024;

    private final BrokerSocket socket;
    private final ByteQueue messages;
    private final ByteQueue resentMessages;
    private final ByteQueue holds;
    private final ExpandableArrayBuffer lastMessage = new ExpandableArrayBuffer();
    private int lastMessageLength;
    private long lastReleaseNs;

    /** The message boundary up to which {@code messages} is being written. */
    private long writeLimit;

    private boolean blocked;
    private boolean failed;
    private boolean hasSentEndOfStream;
    private long progressNs;
    private long stallStartNs;
    private long readDeadlineNs;

    /** The last write was short. Unlike {@code blocked}, this outlasts the permission to write again. */
    private boolean isStalled;
    /** The time spent blocked less the time spent unblocked, as of {@code progressNs}. */
    private long blockedBalanceNs;

    public OutputQueue(BrokerSocket socket, long nowNs) {
        this.socket = socket;
        ByteBudget budget = socket.getBudget();
        messages = new ByteQueue(1024, budget);
        resentMessages = new ByteQueue(0, budget);
        holds = new ByteQueue(HOLD_LENGTH * 2, budget);
        progressNs = nowNs;
        readDeadlineNs = nowNs;
        socket.setOutput(this);
    }

    public ByteQueue getMessages() {
        return messages;
    }

    public ByteQueue getResentMessages() {
        return resentMessages;
    }

    public int getBacklogBytes() {
        return messages.getSize();
    }

    /** Tells whether the backlog is below {@code usualMaxBytes}, and below what the buffer budget allows. */
    public boolean isBacklogBelow(int usualMaxBytes) {
        return messages.getSize() < socket.getBudget().limitSize(usualMaxBytes);
    }

    /** Returns the part of the backlog before the first hold, as of the last flush. */
    public int getReleasedBacklogBytes() {
        return (int) (getReleasedEnd() - messages.getHead());
    }

    /** Tells whether the buffer budget has room for a batch of resent or missed messages. */
    public boolean hasBulkCapacity() {
        return !socket.getBudget().isExhausted();
    }

    /** Returns the stream position that the first held message waits for, or {@link #NO_HOLD}. */
    public long getAwaitedPosition() {
        return holds.isEmpty() ? NO_HOLD : holds.getBuffer().getLong(holds.getHeadOffset() + Long.BYTES);
    }

    /** Tells whether nothing is left to write. */
    public boolean isEmpty() {
        return hasSentEndOfStream || (messages.isEmpty() && resentMessages.isEmpty());
    }

    /** Half-closes the connection if the queue is empty. Later messages stay unwritten. Idempotent. */
    public void sendEndOfStreamIfEmpty() {
        if (!hasSentEndOfStream && isEmpty()) {
            hasSentEndOfStream = true;
            socket.sendEndOfStream();
        }
    }

    /** Tells whether output has lately waited for the broker most of the time. A burst that fills the socket has not. */
    public boolean isBrokerBehind(long nowNs) {
        return computeBlockedBalanceNs(nowNs) >= SLOW_READER_BALANCE_NS;
    }

    public boolean hasFailed() {
        return failed;
    }

    /** Returns how long the socket has accepted nothing while output waited. */
    public long getStalledNs(long nowNs) {
        return blocked ? nowNs - stallStartNs : 0;
    }

    /**
     * Lets the next flush try a full socket, which the kernel reports as writable only once a third of its buffer is free.
     * Returns false if the socket is not full.
     */
    public boolean allowRetry(long nowNs) {
        boolean wasBlocked = blocked;
        setBlocked(false, nowNs);
        return wasBlocked;
    }

    /** Tells whether a slow reader may not yet have reached the end of the output. */
    public boolean mayBeUnread(long nowNs) {
        return !isEmpty() || nowNs - readDeadlineNs < 0;
    }

    /** Holds back all that is queued from now on until {@code streamPosition} is released. */
    public void holdUntil(long streamPosition) {
        holdUntil(messages.getTail(), streamPosition);
    }

    /** Like {@link #holdUntil(long)}, from {@code messagePosition} on. No flush or other hold may have come since that was the end. */
    public void holdUntil(long messagePosition, long streamPosition) {
        int offset = holds.reserve(HOLD_LENGTH);
        holds.getBuffer().putLong(offset, messagePosition);
        holds.getBuffer().putLong(offset + Long.BYTES, streamPosition);
        holds.commit(HOLD_LENGTH);
    }

    /** Returns for how long no new message has been released, if the socket has taken all but held ones. Otherwise returns 0. */
    public long getHeldNs(long nowNs) {
        boolean isHeld = lastMessageLength > 0
                && messages.getHead() == writeLimit
                && resentMessages.isEmpty()
                && !holds.isEmpty();
        return isHeld ? nowNs - lastReleaseNs : 0;
    }

    /** Parses the last new message that was released into {@code target}. Returns false if there is none. */
    public boolean parseLastMessage(FixMessage target) {
        return lastMessageLength > 0 && target.parse(lastMessage, 0, lastMessageLength);
    }

    /** Returns the position up to which new messages are written, or being written. */
    public long getReleasedPosition() {
        return writeLimit;
    }

    /** Returns the position after the unwritten new message that starts at {@code position}. */
    public long findMessageEnd(long position) {
        long end = position + 1;
        while (end < messages.getTail() && !isMessageStart(messages.getBuffer(), messages.getOffset(end))) {
            end++;
        }
        return end;
    }

    /** Returns how many of the last new messages the socket has certainly not taken completely. */
    public int countUnwrittenMessages() {
        // A failed write may have taken any part of its bytes, and TLS takes one byte more than it reports.
        long position = failed ? writeLimit : Math.min(messages.getHead() + 1, writeLimit);
        int messageCount = position < messages.getTail() ? 1 : 0;
        while (++position < messages.getTail() - 1) {
            messageCount += isMessageStart(messages.getBuffer(), messages.getOffset(position)) ? 1 : 0;
        }
        return messageCount;
    }

    public void onWritable(long nowNs) {
        setBlocked(false, nowNs);
    }

    /** Writes what is released, but no new message at or after {@code barrierPosition}. */
    public void flush(long releasedStreamPosition, long barrierPosition, long nowNs) {
        long limit = Math.min(releaseHolds(releasedStreamPosition), barrierPosition);
        if (!blocked
                && !hasSentEndOfStream
                && write(messages, writeLimit, nowNs)
                && write(resentMessages, resentMessages.getTail(), nowNs)) {
            if (limit > writeLimit) {
                writeLimit = limit;
                lastReleaseNs = nowNs;
                copyLastMessage();
            }
            write(messages, writeLimit, nowNs);
        }
    }

    public void shrink() {
        messages.shrink();
        resentMessages.shrink();
        holds.shrink();
    }

    /** Returns when a slow reader has read all that was written. */
    long getReadDeadlineNs() {
        return readDeadlineNs;
    }

    void releaseBudget() {
        messages.releaseBudget();
        resentMessages.releaseBudget();
        holds.releaseBudget();
    }

    /** No value from the venue contains SOH, so BeginString(8) marks the start of a message. */
    private static boolean isMessageStart(DirectBuffer buffer, int offset) {
        return buffer.getByte(offset) == '8' && buffer.getByte(offset + 1) == '=' && buffer.getByte(offset - 1) == SOH;
    }

    private void copyLastMessage() {
        DirectBuffer buffer = messages.getBuffer();
        int end = messages.getOffset(writeLimit);
        int start = end - 2;
        while (start > messages.getHeadOffset() && !isMessageStart(buffer, start)) {
            start--;
        }
        lastMessageLength = end - start;
        lastMessage.putBytes(0, buffer, start, lastMessageLength);
    }

    /** Drops the holds that are released and returns the position of the first that is not. */
    private long releaseHolds(long releasedStreamPosition) {
        while (!holds.isEmpty() && getAwaitedPosition() <= releasedStreamPosition) {
            holds.consume(HOLD_LENGTH);
        }
        return getReleasedEnd();
    }

    private long getReleasedEnd() {
        return holds.isEmpty() ? messages.getTail() : holds.getBuffer().getLong(holds.getHeadOffset());
    }

    private boolean write(ByteQueue queue, long limit, long nowNs) {
        int length = (int) (limit - queue.getHead());
        if (length == 0) {
            return true;
        }
        int byteCount = socket.write(queue.getBuffer(), queue.getHeadOffset(), length);
        failed = byteCount < 0;
        setBlocked(byteCount < length, nowNs);
        if (byteCount > 0 || !isStalled) {
            stallStartNs = nowNs;
        }
        isStalled = blocked;
        if (byteCount > 0) {
            queue.consume(byteCount);
            long unreadNs = Math.max(0, readDeadlineNs - nowNs) + byteCount * READ_NS_PER_BYTE;
            readDeadlineNs = nowNs + Math.min(unreadNs, MAX_UNREAD_BYTES * READ_NS_PER_BYTE);
        }
        return !blocked;
    }

    private void setBlocked(boolean isBlocked, long nowNs) {
        blockedBalanceNs = computeBlockedBalanceNs(nowNs);
        blocked = isBlocked;
        progressNs = nowNs;
    }

    private long computeBlockedBalanceNs(long nowNs) {
        long elapsedNs = nowNs - progressNs;
        return Math.clamp(blockedBalanceNs + (blocked ? elapsedNs : -elapsedNs), 0, MAX_BALANCE_NS);
    }
}
