package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class LearnerMembershipTest {
    private static final NodeId LEARNER = NodeId.ofLearner(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 2, 8, "");

    @Test
    void addsPausesAndRemovesLearnerWhileVenueTrades() throws Exception {
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            runInProcess(cluster, "add-learner", "--host=127.0.0.1").assertExitCode(0);
            runInProcess(cluster, "add-learner", "--host=127.0.0.1").assertExitCode(0);
            try (LocalCluster nodes = new LocalCluster(cluster.getDirectory())) {
                try {
                    nodes.startNode(LEARNER);
                    waitForState(nodes, "learner");

                    nodes.pauseNode(LEARNER);
                    waitForState(nodes, "unreachable");
                    runInProcess(cluster, "transfer-leader").assertExitCode(0);
                    long commitIndex = nodes.getClient().queryLeader().commitIndex();
                    nodes.resumeNode(LEARNER);
                    waitUntil(
                            "the learner's catch-up",
                            () -> nodes.getClient().queryNode(LEARNER).appliedIndex() >= commitIndex);

                    runInProcess(cluster, "can-stop", "learner-0").assertExitCode(0);
                    runInProcess(cluster, "remove-learner", "learner-0").assertExitCode(0);
                    waitForState(nodes, "recovering");
                } finally {
                    nodes.killNode(LEARNER);
                }
            }
            traffic.assertUndisturbed(1);
        }
        assertThat(runInProcess(cluster, "status").assertExitCode(0))
                .contains("learner-1")
                .doesNotContain("learner-0");
    }

    private static void waitForState(LocalCluster nodes, String expectedState) {
        waitUntil(
                "the state " + expectedState,
                () -> nodes.getClient().queryNode(LEARNER).getStateName().equals(expectedState));
    }
}
