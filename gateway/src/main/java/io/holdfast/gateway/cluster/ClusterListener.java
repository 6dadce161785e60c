package io.holdfast.gateway.cluster;

import io.holdfast.platform.link.Link;
import org.agrona.DirectBuffer;

/** What a {@link ClusterClient} needs from the FIX sessions. */
public interface ClusterListener {
    /** The leader or its link has changed, so every subscription must be sent again. */
    void onLeaderChanged();

    /** Handles any matcher message other than a MatcherStatus. */
    void onMatcherMessage(Link link, DirectBuffer buffer, int offset);

    /** A local message of this session epoch no longer counts against its lease. */
    void onLocalMessageCommitted(int sessionId, int sessionEpoch);

    /** Moves queued requests into the client while {@link ClusterClient#hasWindow} holds. */
    void transmitRequests();

    /** Returns the highest SessionDefinition version held. */
    long getDirectoryVersion();
}
