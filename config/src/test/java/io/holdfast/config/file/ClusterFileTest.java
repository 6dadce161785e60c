package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.ConfigException;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.StorageSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.ReportEncoder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

class ClusterFileTest {
    private static final String SECRET = "0123456789abcdef0123456789abcdef";
    private static final String TEXT = """
            format_version = 1
            cluster_id = "Test"
            [[matcher]]
            id = 0
            host = "127.0.0.1" # comment
            port = 9000
            [[gateway]]
            id = 1
            host = "127.0.0.1"
            fix_port = 9101
            admin_port = 9201
            [[gateway]]
            id = 0
            host = "127.0.0.1"
            fix_port = 9100
            admin_port = 9200
            """;

    @TempDir
    private Path directory;

    @BeforeEach
    void writeSecret() throws IOException {
        Files.writeString(directory.resolve("cluster.secret"), SECRET + "\r\n");
    }

    @Test
    void compressesLinksByDefaultOnlyOnSeveralHosts() throws IOException {
        String twoHosts = TEXT.replace("\"127.0.0.1\" # comment", "\"matcher\"");

        assertThat(readFile(TEXT).config().compressesLinks()).isFalse();
        assertThat(readFile(twoHosts).config().compressesLinks()).isTrue();
        assertThat(readFile("link_compression = false\n" + twoHosts).config().compressesLinks())
                .isFalse();
    }

    @Test
    void readsStorageSettings() throws IOException {
        String table =
                "\n[storage]\nreport_retention_hours = 1\nstop_on_lost_report = false\nmemory_budget_mib = 2\ndisk_budget_mib = 4096\n";
        assertThat(readFile(TEXT + table).config().matcherSettings().storage())
                .isEqualTo(new StorageSettings(Duration.ofHours(1), false, 2L << 20, 4L << 30));
    }

    @Test
    void ordersNodesByIdAndHidesSecret() throws IOException {
        ClusterConfig config = readFile(TEXT).config();
        assertThat(config.gateways()).extracting("fixPort").containsExactly(9100, 9101);
        assertThat(((KeyFiles) config.keySource())
                        .readContent(NodeId.OPERATOR)
                        .sharedSecret()
                        .text())
                .isEqualTo(SECRET);
        assertThat(config.toString()).doesNotContain(SECRET);
        assertThat(config.metricsBindHost()).isEqualTo("127.0.0.1");
    }

    @Test
    void leavesMatcherHostToBeResolvedAtEachConnectionAttempt() throws IOException {
        ClusterConfig config = readFile(TEXT.replace("127.0.0.1", "localhost")).config();
        assertThat(config.matchers().getFirst().getAddress())
                .isEqualTo(InetSocketAddress.createUnresolved("localhost", 9000));
    }

    @Test
    void givesLinksTheVersionOfTheMessageSchema() throws IOException {
        assertThat(readFile(TEXT).config().createCredentials(NodeId.OPERATOR).maxVersion())
                .isEqualTo(ReportEncoder.SCHEMA_VERSION);
    }

    @Test
    void ignoresByteOrderMarkLineEndingsAndLetterCase() throws IOException {
        String variant = "\uFEFF"
                + TEXT.replaceFirst("gateway", " Gateway ")
                        .replace("host", "  HOST")
                        .replace("\n", " \r\n\r\n");
        assertThat(readFile(variant)).isEqualTo(readFile(TEXT));
    }

    @Test
    void readsOptionalTables() throws IOException {
        ClusterConfig config = readFile(TEXT + """
                        [replication]
                        min_failure_timeout_ms = 400
                        snapshot_threshold_mib = 2
                        [fix]
                        max_pending_logons = 1_000
                        [trading_day]
                        close_time = 17:30:00
                        time_zone = "Asia/Tokyo"
                        [fix_tls]
                        key_store = "keys/fix.p12"
                        password_file = "cluster.secret"
                        """).config();
        assertThat(config.matcherSettings().minFailureTimeout()).hasMillis(400);
        assertThat(config.matcherSettings().snapshotThresholdBytes()).isEqualTo(2 << 20);
        assertThat(config.matcherSettings().tradingDay())
                .isEqualTo(new TradingDay(LocalTime.of(17, 30), ZoneId.of("Asia/Tokyo")));
        assertThat(config.gatewaySettings().maxPendingLogons()).isEqualTo(1000);
        assertThat(config.fixTls().keyStore()).isEqualTo(directory.resolve("keys/fix.p12"));
        assertThat(config.linkTls()).isNull();
    }

    static Stream<Arguments> listInvalidFiles() {
        return Stream.of(
                Arguments.of(TEXT.replace("cluster_id", "clusterid"), ":2: unknown key 'clusterid'"),
                Arguments.of(TEXT.replace("admin_port = 9200", "admn_port = 9200"), ":16: unknown key 'admn_port'"),
                Arguments.of(TEXT + "[fixx]\n", ":17: unknown table 'fixx'"),
                Arguments.of(TEXT + "ID = 3\n", ":17: id is already set on line 13"),
                Arguments.of(TEXT.replace("id = 1", "id = 0"), ":13: id 0 is already on line 8"),
                Arguments.of(TEXT.replace("id = 1", "id = 2"), ":8: id is '2'"),
                Arguments.of(TEXT.replace("9200", "9000"), ":16: the address 127.0.0.1:9000 is already on line 6"),
                Arguments.of(TEXT.replace("9101", "70000"), ":10: fix_port is '70000'"),
                Arguments.of(TEXT.replace("9101", "[1]"), ":10: fix_port must be a single value"),
                Arguments.of(TEXT.replace("fix_port = 9100\n", ""), ":12: fix_port has no value"),
                Arguments.of(TEXT.replace("= 9000", "= = 9000"), ":6: invalid TOML"),
                Arguments.of(TEXT.replace("version = 1", "version = 2"), ":1: format_version is '2'; expected 1"),
                Arguments.of(TEXT + "[[matcher]]\nid = 1\n", ":18: there are 2 matchers"),
                Arguments.of(TEXT + "[trading_day]\nclose_time = \"5pm\"\n", ":18: close_time is '5pm'"));
    }

    @ParameterizedTest
    @MethodSource("listInvalidFiles")
    void namesFileLineAndCause(String text, String expectedMessage) {
        assertThatThrownBy(() -> readFile(text))
                .isInstanceOf(ConfigException.class)
                .hasMessageStartingWith(directory.resolve("cluster.toml") + expectedMessage);
    }

    @Test
    void rewritesOnlyHostAndGenerationOfOneMatcher() throws IOException {
        ClusterFile file = readFile(TEXT);
        file.replaceMatcher(0, "localhost", null, 7, () -> true);
        assertThat(Files.readString(file.path()))
                .isEqualTo(TEXT.replaceFirst("127.0.0.1(.*)", "localhost$1\ngeneration = 7"));
        assertThat(ClusterFile.readFile(file.path()).config().matchers())
                .containsExactly(new MatcherConfig("localhost", "localhost", 9000, 0, 7, null));
    }

    private ClusterFile readFile(String text) throws IOException {
        return ClusterFile.readFile(Files.writeString(directory.resolve("cluster.toml"), text));
    }
}
