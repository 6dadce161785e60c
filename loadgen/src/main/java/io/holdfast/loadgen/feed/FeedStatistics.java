package io.holdfast.loadgen.feed;

/**
 * The subscribers' measurements. The times cover the order-by-order subscribers in the timed phase.
 *
 * @param latencyP99Ns from the time of a log entry, which precedes its commit, to the arrival of its last message
 * @param disconnectCount how often a subscriber has lost or left a learner that had served it
 */
public record FeedStatistics(
        long messageCount,
        long fixEntryCount,
        long latencyP50Ns,
        long latencyP99Ns,

        int disconnectCount,
        int snapshotCount) {}
