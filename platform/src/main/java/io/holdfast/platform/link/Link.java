package io.holdfast.platform.link;

import io.holdfast.platform.NodeId;
import org.agrona.DirectBuffer;

/** One authenticated, ordered message connection. A reconnection is a new {@code Link}. */
public interface Link {
    int MAX_MESSAGE_LENGTH = 512 * 1024;

    NodeId getPeer();

    /** Returns the highest cluster version that the peer supports. Send it no message of a later one. */
    default int getPeerMaxVersion() {
        return ClusterCredentials.FIRST_VERSION;
    }

    /** Returns the credential with which the peer has authenticated. */
    default Credential getPeerCredential() {
        return Credential.SHARED_SECRET;
    }

    boolean isOpen();

    /** Queues one message. Returns false, and queues nothing, if the send buffer is full or the link is closed. */
    boolean offer(DirectBuffer buffer, int offset, int length);

    /** Queues one message that is the concatenation of {@code header} and {@code body}. */
    boolean offer(
            DirectBuffer header, int headerOffset, int headerLength, DirectBuffer body, int bodyOffset, int bodyLength);

    /** Returns the bytes queued and not yet accepted by the socket. The send buffer holds at least 2 MiB. */
    int getQueuedBytes();

    /** Writes the queued messages now, ahead of {@link Transport#flushLinks}. */
    void flush();

    /** Tells whether queued bytes wait because the socket has refused some. */
    default boolean isSocketFull() {
        return false;
    }

    /** Closes the link. {@code onLinkClosed} follows from {@link Transport#doWork}, never from inside this call. */
    void close(String reason);
}
