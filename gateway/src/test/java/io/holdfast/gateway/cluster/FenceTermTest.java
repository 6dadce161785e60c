package io.holdfast.gateway.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.fixture.BrokerConnection;
import io.holdfast.gateway.fixture.GatewayFixture;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.sbe.CommitPositionEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.SubscribeDecoder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A recovering matcher has raised the fence term to 2, and the leader of that term announces a commit of term 1. */
class FenceTermTest {
    private final GatewayFixture fixture = new GatewayFixture();
    private final BrokerConnection broker = fixture.logOn(0);
    private final ScriptedMatcher leader = fixture.matchers.get(1);

    @BeforeEach
    void announceRefusedCommit() {
        fixture.matchers.get(2).setState(NodeState.RECOVERING, 2);
        fixture.runFor(5);
        fixture.electLeader(1);
        leader.sendMessage(
                new CommitPositionEncoder(), position -> position.term(1).index(7));
    }

    @Test
    void discardsReportAndSubscribesAgainOnTheSameLink() {
        leader.sendReport(1, "A", _ -> {});
        broker.expectSilence(100);

        leader.setAppliedTerm(2);
        assertThat(fixture.waitForItem(() -> leader.listMessages(SubscribeDecoder::new), 0)
                        .nextReportIndex())
                .isEqualTo(1);
        leader.sendMessage(
                new CommitPositionEncoder(), position -> position.term(2).index(8));
        leader.sendReport(1, "A", _ -> {});

        broker.expectMessage("35=8|34=2|11=A");
        assertThat(leader.getOpenedLinkCount()).isEqualTo(1);
    }

    @Test
    void closesTheLinkAtAnyOtherMessage() {
        fixture.disableSession(0);

        fixture.waitUntil(() -> leader.getOpenedLinkCount() == 2);
        broker.expectSilence(100);
    }
}
