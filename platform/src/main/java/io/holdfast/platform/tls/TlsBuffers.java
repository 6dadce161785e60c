package io.holdfast.platform.tls;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The record buffers of a connection. It holds them only while bytes are pending, so the connections of one event loop
 * mostly share one set, which stays in the CPU cache.
 */
final class TlsBuffers {
    static final int MAX_PLAINTEXT_BYTES = 16 * 1024;
    static final int MAX_RECORD_BYTES = 18 * 1024 + 5;

    // The unconsumed bytes of the two input buffers lie between position and limit, those of cipherOutput from 0.
    final ByteBuffer cipherInput = ByteBuffer.allocate(MAX_RECORD_BYTES).limit(0);
    final ByteBuffer plainInput = ByteBuffer.allocate(MAX_RECORD_BYTES).limit(0);
    final ByteBuffer cipherOutput = ByteBuffer.allocate(MAX_RECORD_BYTES);
    final ByteBuffer plainOutput = ByteBuffer.allocate(MAX_PLAINTEXT_BYTES).limit(0);
    final UnsafeBuffer cipherInputView = new UnsafeBuffer(cipherInput);
    final UnsafeBuffer cipherOutputView = new UnsafeBuffer(cipherOutput);

    boolean isEmpty() {
        return !cipherInput.hasRemaining() && !plainInput.hasRemaining() && cipherOutput.position() == 0;
    }

    /** The empty buffers of one event loop, last in first out. */
    static final class Pool {
        private static final int MAX_IDLE_COUNT = 16;

        private final ArrayDeque<TlsBuffers> idleBuffers = new ArrayDeque<>();

        TlsBuffers acquireBuffers() {
            return idleBuffers.isEmpty() ? new TlsBuffers() : idleBuffers.removeLast();
        }

        void releaseBuffers(TlsBuffers buffers) {
            if (idleBuffers.size() < MAX_IDLE_COUNT) {
                idleBuffers.addLast(buffers);
            }
        }
    }
}
