package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.MILLISECOND_NS;
import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.NodeState;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One event loop of a matcher stops while the others run. All times are simulated. */
class StalledLoopTest {
    private static final int ENGINE_LOOP = 0;
    private static final int IO_LOOP = 1;
    private static final int CONSENSUS_LOOP = 2;

    private final InterceptedLog logs = new InterceptedLog();
    private final TestCluster cluster = new TestCluster(null, logs);
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int epoch = gateway.logOn(0, 1);

    /** A scripted gateway reports no round trip, so the leader notices a stalled I/O loop only by the lost reach. */
    @ParameterizedTest
    @CsvSource({ENGINE_LOOP + ", 50", CONSENSUS_LOOP + ", 50", IO_LOOP + ", 400"})
    void aLeaderWithAStalledLoopIsReplaced(int loopIndex, long timeoutMs) {
        cluster.simulator.runFor(2 * SECOND_NS);
        int oldLeader = cluster.waitForLeader();

        cluster.getNode(oldLeader).pauseLoop(loopIndex, 10 * SECOND_NS);
        sendOrder(oldLeader);
        cluster.simulator.runFor(timeoutMs * MILLISECOND_NS);

        assertThat(IntStream.range(0, TestCluster.MATCHER_COUNT).filter(index -> index != oldLeader))
                .anyMatch(index -> cluster.getMatcher(index).getMetrics().getNodeState() == NodeState.LEADER);
    }

    @Test
    void anOrderCommitsWithoutAnElectionWhileEveryEngineIsStalled() {
        cluster.simulator.runFor(2 * SECOND_NS);
        int leader = cluster.waitForLeader();
        gateway.subscribe(leader, 0, epoch, 1);
        ReplicatedLog log = logs.getLog(leader);
        cluster.getNodes().forEach(node -> node.pauseLoop(ENGINE_LOOP, 10 * SECOND_NS));
        cluster.simulator.runFor(10 * MILLISECOND_NS);
        long term = log.getTerm();
        long commitIndex = log.getCommitIndex();

        sendOrder(leader);
        cluster.simulator.runFor(100 * MILLISECOND_NS);

        assertThat(log.getCommitIndex()).isEqualTo(commitIndex + 1);
        assertThat(log.getTerm()).isEqualTo(term);
        cluster.getNodes().forEach(SimulatedNode::resume);
        assertThat(gateway.waitForReport(leader, 0, 1).clOrdId()).isEqualTo("order-2");
    }

    private void sendOrder(int matcherIndex) {
        gateway.client.sendMessage(
                matcherIndex, gateway.numberRequests(List.of(TestMessages.encodeOrder(0, epoch, 2))));
    }
}
