package io.holdfast.matcher.delivery;

import org.jspecify.annotations.Nullable;

/** The cursor of one session on one link. Later Subscribes on that link reuse it. */
final class Subscription {
    /** The {@link #nextReportIndex} of a subscription that has ended. */
    static final long ENDED = 0;

    final GatewayLink gateway;
    final int sessionId;

    /** How often all subscriptions had been removed when this one was made. */
    final int generation;

    /** The subscription of the same session on another link. */
    @Nullable
    Subscription next;

    int sessionEpoch;
    long nextReportIndex;

    /** The epoch is current and the cursor is at or beyond the head, so reports are sent as they are applied. */
    boolean isLive;

    /** It is in the link's lagging queue, or a read from disk will put it there. */
    boolean isScheduled;

    Subscription(GatewayLink gateway, int sessionId, int generation) {
        this.generation = generation;
        this.gateway = gateway;
        this.sessionId = sessionId;
    }
}
