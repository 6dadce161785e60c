package io.holdfast.consensus.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.consensus.recovery.FencingModel.Bounds;
import io.holdfast.consensus.recovery.FencingModel.Rule;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class FencingModelTest {
    /** Raises the bounds of the elections and the commits. */
    private static final int EXTRA_DEPTH = Integer.getInteger("holdfast.modelDepth", 0);

    @ParameterizedTest
    @CsvSource({"3, 0, 2, 2", "3, 1, 2, 2", "5, 0, 1, 1", "5, 1, 1, 1"})
    void holdsInvariantsInEveryState(int slotCount, int secondReplacedSlot, int electionCount, int commitCount) {
        Bounds bounds =
                new Bounds(slotCount, secondReplacedSlot, electionCount + EXTRA_DEPTH, commitCount + EXTRA_DEPTH);

        int stateCount = new FencingModel(bounds, EnumSet.allOf(Rule.class)).exploreStates();

        System.out.println(bounds + ": " + stateCount + " states");
        assertThat(stateCount).isGreaterThan(10_000);
    }

    @Test
    void findsSecondMajorityWithoutFence() {
        assertThatThrownBy(() -> exploreWithout(
                        Rule.REFUSE_REPLACED_PEER, Rule.GATEWAY_REFUSES_OUTDATED_MATCHER, Rule.CHECK_COMMAND_PROMISE))
                .message()
                .containsAnyOf(FencingModel.TWO_LEADERS, FencingModel.LOST_ENTRY);
    }

    @Test
    void findsSecondMajorityWithoutRecoveryGate() {
        assertThatThrownBy(() -> exploreWithout(Rule.GATE_ASSUMES_STALE_DISK, Rule.CHECK_COMMAND_PROMISE))
                .message()
                .containsAnyOf(FencingModel.TWO_LEADERS, FencingModel.LOST_ENTRY);
    }

    @ParameterizedTest
    @EnumSource(names = {"EXCHANGE_GENERATIONS", "GATEWAY_REFUSES_OUTDATED_MATCHER", "COMMAND_NEEDS_GATEWAY_OR_SPARE"})
    void findsFencedVoterWithoutRule(Rule rule) {
        assertThatThrownBy(() -> exploreWithout(rule)).hasMessageStartingWith(FencingModel.FENCED_VOTER);
    }

    private static void exploreWithout(Rule rule, Rule... otherRules) {
        new FencingModel(new Bounds(5, 1, 2, 0), EnumSet.complementOf(EnumSet.of(rule, otherRules))).exploreStates();
    }
}
