package io.holdfast.protocol;

import io.holdfast.protocol.sbe.MessageHeaderEncoder;

/** Numbers the sets of matching rules and message formats. A committed ActivateVersion raises the one in force. */
public final class ClusterVersion {
    /** In force at the start of every log. Its rules now run only in a replay. */
    public static final int V1 = 1;

    public static final int V2 = 2;

    public static final int V3 = 3;

    public static final int V4 = 4;

    public static final int V5 = 5;

    public static final int V6 = 6;

    /** The lowest version under which this build serves clients. */
    public static final int MIN_SERVED = V4;

    public static final int LATEST = MessageHeaderEncoder.SCHEMA_VERSION;

    private ClusterVersion() {}

    /** Returns the lowest version of a peer that gets a link. A release links only to its predecessor and later ones. */
    public static int getMinLinkedVersion(int maxVersion) {
        return Math.max(MIN_SERVED, maxVersion - 1);
    }
}
