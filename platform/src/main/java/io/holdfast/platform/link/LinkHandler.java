package io.holdfast.platform.link;

import org.agrona.DirectBuffer;

/** Receives link events on the event loop. */
public interface LinkHandler {
    /** Called after authentication. An older link to the same matcher or gateway has been reported closed before. */
    void onLinkOpened(Link link);

    /**
     * Handles one message, whose bytes are valid during the call. Returns false to leave it unconsumed: the link then
     * offers it again in each {@link Transport#doWork}. An exception from a malformed message is the handler's to catch.
     */
    boolean onMessage(Link link, DirectBuffer buffer, int offset, int length);

    void onLinkClosed(Link link, String reason);
}
