package io.holdfast.platform.tls;

import static io.holdfast.platform.tls.TlsBuffers.MAX_PLAINTEXT_BYTES;
import static io.holdfast.platform.tls.TlsBuffers.MAX_RECORD_BYTES;
import static java.util.Objects.requireNonNull;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_TASK;
import static javax.net.ssl.SSLEngineResult.HandshakeStatus.NEED_WRAP;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_OVERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.BUFFER_UNDERFLOW;
import static javax.net.ssl.SSLEngineResult.Status.OK;

import io.holdfast.platform.Connection;
import java.nio.ByteBuffer;
import java.security.SecureRandom;
import javax.net.ssl.ExtendedSSLSession;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** One {@link SSLEngine} with its buffers. One thread at a time uses it: a worker in a handshake step, else the loop. */
final class TlsCodec {
    private static final int CHANNEL_BINDING_LENGTH = 32;

    /** Between two writes. For each KeyUpdate, the engine queues a reply and a cipher until the next write. */
    private static final int MAX_CONTROL_RECORD_COUNT = 64;

    /** What the handshake needs after a step. */
    enum HandshakeResult {
        NEEDS_INPUT,
        NEEDS_FLUSH,
        FINISHED
    }

    private final SSLContext sslContext;
    private final boolean isClient;
    private final boolean requiresClientCertificate;
    private TlsBuffers.Pool pool;
    private @Nullable TlsBuffers buffers;
    private @Nullable SSLEngine engine;
    private boolean isRecordIncomplete;
    private boolean hasFilledInput;
    private int controlRecordCount;

    TlsCodec(SSLContext sslContext, boolean isClient, boolean requiresClientCertificate, TlsBuffers.Pool pool) {
        this.pool = pool;
        this.sslContext = sslContext;
        this.isClient = isClient;
        this.requiresClientCertificate = requiresClientCertificate;
    }

    void setBufferPool(TlsBuffers.Pool newPool) {
        pool = newPool;
    }

    /** Returns the connection's buffers, from the pool if it holds none. Only the loop may call it. */
    TlsBuffers acquireBuffers() {
        if (buffers == null) {
            buffers = pool.acquireBuffers();
        }
        return buffers;
    }

    /** Must not be called while a worker owns the codec. */
    void releaseBuffersIfEmpty() {
        if (buffers != null && buffers.isEmpty()) {
            pool.releaseBuffers(buffers);
            buffers = null;
        }
    }

    /** Takes the handshake as far as the acquired buffers allow. Key generation and signatures take milliseconds. */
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
        TlsBuffers current = acquireBuffers();
        ByteBuffer cipherInput = current.cipherInput.compact().flip();
        int end = cipherInput.limit();
        int byteCount = socket.read(current.cipherInputView, end, cipherInput.capacity() - end);
        if (byteCount > 0) {
            cipherInput.limit(end + byteCount);
            isRecordIncomplete = false;
        }
        hasFilledInput = cipherInput.limit() == cipherInput.capacity();
        return byteCount;
    }

    /** Returns true if the last socket read filled the buffer, so that the socket probably holds more. */
    boolean hasFilledInput() {
        return hasFilledInput;
    }

    /** Writes the pending records once. Returns false on a connection error. */
    boolean sendTo(Connection socket) {
        if (!hasOutput()) {
            return true;
        }
        ByteBuffer cipherOutput = getBuffers().cipherOutput;
        int byteCount = socket.write(getBuffers().cipherOutputView, 0, cipherOutput.position());
        if (byteCount > 0) {
            cipherOutput.flip().position(byteCount).compact();
        }
        return byteCount >= 0;
    }

    boolean hasOutput() {
        return buffers != null && buffers.cipherOutput.position() > 0;
    }

    /** Returns true if {@link #decrypt} may yield bytes without another socket read. */
    boolean hasInput() {
        return buffers != null
                && (buffers.plainInput.hasRemaining() || (buffers.cipherInput.hasRemaining() && !isRecordIncomplete));
    }

    /** Copies bytes of at most one record and returns their count, which is 0 for a control record. */
    int decrypt(MutableDirectBuffer target, int offset, int length) throws SSLException {
        ByteBuffer plainInput = getBuffers().plainInput;
        if (!plainInput.hasRemaining()) {
            if (unwrapRecord() && !plainInput.hasRemaining() && ++controlRecordCount > MAX_CONTROL_RECORD_COUNT) {
                throw new SSLException(
                        "more than " + MAX_CONTROL_RECORD_COUNT + " records without data since the last write");
            }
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
        ByteBuffer plainOutput = acquireBuffers().plainOutput;
        int chunkLength = Math.min(length, MAX_PLAINTEXT_BYTES);
        source.getBytes(offset, plainOutput.clear(), 0, chunkLength);
        plainOutput.limit(chunkLength);
        int consumedBytes;
        try {
            wrapRecord();
            consumedBytes = plainOutput.position();
        } finally {
            // No plaintext may stay pending for the next connection that gets these buffers.
            plainOutput.limit(0);
        }
        if (!hasOutput()) {
            throw new SSLException("the engine accepts no data in state "
                    + requireNonNull(engine).getHandshakeStatus());
        }
        if (consumedBytes > 0) {
            controlRecordCount = 0;
        }
        return consumedBytes;
    }

    /** Adds close_notify, or the alert of a failed handshake, to the output if there is room. Needs acquired buffers. */
    void closeOutput() {
        if (engine == null) {
            return;
        }
        engine.closeOutbound();
        try {
            if (engine.getHandshakeStatus() == NEED_WRAP) {
                engine.wrap(getBuffers().plainOutput, getBuffers().cipherOutput);
            }
        } catch (SSLException expected) {
            // The peer then sees the end of the stream without an alert.
        }
    }

    private TlsBuffers getBuffers() {
        return requireNonNull(buffers);
    }

    /** Returns the tls-exporter value of RFC 9266. The handshake must be complete. */
    byte[] exportChannelBinding() {
        try {
            return ((ExtendedSSLSession) requireNonNull(engine).getSession())
                    .exportKeyingMaterialData("EXPORTER-Channel-Binding", new byte[0], CHANNEL_BINDING_LENGTH);
        } catch (SSLException | IllegalStateException e) {
            // As for TLS 1.2 without an extended master secret. No peer can match these bytes.
            byte[] randomBytes = new byte[CHANNEL_BINDING_LENGTH];
            new SecureRandom().nextBytes(randomBytes);
            return randomBytes;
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
        SSLEngineResult.Status status = requireNonNull(engine)
                .wrap(getBuffers().plainOutput, getBuffers().cipherOutput)
                .getStatus();
        if (status != OK && !(status == BUFFER_OVERFLOW && hasOutput())) {
            throw new SSLException("cannot encrypt: " + status);
        }
        return status == OK;
    }

    private boolean unwrapRecord() throws SSLException {
        ByteBuffer cipherInput = getBuffers().cipherInput;
        ByteBuffer plainInput = getBuffers().plainInput;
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
