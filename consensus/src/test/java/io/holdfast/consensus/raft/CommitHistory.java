package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import org.agrona.collections.LongArrayList;

/** Checks that all replicas apply the same entries, in all their runs, and that a term has one leader. */
final class CommitHistory {
    private final LongArrayList stateHashes = new LongArrayList();
    private final Map<Long, Integer> leadersByTerm = new HashMap<>();
    private long lastTerm;
    private long lastTimestampNs;
    private boolean mayStepBack;

    long getLastIndex() {
        return stateHashes.size();
    }

    long getLastTerm() {
        return lastTerm;
    }

    long getLastTimestampNs() {
        return lastTimestampNs;
    }

    /** Declares that a forced recovery has lost the entries after {@code index}. */
    void dropEntriesAfter(long index) {
        stateHashes.subList((int) index, stateHashes.size()).clear();
    }

    /** Accepts one timestamp that is lower than its predecessor. */
    void allowStepBack() {
        mayStepBack = true;
    }

    void recordEntry(long index, long term, long timestampNs, long stateHash) {
        if (index == getLastIndex() + 1) {
            if (timestampNs < lastTimestampNs) {
                assertThat(mayStepBack)
                        .as("timestampNs %d after %d", timestampNs, lastTimestampNs)
                        .isTrue();
                mayStepBack = false;
            }
            stateHashes.addLong(stateHash);
            lastTerm = term;
            lastTimestampNs = timestampNs;
        }
        checkState(index, stateHash);
    }

    void checkState(long index, long stateHash) {
        if (stateHashes.getLong((int) index - 1) != stateHash) {
            throw new AssertionError("the state after entry " + index + " differs between replicas");
        }
    }

    void recordLeader(long term, int member) {
        assertThat(leadersByTerm.computeIfAbsent(term, _ -> member))
                .as("leader of term %d", term)
                .isEqualTo(member);
    }
}
