package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommitWitnessTest {
    private final CommitWitness witness = new CommitWitness();

    @Test
    void acceptsNoFurtherCommitBelowFenceTerm() {
        witness.acceptCommit(3, 100);

        witness.raiseFenceTerm(1003);

        assertThat(witness.acceptCommit(3, 100)).isTrue();
        assertThat(witness.acceptCommit(3, 101)).isFalse();
        assertThat(witness.acceptCommit(4, 90)).isFalse();
        assertThat(witness.getIndex()).isEqualTo(100);
    }

    @Test
    void refusesOldTermAtIndexThatNewTermHasPassed() {
        witness.acceptCommit(3, 100);
        witness.raiseFenceTerm(1003);

        assertThat(witness.acceptCommit(1004, 500)).isTrue();

        assertThat(witness.acceptCommit(3, 101)).isFalse();
    }

    @Test
    void keepsAcceptingLeaderOfFenceTerm() {
        witness.acceptCommit(3, 100);
        witness.raiseFenceTerm(3);

        assertThat(witness.acceptCommit(3, 101)).isTrue();
        assertThat(witness.acceptCommit(3, 50)).isTrue();
        assertThat(witness.getIndex()).isEqualTo(101);
    }
}
