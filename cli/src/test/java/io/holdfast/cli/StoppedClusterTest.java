package io.holdfast.cli;

import static io.holdfast.cli.CommandResult.runCommand;
import static io.holdfast.control.CommandException.INVALID_INPUT;
import static io.holdfast.control.CommandException.UNAVAILABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.contentOf;

import com.fasterxml.jackson.databind.JsonNode;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.control.Polling;
import io.holdfast.matcher.DataDirectories;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.FileDisk;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The commands on a cluster none of whose nodes runs. */
class StoppedClusterTest {
    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(2);

    @TempDir
    private Path directory;

    private Path config;

    @BeforeEach
    void initializeCluster() {
        runCommand("init", "--dir", directory, "--symbols", 2, "--base-port", ports.getBasePort())
                .assertSuccess();
        config = directory.resolve("cluster.toml");
    }

    @Test
    void reportsEveryNodeUnreachable() {
        JsonNode status = runCommand("status", "--config", config, "--json").parseJson();
        assertThat(status.get("leader").isNull()).isTrue();
        assertThat(status.get("nodes").findValuesAsText("name"))
                .containsExactly("matcher-0", "matcher-1", "matcher-2", "gateway-0", "gateway-1");
        assertThat(status.get("nodes").findValuesAsText("state")).containsOnly("unreachable");
        runCommand("drain-gateway", "gateway-0", "--config", config).assertFailure(UNAVAILABLE, "gateway-0");
    }

    @Test
    void canStopExitsAsUnavailableIfNoNodeAnswers() {
        runCommand("can-stop", "matcher-0", "--config", config).assertFailure(UNAVAILABLE, "matcher-0 is unreachable");
    }

    @Test
    void keepsNoOldKeyOfSortedCredentialsFile() throws IOException {
        runCommand("credentials", "add", "admin", "--config", config).assertSuccess();
        Path file = directory.resolve("credentials.csv");
        List<String> lines = new ArrayList<>(Files.readAllLines(file));
        Object[] arguments = {"credentials", "revoke", "admin", "--keep-newest", "--config", config};

        Collections.reverse(lines.subList(1, lines.size()));
        Files.write(file, lines);
        runCommand(arguments).assertFailure(INVALID_INPUT, "private-admin.key");
        assertThat(Files.readAllLines(file)).isEqualTo(lines);

        Collections.reverse(lines.subList(1, lines.size()));
        Files.write(file, lines);
        assertThat(runCommand(arguments).assertSuccess().output()).contains("Removed 1 of 2");
    }

    @Test
    void refusesMatcherHostThatDuplicatesAnAddress() throws IOException {
        List<MatcherConfig> matchers = ClusterFile.readFile(config).config().matchers();
        runCommand("replace-matcher", "matcher-1", "--host", "127.0.0.2", "--config", config)
                .assertFailure(UNAVAILABLE, "no leader was found");
        String text = Files.readString(config)
                .replace("[[matcher]]\nid = 1\nhost = \"127.0.0.1\"", "[[matcher]]\nid = 1\nhost = \"127.0.0.2\"")
                .replace(
                        "port = " + matchers.get(1).port(),
                        "port = " + matchers.get(0).port());
        Files.writeString(config, text);
        runCommand("replace-matcher", "matcher-1", "--host", "127.0.0.1", "--config", config)
                .assertFailure(INVALID_INPUT, "is already on line");
        assertThat(config).hasContent(text);
    }

    @Test
    void formatsDirectoryOnlyOnce() {
        Object[] arguments = {"format", "--config", config, "--node", "matcher-1", "--data-dir", directory.resolve("d")
        };
        runCommand(arguments).assertSuccess();
        runCommand(arguments).assertFailure(INVALID_INPUT, "already formatted");
    }

    @Test
    void matcherRefusesDirectoryOfInterruptedRestore() {
        NodeId matcher = NodeId.ofMatcher(0);
        try (LocalCluster cluster = new LocalCluster(directory)) {
            try (FileDisk disk = new FileDisk(cluster.getDataDirectory(matcher))) {
                Runnable failingCopy = () -> {
                    throw new IllegalStateException("the copy failed");
                };
                assertThatThrownBy(() -> DataDirectories.restoreDirectory(
                                cluster.getConfig(), matcher, disk, 1, new Snapshot(1, 1, 1, List.of()), failingCopy))
                        .hasMessage("the copy failed");
            }
            try {
                cluster.startNode(matcher);
                Polling.waitUntil(
                        () -> contentOf(cluster.getLogFile(matcher).toFile()).contains("did not finish")
                                || cluster.getClient().queryNode(matcher).state() != null,
                        Duration.ofMinutes(2));

                assertThat(cluster.getLogFile(matcher)).content().contains("'holdfast restore' did not finish");
            } finally {
                cluster.killAll();
            }
        }
    }

    @Test
    void formatsAfterNodesWereStartedWithoutData() {
        try (LocalCluster cluster = new LocalCluster(directory)) {
            try {
                for (NodeId node : List.of(NodeId.ofMatcher(0), NodeId.ofGateway(0))) {
                    runCommand("local", "start", "--dir", directory, node).assertSuccess();
                    waitUntilReachable(cluster, node);
                }
                runCommand("local", "up", "--dir", directory).assertSuccess();
            } finally {
                cluster.killAll();
            }
        }
    }

    @Test
    void firstLocalUpRestartsNoNodeOfFormattedCluster() {
        NodeId gateway = NodeId.ofGateway(0);
        try (LocalCluster cluster = new LocalCluster(directory)) {
            try {
                cluster.startNode(gateway);
                waitUntilReachable(cluster, gateway);
                ProcessHandle process = cluster.findProcess(gateway).orElseThrow();
                runCommand(
                                "format",
                                "--config",
                                config,
                                "--node",
                                "matcher-0",
                                "--data-dir",
                                directory.resolve("matcher-0"))
                        .assertSuccess();

                cluster.startNodes(List.of(gateway));

                assertThat(cluster.findProcess(gateway)).contains(process);
            } finally {
                cluster.killAll();
            }
        }
    }

    @Test
    void explainsInvalidArgumentsInOneLine() {
        runCommand("init", "--dir", directory.resolve("new"), "--matchers", 2)
                .assertFailure(INVALID_INPUT, "1, 3, 5 or 7");
        runCommand("status").assertFailure(INVALID_INPUT, "cluster.toml");
        runCommand("local").assertFailure(INVALID_INPUT, "holdfast local --help");
        runCommand("status", "--config", directory.resolve("absent")).assertFailure(INVALID_INPUT, "no such file");
        runCommand("local", "start", "--dir", directory, "matcher-3").assertFailure(INVALID_INPUT, "'matcher-3'");
        runCommand("force-recovery", "matcher-0", "--config", config)
                .assertFailure(INVALID_INPUT, "--accept-data-loss");
        runCommand("sessions", "add", "S", "--firm", "F", "--set", "enabeld=true", "--config", config)
                .assertFailure(INVALID_INPUT, "unknown column 'enabeld'");
    }

    @Test
    void startsNothingWithInvalidFile() throws IOException {
        Files.writeString(directory.resolve("instruments.csv"), "X,zero,1\n", StandardOpenOption.APPEND);
        runCommand("local", "up", "--dir", directory).assertFailure(INVALID_INPUT, "instruments.csv:4: tick_size");
        assertThat(directory.resolve("matcher-0")).doesNotExist();
    }

    @Test
    void leavesProcessWithReusedIdAlone() throws IOException {
        Process otherProcess = new ProcessBuilder("sleep", "60").start();
        try {
            Files.writeString(directory.resolve("matcher-0.pid"), otherProcess.pid() + "\n");
            Files.writeString(directory.resolve("gateway-0.pid"), "not a number");
            assertThat(runCommand("local", "down", "--dir", directory)
                            .assertSuccess()
                            .output())
                    .contains("Stopped 0");
            assertThat(otherProcess.isAlive()).isTrue();
        } finally {
            otherProcess.destroyForcibly();
        }
    }

    private static void waitUntilReachable(LocalCluster cluster, NodeId node) {
        assertThat(Polling.waitUntil(() -> cluster.getClient().queryNode(node).state() != null, Duration.ofMinutes(2)))
                .isTrue();
    }
}
