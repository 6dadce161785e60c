package io.holdfast.loadgen.broker;

import io.holdfast.fix.codec.FixFramer;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import java.net.InetSocketAddress;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * The connection of one session. Reads and writes go through the thread's buffers, which stay in the cache; a session
 * keeps only a partial inbound frame and the part of a batch that the socket did not take.
 */
final class SessionSocket implements ConnectionHandler {
    static final int UNLIMITED = Integer.MAX_VALUE;

    /** Lets one busy session carry all the requests that a step can generate, in either direction. */
    static final int MAX_BUFFERS_PER_STEP = 16;

    /** Receives the events of a socket. */
    interface Listener {
        void onConnected(long nowNs);

        void onMessage(FixMessage message, long nowNs);

        void onGarbledInput(long nowNs);

        void onWritable();

        void onConnectionLost(long nowNs);
    }

    private final GroupContext context;
    private final Listener listener;
    private final ExpandableArrayBuffer partialFrame = new ExpandableArrayBuffer(0);
    private final ExpandableArrayBuffer unwritten = new ExpandableArrayBuffer(0);
    private @Nullable Connection connection;
    private int partialFrameLength;
    private int unwrittenOffset;
    private int unwrittenLimit;
    private int readBudget = UNLIMITED;

    SessionSocket(GroupContext context, Listener listener) {
        this.context = context;
        this.listener = listener;
    }

    void connect(InetSocketAddress address) {
        partialFrameLength = 0;
        unwrittenOffset = 0;
        unwrittenLimit = 0;
        readBudget = UNLIMITED;
        connection = context.network.connect(address, this);
    }

    void close() {
        if (connection != null) {
            connection.close();
            connection = null;
        }
    }

    /** Allows reading {@code byteCount} more bytes. */
    void setReadBudget(int byteCount) {
        if (connection != null && (byteCount == 0) != (readBudget == 0)) {
            connection.setReadEnabled(byteCount != 0);
        }
        readBudget = byteCount;
    }

    boolean canWrite() {
        return connection != null && unwrittenOffset == unwrittenLimit;
    }

    /** Writes a batch, and keeps what the socket does not take. Requires {@link #canWrite}. */
    void writeBatch(DirectBuffer batch, int length) {
        int writtenCount = writeBytes(batch, 0, length);
        if (writtenCount < length) {
            unwrittenOffset = 0;
            unwrittenLimit = length - writtenCount;
            unwritten.putBytes(0, batch, writtenCount, unwrittenLimit);
        }
    }

    @Override
    public void onConnected() {
        listener.onConnected(context.getNowNs());
    }

    @Override
    public void onWritable() {
        if (unwrittenOffset < unwrittenLimit) {
            unwrittenOffset += writeBytes(unwritten, unwrittenOffset, unwrittenLimit - unwrittenOffset);
        }
        if (canWrite()) {
            listener.onWritable();
        }
    }

    @Override
    public void onReadable() {
        int bufferCount = 1;
        while (readInput() && bufferCount < MAX_BUFFERS_PER_STEP) {
            bufferCount++;
        }
    }

    /** Reads and dispatches once. Returns true if that filled the buffer, so that more input is likely. */
    private boolean readInput() {
        Connection current = connection;
        if (current == null) {
            return false;
        }
        UnsafeBuffer buffer = context.readBuffer;
        int maxCount = Math.clamp(readBudget, 1, buffer.capacity() - partialFrameLength);
        int readCount = current.read(buffer, partialFrameLength, maxCount);
        long nowNs = context.getNowNs();
        if (readCount < 0) {
            listener.onConnectionLost(nowNs);
            return false;
        }
        if (readBudget != UNLIMITED) {
            setReadBudget(Math.max(0, readBudget - readCount));
        }
        if (partialFrameLength > 0) {
            buffer.putBytes(0, partialFrame, 0, partialFrameLength);
        }
        int limit = partialFrameLength + readCount;
        int offset = dispatchFrames(buffer, limit, nowNs);
        partialFrameLength = connection == null ? 0 : limit - offset;
        if (partialFrameLength > 0) {
            partialFrame.putBytes(0, buffer, offset, partialFrameLength);
        }
        return limit == buffer.capacity();
    }

    /** Returns the offset of the first byte that is not part of a complete frame. */
    private int dispatchFrames(DirectBuffer buffer, int limit, long nowNs) {
        int offset = 0;
        while (offset < limit && connection != null) {
            int frameLength = FixFramer.findFrame(buffer, offset, limit);
            if (frameLength == 0) {
                break;
            }
            if (frameLength > 0 && context.message.parse(buffer, offset, frameLength)) {
                listener.onMessage(context.message, nowNs);
                offset += frameLength;
            } else {
                listener.onGarbledInput(nowNs);
                return limit;
            }
        }
        return offset;
    }

    /** After a write error the socket may still hold input, so the read side is left to report the loss. */
    private int writeBytes(DirectBuffer buffer, int offset, int length) {
        int writtenCount = connection == null ? -1 : connection.write(buffer, offset, length);
        return writtenCount < 0 ? length : writtenCount;
    }
}
