package io.holdfast.engine;

import org.agrona.DirectBuffer;

/** Receives one encoded message, header included, whose bytes are valid during the call. */
@FunctionalInterface
public interface MessageConsumer {
    void onMessage(DirectBuffer buffer, int offset, int length);
}
