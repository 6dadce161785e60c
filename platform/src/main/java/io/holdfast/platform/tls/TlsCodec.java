package io.holdfast.platform.tls;

import static java.util.Objects.requireNonNull;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_UNDERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.OK;

import io.holdfast.platform.Connection;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** One {@link SSLEngine} with its buffers. One thread at a time uses it: a worker in a handshake step, else the loop. */
final class TlsCodec {
    private static final int MAX_PLAINTEXT_BYTES = 16 * 1024;
    static final int MAX_RECORD_BYTES = 18 * 1024 + 5;

    /** What the handshake needs after a step. */
    enum HandshakeResult {
        NEEDS_INPUT,
        NEEDS_FLUSH,
        FINISHED
    }

    private final SSLContext sslContext;
    private final boolean isClient;
    private final boolean requiresClientCertificate;

    // The unconsumed bytes of the two input buffers lie between position and limit, those of cipherOutput from 0.
    private final ByteBuffer cipherInput = ByteBuffer.allocate(MAX_RECORD_BYTES).limit(0);
    private final ByteBuffer plainInput = ByteBuffer.allocate(MAX_RECORD_BYTES).limit(0);
    private final ByteBuffer cipherOutput = ByteBuffer.allocate(MAX_RECORD_BYTES);
    private final ByteBuffer plainOutput =
            ByteBuffer.allocate(MAX_PLAINTEXT_BYTES).limit(0);
    private final UnsafeBuffer cipherInputView = new UnsafeBuffer(cipherInput);
    private final UnsafeBuffer cipherOutputView = new UnsafeBuffer(cipherOutput);
    private @Nullable SSLEngine engine;
    private boolean isRecordIncomplete;

    TlsCodec(SSLContext sslContext, boolean isClient, boolean requiresClientCertificate) {
        this.sslContext = sslContext;
        this.isClient = isClient;
        this.requiresClientCertificate = requiresClientCertificate;
    }

    /** Takes the handshake as far as the buffers allow. Key generation and signatures take milliseconds. */
    HandshakeResult advanceHandshake() throws SSLException {
        SSLEngine current = engine == null ? createEngine() : engine;
        while (true) {
            switch (current.getHandshakeStatus()) {
                case NEED_TASK -> current.getDelegatedTask().run();
                case NEED_WRAP -> {
                    if (!wrapRecord()) {
                        return HandshakeResult.NEEDS_FLUSH;
                    }
                }
                case NEED_UNWRAP, NEED_UNWRAP_AGAIN -> {
                    if (!unwrapRecord()) {
                        return HandshakeResult.NEEDS_INPUT;
                    }
                }
                case FINISHED, NOT_HANDSHAKING -> {
                    return HandshakeResult.FINISHED;
                }
            }
        }
    }

    /** Reads once from {@code socket} and returns its result. */
    int receiveFrom(Connection socket) {
        cipherInput.compact().flip();
        int end = cipherInput.limit();
        int byteCount = socket.read(cipherInputView, end, cipherInput.capacity() - end);
        if (byteCount > 0) {
            cipherInput.limit(end + byteCount);
            isRecordIncomplete = false;
        }
        return byteCount;
    }

    /** Writes the pending records once. Returns false on a connection error. */
    boolean sendTo(Connection socket) {
        int byteCount = hasOutput() ? socket.write(cipherOutputView, 0, cipherOutput.position()) : 0;
        if (byteCount > 0) {
            cipherOutput.flip().position(byteCount).compact();
        }
        return byteCount >= 0;
    }

    boolean hasOutput() {
        return cipherOutput.position() > 0;
    }

    /** Returns true if {@link #decrypt} may yield bytes without another socket read. */
    boolean hasInput() {
        return plainInput.hasRemaining() || (cipherInput.hasRemaining() && !isRecordIncomplete);
    }

    /** Copies bytes of at most one record and returns their count, which is 0 for a control record. */
    int decrypt(MutableDirectBuffer target, int offset, int length) throws SSLException {
        if (!plainInput.hasRemaining()) {
            unwrapRecord();
            if (requireNonNull(engine).getHandshakeStatus() == NEED_TASK) {
                throw new SSLException("renegotiation is not supported");
            }
        }
        int byteCount = Math.min(length, plainInput.remaining());
        target.putBytes(offset, plainInput, byteCount);
        return byteCount;
    }

    /** Encrypts at most one record into the empty output, and returns the count of bytes consumed. */
    int encrypt(DirectBuffer source, int offset, int length) throws SSLException {
        int chunkLength = Math.min(length, MAX_PLAINTEXT_BYTES);
        source.getBytes(offset, plainOutput.clear(), 0, chunkLength);
        plainOutput.limit(chunkLength);
        wrapRecord();
        int consumedBytes = plainOutput.position();
        plainOutput.limit(0);
        if (!hasOutput()) {
            throw new SSLException("the engine accepts no data in state "
                    + requireNonNull(engine).getHandshakeStatus());
        }
        return consumedBytes;
    }

    /** Adds close_notify, or the alert of a failed handshake, to the output if there is room. */
    void closeOutput() {
        if (engine == null) {
            return;
        }
        engine.closeOutbound();
        try {
            if (engine.getHandshakeStatus() == NEED_WRAP) {
                engine.wrap(plainOutput, cipherOutput);
            }
        } catch (SSLException expected) {
            // The peer then sees the end of the stream without an alert.
        }
    }

    private SSLEngine createEngine() throws SSLException {
        engine = sslContext.createSSLEngine();
        engine.setUseClientMode(isClient);
        engine.setNeedClientAuth(requiresClientCertificate);
        engine.beginHandshake();
        return engine;
    }

    private boolean wrapRecord() throws SSLException {
        SSLEngineResult.Status status =
                requireNonNull(engine).wrap(plainOutput, cipherOutput).getStatus();
        if (status != OK && !(status == BUFFER_OVERFLOW && hasOutput())) {
            throw new SSLException("cannot encrypt: " + status);
        }
        return status == OK;
    }

    private boolean unwrapRecord() throws SSLException {
        SSLEngineResult result;
        try {
            result = requireNonNull(engine).unwrap(cipherInput, plainInput.compact());
        } finally {
            plainInput.flip();
        }
        isRecordIncomplete = result.getStatus() == BUFFER_UNDERFLOW && cipherInput.remaining() < MAX_RECORD_BYTES;
        if (!isRecordIncomplete && (result.getStatus() != OK || result.bytesConsumed() == 0)) {
            throw new SSLException("cannot decrypt: " + result.getStatus());
        }
        return !isRecordIncomplete;
    }
}
