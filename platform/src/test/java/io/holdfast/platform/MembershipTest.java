package io.holdfast.platform;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MembershipTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5, 7})
    void acceptsEitherASetOrItsComplementAsQuorum(int memberCount) {
        Membership membership = new Membership(memberCount);

        assertThat(IntStream.range(0, 1 << memberCount))
                .allMatch(set -> membership.isQuorum(set) != membership.isQuorum(membership.getComplement(set)));
        assertThat(membership.isQuorum(0)).isFalse();
    }

    @Test
    void findsHighestValueThatQuorumHasReached() {
        assertThat(new Membership(1).getQuorumValue(new long[] {4})).isEqualTo(4);
        assertThat(new Membership(3).getQuorumValue(new long[] {9, 2, 2})).isEqualTo(2);
        assertThat(new Membership(5).getQuorumValue(new long[] {7, 0, 9, 3, 8})).isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(ints = {-1, 0, 2, 9})
    void refusesUnsupportedMemberCount(int memberCount) {
        assertThatIllegalArgumentException().isThrownBy(() -> new Membership(memberCount));
    }
}
