package io.holdfast.consensus.raft;

/**
 * Limits the committed entries that a lagging follower gets in one round trip. No order waits for them, and at full
 * speed they would queue in the leader's network ahead of everything that orders do wait for.
 */
final class CatchUpWindow {
    private static final int BYTES_PER_ROUND_TRIP = 128 * 1024;

    private long creditBytes = BYTES_PER_ROUND_TRIP;

    /** The entry whose acknowledgement ends the current round trip, or 0 if none has begun. */
    private long awaitedIndex;

    boolean hasCredit() {
        return creditBytes > 0;
    }

    /** New entries come on top, so that a distant follower catches up at any load. */
    void onEntryAppended(int length) {
        creditBytes += awaitedIndex == 0 ? 0 : length;
    }

    void onEntriesSent(long lastIndex, int length) {
        creditBytes -= length;
        awaitedIndex = awaitedIndex == 0 ? lastIndex : awaitedIndex;
    }

    void onAcknowledged(long index) {
        if (index >= awaitedIndex) {
            reset();
        }
    }

    void reset() {
        creditBytes = BYTES_PER_ROUND_TRIP;
        awaitedIndex = 0;
    }
}
