package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.file.RevisionFile;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The commands of a forced recovery, on old data of a single matcher. */
class RestoredCopyTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, 1, "");

    private final LocalCluster nodes = cluster.getNodes();

    @Test
    void recordsSecondLossWhileTradingIsSuspended() {
        forceRecovery(NodeState.LEADER);
        cluster.startAllNodes();

        assertThat(forceRecovery(NodeState.LEADER)).contains("an earlier recovery");
    }

    @Test
    void appliesLostRekeyThatLeftNoRevision(@TempDir Path backup) throws IOException {
        runCommand(cluster, "backup", "--to=" + backup).assertExitCode(0);
        runCommand(cluster, "sessions", "rekey", "F001S01").assertExitCode(0);
        // Cluster version 3 writes no such file.
        Files.delete(cluster.getDirectory().resolve(RevisionFile.FILE_NAME));
        restoreBackup(backup);

        assertThat(runCommand(cluster, "apply-config").assertExitCode(0)).contains("F001S01");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesLostRekeyAfterHalts(boolean hasRevisionFile, @TempDir Path backup) throws IOException {
        runCommand(cluster, "backup", "--to=" + backup).assertExitCode(0);
        runCommand(cluster, "sessions", "rekey", "F001S01").assertExitCode(0);
        if (!hasRevisionFile) {
            Files.delete(cluster.getDirectory().resolve(RevisionFile.FILE_NAME));
        }
        restoreBackup(backup);
        runCommand(cluster, "instruments", "halt", "SYM0000").assertExitCode(0);
        runCommand(cluster, "instruments", "halt", "SYM0001").assertExitCode(0);

        assertThat(runCommand(cluster, "apply-config").assertExitCode(0))
                .contains("F001S01: password_hash changed", "0 of instruments");
    }

    private void restoreBackup(Path backup) {
        nodes.killAll();
        nodes.wipeNode(MATCHER);
        runCommand(
                        cluster,
                        "restore",
                        "--from=" + backup,
                        "--node=" + MATCHER,
                        "--data-dir=" + nodes.getDataDirectory(MATCHER))
                .assertExitCode(0);
        forceRecovery(NodeState.RECOVERING);
    }

    private String forceRecovery(NodeState expectedState) {
        nodes.killAll();
        nodes.wipeNode(NodeId.ofGateway(0));
        nodes.startNode(MATCHER);
        TestCluster.waitUntil(
                "the state " + expectedState,
                () -> nodes.getClient().queryNode(MATCHER).state() == expectedState);
        return runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);
    }
}
