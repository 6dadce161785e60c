package io.holdfast.systemtests.operations;

import static io.holdfast.control.CommandException.REFUSED;
import static io.holdfast.control.CommandException.UNAVAILABLE;
import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.node.local.Launcher;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.agrona.IoUtil;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows the operations guide from a shared secret to credentials, and through the jobs that concern them. */
class CredentialsTest {
    private static final String SECRET = "a-shared-secret-of-an-earlier-release";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 2, 8, "", CredentialsTest::useSharedSecret);

    @TempDir
    private Path otherDirectory;

    @Test
    void migratesReplacesAndRevokesWithoutOutage() throws Exception {
        try (VenueTraffic traffic = new VenueTraffic(cluster)) {
            migrateToCredentials();
            checkRoles();
            replaceKeys();

            assertThat(runInProcess(cluster, "history", "commands", "--operator=monitor")
                            .assertExitCode(0))
                    .containsPattern("shared-secret +cluster +OK +DefineSession .*'" + traffic.sessionName + "'")
                    .containsPattern("alice +cluster +OK +DefineInstrument .*'NEW'")
                    .containsPattern("alice +matcher-1 +- +TakeSnapshot")
                    .containsOnlyOnce("'NEW'")
                    .doesNotContain("monitor", "sha256");
            traffic.assertUndisturbed(1);
        }
    }

    private static void useSharedSecret(TestCluster newCluster) {
        newCluster.writeFile("cluster.secret", SECRET);
        IoUtil.delete(newCluster.getDirectory().resolve("credentials.csv").toFile(), false);
        newCluster.getNodes().reopenClient();
    }

    private void migrateToCredentials() throws IOException {
        runInProcess(cluster, "credentials", "check").assertExitCode(CommandException.FAILED);
        runInProcess(cluster, "credentials", "init").assertExitCode(0);
        waitUntilLoaded();
        copyFile("cluster.toml", "cluster.toml");
        Files.move(cluster.getDirectory().resolve("cluster.secret"), otherDirectory.resolve("cluster.secret"));
        waitUntil(
                "the removal of the secret",
                () -> !runInProcess(cluster, "credentials", "check", "--json")
                        .output()
                        .contains("\"shared_secret\":true"));

        assertThat(runFromOtherDirectory().assertExitCode(UNAVAILABLE)).contains("accepts none");
    }

    private void checkRoles() throws IOException {
        runInProcess(cluster, "credentials", "add", "alice", "--role=operator").assertExitCode(0);
        runInProcess(cluster, "credentials", "add", "monitor", "--role=read-only")
                .assertExitCode(0);
        waitUntilLoaded();

        runInProcess(cluster, "instruments", "add", "NEW", "--tick-size=1", "--lot-size=1", "--operator=alice")
                .assertExitCode(0);
        runInProcess(cluster, "snapshot", "matcher-1", "--operator=alice").assertExitCode(0);
        runInProcess(cluster, "sessions", "list", "--operator=monitor").assertExitCode(0);
        checkPasswordHashesAreHidden();
        assertThat(runInProcess(cluster, "close-day", "--operator=monitor").assertExitCode(REFUSED))
                .contains("read-only");
        assertThat(runInProcess(cluster, "drain-gateway", "gateway-0", "--operator=monitor")
                        .assertExitCode(REFUSED))
                .contains("read-only");
        for (String gateway : List.of("gateway-0", "gateway-1")) {
            assertThat(runInProcess(cluster, "sessions", "move", "F001S01", gateway, "--operator=monitor")
                            .assertExitCode(REFUSED))
                    .contains("read-only");
        }

        // All that a gateway's host has, with a local credentials.csv that calls its key an operator's.
        copyFile("private-gateway-0.key", "private-other.key");
        Files.writeString(
                otherDirectory.resolve("credentials.csv"),
                Files.readString(cluster.getDirectory().resolve("credentials.csv"))
                        .replace("gateway-0,node", "other,operator"));
        assertThat(runFromOtherDirectory().assertExitCode(UNAVAILABLE))
                .contains("does not accept this process's credential");
    }

    private void checkPasswordHashesAreHidden() {
        ClusterFile file = cluster.getNodes().getClusterFile();
        try (OperatorClient client =
                new OperatorClient(file.config().withKeySource(file.keyFiles().withOperator("monitor")))) {
            assertThat(client.listSessions())
                    .map(session -> session.definition().passwordHash())
                    .isNotEmpty()
                    .doesNotContainAnyElementsOf(file.readDefinitions().sessions().stream()
                            .map(SessionDefinition::passwordHash)
                            .toList());
        }
        assertThat(runInProcess(cluster, "apply-config", "--dry-run", "--operator=monitor")
                        .assertExitCode(0))
                .isEqualTo(runInProcess(cluster, "apply-config", "--dry-run", "--operator=alice")
                        .assertExitCode(0));
    }

    private void replaceKeys() throws IOException {
        copyFile("credentials.csv", "credentials.csv");
        copyFile("private-alice.key", "private-alice.key");
        runFromOtherDirectory().assertExitCode(0);
        cluster.getNodes().reopenClient();
        List<String> names = List.of(cluster.findLeader().toString(), "gateway-0", "alice");

        names.forEach(name -> runInProcess(cluster, "credentials", "add", name).assertExitCode(0));
        waitUntilLoaded();
        names.forEach(name -> runInProcess(cluster, "credentials", "revoke", name, "--keep-newest")
                .assertExitCode(0));
        waitUntilLoaded();

        runFromOtherDirectory().assertExitCode(UNAVAILABLE);
    }

    private void waitUntilLoaded() {
        waitUntil(
                "the reload on every node",
                () -> runInProcess(cluster, "credentials", "check").exitCode() == 0);
    }

    private void copyFile(String sourceName, String targetName) throws IOException {
        Files.copy(
                cluster.getDirectory().resolve(sourceName),
                otherDirectory.resolve(targetName),
                StandardCopyOption.REPLACE_EXISTING);
    }

    private CommandRun runFromOtherDirectory() {
        return CommandRun.runProcess(Launcher.createProcess(
                List.of("snapshot", "matcher-0", "--config=" + otherDirectory.resolve("cluster.toml"))));
    }
}
