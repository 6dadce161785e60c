package io.holdfast.platform.link;

import io.holdfast.platform.NodeId;

/** What a peer says about itself in the handshake. */
record PeerHello(NodeId nodeId, int maxVersion) {}
