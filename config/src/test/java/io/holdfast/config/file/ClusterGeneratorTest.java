package io.holdfast.config.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.SessionDefinition;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.link.Credential;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterGeneratorTest {
    @TempDir
    private Path directory;

    @Test
    void writesMatchingSessionsAndBrokers() throws IOException {
        ClusterConfig config = ClusterFile.readFile(
                        ClusterGenerator.generateCluster(directory, new ClusterPlan(3, 2, 5, 2, 2, 9000)))
                .readDefinitions();
        List<BrokerEntry> brokers = BrokersFile.readBrokers(directory.resolve("brokers.csv"));

        assertThat(config.sessions())
                .extracting(SessionDefinition::senderCompId)
                .containsExactly("F001S01", "F001S02", "F001S03", "F002S01", "F002S02");
        assertThat(brokers).extracting(BrokerEntry::port).containsExactly(9100, 9101, 9100, 9101, 9100);
        assertThat(brokers).extracting(BrokerEntry::backupPort).containsExactly(9101, 9100, 9101, 9100, 9101);
        for (int index = 0; index < brokers.size(); index++) {
            String password = brokers.get(index).password().text();
            assertThat(config.sessions().get(index).passwordHash().verifyPassword(password))
                    .isTrue();
            assertThat(directory.resolve("sessions.csv")).content().doesNotContain(password);
        }
        assertThat(directory.resolve("instruments.csv"))
                .hasContent("symbol,tick_size,lot_size\nSYM0000,0.01,1\nSYM0001,0.01,1\n");
        for (String name : List.of(
                "private-admin.key", "private-matcher-0.key", "private-gateway-0.key", "brokers.csv", "sessions.csv")) {
            assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(directory.resolve(name))))
                    .isEqualTo("rw-------");
        }
    }

    /** Reading the file back also proves that no address is used twice. */
    @ParameterizedTest
    @CsvSource({"1,1", "100,1", "101,1", "162,1", "243,1", "486,2"})
    void keepsEveryPortInRange(int gatewayCount, int hostCount) {
        List<String> hosts = List.of("127.0.0.1", "127.0.0.2").subList(0, hostCount);
        ClusterPlan plan = new ClusterPlan(7, gatewayCount, 1, 1, 1, 9000, hosts, hosts, 0, hosts, SitePlan.NONE);
        ClusterConfig config = ClusterFile.readFile(ClusterGenerator.generateCluster(directory, plan))
                .readDefinitions();

        assertThat(config.gateways()).hasSize(gatewayCount);
        assertThat(config.gateways().stream()
                        .flatMap(gateway -> Stream.of(gateway.fixPort(), gateway.adminPort(), gateway.metricsPort())))
                .allMatch(port -> port == 0 || (port >= 9000 && port < 9500));
    }

    @Test
    void refusesImpossiblePlanBeforeWriting() {
        assertThatThrownBy(() -> ClusterGenerator.generateCluster(directory, new ClusterPlan(7, 244, 1, 1, 1, 9000)))
                .hasMessageContaining("--gateway-hosts");
        assertThatThrownBy(() -> new ClusterPlan(4, 1, 1, 1, 1, 9000)).hasMessageContaining("--matchers is 4");
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void refusesToReplaceCluster() {
        ClusterPlan plan = new ClusterPlan(1, 1, 1, 1, 1, 9000);
        ClusterGenerator.generateCluster(directory, plan);
        assertThatThrownBy(() -> ClusterGenerator.generateCluster(directory, plan))
                .hasMessageContaining("already exists");
    }

    @Test
    void writesLearnersWithKeysAndAllowsGapsInTheirIds() throws IOException {
        Path path =
                ClusterGenerator.generateCluster(directory, new ClusterPlan(3, 2, 5, 2, 2, 9000).withLearnerCount(2));
        ClusterFile file = ClusterFile.readFile(path);

        assertThat(file.config().learners())
                .containsExactly(
                        new LearnerConfig(0, "127.0.0.1", "127.0.0.1", 9496, 9497, 9498, 9499),
                        new LearnerConfig(1, "127.0.0.1", "127.0.0.1", 9492, 9493, 9494, 9495));
        assertThat(file.keyFiles().readCredentials())
                .extracting(Credential::name)
                .contains("learner-0", "learner-1");

        Files.writeString(path, Files.readString(path).replace("[[learner]]\nid = 0", "[[learner]]\nid = 7"));
        assertThat(ClusterFile.readFile(path).config().listNodes(NodeId.Kind.LEARNER))
                .containsExactly(NodeId.ofLearner(1), NodeId.ofLearner(7));
    }
}
