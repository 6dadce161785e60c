package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.fault.FaultFileOption;
import io.holdfast.node.fault.MachineFaults;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** A matcher that an operator has given up never counts again, whichever cluster.toml it has. */
class FencingTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, "");

    private final LocalCluster nodes = cluster.getNodes();

    @Test
    void stopsReplacedProcessAndDiskButNotReplacement() throws IOException {
        Path configPath = nodes.getClusterFile().path();
        String oldConfig = Files.readString(configPath);
        nodes.pauseNode(MATCHER);
        replaceMatcher();
        String newConfig = Files.readString(configPath);

        nodes.resumeNode(MATCHER);
        assertStops("`holdfast replace-matcher` has fenced this matcher-0");
        nodes.startNode(MATCHER);
        assertStops("`holdfast replace-matcher` has fenced this matcher-0");
        Files.writeString(configPath, oldConfig);
        nodes.startNode(MATCHER);
        assertStops("`holdfast replace-matcher` has fenced this matcher-0");
        nodes.wipeNode(MATCHER);
        nodes.startNode(MATCHER);
        assertStops("with the cluster.toml that the command wrote");

        Files.writeString(configPath, newConfig);
        assertRecovers();
        assertThat(runInProcess(cluster, "replace-matcher", "matcher-0", "--host=127.0.0.1")
                        .assertExitCode(CommandException.REFUSED))
                .contains("is still running");
        assertThat(runInProcess(cluster, "replace-matcher", "matcher-0", "--host=127.0.0.1", "--announce")
                        .assertExitCode(0))
                .contains("The replacement is already running")
                .doesNotContain("Fenced");
        assertThat(configPath).hasContent(newConfig);
        runInProcess(cluster, "transfer-leader", "matcher-0").assertExitCode(0);
    }

    @Test
    void stopsMatcherThatMissedForcedRecovery() throws IOException {
        nodes.pauseNode(MATCHER);
        nodes.wipeNode(NodeId.ofGateway(0));
        nodes.killNode(NodeId.ofMatcher(1));
        nodes.wipeNode(NodeId.ofMatcher(2));
        nodes.startNodes(List.of(NodeId.ofMatcher(1), NodeId.ofMatcher(2)));
        waitUntil(
                "two reachable matchers",
                () -> nodes.getStatus().listReachableNodes().size() == 2);
        runInProcess(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);
        assertThat(runInProcess(cluster, "replace-matcher", "matcher-0", "--host=127.0.0.1")
                        .assertExitCode(CommandException.UNAVAILABLE))
                .contains("only together with a gateway");

        nodes.resumeNode(MATCHER);
        assertStops("`holdfast force-recovery` has fenced matcher-0");
        nodes.startNode(MATCHER);
        assertStops("`holdfast force-recovery` has fenced matcher-0");

        nodes.wipeNode(MATCHER);
        assertRecovers();
        nodes.killNode(MATCHER);
        assertRecovers();
    }

    @Test
    void forcesRecoveryBesideMatcherWhoseDiskHangs() {
        Path faultFile = cluster.getDirectory().resolve("faults");
        MachineFaults.NONE.writeFile(faultFile);
        nodes.setExtraOptions(
                node -> node.equals(MATCHER) ? List.of(FaultFileOption.NAME, faultFile.toString()) : List.of());
        nodes.killAll();
        List.of(NodeId.ofGateway(0), MATCHER, NodeId.ofMatcher(2)).forEach(nodes::wipeNode);
        nodes.startNodes(nodes.getConfig().listNodes(NodeId.Kind.MATCHER));
        waitUntil(
                "three reachable matchers",
                () -> nodes.getStatus().listReachableNodes().size() == 3);
        MachineFaults.NONE.withDeviceState(MachineFaults.DeviceState.HUNG_SYNC).writeFile(faultFile);
        Polling.sleepFor(FaultFileOption.POLL_INTERVAL.multipliedBy(50));

        runInProcess(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);

        MachineFaults.NONE.writeFile(faultFile);
        assertRecovers();
    }

    private void replaceMatcher() {
        runInProcess(cluster, "replace-matcher", "matcher-0", "--host=127.0.0.1")
                .assertExitCode(0);
    }

    private void assertStops(String expectedMessage) throws IOException {
        waitUntil("the exit of " + MATCHER, () -> nodes.findProcess(MATCHER).isEmpty());
        assertThat(nodes.getLogFile(MATCHER)).content().contains(expectedMessage);
        Files.writeString(nodes.getLogFile(MATCHER), "");
    }

    private void assertRecovers() {
        nodes.startNode(MATCHER);
        waitUntil(
                "the recovery of " + MATCHER,
                () -> nodes.getStatus().getNode(MATCHER).isServing());
    }
}
