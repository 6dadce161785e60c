package io.holdfast.platform.tls;

import static java.util.Objects.requireNonNull;

import io.holdfast.platform.Connection;
import io.holdfast.platform.ConnectionHandler;
import io.holdfast.platform.DetachedConnection;
import io.holdfast.platform.tls.TlsCodec.HandshakeResult;
import java.util.Optional;
import javax.net.ssl.SSLException;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/** The plaintext {@link Connection} over one socket. During the handshake the loop only moves bytes. */
final class TlsConnection implements Connection, ConnectionHandler {
    /** Bounds the records that one read decrypts, since a record may be empty. */
    private static final int MAX_RECORDS_PER_READ = 256;

    private enum State {
        /** The handshake waits for the socket. */
        HANDSHAKING,
        /** A worker owns the codec. */
        IN_HANDSHAKE_STEP,
        ESTABLISHED,
        FAILED,
        CLOSED
    }

    private final TlsNetwork network;
    private final TlsCodec codec;
    private @Nullable Connection socket;
    private @Nullable ConnectionHandler handler;
    private volatile State state = State.HANDSHAKING;
    private HandshakeResult handshakeResult = HandshakeResult.NEEDS_INPUT;
    private @Nullable String handshakeFailure;
    private boolean isReadEnabled = true;
    private boolean isWriteBlocked;

    /**
     * The caller's next byte is already encrypted. It counts as accepted only once the kernel has its whole record,
     * because accepted output must survive a crash of this process.
     */
    private boolean isLastByteWithheld;

    /** The socket is half-closed once it has accepted the closing alert. */
    private boolean isEndOfStreamPending;

    private boolean isDispatching;
    private boolean isNotificationPending;
    private long readByteCount;
    private long lastHandshakeStepNs = Long.MIN_VALUE;

    TlsConnection(TlsNetwork network, TlsCodec codec) {
        this.network = network;
        this.codec = codec;
    }

    void setSocket(Connection socket) {
        this.socket = socket;
    }

    void setHandler(ConnectionHandler handler) {
        this.handler = handler;
    }

    @Override
    public int read(MutableDirectBuffer buffer, int offset, int length) {
        if (state != State.ESTABLISHED) {
            return isHandshaking() ? 0 : -1;
        }
        int totalBytes = 0;
        try {
            for (int i = 0; i < MAX_RECORDS_PER_READ && totalBytes < length && fetchInput(totalBytes); i++) {
                totalBytes += codec.decrypt(buffer, offset + totalBytes, length - totalBytes);
            }
        } catch (SSLException e) {
            setState(State.FAILED);
        }
        codec.releaseBuffersIfEmpty();
        readByteCount += totalBytes;
        requestNotification();
        return totalBytes == 0 && state == State.FAILED ? -1 : totalBytes;
    }

    @Override
    public int write(DirectBuffer buffer, int offset, int length) {
        int acceptedBytes = 0;
        if (state == State.ESTABLISHED && codec.hasOutput()) {
            // The socket may accept bytes long before it is reported as writable.
            flushOutput();
        }
        if (isLastByteWithheld && length > 0 && !codec.hasOutput()) {
            isLastByteWithheld = false;
            acceptedBytes++;
        }
        try {
            while (state == State.ESTABLISHED && acceptedBytes < length && !codec.hasOutput()) {
                acceptedBytes += codec.encrypt(buffer, offset + acceptedBytes, length - acceptedBytes);
                flushOutput();
                if (acceptedBytes > 0 && codec.hasOutput()) {
                    isLastByteWithheld = true;
                    acceptedBytes--;
                }
            }
        } catch (SSLException e) {
            setState(State.FAILED);
        }
        isWriteBlocked |= acceptedBytes < length;
        return state == State.ESTABLISHED || isHandshaking() ? acceptedBytes : -1;
    }

    @Override
    public void setReadEnabled(boolean enabled) {
        isReadEnabled = enabled;
        updateReadInterest();
    }

    @Override
    public void setSendBufferSize(int byteCount) {
        getSocket().setSendBufferSize(byteCount);
    }

    @Override
    public DetachedConnection detach() {
        State detachedState = state;
        state = State.CLOSED;
        DetachedConnection detachedSocket = getSocket().detach();
        return (target, acceptor) -> {
            TlsConnection successor = ((TlsNetwork) target).adoptSocket(detachedSocket, codec);
            successor.isLastByteWithheld = isLastByteWithheld;
            successor.setState(detachedState);
            successor.flushOutput();
            successor.setHandler(acceptor.apply(successor));
        };
    }

    @Override
    public byte[] getChannelBinding() {
        return codec.exportChannelBinding();
    }

    @Override
    public long getLastHandshakeStepNs() {
        return state == State.IN_HANDSHAKE_STEP ? network.getNanoTime() : lastHandshakeStepNs;
    }

    @Override
    public String getRemoteHost() {
        return getSocket().getRemoteHost();
    }

    @Override
    public void sendEndOfStream() {
        if (state == State.ESTABLISHED) {
            isEndOfStreamPending = true;
            codec.acquireBuffers();
            codec.closeOutput();
            flushOutput();
        } else {
            getSocket().sendEndOfStream();
        }
    }

    @Override
    public void close() {
        endOutput();
        getSocket().close();
    }

    @Override
    public Optional<Connection> shutDownOutput() {
        endOutput();
        return getSocket().shutDownOutput();
    }

    @Override
    public void onConnected() {
        startHandshakeStep();
        requireNonNull(handler).onConnected();
    }

    @Override
    public void onReadable() {
        if (state != State.HANDSHAKING) {
            dispatchInput();
            return;
        }
        int byteCount = codec.receiveFrom(getSocket());
        if (byteCount > 0) {
            startHandshakeStep();
        } else if (byteCount < 0) {
            setState(State.FAILED);
        }
    }

    @Override
    public void onWritable() {
        switch (state) {
            case HANDSHAKING -> continueHandshake();
            case ESTABLISHED -> {
                flushOutput();
                notifyWritable();
            }
            case IN_HANDSHAKE_STEP, FAILED, CLOSED -> {}
        }
    }

    private Connection getSocket() {
        return requireNonNull(socket);
    }

    private boolean isHandshaking() {
        return state == State.HANDSHAKING || state == State.IN_HANDSHAKE_STEP;
    }

    private void setState(State newState) {
        lastHandshakeStepNs = getLastHandshakeStepNs();
        state = newState;
        updateReadInterest();
    }

    private void updateReadInterest() {
        boolean isHandshakeReading = state == State.HANDSHAKING && !codec.hasOutput();
        getSocket().setReadEnabled(isHandshakeReading || (state == State.ESTABLISHED && isReadEnabled));
        requestNotification();
    }

    /** A full socket loses only the closing alert, and the last record of a write that was short. */
    private void endOutput() {
        lastHandshakeStepNs = getLastHandshakeStepNs();
        if (state == State.ESTABLISHED) {
            codec.acquireBuffers();
            codec.closeOutput();
            codec.sendTo(getSocket());
        }
        state = State.CLOSED;
    }

    private void startHandshakeStep() {
        codec.acquireBuffers();
        setState(State.IN_HANDSHAKE_STEP);
        if (!network.submitHandshakeStep(this::runHandshakeStep, this::finishHandshakeStep)) {
            failHandshake("too many pending handshakes");
        }
    }

    /** Runs on the worker. The JDK also throws unchecked exceptions for some malformed messages. */
    private void runHandshakeStep() {
        try {
            if (state == State.IN_HANDSHAKE_STEP) {
                handshakeResult = codec.advanceHandshake();
            }
        } catch (SSLException | RuntimeException e) {
            handshakeFailure = String.valueOf(e.getMessage());
            codec.closeOutput();
        }
    }

    private void finishHandshakeStep() {
        if (state != State.IN_HANDSHAKE_STEP) {
            return;
        }
        if (handshakeFailure == null) {
            continueHandshake();
        } else {
            flushOutput();
            failHandshake(handshakeFailure);
        }
    }

    private void failHandshake(String reason) {
        network.logFailure(getRemoteHost(), "TLS handshake failed: " + reason);
        setState(State.FAILED);
    }

    private void continueHandshake() {
        if (!codec.sendTo(getSocket())) {
            setState(State.FAILED);
        } else if (codec.hasOutput() || handshakeResult == HandshakeResult.NEEDS_INPUT) {
            setState(State.HANDSHAKING);
        } else if (handshakeResult == HandshakeResult.NEEDS_FLUSH) {
            startHandshakeStep();
        } else {
            codec.releaseBuffersIfEmpty();
            setState(State.ESTABLISHED);
            notifyWritable();
        }
    }

    private void flushOutput() {
        if (!codec.sendTo(getSocket())) {
            setState(State.FAILED);
        } else if (isEndOfStreamPending && !codec.hasOutput()) {
            isEndOfStreamPending = false;
            getSocket().sendEndOfStream();
        }
        codec.releaseBuffersIfEmpty();
    }

    private void notifyWritable() {
        if (isWriteBlocked && (state == State.FAILED || !codec.hasOutput())) {
            isWriteBlocked = false;
            requireNonNull(handler).onWritable();
        }
    }

    /** Returns true if there is input to decrypt. Once the caller has bytes, a drained socket is not read again. */
    private boolean fetchInput(int decryptedBytes) {
        if (!codec.hasInput()
                && (decryptedBytes == 0 || codec.hasFilledInput())
                && codec.receiveFrom(getSocket()) < 0) {
            setState(State.FAILED);
        }
        return codec.hasInput();
    }

    /** Returns true if the handler has something to read that no socket event will announce. */
    private boolean hasUnannouncedInput() {
        return isReadEnabled && (state == State.FAILED || (state == State.ESTABLISHED && codec.hasInput()));
    }

    /** Calls the handler again while it consumes buffered input, up to the length of one record. */
    private void dispatchInput() {
        if (!isReadEnabled || (state != State.ESTABLISHED && state != State.FAILED)) {
            return;
        }
        isDispatching = true;
        long byteLimit = readByteCount + TlsBuffers.MAX_RECORD_BYTES;
        long previousByteCount;
        do {
            previousByteCount = readByteCount;
            requireNonNull(handler).onReadable();
        } while (readByteCount > previousByteCount && readByteCount < byteLimit && hasUnannouncedInput());
        isDispatching = false;
        requestNotification();
    }

    private void requestNotification() {
        if (!isDispatching && !isNotificationPending && hasUnannouncedInput()) {
            isNotificationPending = true;
            network.deferCallback(() -> {
                isNotificationPending = false;
                dispatchInput();
            });
        }
    }
}
