package io.holdfast.systemtests.clients;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.contentOf;

import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.FixText;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/broker-guide.md, with its own samples and the files that it names. */
class BrokerGuideTest {
    private static final Set<Integer> HEADER_TAGS = Set.of(8, 9, 10, 34, 49, 52, 56);
    private static final Set<Integer> VARIABLE_TAGS = Set.of(9, 10, 17, 37, 52, 56, 60, 75, 527);

    @TempDir
    private Path directory;

    @Test
    void respondsAsInTheSampleSession() throws IOException {
        List<String> samples = Files.readAllLines(Path.of("../docs/broker-guide.md")).stream()
                .filter(line -> line.matches("[<>] 8=FIX.*"))
                .toList();
        assertThat(samples).isNotEmpty();
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "");
                FixClient broker = new FixClient(cluster.addSession())) {
            broker.connectTo(cluster.getFixAddress(0));
            for (String sample : samples) {
                String text = sample.substring(2);
                String body = text.substring(text.indexOf("35="), text.lastIndexOf("10="));
                assertThat(text).isEqualTo(FixText.frameMessage("FIX.4.4", body));
                Map<Integer, String> fields = FixText.parseFields(text.replace("NO0010096985", "SYM0000")
                        .replace("553=F001S01|554=PASSWORD", broker.getSession().formatCredentials()));
                if (sample.startsWith(">")) {
                    broker.sendMessage(formatFields(fields, HEADER_TAGS));
                } else {
                    ReceivedMessage response = broker.expectMessage(formatFields(fields, VARIABLE_TAGS));
                    assertThat(response.fields().keySet()).containsExactlyElementsOf(fields.keySet());
                }
            }
        }
    }

    @Test
    void exampleBrokerTradesAtTheBackupAfterAGatewayFailure() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(1, 2, "")) {
            File outputFile = directory.resolve("output.log").toFile();
            Process broker = createExampleBroker(cluster)
                    .redirectErrorStream(true)
                    .redirectOutput(outputFile)
                    .start();
            try {
                waitForOutput(broker, outputFile, "\\|150=0\\|");

                cluster.getNodes().killNode(NodeId.ofGateway(0));

                waitForOutput(broker, outputFile, "\\|35=8\\|.*\\|34=\\d{7}\\|.*\\|150=0\\|");
                assertThat(readOutput(outputFile)).doesNotContain("|35=3|", "|35=5|", "|141=Y|");
            } finally {
                broker.destroyForcibly().onExit().join();
            }
        }
    }

    private ProcessBuilder createExampleBroker(TestCluster cluster) throws IOException {
        for (String name : List.of("ExampleBroker.java", "quickfixj.cfg", "holdfast-FIX44.xml")) {
            Files.copy(Path.of("../deploy/broker", name), directory.resolve(name));
        }
        TestSession session = cluster.addSession();
        return new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "--class-path=" + System.getProperty("java.class.path"),
                        "-Dsender_comp_id=" + session.senderCompId(),
                        "-Dtarget_comp_id=" + session.targetCompId(),
                        "-Dusername=" + session.senderCompId(),
                        "-Dpassword=" + session.password(),
                        "-Dhost=" + cluster.getFixAddress(0).getHostString(),
                        "-Dport=" + cluster.getFixAddress(0).getPort(),
                        "-Dbackup_host=" + cluster.getFixAddress(1).getHostString(),
                        "-Dbackup_port=" + cluster.getFixAddress(1).getPort(),
                        "ExampleBroker.java",
                        "quickfixj.cfg",
                        "SYM0000")
                .directory(directory.toFile());
    }

    private static void waitForOutput(Process broker, File outputFile, String regex) {
        Pattern pattern = Pattern.compile(regex);
        TestCluster.waitUntil("the example prints " + regex, () -> {
            String output = readOutput(outputFile);
            assertThat(broker.isAlive()).as("the example runs after %s", output).isTrue();
            return pattern.matcher(output).find();
        });
    }

    private static String readOutput(File outputFile) {
        return contentOf(outputFile).replace(FixText.SOH, '|');
    }

    private static String formatFields(Map<Integer, String> fields, Set<Integer> omittedTags) {
        return fields.entrySet().stream()
                .filter(field -> !omittedTags.contains(field.getKey()))
                .map(field -> field.getKey() + "=" + field.getValue())
                .collect(Collectors.joining("|"));
    }
}
