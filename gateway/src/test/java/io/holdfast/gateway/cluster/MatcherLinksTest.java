package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.protocol.sbe.MatcherStatusDecoder;
import io.holdfast.protocol.sbe.MatcherStatusEncoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;

class MatcherLinksTest {
    private final MatcherLinks links = new MatcherLinks(1);

    @Test
    void witnessesOnlyWhatAServingMatcherHasApplied() {
        receiveStatus(NodeState.RECOVERING, 1751);
        assertThat(links.getWitnessedIndex()).isZero();

        receiveStatus(NodeState.FOLLOWER, 2181);
        assertThat(links.getWitnessedIndex()).isEqualTo(2181);
    }

    private void receiveStatus(NodeState state, long appliedIndex) {
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[256]);
        new MatcherStatusEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .state(state)
                .appliedTerm(1)
                .appliedIndex(appliedIndex);
        links.onStatus(
                new MatcherView(0),
                new MatcherStatusDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }
}
