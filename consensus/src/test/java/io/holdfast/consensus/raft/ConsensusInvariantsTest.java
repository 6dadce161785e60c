package io.holdfast.consensus.raft;

import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.holdfast.consensus.storage.LogStore;
import io.holdfast.consensus.storage.StorageLimits;
import io.holdfast.platform.simulation.Simulator;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

/** Each test starts from member 0 as the leader of term 2 with two entries, and breaks one rule. */
class ConsensusInvariantsTest {
    private final ConsensusInvariants invariants;
    private LogStore log;

    ConsensusInvariantsTest() {
        RaftConfig.Sizes sizes = RaftConfig.Sizes.SMALL;
        StorageLimits limits = new StorageLimits(sizes.maxEntryLength(), sizes.cacheBytes(), sizes.segmentBytes());
        new Simulator(1)
                .addNode("matcher-0", environment -> {
                    log = new LogStore(environment, limits, false, true);
                    return _ -> 0;
                })
                .start();
        invariants = new ConsensusInvariants(log, 0);
        log.advanceTerm(2);
        log.setVote(0);
        appendEntry(2);
        appendEntry(2);
        invariants.checkState(true, 0);
    }

    @Test
    void detectsLowerTerm() {
        log.advanceTerm(1);

        assertViolation(0, "the term never decreases");
    }

    @Test
    void detectsSecondVote() {
        log.setVote(1);

        assertViolation(0, "votes once");
    }

    @Test
    void detectsEntryOfFutureTerm() {
        appendEntry(3);

        assertViolation(0, "no entry has a higher term");
    }

    @Test
    void detectsAppliedEntryThatIsNotCommitted() {
        log.advanceCommitIndex(1);

        assertViolation(2, "every applied entry is committed");
    }

    @Test
    void detectsTruncationByLeader() {
        log.truncate(2);

        assertViolation(0, "a leader only appends");
    }

    private void appendEntry(long term) {
        log.append(term, 0, new UnsafeBuffer(new byte[0]), 0, 0);
    }

    private void assertViolation(long appliedIndex, String invariant) {
        assertThatIllegalStateException()
                .isThrownBy(() -> invariants.checkState(true, appliedIndex))
                .withMessageContaining(invariant);
    }
}
