package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.holdfast.cli.HoldfastCommand;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.ClassLocator;
import io.holdfast.node.local.PortReservation;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.jar.JarOutputStream;
import java.util.jar.Manifest;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Deploys the release archive as docs/operations.md describes, with a temporary directory in the role of "/". */
class ReleaseArchiveTest {
    private static final String COMMAND = "/opt/holdfast/bin/holdfast";
    private static final String CONFIG_OPTION = " --config /etc/holdfast/cluster.toml";
    private static final String UNIT_COMMAND_KEY = "ExecStart=";

    @AutoClose
    private final PortReservation ports = PortReservation.reservePorts(1);

    private final List<Process> nodes = new ArrayList<>();

    @TempDir
    private Path rootDirectory;

    @AfterEach
    void killNodes() {
        nodes.forEach(node -> node.destroyForcibly().onExit().join());
    }

    @Test
    void tradesOnNodesStartedWithTheCommandsOfTheSystemdUnits() throws IOException, InterruptedException {
        installArchiveOverEarlierRelease();
        assertThat(rootDirectory.resolve("opt/holdfast/examples").toFile().list())
                .contains("FeedSubscriber.java", "market-data-schema.xml");
        runCommand(COMMAND + " init --dir /etc/holdfast --matchers 1 --gateways 1 --base-port " + ports.getBasePort());
        startUnit("matcher");
        startUnit("gateway");
        TestCluster.waitUntil("status reports a leader and a ready gateway", this::isServing);

        ClusterFile clusterFile = ClusterFile.readFile(rootDirectory.resolve("etc/holdfast/cluster.toml"));
        try (FixClient broker = new FixClient(TestSession.ofBroker(
                BrokersFile.readBrokers(clusterFile.getBrokersPath()).getFirst()))) {
            broker.logOn(clusterFile.config().gateways().getFirst().getFixAddress());
            broker.expectResponse(formatBuy("B", "SYM0000", 10, "5"), "11=B|150=0");
            broker.expectResponse(formatSell("S", "SYM0000", 10, "5"), "11=S|150=0");
            broker.expectMessage("11=S|150=F|32=10");
            broker.expectMessage("11=B|150=F|32=10");
            broker.logOut();
        }

        for (Process node : nodes.reversed()) {
            node.destroy();
            assertThat(node.waitFor(TestCluster.TIMEOUT))
                    .as("exit after SIGTERM")
                    .isTrue();
            assertThat(node.exitValue()).as("exit code after SIGTERM").isZero();
        }
    }

    private void installArchiveOverEarlierRelease() throws IOException {
        Path oldJar = Files.createDirectories(rootDirectory.resolve("opt/holdfast/lib"))
                .resolve("holdfast-old.jar");
        new JarOutputStream(Files.newOutputStream(oldJar), new Manifest()).close();
        installArchive();

        ProcessBuilder process = createProcess(splitCommand(COMMAND + " --version"));
        process.environment().put("HOLDFAST_JAVA_OPTS", "-XshowSettings:properties");

        assertThat(CommandRun.runProcess(process).assertExitCode(0))
                .contains("holdfast-cli.jar")
                .doesNotContain("holdfast-old.jar");
    }

    private void installArchive() throws IOException {
        assumeTrue(
                Files.isRegularFile(ClassLocator.findFile(HoldfastCommand.class)),
                "the archive needs the jars of Maven's package phase");
        String archivePath = CommandRun.runProcess(createProcess(List.of(
                        Path.of("../bin/package").toAbsolutePath().toString(), "--no-build", rootDirectory.toString())))
                .assertExitCode(0)
                .strip();
        assertThat(Path.of(archivePath).getFileName().toString()).isNotIn(listEarlierArchiveNames());
        Files.createDirectories(rootDirectory.resolve("opt/holdfast"));
        runCommand("tar -xzf " + Path.of(archivePath).getFileName() + " -C /opt/holdfast --strip-components=1");
    }

    /** The first section of the changelog describes this build, and each later one an earlier release. */
    private static List<String> listEarlierArchiveNames() throws IOException {
        return Files.readAllLines(Path.of("../CHANGELOG.md")).stream()
                .filter(line -> line.startsWith("## "))
                .skip(1)
                .map(heading -> heading.replaceFirst("## (\\S+).*", "holdfast-$1.tar.gz"))
                .toList();
    }

    /** Formats and starts instance 0 of the unit for {@code nodeKind}. */
    private void startUnit(String nodeKind) throws IOException {
        String nodeName = nodeKind + "-0";
        runCommand(COMMAND + " format" + CONFIG_OPTION + " --node " + nodeName + " --data-dir /var/lib/holdfast/"
                + nodeName);
        Path unitFile = rootDirectory.resolve("opt/holdfast/deploy/systemd/holdfast-" + nodeKind + "@.service");
        String commandLine = Files.readAllLines(unitFile).stream()
                .filter(line -> line.startsWith(UNIT_COMMAND_KEY))
                .findFirst()
                .orElseThrow()
                .substring(UNIT_COMMAND_KEY.length())
                .replace("%i", "0");
        nodes.add(createProcess(splitCommand(commandLine))
                .redirectErrorStream(true)
                .redirectOutput(Path.of("target", "release-archive-" + nodeName + ".log")
                        .toFile())
                .start());
    }

    private boolean isServing() {
        assertThat(nodes)
                .as("nodes, whose logs are target/release-archive-*.log")
                .allMatch(Process::isAlive);
        return CommandRun.runProcess(createProcess(splitCommand(COMMAND + " status" + CONFIG_OPTION)))
                .output()
                .matches("(?s).*matcher-0 +leader.*gateway-0 +ready.*");
    }

    private void runCommand(String commandLine) {
        CommandRun.runProcess(createProcess(splitCommand(commandLine))).assertExitCode(0);
    }

    /** Moves each absolute path below the root directory. */
    private List<String> splitCommand(String commandLine) {
        return List.of(commandLine.split(" ")).stream()
                .map(argument -> argument.startsWith("/") ? rootDirectory + argument : argument)
                .toList();
    }

    /** Like a unit, the process inherits no environment, so nothing leads it back to the checkout. */
    private ProcessBuilder createProcess(List<String> command) {
        ProcessBuilder builder = new ProcessBuilder(command).directory(rootDirectory.toFile());
        builder.environment().keySet().retainAll(List.of("PATH"));
        builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
        return builder;
    }
}
