package io.holdfast.gateway.cluster;

import io.holdfast.platform.link.Link;
import org.agrona.DirectBuffer;

/** What a {@link ClusterClient} needs from the FIX sessions. */
public interface ClusterListener {
    /** A new leader has already applied an order of this session, whose report may be undelivered. */
    void onCommittedInDoubt(int sessionId);

    default void onMatcherLinkOpened(Link link) {}

    /** Handles a HeldCopiesStored, HeldCopiesCommitted or HeldProgress. */
    default void onCopyReply(Link link, DirectBuffer buffer, int offset, int length) {}

    /** Handles any matcher message that has no method of its own. */
    void onMatcherMessage(Link link, DirectBuffer buffer, int offset);

    /** A local message of this session epoch no longer counts against its lease. */
    void onLocalMessagesCommitted(int sessionId, int sessionEpoch, int messageCount);

    /** Moves queued requests into the client while {@link ClusterClient#hasWindow} holds. */
    void transmitRequests();

    /** Returns the highest SessionDefinition version held. */
    long getDirectoryVersion();
}
