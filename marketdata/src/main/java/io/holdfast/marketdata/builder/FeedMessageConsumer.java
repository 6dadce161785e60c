package io.holdfast.marketdata.builder;

import org.agrona.DirectBuffer;

/** Receives a message in the first {@code length} bytes of a buffer, which are valid during the call. */
public interface FeedMessageConsumer {
    void onMessage(DirectBuffer message, int length);
}
