package io.holdfast.loadgen.feed;

import io.holdfast.platform.Agent;

/** A simulated subscriber, which moves among the learners by itself. */
interface Subscriber extends Agent {
    SubscriberRecord getRecord();

    /** Tells whether it has its snapshots, and follows the feed. */
    boolean isSubscribed();
}
