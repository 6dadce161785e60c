package io.holdfast.platform.link;

import io.holdfast.platform.FormatIds;
import io.holdfast.platform.Generations;
import io.holdfast.platform.NodeId;
import java.util.Optional;

/** Decides, at the end of each handshake, whether an authenticated peer's data belongs to this node's cluster. */
public interface PeerFilter {
    /** For a process without a data directory. */
    PeerFilter ACCEPT_ALL = (_, _, _) -> Verdict.ACCEPT;

    /** A link opens if both ends accept. */
    enum Verdict {
        ACCEPT,
        /** This node does not know its own cluster yet. */
        RETRY,
        REFUSE,
        /** An earlier process with the peer's ID is still running. */
        DUPLICATE,
        /** The peer is a fenced matcher, or does not know of one that is. */
        OUTDATED
    }

    Verdict checkPeer(NodeId peer, FormatIds peerIds, Generations peerGenerations);

    default Optional<GenerationFence> findFence() {
        return Optional.empty();
    }

    default FormatIds getFormatIds() {
        return FormatIds.NONE;
    }

    /** Sets what to run when the earlier verdicts on matchers no longer hold. */
    default void setInvalidationListener(Runnable listener) {}
}
