package io.holdfast.gateway.cluster;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** A resumable bulk read from a replica, which a {@link FetchScheduler} runs one batch at a time. */
public interface Fetch {
    /** Returns false once the batch is no longer needed. */
    boolean isNeeded();

    /** Returns false while the next batch must wait for its firm's share. */
    default boolean hasCredit() {
        return true;
    }

    /** Tells whether the next batch is the last and has few items, so that it may overtake longer fetches. */
    default boolean isShort() {
        return false;
    }

    /** Encodes the request for the next batch at offset 0 and returns its length. */
    int encodeRequest(MutableDirectBuffer buffer, long fetchId);

    /** Handles the reply whose header is at {@code offset}. Returns false to have the request repeated. */
    boolean onReply(DirectBuffer buffer, int offset);
}
