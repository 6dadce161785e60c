package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.GatewayBackups;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.Sites;
import io.holdfast.platform.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class SitesTest {
    @TempDir
    Path directory;

    @Test
    void assignsSitesRoundRobin() {
        Sites sites = generateCluster(
                        4, new SitePlan(List.of("a", "A", "b", "b", "c"), List.of("a", "b"), List.of("far")))
                .config()
                .createSites();

        assertThat(sites.listNames()).containsExactly("a", "b", "c", "far");
        assertThat(sites.listNodes("A")).hasToString("[matcher-0, matcher-1, gateway-0, gateway-2]");
        assertThat(sites.findName(NodeId.ofLearner(0))).isEqualTo("far");
        assertThat(sites.getPreferredLeaderSet()).isEqualTo(0b01111);
        assertThat(sites.findMajorityWarning()).isEmpty();
    }

    @Test
    void warnsOfSiteWithMajority() {
        Sites sites = generateCluster(2, new SitePlan(List.of("a", "b"), List.of(), List.of()))
                .config()
                .createSites();

        assertThat(sites.findMajorityWarning().orElseThrow())
                .startsWith("Site a holds a majority of the matchers (matcher-0, matcher-2, matcher-4)");
        assertThat(sites.areAtSameSite(NodeId.ofGateway(0), NodeId.ofGateway(1)))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "a b, 1 2 3 4 5 0",
        "a a a b b b, 5 4 3 2 1 0",
        "a b c, 1 2 3 4 5 0",
        "a a a a a b, 5 5 5 5 5 0",
        "a, 1 2 3 4 5 0"
    })
    void spreadsBackupsOverTheOtherSites(String gatewaySites, String expectedBackups) {
        ClusterFile file = generateCluster(6, new SitePlan(List.of(), List.of(gatewaySites.split(" ")), List.of()));
        List<GatewayConfig> gateways = file.config().gateways();

        assertThat(file.readBrokers())
                .noneMatch(new GatewayBackups(gateways)::needsOtherBackup)
                .map(broker -> String.valueOf(broker.findBackupIndex(gateways).orElseThrow()))
                .containsExactly(expectedBackups.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "two words", "-a", "gateway-0", "a\"b"})
    void refusesInvalidName(String name) {
        assertThatThrownBy(() -> new SitePlan(List.of(), List.of(name), List.of()))
                .hasMessageStartingWith("--gateway-sites has the site");
    }

    @Test
    void namesTheLineOfAnInvalidSite() throws IOException {
        Path path = generateCluster(2, SitePlan.THREE_SITES).path();
        int lineNumber = Files.readAllLines(path).indexOf("site = \"c\"") + 1;
        Files.writeString(path, Files.readString(path).replace("site = \"c\"", "site = \"c d\""));

        assertThatThrownBy(() -> ClusterFile.readFile(path)).hasMessageContaining(":" + lineNumber + ": site is 'c d'");
    }

    private ClusterFile generateCluster(int gatewayCount, SitePlan sites) {
        return ClusterFile.readFile(ClusterGenerator.generateCluster(
                directory,
                new ClusterPlan(5, gatewayCount, 6, 1, 1, 9000)
                        .withLearnerCount(1)
                        .withSites(sites)));
    }
}
