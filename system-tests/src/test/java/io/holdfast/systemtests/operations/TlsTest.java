package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.Secret;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.file.BrokersFile;
import io.holdfast.control.CommandException;
import io.holdfast.node.local.Launcher;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.net.SocketFactory;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A cluster with TLS on its FIX ports and between its nodes. */
@Execution(ExecutionMode.SAME_THREAD)
class TlsTest {
    private static final String STORE_PASSWORD = "store-password-for-tests";

    @TempDir
    private static Path storeDirectory;

    @AutoClose
    private static TestCluster cluster;

    @BeforeAll
    static void startCluster() throws IOException {
        Files.writeString(storeDirectory.resolve("tls.password"), STORE_PASSWORD + "\n");
        cluster = TestCluster.startCluster(3, 1, 2, createTlsTable("fix_tls") + createTlsTable("link_tls"));
    }

    @Test
    void tradesThroughLeaderFailure() {
        String symbol = cluster.allocateSymbol();
        try (FixClient broker = logOnWithTls(0)) {
            broker.expectResponses(2000, index -> formatBuy("B" + index, symbol, 10, "5"), "150=0");

            cluster.getNodes().killNode(cluster.findLeader());

            broker.expectResponse(formatSell("S", symbol, 10, "5"), "11=S|150=0");
            broker.expectMessage("150=F|32=10");
            broker.expectMessage("150=F|32=10");
            broker.expectResponse("35=2|7=2|16=2", "11=B0|43=Y");
            broker.logOut();
        } finally {
            cluster.startAllNodes();
        }
    }

    @Test
    void closesPlainTcpLogonAndServesOthers() {
        try (FixClient plainBroker = new FixClient(readSession(1))) {
            plainBroker.sendLogon(cluster.getFixAddress(0), "108=30");
            plainBroker.expectDisconnect();
        }
        try (FixClient broker = logOnWithTls(1)) {
            broker.expectNoOtherMessage();
        }
    }

    @Test
    void refusesOperatorWithUntrustedCertificate() throws IOException {
        createTlsTable("other");
        Path configPath = cluster.getNodes().getClusterFile().path();
        String originalText = Files.readString(configPath);
        try {
            Files.writeString(
                    configPath,
                    originalText.replace("link_tls.p12'", "other.p12'\ntrust_store = '" + getStore("link_tls") + "'"));

            assertThat(runCommand(cluster, "close-day").assertExitCode(CommandException.UNAVAILABLE))
                    .doesNotContain(STORE_PASSWORD);
        } finally {
            Files.writeString(configPath, originalText);
        }
        runCommand(cluster, "close-day").assertExitCode(0);
    }

    @ParameterizedTest
    @CsvSource({"expired, -10d, expired at", "future, +2H, is not valid before"})
    void exportsExpiryAndRefusesToStartOnInvalidCertificate(String name, String startDate, String expectedCause)
            throws IOException {
        assertThat(cluster.readMetrics(NodeId.ofGateway(0)))
                .containsPattern("expiry_timestamp_seconds.store=\"fix_tls\". [1-9]")
                .containsPattern("expiry_timestamp_seconds.store=\"link_tls\". [1-9]")
                .contains("holdfast_release{version=");
        createTlsTable(name, "-startdate", startDate, "-validity", "9");
        cluster.writeFile(
                name + ".toml",
                Files.readString(cluster.getNodes().getClusterFile().path()).replace("fix_tls.p12", name + ".p12"));

        CommandRun run = CommandRun.runProcess(Launcher.createProcess(List.of(
                "gateway",
                "--id=0",
                "--config=" + cluster.getDirectory().resolve(name + ".toml"),
                "--data-dir=" + storeDirectory.resolve("data"))));

        assertThat(run.assertExitCode(CommandException.INVALID_INPUT))
                .contains(name + ".p12: its certificate " + expectedCause);
        assertThat(storeDirectory.resolve("data")).doesNotExist();
    }

    @Test
    void statusNamesItsOwnExpiredLinkCertificate() throws IOException {
        createTlsTable("expired_link", "-startdate", "-10d", "-validity", "9");
        cluster.writeFile(
                "expired_link.toml",
                Files.readString(cluster.getNodes().getClusterFile().path())
                        .replace("link_tls.p12", "expired_link.p12"));

        CommandRun run = CommandRun.runProcess(Launcher.createProcess(
                List.of("status", "--config=" + cluster.getDirectory().resolve("expired_link.toml"))));

        assertThat(run.assertExitCode(0)).contains("this command's link_tls certificate expired at");
    }

    @Test
    void refusesGatewayStopAfterTheBackupsCertificateHasExpired() {
        String settings = createTlsTable("expiring", "-startdate", "-1d+30S", "-validity", "1")
                .replace("[expiring]", "[fix_tls]");
        try (TestCluster expiringCluster = TestCluster.startCluster(1, 2, 2, settings)) {
            TestCluster.waitUntil(
                    "the certificate has expired",
                    () -> expiringCluster
                            .getNodes()
                            .getStatus()
                            .getNode(NodeId.ofGateway(0))
                            .hasInvalidCertificate());

            assertThat(runCommand(expiringCluster, "status").assertExitCode(0))
                    .contains("its fix_tls certificate expired at");
            assertThat(runCommand(expiringCluster, "can-stop", "gateway-1").assertExitCode(CommandException.REFUSED))
                    .contains("accepts no Logon");
        }
    }

    private static FixClient logOnWithTls(int brokerIndex) {
        SocketFactory socketFactory = new TlsSettings(getStore("fix_tls"), null, new Secret(STORE_PASSWORD))
                .createContext()
                .getSocketFactory();
        FixClient broker = new FixClient(readSession(brokerIndex), socketFactory);
        broker.logOn(cluster.getFixAddress(0));
        return broker;
    }

    private static TestSession readSession(int brokerIndex) {
        return TestSession.ofBroker(
                BrokersFile.readBrokers(cluster.getNodes().getClusterFile().getBrokersPath())
                        .get(brokerIndex));
    }

    /** Generates a key store, and returns the table of cluster.toml that names it. */
    private static String createTlsTable(String name, String... keytoolOptions) {
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        command.addAll(List.of("-genkeypair", "-keyalg", "EC", "-alias", name, "-dname", "CN=" + name));
        command.addAll(List.of("-keystore", getStore(name).toString(), "-storepass", STORE_PASSWORD));
        command.addAll(List.of(keytoolOptions));
        CommandRun.runProcess(new ProcessBuilder(command)).assertExitCode(0);
        return "[%s]\nkey_store = '%s'\npassword_file = '%s'\n"
                .formatted(name, getStore(name), storeDirectory.resolve("tls.password"));
    }

    private static Path getStore(String name) {
        return storeDirectory.resolve(name + ".p12");
    }
}
