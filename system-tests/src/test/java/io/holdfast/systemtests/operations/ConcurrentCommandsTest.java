package io.holdfast.systemtests.operations;

import static io.holdfast.control.CommandException.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.GatewayConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.config.file.RevisionFile;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.RowEditor;
import io.holdfast.node.local.Launcher;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** No command undoes another that it has not read, in one copy of the configuration or in two. */
@Execution(ExecutionMode.SAME_THREAD)
class ConcurrentCommandsTest {
    private static final String SESSION = "F001S01";
    private static final NodeId MATCHER = NodeId.ofMatcher(0);
    private static final NodeId GATEWAY = NodeId.ofGateway(0);
    private static final long SEED = 1;
    private static final int ROUND_COUNT = 4;

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, 400, "");

    private final ClusterFile master = cluster.getNodes().getClusterFile();
    private final OperatorClient operator = cluster.getNodes().getClient();

    @TempDir
    private Path copyDirectory;

    /** Each command of a round sets another column, so every serial order has the same result. */
    @Test
    void concurrentCommandsEqualSerialOrderInClusterAndFiles() {
        Random random = new Random(SEED);
        for (int round = 0; round < ROUND_COUNT; round++) {
            String session = "F%03dS0%d".formatted(round + 1, 1 + random.nextInt(4));
            List<String> symbols = random.ints(0, 200)
                    .distinct()
                    .limit(3)
                    .mapToObj("SYM%04d"::formatted)
                    .toList();
            List<String> commands =
                    new ArrayList<>(List.of("sessions rekey --json " + session, "sessions disable " + session));
            symbols.forEach(symbol -> commands.add("instruments halt " + symbol));
            commands.add("sessions add NEW" + round + " --firm FIRST");
            commands.add("sessions add NEW" + round + " --firm SECOND");

            List<CommandRun> runs = runTogether(commands);

            runs.subList(0, 5).forEach(run -> run.assertExitCode(0));
            assertThat(runs.subList(5, 7)).extracting(CommandRun::exitCode).containsExactlyInAnyOrder(0, REFUSED);
            SessionDefinition committed = operator.findSession(session).definition();
            assertThat(committed.enabled()).as("enabled").isFalse();
            assertThat(committed.passwordHash().verifyPassword(parsePassword(runs.getFirst())))
                    .as("has the new password")
                    .isTrue();
            assertThat(listHaltedSymbols()).containsAll(symbols);
            assertThat(runCommand(master, "apply-config --dry-run").assertExitCode(0))
                    .contains("0 of sessions, 0 of instruments.");
        }
    }

    @Test
    void repeatsEditThatCommandInAnotherCopyHasOvertaken() throws IOException {
        ClusterFile copy = copyConfiguration();
        List<String> passwords = new ArrayList<>();

        RowEditor.commitEdit(master, operator, "the test's edit", leader -> {
            SessionDefinition session = operator.findSession(leader, SESSION).definition();
            if (passwords.isEmpty()) {
                passwords.add(parsePassword(runCommand(copy, "sessions rekey --json " + SESSION)));
            }
            return new RowEditor.Edit(
                    Requests.encodeDefinition(session.withAccess(false, session.passwordHash())::encodeCommand),
                    () -> {});
        });

        SessionDefinition committed = operator.findSession(SESSION).definition();
        assertThat(committed.enabled()).as("enabled").isFalse();
        assertThat(committed.passwordHash().verifyPassword(passwords.getFirst()))
                .as("has the new password")
                .isTrue();
    }

    @Test
    void olderCopyUndoesNoCommandWithoutOverwrite() throws IOException {
        ClusterFile copy = copyConfiguration();
        runCommand(copy, "instruments halt SYM0001").assertExitCode(0);
        runCommand(master, "instruments halt SYM0002").assertExitCode(0);

        assertThat(runCommand(master, "apply-config").assertExitCode(REFUSED))
                .contains("instrument SYM0001", "may undo a command");
        assertThat(startLocalUp().join().assertExitCode(0)).contains("No row of the CSV files was applied");
        assertThat(listHaltedSymbols()).containsExactly("SYM0001", "SYM0002");

        runCommand(master, "apply-config --overwrite").assertExitCode(0);
        assertThat(listHaltedSymbols()).containsExactly("SYM0002");

        String password = parsePassword(runCommand(master, "sessions rekey --json " + SESSION));
        Files.copy(copy.sessionsPath(), master.sessionsPath(), StandardCopyOption.REPLACE_EXISTING);
        assertThat(runCommand(master, "apply-config").assertExitCode(REFUSED)).contains("may undo a 'sessions rekey'");
        assertThat(operator.findSession(SESSION).definition().passwordHash().verifyPassword(password))
                .isTrue();
    }

    @Test
    void staleEditorBufferUndoesNoHaltOrDisable() throws IOException {
        String instruments = Files.readString(master.instrumentsPath());
        String sessions = Files.readString(master.sessionsPath());
        runCommand(master, "instruments halt SYM0001").assertExitCode(0);
        runCommand(master, "sessions disable " + SESSION).assertExitCode(0);
        String haltedInstruments = Files.readString(master.instrumentsPath());
        Files.writeString(master.instrumentsPath(), instruments);
        Files.writeString(master.sessionsPath(), sessions);

        assertThat(runCommand(master, "apply-config").assertExitCode(REFUSED))
                .contains("instrument SYM0001: halted", "session " + SESSION + ": enabled");
        assertThat(listHaltedSymbols()).containsExactly("SYM0001");

        // A halt that a file has set can be lifted by a file.
        runCommand(master, "apply-config --overwrite").assertExitCode(0);
        for (String text : List.of(haltedInstruments, instruments)) {
            Files.writeString(master.instrumentsPath(), text);
            assertThat(runCommand(master, "apply-config").assertExitCode(0)).contains("instrument SYM0001: halted");
        }
    }

    /** After a restore, a copy can have a revision that the cluster has lost. */
    @Test
    void copyWithLostRevisionUndoesNoLaterCommand() throws IOException {
        ClusterFile copy = copyConfiguration();
        cluster.writeFile(RevisionFile.FILE_NAME, "4");
        runCommand(copy, "instruments halt SYM0001").assertExitCode(0);
        runCommand(master, "apply-config").assertExitCode(REFUSED);

        long lostRevision = System.currentTimeMillis() + Duration.ofDays(1).toMillis();
        cluster.writeFile(RevisionFile.FILE_NAME, String.valueOf(lostRevision));
        RevisionFile.writeRevision(copyDirectory.resolve(RevisionFile.FILE_NAME), lostRevision + 1);
        runCommand(copy, "apply-config").assertExitCode(0);
        runCommand(master, "apply-config").assertExitCode(REFUSED);

        assertThat(listHaltedSymbols()).containsExactly("SYM0001");
    }

    @Test
    void unreadOutputOfApplyConfigBlocksNoHalt() throws IOException {
        Files.write(
                master.instrumentsPath(),
                IntStream.range(0, 8000).mapToObj("ADDED%d,0.01,1"::formatted).toList(),
                StandardOpenOption.APPEND);
        Process dryRun = Launcher.createProcess(List.of("apply-config", "--dry-run", "--config=" + master.path()))
                .start();
        try {
            assertThat(dryRun.inputReader().readLine()).isEqualTo("instrument ADDED0: new");

            runCommand(master, "instruments halt SYM0001").assertExitCode(0);

            assertThat(dryRun.isAlive())
                    .as("the dry run still waits for its reader")
                    .isTrue();
        } finally {
            dryRun.destroyForcibly();
        }
    }

    @Test
    void gatewayThatMissesDisableBeforeEnableStillLogsTheSessionOut() {
        try (FixClient broker = cluster.logOnNewSession(0, "sender_comp_id=LEAKED")) {
            cluster.getNodes().pauseNode(GATEWAY);
            // After the matcher's restart, the gateway has no link on which the two definitions could wait.
            cluster.getNodes().killNode(MATCHER);
            cluster.getNodes().startNode(MATCHER);
            TestCluster.waitUntil(
                    "a leader", () -> operator.queryMatchers().findLeader().isPresent());
            runCommand(master, "sessions disable LEAKED").assertExitCode(0);
            runCommand(master, "sessions enable LEAKED").assertExitCode(0);
            cluster.getNodes().resumeNode(GATEWAY);

            broker.expectMessage("35=5|58=The session has been disabled");
        }
    }

    @Test
    void commandKeepsUnappliedEditsOfItsRow() {
        SessionsFile.putSession(
                master.sessionsPath(),
                SessionsFile.replaceColumn(operator.findSession(SESSION).definition(), "max_order_quantity", "500"));
        InstrumentsFile.putInstrument(
                master.instrumentsPath(),
                InstrumentsFile.parseRow(Map.of("symbol", "SYM0001", "tick_size", "0.01", "lot_size", "100")));

        Stream.of(
                        "sessions disable " + SESSION,
                        "sessions rekey " + SESSION,
                        "instruments halt SYM0001",
                        "instruments resume SYM0001")
                .forEach(command -> runCommand(master, command).assertExitCode(0));

        assertThat(runCommand(master, "apply-config").assertExitCode(0))
                .contains(
                        "session " + SESSION + ": max_order_quantity default -> 500\n",
                        "instrument SYM0001: lot_size 1 -> 100\n");
    }

    @Test
    void localUpKeepsHaltThatIsConfirmedWhileItWaits() {
        cluster.getNodes().killNode(GATEWAY);
        CompletableFuture<CommandRun> localUp = startLocalUp();
        TestCluster.waitUntil(
                "the gateway's start",
                () -> cluster.getNodes().findProcess(GATEWAY).isPresent());
        cluster.getNodes().pauseNode(GATEWAY);
        runCommand(master, "instruments halt SYM0001").assertExitCode(0);
        cluster.getNodes().resumeNode(GATEWAY);

        localUp.join().assertExitCode(0);

        assertThat(listHaltedSymbols()).containsExactly("SYM0001");
    }

    @Test
    void givesEachAddedGatewayItsOwnId() throws IOException {
        ClusterFile copy = copyConfiguration();

        runTogether(List.of("add-gateway --host 127.0.0.2", "add-gateway --host 127.0.0.3"))
                .forEach(run -> run.assertExitCode(0));

        List<GatewayConfig> gateways =
                ClusterFile.readFile(master.path()).config().gateways();
        assertThat(gateways)
                .extracting(GatewayConfig::host)
                .containsExactlyInAnyOrder("127.0.0.1", "127.0.0.2", "127.0.0.3");
        assertThat(runCommand(copy, "add-gateway --host 127.0.0.4").assertExitCode(REFUSED))
                .contains("adding gateway-1 was refused");
        // A command whose reply was lost can be repeated.
        runCommand(copy, "add-gateway --host " + gateways.get(1).host()).assertExitCode(0);
    }

    @Test
    void refusesDefinitionOfEarlierRelease() {
        runCommand(master, "sessions add COPY --firm VENUE --set drop_copy=venue")
                .assertExitCode(0);
        SessionDefinition narrowed =
                SessionsFile.replaceColumn(operator.findSession("COPY").definition(), "enabled", "false");
        UnsafeBuffer command = new UnsafeBuffer(Requests.encodeDefinition(narrowed::encodeCommand));
        new MessageHeaderEncoder().wrap(command, 0).version(ClusterVersion.V2);

        assertThatThrownBy(() -> cluster.commitCommand(command)).hasMessageContaining("it is invalid");
        assertThat(operator.findSession("COPY").definition().venueWide()).isTrue();
    }

    @Test
    void stripsNamesAsTheFilesDo() {
        String configOption = "--config=" + master.path();
        startProcess(List.of("sessions", "add", SESSION + " ", "--firm=F001", configOption))
                .join()
                .assertExitCode(REFUSED);
        startProcess(List.of("sessions", "add", " ADDED", "--firm=F001 ", configOption))
                .join()
                .assertExitCode(0);
        startProcess(List.of("instruments", "add", "SYM0000 ", configOption))
                .join()
                .assertExitCode(REFUSED);

        assertThat(operator.findSession("ADDED").definition().firm()).isEqualTo("F001");
        assertThat(runCommand(master, "apply-config --dry-run").assertExitCode(0))
                .contains("0 of sessions, 0 of instruments.");
    }

    /** The pause only makes the commands overlap. */
    private List<CommandRun> runTogether(List<String> commands) {
        cluster.getNodes().pauseNode(MATCHER);
        List<CompletableFuture<CommandRun>> runs =
                commands.stream().map(command -> startCommand(master, command)).toList();
        Polling.sleepFor(Duration.ofSeconds(2));
        cluster.getNodes().resumeNode(MATCHER);
        return runs.stream().map(CompletableFuture::join).toList();
    }

    private CompletableFuture<CommandRun> startLocalUp() {
        return startProcess(List.of("local", "up", "--dir=" + cluster.getDirectory()));
    }

    private List<String> listHaltedSymbols() {
        return operator.listInstruments().stream()
                .filter(InstrumentDefinition::halted)
                .map(InstrumentDefinition::symbol)
                .toList();
    }

    private ClusterFile copyConfiguration() throws IOException {
        try (DirectoryStream<Path> files =
                Files.newDirectoryStream(cluster.getDirectory(), "*.{toml,csv,key,revision}")) {
            for (Path file : files) {
                Files.copy(file, copyDirectory.resolve(file.getFileName()));
            }
        }
        return ClusterFile.readFile(copyDirectory.resolve(ClusterFile.FILE_NAME));
    }

    private static String parsePassword(CommandRun rekey) {
        return rekey.parseJsonLines().getFirst().get("password").asText();
    }

    private static CommandRun runCommand(ClusterFile file, String command) {
        return startCommand(file, command).join();
    }

    private static CompletableFuture<CommandRun> startCommand(ClusterFile file, String command) {
        List<String> arguments = new ArrayList<>(List.of(command.split(" ")));
        arguments.add("--config=" + file.path());
        return startProcess(arguments);
    }

    private static CompletableFuture<CommandRun> startProcess(List<String> arguments) {
        return CompletableFuture.supplyAsync(
                () -> CommandRun.runProcess(Launcher.createProcess(arguments)), Thread::startVirtualThread);
    }
}
