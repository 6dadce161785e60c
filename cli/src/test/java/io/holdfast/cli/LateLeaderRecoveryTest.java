package io.holdfast.cli;

import static io.holdfast.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.node.local.PortReservation;
import io.holdfast.protocol.sbe.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code force-recovery} against a scripted matcher that becomes the leader between two status queries. */
class LateLeaderRecoveryTest {
    @AutoClose
    private static final PortReservation PORTS = PortReservation.reservePorts(1);

    @Test
    void recordsTheLossThroughALeaderThatWasRecoveringAtTheFirstQuery(@TempDir Path directory) throws IOException {
        ClusterGenerator.generateCluster(directory, new ClusterPlan(1, 1, 1, 1, 1, PORTS.getBasePort()));
        Path path = directory.resolve(ClusterFile.FILE_NAME);
        try (var _ =
                new ScriptedMatcher(ClusterFile.readFile(path).config(), 0, NodeState.RECOVERING, NodeState.LEADER)) {
            assertThat(runCommand("force-recovery", "--accept-data-loss", "--config", path)
                            .assertSuccess()
                            .output())
                    .contains("Recorded the loss through matcher-0: " + ScriptedMatcher.SUSPENSION_NOTE);
        }
    }
}
