package io.holdfast.gateway.logon;

/** Tells a Logon when it can overtake no held request on a reachable node. */
@FunctionalInterface
public interface HeldRequestPoller {
    /** Returns whether the reachable nodes have committed the session's requests from {@code gatewayIndex} that they had at {@code sinceNs}. */
    boolean pollNodes(int sessionId, int gatewayIndex, long sinceNs, long nowNs);
}
