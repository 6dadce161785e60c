package io.holdfast.systemtests.operations;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Nodes on hosts whose name service, temporary directory or locale is not the default. */
@Execution(ExecutionMode.SAME_THREAD)
class HostEnvironmentTest {
    @Test
    void nodesFollowAddressOfReplacedMatchersHostName() {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "")) {
            NodeId matcher = NodeId.ofMatcher(0);
            String options = "-Dsun.net.inetaddr.ttl=1 -Djdk.net.hosts.file="
                    + cluster.getDirectory().resolve("hosts");
            String directoryOption = "--dir=" + cluster.getDirectory();
            cluster.writeFile("hosts", "127.0.0.5 replacement\n");
            cluster.getNodes().stopAll();
            runCommand(options, "local", "up", directoryOption).assertExitCode(0);
            cluster.startAllNodes();
            cluster.getNodes().wipeNode(matcher);
            runCommand(
                            options,
                            "replace-matcher",
                            "matcher-0",
                            "--host=replacement",
                            "--config=" + cluster.getNodes().getClusterFile().path())
                    .assertExitCode(0);

            cluster.writeFile("hosts", "127.0.0.6 replacement\n");
            runCommand(options, "local", "start", directoryOption, "matcher-0").assertExitCode(0);

            TestCluster.waitUntil(
                    "the leadership of matcher-0",
                    () -> runCommand(
                                            options,
                                            "transfer-leader",
                                            "matcher-0",
                                            "--config="
                                                    + cluster.getNodes()
                                                            .getClusterFile()
                                                            .path())
                                    .exitCode()
                            == 0);
            runCommand(options, "local", "up", directoryOption).assertExitCode(0);
        }
    }

    @Test
    void gatewayDoesNotStartWithoutCompressionLibrary() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "")) {
            LocalCluster nodes = cluster.getNodes();
            nodes.stopAll();
            Path configPath = nodes.getClusterFile().path();
            Files.writeString(configPath, "link_compression = true\n" + Files.readString(configPath));

            CommandRun gateway = runCommand(
                    "-DZstdTempFolder=" + cluster.getDirectory().resolve("cluster.toml/absent"),
                    "gateway",
                    "--id=0",
                    "--config=" + configPath,
                    "--data-dir=" + nodes.getDataDirectory(NodeId.ofGateway(0)));

            assertThat(gateway.assertExitCode(CommandException.FAILED)).contains("cannot load the Zstandard library");

            runCommand("-Xmx320m", "local", "up", "--dir=" + cluster.getDirectory())
                    .assertExitCode(0);
            CommandRun backup = runCommand(
                    "-DZstdTempFolder=" + cluster.getDirectory().resolve("cluster.toml/absent"),
                    "backup",
                    "--to=" + cluster.getDirectory().resolve("backup"),
                    "--config=" + configPath);
            assertThat(backup.assertExitCode(CommandException.FAILED).lines())
                    .singleElement()
                    .asString()
                    .contains("cannot load the Zstandard library");
        }
    }

    /** A script stands in for the JVM, because the machine may have no locale that translates error texts. */
    @Test
    void launcherKeepsErrorTextsUntranslated(@TempDir Path javaHome) throws IOException {
        writeStubJdk(javaHome, "echo \"all=$LC_ALL language=$LANGUAGE messages=$LC_MESSAGES ctype=$LC_CTYPE\"");
        ProcessBuilder launcher = Launcher.createProcess(List.of("--version"));
        launcher.environment().putAll(Map.of("JAVA_HOME", javaHome.toString(), "LC_ALL", "C.UTF-8", "LANGUAGE", "de"));

        assertThat(CommandRun.runProcess(launcher).assertExitCode(0))
                .contains("all= language= messages=C ctype=C.UTF-8");
    }

    /** A warm-up fills the heap beyond its soft maximum, and a heap that grows stalls every thread. */
    @Test
    void launcherCommitsTheHeapForAMatchersWarmUp(@TempDir Path javaHome) throws IOException {
        writeStubJdk(javaHome, "echo \"$@\"");
        ProcessBuilder launcher = Launcher.createProcess(List.of("matcher"));
        // nproc prints OMP_NUM_THREADS.
        launcher.environment()
                .putAll(Map.of("JAVA_HOME", javaHome.toString(), "OMP_NUM_THREADS", "4", "HOLDFAST_JAVA_OPTS", ""));

        assertThat(CommandRun.runProcess(launcher).assertExitCode(0)).contains("-Xms512m -XX:SoftMaxHeapSize=384m");
    }

    private static void writeStubJdk(Path javaHome, String script) throws IOException {
        Files.writeString(javaHome.resolve("release"), "JAVA_VERSION=\"25\"\n");
        Path java = Files.createDirectory(javaHome.resolve("bin")).resolve("java");
        Files.writeString(java, "#!/bin/sh\n" + script + "\n");
        Files.setPosixFilePermissions(java, PosixFilePermissions.fromString("rwx------"));
    }

    private static CommandRun runCommand(String javaOptions, String... arguments) {
        ProcessBuilder builder = Launcher.createProcess(List.of(arguments));
        builder.environment().put("HOLDFAST_JAVA_OPTS", javaOptions);
        return CommandRun.runProcess(builder);
    }
}
