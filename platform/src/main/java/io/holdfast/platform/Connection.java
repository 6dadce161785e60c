package io.holdfast.platform;

import java.util.Optional;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** One byte stream. No method throws on a network error. */
public interface Connection {
    /** Returns the byte count read, 0 if none is available, or -1 at end of stream or on an error. */
    int read(MutableDirectBuffer buffer, int offset, int length);

    /**
     * Returns the byte count accepted, or -1 on an error. A short write causes one later {@code onWritable}, and the next
     * write must start with the first byte that was not accepted. After a full write, the kernel has every byte.
     */
    int write(DirectBuffer buffer, int offset, int length);

    /** Turns the level-triggered {@code onReadable} calls on or off. They start on. */
    void setReadEnabled(boolean enabled);

    /** Caps the kernel's send buffer. */
    void setSendBufferSize(int byteCount);

    /** Takes an established connection from its loop, for another loop of the node. No handler call follows. */
    default DetachedConnection detach() {
        throw new UnsupportedOperationException(getClass().getName() + " cannot move to another loop");
    }

    /** Returns bytes that only the two ends of one established TLS connection share, or none without TLS. */
    default byte[] getChannelBinding() {
        return new byte[0];
    }

    /** Returns when this end last computed a step of a TLS handshake, or Long.MIN_VALUE if it has not. */
    default long getLastHandshakeStepNs() {
        return Long.MIN_VALUE;
    }

    /** Returns the peer's IP address as text. */
    String getRemoteHost();

    /** Half-closes the connection after the bytes already accepted. Reading continues; no write may follow. */
    void sendEndOfStream();

    /**
     * Like {@link #close}, but ends only the output, because input to a closed socket makes the kernel discard what it has
     * not yet sent. Returns the socket, which the caller must poll and close, or nothing if it is already closed.
     */
    default Optional<Connection> shutDownOutput() {
        close();
        return Optional.empty();
    }

    /** Closes the connection after the bytes already accepted. No handler call follows. Idempotent. */
    void close();
}
