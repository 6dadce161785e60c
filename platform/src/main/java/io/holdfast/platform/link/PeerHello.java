package io.holdfast.platform.link;

import io.holdfast.platform.NodeId;

/**
 * What a peer says about itself in the handshake.
 *
 * @param startTimeNs when its process started, since the epoch, or 0 from a release that does not say
 */
record PeerHello(NodeId nodeId, int maxVersion, long startTimeNs, Keyring.PeerKey key) {}
