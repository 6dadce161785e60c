package io.holdfast.cancel;

import org.agrona.DirectBuffer;

/** A node's route to the current leader. */
public interface LeaderChannel {
    boolean hasLeader();

    /** Sends the message at the start of {@code buffer}. It may be lost. */
    void sendToLeader(DirectBuffer buffer, int length);
}
