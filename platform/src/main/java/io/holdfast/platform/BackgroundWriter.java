package io.holdfast.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Writes one socket from a worker, so that the event loop pays neither for the system call nor for waking the peer. The
 * loop appends to a ring, and each task writes what the ring then holds.
 */
final class BackgroundWriter implements Worker.Task {
    private static final int CAPACITY = 64 * 1024;

    private final ByteBuffer workerView = ByteBuffer.allocateDirect(CAPACITY);
    private final UnsafeBuffer ring = new UnsafeBuffer(workerView);
    private final AtomicLong appendedPosition = new AtomicLong();
    private final AtomicLong writtenPosition = new AtomicLong();
    private final AtomicBoolean isQueued = new AtomicBoolean();
    private final SocketChannel channel;
    private final Worker worker;
    private final Runnable onProgress;
    private volatile boolean hasFailed;
    private int pendingTaskCount;

    /** {@code onProgress} runs on the event loop after each task. */
    BackgroundWriter(SocketChannel channel, Worker worker, Runnable onProgress) {
        this.channel = channel;
        this.worker = worker;
        this.onProgress = onProgress;
    }

    boolean hasFailed() {
        return hasFailed;
    }

    boolean isRunning() {
        return pendingTaskCount > 0;
    }

    /** Tells whether every appended byte is in the socket, so that the event loop may write to it directly. */
    boolean isDrained() {
        return !isRunning() && appendedPosition.get() == writtenPosition.get();
    }

    /** Tells whether bytes wait for the socket to become writable, after which {@link #startTask} must be called. */
    boolean isSocketFull() {
        return !isRunning() && !isDrained() && !hasFailed;
    }

    /** Returns the byte count accepted. */
    int appendBytes(DirectBuffer source, int offset, int length) {
        if (isDrained()) {
            // An empty ring restarts at 0, which keeps the working set in the CPU cache.
            appendedPosition.setPlain(0);
            writtenPosition.setPlain(0);
        }
        long position = appendedPosition.get();
        int byteCount = Math.min(length, CAPACITY - (int) (position - writtenPosition.get()));
        int firstLength = Math.min(byteCount, CAPACITY - toOffset(position));
        ring.putBytes(toOffset(position), source, offset, firstLength);
        ring.putBytes(0, source, offset + firstLength, byteCount - firstLength);
        appendedPosition.set(position + byteCount);
        startTask();
        return byteCount;
    }

    /** A queued task clears the flag before it reads the position, so it covers every byte appended until then. */
    void startTask() {
        if (!isQueued.getAndSet(true)) {
            pendingTaskCount++;
            worker.submit(this);
        }
    }

    @Override
    public void run() {
        isQueued.set(false);
        long endPosition = appendedPosition.get();
        try {
            for (long position = writtenPosition.get(); position < endPosition; ) {
                int offset = toOffset(position);
                int length = (int) Math.min(endPosition - position, CAPACITY - offset);
                position += channel.write(workerView.clear().position(offset).limit(offset + length));
                writtenPosition.set(position);
                if (workerView.hasRemaining()) {
                    return;
                }
            }
        } catch (IOException e) {
            hasFailed = true;
        }
    }

    @Override
    public void onComplete() {
        pendingTaskCount--;
        onProgress.run();
    }

    private static int toOffset(long position) {
        return (int) position & (CAPACITY - 1);
    }
}
