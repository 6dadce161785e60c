package io.holdfast.platform.link;

import io.holdfast.platform.Environment;
import io.holdfast.platform.NodeId;
import java.util.HashMap;
import java.util.Map;

/**
 * Finds two running processes with one matcher's ID, and stops the later one. Each takes the other's link, so their
 * handshakes alternate, which those of a restarted matcher never do. Only matchers judge, and only matchers are believed.
 */
final class DuplicateDetector {
    /** The earlier process may have ended since it was seen, so the evidence expires. */
    private static final long EVIDENCE_TIMEOUT_NS = 3_000_000_000L;

    /** A process whose first handshake ended at {@code seenNs}, and the later process that it displaced, or 0. */
    private record Sighting(long startTimeNs, long seenNs, long displacedStartTimeNs) {}

    private final Map<NodeId, Sighting> lastSightings = new HashMap<>();
    private final Environment environment;
    private final NodeId localId;

    DuplicateDetector(Environment environment, NodeId localId) {
        this.environment = environment;
        this.localId = localId;
    }

    /** Records an authenticated peer, which was running after {@code handshakeStartNs}. Returns true for a duplicate. */
    boolean checkProcess(PeerHello peer, long handshakeStartNs) {
        if (!areBothMatchers(peer.nodeId())) {
            return false;
        }
        long nowNs = environment.getClock().getNanoTime();
        Sighting last = lastSightings.computeIfAbsent(peer.nodeId(), _ -> new Sighting(peer.startTimeNs(), nowNs, 0));
        if (peer.startTimeNs() == last.startTimeNs()) {
            return false;
        }
        boolean isEarlier = peer.startTimeNs() < last.startTimeNs();
        if (!isEarlier
                && peer.startTimeNs() == last.displacedStartTimeNs()
                && nowNs - last.seenNs() < EVIDENCE_TIMEOUT_NS) {
            return true;
        }
        boolean hasOutlivedLast = isEarlier && handshakeStartNs > last.seenNs();
        lastSightings.put(
                peer.nodeId(), new Sighting(peer.startTimeNs(), nowNs, hasOutlivedLast ? last.startTimeNs() : 0));
        return false;
    }

    void onReportedAsDuplicate(NodeId peer) {
        if (areBothMatchers(peer)) {
            environment.stopNode("another process already runs as " + localId + ", as " + peer
                    + " reports; a matcher must not be cloned, so stop that one first or leave this one stopped");
        }
    }

    private boolean areBothMatchers(NodeId peer) {
        return localId.kind() == NodeId.Kind.MATCHER && peer.kind() == NodeId.Kind.MATCHER;
    }
}
