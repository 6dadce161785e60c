package io.holdfast.marketdata.port;

import io.holdfast.platform.Clock;
import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The buffers and timeouts of one subscriber's connection. */
public final class SubscriberSocket implements ConnectionHandler {
    public static final long LOGIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** A socket that accepts no byte for this long is closed. */
    public static final long WRITE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** Linux reports a socket as writable only once a third of its buffer is free, so a write is also tried at this interval. */
    private static final long WRITE_RETRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** After its last byte, a socket stays open until the subscriber closes it or is silent for this long. */
    private static final long LINGER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    private static final int SEND_BUFFER_BYTES = 512 * 1024;
    private static final int MAX_IDLE_OUTPUT_CAPACITY = 128 * 1024;
    private static final long NEVER = Long.MAX_VALUE;

    /** Parses a connection's input. */
    public interface InputHandler {
        /** Returns how many of the first {@code length} bytes it has consumed. */
        int onInput(DirectBuffer buffer, int length);
    }

    private final Connection connection;
    private final Clock clock;
    private final long acceptTimeNs;
    private final UnsafeBuffer input;

    /** Precedes {@link #output}. */
    private final Deque<DirectBuffer> sharedOutput = new ArrayDeque<>();

    private InputHandler inputHandler = (_, length) -> length;
    private int inputLength;
    private ExpandableArrayBuffer output = new ExpandableArrayBuffer();
    private int outputHead;
    private int outputTail;
    private boolean isWritable = true;
    private long blockedSinceNs = NEVER;
    private long lastShortWriteNs;
    private long lingerDeadlineNs = NEVER;
    private @Nullable String subscriberName;
    private @Nullable CloseReason closeReason;
    private boolean isClosed;

    SubscriberSocket(Connection connection, Clock clock, int inputCapacity) {
        this.connection = connection;
        this.clock = clock;
        acceptTimeNs = clock.getNanoTime();
        input = new UnsafeBuffer(new byte[inputCapacity]);
        connection.setSendBufferSize(SEND_BUFFER_BYTES);
    }

    @Override
    public void onReadable() {
        int byteCount = connection.read(input, inputLength, input.capacity() - inputLength);
        if (byteCount < 0) {
            closeNow(CloseReason.CLOSED_BY_SUBSCRIBER);
            return;
        }
        if (lingerDeadlineNs != NEVER && byteCount > 0) {
            lingerDeadlineNs = clock.getNanoTime() + LINGER_TIMEOUT_NS;
        }
        inputLength += byteCount;
        processInput();
    }

    @Override
    public void onWritable() {
        isWritable = true;
    }

    /** Passes the input that is not yet consumed to the handler. */
    public void processInput() {
        int consumedLength = isOpen() ? inputHandler.onInput(input, inputLength) : inputLength;
        inputLength -= consumedLength;
        System.arraycopy(input.byteArray(), consumedLength, input.byteArray(), 0, inputLength);
        if (inputLength == input.capacity()) {
            closeNow(CloseReason.PROTOCOL_ERROR);
        }
    }

    /** Ends the login timeout. */
    public void setLoggedIn(String name) {
        subscriberName = name;
    }

    public boolean isLoggedIn() {
        return subscriberName != null;
    }

    /** Tells whether the connection is neither closed nor about to be. */
    public boolean isOpen() {
        return closeReason == null;
    }

    /** Excludes the shared output. */
    public int getQueuedBytes() {
        return outputTail - outputHead;
    }

    /** Tells whether the kernel has taken all earlier output. */
    public boolean isDrained() {
        return isWritable && !hasOutput();
    }

    public boolean hasSharedOutput() {
        return !sharedOutput.isEmpty();
    }

    /** Queues bytes without copying them. They must not change, and the caller counts their memory while {@link #hasSharedOutput}. */
    public void queueSharedOutput(DirectBuffer bytes, int offset) {
        if (outputHead < outputTail) {
            sharedOutput.addLast(new UnsafeBuffer(Arrays.copyOfRange(output.byteArray(), outputHead, outputTail)));
            outputHead = outputTail;
        }
        sharedOutput.addLast(new UnsafeBuffer(bytes, offset, bytes.capacity() - offset));
    }

    /** The caller writes at {@link #getOutputOffset}, and then calls {@link #commitOutput}. */
    public MutableDirectBuffer getOutputBuffer() {
        return output;
    }

    public int getOutputOffset() {
        return outputTail;
    }

    public void commitOutput(int length) {
        if (isOpen()) {
            outputTail += length;
        }
    }

    public void queueOutput(DirectBuffer bytes) {
        output.putBytes(outputTail, bytes, 0, bytes.capacity());
        commitOutput(bytes.capacity());
    }

    /** Writes without queueing, which requires {@link #isDrained}. Returns the byte count accepted; the next output must continue there. */
    public int writeBytes(DirectBuffer buffer, int offset, int length) {
        int byteCount = connection.write(buffer, offset, length);
        if (byteCount < 0) {
            closeNow(CloseReason.CLOSED_BY_SUBSCRIBER);
            return 0;
        }
        isWritable = byteCount == length;
        if (isWritable) {
            blockedSinceNs = NEVER;
        } else {
            lastShortWriteNs = clock.getNanoTime();
            if (byteCount > 0 || blockedSinceNs == NEVER) {
                blockedSinceNs = lastShortWriteNs;
            }
        }
        return byteCount;
    }

    public void flushOutput() {
        flushSharedOutput();
        if (isWritable && outputHead < outputTail) {
            int byteCount = writeBytes(output, outputHead, getQueuedBytes());
            outputHead += byteCount;
            compactOutput();
        }
        if (closeReason == null || hasOutput() || isClosed || lingerDeadlineNs != NEVER) {
            return;
        }
        if (isLoggedIn()) {
            // Input to a closed socket, such as a heartbeat, would make the kernel discard what it has not yet sent.
            connection.sendEndOfStream();
            lingerDeadlineNs = clock.getNanoTime() + LINGER_TIMEOUT_NS;
        } else {
            closeNow(closeReason);
        }
    }

    /** Closes the connection once the queued output is written. */
    public void closeAfterOutput(CloseReason reason) {
        closeReason = Objects.requireNonNullElse(closeReason, reason);
        flushOutput();
    }

    public void closeNow(CloseReason reason) {
        closeReason = Objects.requireNonNullElse(closeReason, reason);
        isClosed = true;
        isWritable = false;
        outputHead = outputTail;
        sharedOutput.clear();
        connection.close();
    }

    void setInputHandler(InputHandler handler) {
        inputHandler = handler;
    }

    void checkTimeouts(long nowNs) {
        if (isClosed) {
            return;
        }
        if (!isLoggedIn() && nowNs - acceptTimeNs >= LOGIN_TIMEOUT_NS) {
            closeNow(CloseReason.LOGIN_TIMEOUT);
        } else if (nowNs >= lingerDeadlineNs
                || (!isWritable && blockedSinceNs <= lastShortWriteNs - WRITE_TIMEOUT_NS)) {
            closeNow(CloseReason.SLOW_READER);
        } else if (nowNs - lastShortWriteNs >= WRITE_RETRY_INTERVAL_NS) {
            isWritable = true;
        }
    }

    @Nullable
    String getSubscriberName() {
        return subscriberName;
    }

    String getRemoteHost() {
        return connection.getRemoteHost();
    }

    /** Returns null until the connection is closed. */
    @Nullable
    CloseReason findCloseReason() {
        return isClosed ? closeReason : null;
    }

    String describePeer() {
        return (subscriberName == null ? "" : subscriberName + " at ") + connection.getRemoteHost();
    }

    private boolean hasOutput() {
        return outputHead < outputTail || hasSharedOutput();
    }

    private void flushSharedOutput() {
        while (isWritable && hasSharedOutput()) {
            DirectBuffer bytes = sharedOutput.removeFirst();
            int byteCount = writeBytes(bytes, 0, bytes.capacity());
            if (byteCount < bytes.capacity() && !isClosed) {
                sharedOutput.addFirst(new UnsafeBuffer(bytes, byteCount, bytes.capacity() - byteCount));
            }
        }
    }

    /** Moves no more bytes than have been written since the last move. */
    private void compactOutput() {
        int queuedBytes = getQueuedBytes();
        if (outputHead >= queuedBytes) {
            System.arraycopy(output.byteArray(), outputHead, output.byteArray(), 0, queuedBytes);
            outputHead = 0;
            outputTail = queuedBytes;
        }
        if (queuedBytes == 0 && output.capacity() > MAX_IDLE_OUTPUT_CAPACITY) {
            output = new ExpandableArrayBuffer();
        }
    }
}
