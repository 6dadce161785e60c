package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.ConfigException;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StandbyFilesTest {
    private static final ClusterPlan STANDBY_PLAN = new ClusterPlan(3, 2, 1, 1, 1, 9500);
    private static final String TLS_VALUES = "key_store = 'keys.p12'\npassword_file = 'tls.password'\n";

    @TempDir
    private Path directory;

    private Path venuePath;

    @BeforeEach
    void generateVenue() throws IOException {
        venuePath = ClusterGenerator.generateCluster(directory, new ClusterPlan(3, 2, 4, 2, 1, 9000));
        Files.writeString(directory.resolve("tls.password"), "password");
    }

    @Test
    void copiesTheTlsTablesBeforeTheirFilesExist() throws IOException {
        appendToVenue("[fix_tls]\n" + TLS_VALUES + "[link_tls]\n" + TLS_VALUES);
        Files.writeString(venuePath, "metrics_bind_host = '0.0.0.0'\n" + Files.readString(venuePath));

        Path standbyPath = StandbyFiles.generateFiles(readVenue(), STANDBY_PLAN);

        Files.writeString(standbyPath.resolveSibling("tls.password"), "another password");
        ClusterFile standby = ClusterFile.readFile(standbyPath);
        StandbySettings.requireVenueSettings(readVenue().config(), standby);
        assertThat(standby.config().linkTls()).isNotNull();
        assertThat(standby.config().metricsBindHost()).isEqualTo("0.0.0.0");
        assertThat(standby.readBrokers()).hasSize(4);
    }

    @Test
    void aFailedGenerationCanBeRepeated() throws IOException {
        Path brokersPath = readVenue().getBrokersPath();
        String brokers = Files.readString(brokersPath);
        Files.writeString(brokersPath, "unknown_column\n");
        assertThatThrownBy(() -> StandbyFiles.generateFiles(readVenue(), STANDBY_PLAN))
                .isInstanceOf(ConfigException.class);
        Files.writeString(brokersPath, brokers);

        assertThat(generateStandby().readBrokers()).hasSize(4);
    }

    @Test
    void copiesTheRevisionTheRestrictionsAndARetirement() throws IOException {
        ClusterFile standby = generateStandby();
        RevisionFile.writeRevision(directory.resolve(RevisionFile.FILE_NAME), 7);
        RestrictionsFile.ofSibling(venuePath).setRestricted(List.of("instrument SYM0000"), true);
        Files.delete(readVenue().getBrokersPath());
        readVenue().retireNodes(List.of(NodeId.ofGateway(1)), 0, () -> {});

        StandbyFiles.copyDefinitions(readVenue(), standby);

        assertThat(RevisionFile.readRevision(standby.path().resolveSibling(RevisionFile.FILE_NAME)))
                .isEqualTo(7);
        assertThat(RestrictionsFile.ofSibling(standby.path()).readRows()).containsExactly("instrument SYM0000");
        assertThat(ClusterFile.readFile(standby.path()).config().listNodes(NodeId.Kind.GATEWAY))
                .containsExactly(NodeId.ofGateway(0));
    }

    @Test
    void refusesAStandbyWithoutTheKeyOfAGateway() {
        ClusterFile standby = generateStandby();
        standby.keyFiles()
                .writeCredentials(standby.keyFiles().readCredentials().stream()
                        .filter(credential -> !credential.name().equals("gateway-1"))
                        .toList());

        assertThatThrownBy(
                        () -> StandbySettings.requireVenueSettings(readVenue().config(), standby))
                .hasMessageContaining("credentials add gateway-1");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            storage | report_retention_hours = 168 | report_retention_hours is 96, expected 168
            fix | regulatory_tags = '5001' | regulatory_tags is [], expected [5001]
            replication | sequence_lease = 4096 | sequence_lease is 5000000, expected 4096
            trading_day | close_time = '17:30';time_zone = 'UTC' | [trading_day] is absent, expected 17:30 UTC
            fix_tls | key_store = 'keys.p12';password_file = 'tls.password' | [fix_tls] is absent, expected present
            link_tls | key_store = 'keys.p12';password_file = 'tls.password' | [link_tls] is absent, expected present
            """)
    void refusesAStandbyWithoutALaterSetting(String tableName, String values, String expectedText) throws IOException {
        ClusterFile standby = generateStandby();
        appendToVenue("[" + tableName + "]\n" + values.replace(';', '\n'));

        assertThatThrownBy(
                        () -> StandbySettings.requireVenueSettings(readVenue().config(), standby))
                .hasMessageContaining(expectedText);
    }

    private ClusterFile generateStandby() {
        return ClusterFile.readFile(StandbyFiles.generateFiles(readVenue(), STANDBY_PLAN));
    }

    private ClusterFile readVenue() {
        return ClusterFile.readFile(venuePath);
    }

    private void appendToVenue(String text) throws IOException {
        Files.writeString(venuePath, "\n" + text + "\n", StandardOpenOption.APPEND);
    }
}
