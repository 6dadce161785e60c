package io.holdfast.platform.link;

import io.holdfast.platform.FormatIds;
import io.holdfast.platform.NodeId;

/** Decides, at the end of each handshake, whether an authenticated peer's data belongs to this node's cluster. */
public interface PeerFilter {
    /** For a process without a data directory. */
    PeerFilter ACCEPT_ALL = (_, _) -> Verdict.ACCEPT;

    /** A link opens if both ends accept. */
    enum Verdict {
        ACCEPT,
        /** This node does not know its own cluster yet. */
        RETRY,
        REFUSE,
        /** An earlier process with the peer's ID is still running. */
        DUPLICATE
    }

    Verdict checkPeer(NodeId peer, FormatIds peerIds);

    default FormatIds getFormatIds() {
        return FormatIds.NONE;
    }

    /** Sets what to run when the earlier verdicts on matchers no longer hold. */
    default void setInvalidationListener(Runnable listener) {}
}
