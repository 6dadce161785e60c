package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.MatcherConfig;
import io.holdfast.config.file.ClusterFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.Requests;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.net.InetSocketAddress;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Stock QuickFIX/J has its primary address at site a, which is cut off, retired and replaced. */
class SiteLossTest {
    private static final NodeId PRIMARY = NodeId.ofGateway(0);
    private static final List<NodeId> LOST_MATCHERS = List.of(NodeId.ofMatcher(0), NodeId.ofMatcher(1));

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithSites();

    private final LocalCluster nodes = cluster.getNodes();
    private final String symbol = cluster.allocateSymbol();

    @Test
    void quickFixJavaTradesAtTheOtherSite() throws Exception {
        assertThat(runCommand(cluster, "status", "--json")
                        .parseJsonLines()
                        .getFirst()
                        .findValuesAsText("site"))
                .containsExactly("a", "a", "b", "b", "c", "a", "b");
        waitUntil(
                "site a can be stopped",
                () -> runCommand(cluster, "can-stop", "a").exitCode() == 0);
        TestSession session = cluster.addSession();
        InetSocketAddress backup = cluster.getFixAddress(1);
        try (StockEngine engine = new QuickFixJavaEngine(
                session,
                cluster.getFixAddress(0),
                "SocketConnectHost1=" + backup.getHostString() + "\nSocketConnectPort1=" + backup.getPort())) {
            engine.waitUntilLoggedOn(1);
            engine.expectResponse(formatBuy("A", symbol, 100, "5"), "150=0");
            waitUntil("the watermark", () -> cluster.findSession(session).backlogCount() == 0);

            cutOffSite();
            engine.waitUntilLoggedOn(2);
            assertThat(engine.listSessionMessages())
                    .anyMatch(message -> message.hasFields("35=5")
                            && String.valueOf(message.getValue(58)).contains("isolated"));
            engine.expectResponse(formatCancel("A2", "A", symbol), "150=4|41=A");
            assertThat(nodes.getStatus().getNode(PRIMARY).note()).startsWith("isolated");
            runCommand(cluster, "can-stop", "b").assertExitCode(CommandException.REFUSED);

            retireSite();
            NodeId survivor = NodeId.ofMatcher(4);
            nodes.killNode(survivor);
            nodes.startNode(survivor);
            waitUntil(
                    "the recovery of " + survivor,
                    () -> nodes.getStatus().getNode(survivor).isServing());
            engine.expectResponse(formatBuy("B", symbol, 100, "5"), "150=0");

            replaceReturningMatchers();
            addGatewayAtNewSite();
            engine.expectResponse(formatCancel("B2", "B", symbol), "150=4|41=B");
            engine.waitUntilLoggedOn(2);
        }
    }

    private void retireSite() {
        assertThat(runCommand(cluster, "retire-site", "a").assertExitCode(CommandException.REFUSED))
                .contains("gateway-0 of site a is still running");
        nodes.killNode(PRIMARY);
        assertThat(runCommand(cluster, "status").assertExitCode(0)).contains("run `holdfast retire-site a`");
        assertThat(runCommand(cluster, "retire-site", "a").assertExitCode(0))
                .startsWith("Retired matcher-0, matcher-1, gateway-0.");
        assertThat(runCommand(cluster, "retire-site", "a").assertExitCode(0))
                .contains("no matcher or gateway that is not retired");
        assertThat(runCommand(cluster, "status").assertExitCode(0))
                .doesNotContain("retire-site a", "\ngateway-0 ")
                .contains("retired;");
    }

    private void addGatewayAtNewSite() {
        runCommand(cluster, "add-gateway", "--host=127.0.0.1", "--site=d").assertExitCode(0);
        assertThat(runCommand(cluster, "sessions", "assign-backups", "--json").assertExitCode(0))
                .contains("F001S01", "F001S02");
        ClusterFile file = ClusterFile.readFile(nodes.getClusterFile().path());
        assertThat(file.readBrokers())
                .allMatch(broker -> broker.gateway().equals("gateway-1")
                        && broker.backupPort()
                                == file.config().gateways().get(2).fixPort());
    }

    private void replaceReturningMatchers() {
        for (NodeId matcher : LOST_MATCHERS) {
            nodes.resumeNode(matcher);
            waitUntil("the exit of " + matcher, () -> nodes.findProcess(matcher).isEmpty());
            assertThat(nodes.getLogFile(matcher))
                    .content()
                    .contains("`holdfast retire-site` has fenced this " + matcher);
            nodes.wipeNode(matcher);
            runCommand(cluster, "replace-matcher", matcher.toString(), "--host=127.0.0.1", "--site=d")
                    .assertExitCode(0);
            nodes.startNode(matcher);
            waitUntil(
                    "the recovery of " + matcher,
                    () -> nodes.getStatus().getNode(matcher).isServing());
        }
        assertThat(runCommand(cluster, "status", "--json")
                        .parseJsonLines()
                        .getFirst()
                        .findValuesAsText("site"))
                .containsExactly("d", "d", "b", "b", "c", "b");
    }

    /** The gateway dials a paused matcher instead of those of the other sites. */
    private void cutOffSite() {
        LOST_MATCHERS.forEach(nodes::pauseNode);
        MatcherConfig paused = nodes.getConfig().matchers().getFirst();
        for (int index = LOST_MATCHERS.size();
                index < nodes.getConfig().matchers().size();
                index++) {
            nodes.getClient()
                    .sendCommand(
                            PRIMARY,
                            Requests.createSetMatcherAddress(index, paused.host(), paused.port()),
                            "the change of address");
        }
    }
}
