package io.holdfast.cli;

import static io.holdfast.cli.CommandResult.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.ClusterGenerator;
import io.holdfast.config.file.ClusterPlan;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.control.CommandException;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.Generations;
import io.holdfast.protocol.sbe.NodeState;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** When {@code force-recovery} fences. Of three matchers, the last one is always unreachable. */
class RecoveryFencingTest {
    @AutoClose
    private static final PortReservation PORTS = PortReservation.reservePorts(1);

    private final List<ScriptedMatcher> matchers = new ArrayList<>();

    @TempDir
    private Path directory;

    @AfterEach
    void stopMatchers() {
        matchers.forEach(ScriptedMatcher::close);
    }

    @Test
    void fencesAndRaisesTermBesideLeader() throws IOException {
        startMatchers(NodeState.LEADER, NodeState.FOLLOWER);

        forceRecovery().assertSuccess();

        assertThat(matchers).allMatch(matcher -> matcher.generations.recovery() > 0);
        assertThat(matchers.getFirst().term).isGreaterThan(ReplicatedLog.MIN_RECOVERY_TERM_STEP);
    }

    @Test
    void changesNothingIfLeaderRefuses() throws IOException {
        startMatchers(NodeState.LEADER, NodeState.FOLLOWER);
        matchers.getFirst().reachesGateway = true;

        forceRecovery().assertFailure(CommandException.REFUSED, "conflicts");

        assertNothingChanged();
    }

    @Test
    void changesNothingIfLeaderReplicatesToUnreachableMatcher() throws IOException {
        startMatchers(NodeState.LEADER, NodeState.FOLLOWER);
        matchers.getFirst().healthySet = 0b111;

        forceRecovery().assertFailure(CommandException.REFUSED, "still replicates");

        assertNothingChanged();
    }

    @Test
    void changesNothingUnlessNamedMatcherIsRecovering() throws IOException {
        startMatchers(NodeState.FOLLOWER, NodeState.RECOVERING);

        forceRecovery("matcher-0").assertFailure(CommandException.REFUSED, "Nothing was changed");
        forceRecovery("matcher-2").assertFailure(CommandException.UNAVAILABLE, "Nothing was changed");

        assertNothingChanged();
    }

    @Test
    void forcesNoMinority() throws IOException {
        startMatchers(NodeState.RECOVERING);

        forceRecovery().assertFailure(CommandException.UNAVAILABLE, "no majority is reachable");

        assertNothingChanged();
    }

    @Test
    void namesFencedMatcherIfNoLeaderResults() throws IOException {
        startMatchers(NodeState.RECOVERING, NodeState.RECOVERING);

        forceRecovery("matcher-0").assertFailure(CommandException.UNAVAILABLE, "may have fenced matcher-2");
    }

    private void startMatchers(NodeState... states) throws IOException {
        ClusterGenerator.generateCluster(directory, new ClusterPlan(3, 1, 1, 1, 1, PORTS.getBasePort()));
        ClusterConfig config =
                ClusterFile.readFile(directory.resolve(ClusterFile.FILE_NAME)).config();
        for (NodeState state : states) {
            matchers.add(new ScriptedMatcher(config, matchers.size(), state, state));
        }
    }

    private CommandResult forceRecovery(String... matcherNames) {
        List<Object> arguments = new ArrayList<>(
                List.of("force-recovery", "--accept-data-loss", "--config", directory.resolve(ClusterFile.FILE_NAME)));
        arguments.addAll(List.of(matcherNames));
        return runCommand(arguments.toArray());
    }

    private void assertNothingChanged() {
        assertThat(matchers).allMatch(matcher -> matcher.generations.equals(Generations.INITIAL) && matcher.term == 1);
    }
}
