package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;

class MembershipTest {
    @Test
    void refusesConfigurationThatListsOnlyOneOfThreeMatchers() throws IOException {
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "")) {
            LocalCluster nodes = cluster.getNodes();
            Path configPath = nodes.getClusterFile().path();
            String text = Files.readString(configPath);
            int secondMatcherOffset = text.indexOf("[[matcher", text.indexOf("[[matcher") + 1);
            Files.writeString(
                    configPath, text.substring(0, secondMatcherOffset) + text.substring(text.indexOf("[[gateway")));

            for (NodeId node : List.of(NodeId.ofMatcher(0), NodeId.ofGateway(0))) {
                nodes.killNode(node);
                String command = node.kind() == NodeId.Kind.MATCHER ? "matcher" : "gateway";
                assertThat(runCommand(
                                        cluster,
                                        command,
                                        "--id",
                                        "0",
                                        "--data-dir",
                                        nodes.getDataDirectory(node).toString())
                                .assertExitCode(CommandException.INVALID_INPUT))
                        .contains("matcher count of 3, but cluster.toml lists 1");
            }

            Files.writeString(configPath, text);
            cluster.startAllNodes();
            try (FixClient broker = cluster.logOnNewSession(0)) {
                broker.expectResponse(formatBuy("A", "SYM0000", 10, "5"), "150=0");
            }
        }
    }
}
