package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.node.local.PortReservation;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.DefectAgent;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/quarantine.md on processes in which a Java agent has planted defects. A start without it is a corrected build. */
class QuarantineTest {
    private static final NodeId LEARNER = NodeId.ofLearner(0);
    private static final String ISIN = "DE0007164600";

    @AutoClose
    private final TestCluster cluster = TestCluster.startWithLearners(3, 1, "", QuarantineTest::startDefectiveNodes);

    private final LocalCluster nodes = cluster.getNodes();
    private final String symbol = cluster.allocateSymbol();
    private final String otherSymbol = cluster.allocateSymbol();

    @Test
    void refusesOrderThatThrowsAfterItsFirstFillAndCorrectedBuildReplaysThat() {
        try (FixClient maker = cluster.logOnNewSession(0);
                FixClient taker = cluster.logOnNewSession(0)) {
            maker.expectResponse(formatSell("FIRST", symbol, 10, "5"), "150=0");
            maker.expectResponse(formatSell("SECOND", symbol, DefectAgent.THROWING_FILL_QUANTITY, "6"), "150=0");
            NodeId absentMatcher = NodeId.ofMatcher((cluster.findLeader().index() + 1) % 3);
            nodes.killNode(absentMatcher);
            nodes.killNode(LEARNER);
            runCommand(cluster, "quarantine", "--entry=1").assertExitCode(CommandException.REFUSED);

            taker.getSocket()
                    .writeText(taker.encodeMessage(formatBuy("EARLIER", otherSymbol, 10, "5"))
                            + taker.encodeMessage(formatBuy("FAILING", symbol, 9_000, "6")));
            String entry = waitForFailure(taker, "FAILING");
            assertThat(runCommand(cluster, "quarantine", "--entry", entry).assertExitCode(0))
                    .contains("FAILING", symbol + " is halted");

            receiveOutcome(taker).assertFields("11=EARLIER|150=0");
            receiveOutcome(taker).assertFields("11=FAILING|150=8|14=0|103=99");
            taker.expectResponse(formatBuy("RETRY", symbol, 9_000, "6"), "150=8|103=2");
            maker.expectResponse(formatSell("OTHER", otherSymbol, 10, "5"), "150=0");
            maker.expectMessage("11=OTHER|150=F");
            taker.expectMessage("11=EARLIER|150=F");
            runCommand(cluster, "quarantine", "--entry", entry).assertExitCode(0);
            assertThat(runCommand(cluster, "history", "commands").assertExitCode(0))
                    .contains("Quarantine phase=DECIDED", "entryIndex=" + entry, "clOrdId='FAILING'");

            // These two have never thrown, and would apply the order if they did not learn the marker.
            cluster.startAllNodes();
            runCommand(cluster, "transfer-leader", absentMatcher.toString()).assertExitCode(0);
            taker.expectResponse(formatStatus("FAILING", symbol), "150=I|39=8|14=0");
            maker.expectResponse(formatStatus("FIRST", symbol), "150=I|39=0|151=10");

            nodes.getConfig().listNodes(NodeId.Kind.MATCHER).forEach(nodes::killNode);
            nodes.wipeNode(absentMatcher);
            cluster.startAllNodes();
            runCommand(cluster, "instruments", "resume", symbol).assertExitCode(0);
            taker.expectResponse(formatBuy("FAILING", symbol, 9_000, "6"), "150=8|103=6");
            taker.expectResponse(formatBuy("CORRECTED", symbol, 9_000, "6"), "150=0");
            taker.expectMessage("150=F|32=10");
            taker.expectMessage("150=F|32=" + DefectAgent.THROWING_FILL_QUANTITY);
            assertThat(nodes.getStatus().isEveryNodeServing()).isTrue();
        }
    }

    @Test
    void survivesRetryOfQuarantinedCancelAndRequestThatNeverReturns() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("BAD", symbol, DefectAgent.THROWING_CANCEL_QUANTITY, "5"), "150=0");
            broker.expectResponse(formatBuy("GOOD", symbol, 10, "5"), "150=0");
            long processId = nodes.findProcess(LEARNER).orElseThrow().pid();
            long revision = nodes.getClient().queryLeader().definitionRevision();

            broker.sendMessage(formatCancel("CANCEL", "BAD", symbol));
            runCommand(cluster, "quarantine", "--entry", waitForFailure(broker, "CANCEL"))
                    .assertExitCode(0);
            receiveOutcome(broker).assertFields("35=9|11=CANCEL|41=BAD|39=0|102=99");
            assertThat(nodes.getClient().queryLeader().definitionRevision()).isGreaterThan(revision);
            runCommand(cluster, "apply-config").assertExitCode(0);
            broker.expectResponse(formatCancel("RETRY", "BAD", symbol), "35=9|39=0|102=99");
            broker.expectResponse(formatCancel("ANOTHER", "GOOD", symbol), "150=4");

            runCommand(cluster, "instruments", "adjust", otherSymbol, "--set", "isin=" + ISIN)
                    .assertExitCode(0);
            broker.sendMessage(formatBuy("HANGING", "[N/A]", DefectAgent.HANGING_QUANTITY, "5") + "|22=4|48=" + ISIN);
            runCommand(cluster, "quarantine", "--entry", waitForFailure(broker, "HANGING"))
                    .assertExitCode(0);
            receiveOutcome(broker).assertFields("11=HANGING|150=8|103=99");
            runCommand(cluster, "apply-config").assertExitCode(0);
            broker.expectResponse(formatBuy("HALTED", otherSymbol, 10, "5"), "150=8|103=2");
            broker.expectResponse(formatBuy("LATER", cluster.allocateSymbol(), 10, "5"), "150=0");

            waitUntil("every node's return", () -> nodes.getStatus().isEveryNodeServing());
            assertThat(nodes.findProcess(LEARNER).orElseThrow().pid()).isEqualTo(processId);
        }
    }

    @Test
    void failsIfBrokersHaveFillsOfTheRequest() {
        int makerCount = 3_000;
        try (FixClient maker = cluster.logOnNewSession(0);
                FixClient taker = cluster.logOnNewSession(0)) {
            maker.expectResponses(makerCount, index -> formatSell("M" + index, symbol, 1, "5"), "150=0");
            maker.expectResponse(formatSell("LAST", symbol, DefectAgent.THROWING_FILL_QUANTITY, "6"), "150=0");

            // The corrected matcher applies the whole order. The others then fail, and a majority of them could store a
            // marker.
            NodeId correctedMatcher = NodeId.ofMatcher(0);
            nodes.killNode(correctedMatcher);
            cluster.startAllNodes();
            runCommand(cluster, "transfer-leader", correctedMatcher.toString()).assertExitCode(0);
            taker.expectResponse(formatBuy("SWEEP", symbol, 9_000, "6"), "150=0");
            nodes.killNode(correctedMatcher);
            nodes.killNode(LEARNER);
            nodes.getConfig().listNodes(NodeId.Kind.MATCHER).forEach(nodes::killNode);
            List.of("matcher-1", "matcher-2").forEach(name -> runWithDefects(cluster, "start", name));

            assertThat(runCommand(cluster, "quarantine", "--entry", waitForFailure(taker, "SWEEP"))
                            .assertExitCode(CommandException.REFUSED))
                    .contains("gateway-0 has got the report");

            nodes.getConfig().listNodes(NodeId.Kind.MATCHER).forEach(nodes::killNode);
            cluster.startAllNodes();
            for (int index = 0; index < makerCount; index++) {
                taker.expectMessage("150=F|32=1");
            }
            taker.expectMessage("150=F|32=" + DefectAgent.THROWING_FILL_QUANTITY);
        }
    }

    @Test
    void failsIfAnEarlierBuildHasAppliedTheRequest() {
        nodes.killAll();
        cluster.startAllNodes();
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("ACCEPTED", symbol, DefectAgent.THROWING_QUANTITY, "5"), "150=0");
            nodes.killAll();
            nodes.getConfig().listNodes().parallelStream()
                    .forEach(node -> runWithDefects(cluster, "start", node.toString()));

            assertThat(runCommand(cluster, "quarantine", "--entry", waitForFailure(broker, "ACCEPTED"))
                            .assertExitCode(CommandException.REFUSED))
                    .contains("failed only in a replay");

            nodes.killAll();
            cluster.startAllNodes();
            broker.logOnWithReset(cluster.getFixAddress(0));
            queryStatus(broker, "ACCEPTED").assertFields("39=0");
        }
    }

    @Test
    void succeedsAfterRestartOfEveryNodeWithTheSameBuild() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.sendMessage(formatBuy("FAILING", symbol, DefectAgent.THROWING_QUANTITY, "5"));
            waitUntil(
                    "every matcher's failure",
                    () -> nodes.getClient().queryMatchers().listStoppedNodes().size() == 3);
            nodes.killAll();
            nodes.getConfig().listNodes().parallelStream()
                    .forEach(node -> runWithDefects(cluster, "start", node.toString()));

            runCommand(cluster, "quarantine", "--entry", waitForFailure(broker, "FAILING"))
                    .assertExitCode(0);

            cluster.startAllNodes();
            broker.logOnWithReset(cluster.getFixAddress(0));
            queryStatus(broker, "FAILING").assertFields("39=8|103=99");
        }
    }

    @Test
    void promotionAndRestoreKeepTheQuarantineOfCancel(@TempDir Path backup) {
        TestSession session;
        try (FixClient broker = cluster.logOnNewSession(0)) {
            session = broker.getSession();
            broker.expectResponse(formatBuy("BAD", symbol, DefectAgent.THROWING_CANCEL_QUANTITY, "5"), "150=0");
            broker.sendMessage(formatCancel("CANCEL", "BAD", symbol));
            runCommand(cluster, "quarantine", "--entry", waitForFailure(broker, "CANCEL"))
                    .assertExitCode(0);
            receiveOutcome(broker).assertFields("35=9|102=99");
        }
        long commitIndex = nodes.getClient().queryLeader().commitIndex();
        waitUntil(
                "the learner's copy", () -> nodes.getClient().queryNode(LEARNER).appliedIndex() >= commitIndex);
        runCommand(cluster, "backup", "--to=" + backup).assertExitCode(0);
        nodes.getConfig().listNodes().stream()
                .filter(node -> !node.equals(LEARNER))
                .forEach(nodes::wipeNode);

        try (PortReservation sparePorts = PortReservation.reservePorts(1)) {
            runCommand(cluster, "init-standby", "--matchers=1", "--base-port=" + sparePorts.getBasePort())
                    .assertExitCode(0);
            try (LocalCluster spare = new LocalCluster(cluster.getDirectory().resolve("standby"))) {
                try {
                    runCommand(cluster, "promote-standby", "learner-0", "--accept-data-loss")
                            .assertExitCode(0);
                    assertQuarantineLastsUntilInstrumentResumes(spare, session);
                } finally {
                    spare.killAll();
                }
            }
        }

        nodes.wipeNode(LEARNER);
        Path dataDirectory = nodes.getDataDirectory(NodeId.ofMatcher(0));
        runCommand(cluster, "restore", "--from=" + backup, "--node=matcher-0", "--data-dir=" + dataDirectory)
                .assertExitCode(0);
        nodes.startAll();
        TestCluster.waitForRecoveringMatchers(nodes);
        runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0);
        cluster.startAllNodes();
        assertQuarantineLastsUntilInstrumentResumes(nodes, session);
    }

    private void assertQuarantineLastsUntilInstrumentResumes(LocalCluster recovered, TestSession session) {
        runCommand(recovered, "apply-config").assertExitCode(0);
        runCommand(recovered, "resume").assertExitCode(0);
        try (FixClient broker = new FixClient(session)) {
            broker.logOnWithReset(recovered.getConfig().gateways().getFirst().getFixAddress());
            broker.sendMessage(formatCancel("RETRY", "BAD", symbol));
            Stream.generate(() -> broker.receiveMessage().orElseThrow())
                    .filter(message -> !message.hasFields("97=Y"))
                    .findFirst()
                    .orElseThrow()
                    .assertFields("35=9|11=RETRY|39=0|102=99");
            broker.expectResponse(formatBuy("HALTED", symbol, 10, "5"), "150=8|103=2");
            broker.expectResponse(formatBuy("OTHER", otherSymbol, 10, "5"), "150=0");

            runCommand(recovered, "instruments", "resume", symbol).assertExitCode(0);
            broker.expectResponse(formatCancel("CORRECTED", "BAD", symbol), "150=4");
        }
    }

    /** Returns the entry that {@code status} names. */
    private String waitForFailure(FixClient broker, String clOrdId) {
        JsonNode request = Polling.pollUntil(
                () -> runCommand(cluster, "status", "--json")
                        .parseJsonLines()
                        .getFirst()
                        .path("failed_request"),
                node -> node.path("cl_ord_id").asText().equals(clOrdId),
                TestCluster.TIMEOUT);
        assertThat(request.path("session").asText())
                .isEqualTo(broker.getSession().senderCompId());
        return request.path("entry").asText();
    }

    /** Skips the messages that repeat after a reset. */
    private ReceivedMessage queryStatus(FixClient broker, String clOrdId) {
        broker.sendMessage(formatStatus(clOrdId, symbol));
        return Stream.generate(() -> broker.getSocket().readMessage().orElseThrow())
                .filter(message -> message.hasFields("150=I"))
                .findFirst()
                .orElseThrow();
    }

    /** Skips the pending notices of the outage. */
    private static ReceivedMessage receiveOutcome(FixClient broker) {
        ReceivedMessage message = broker.receiveMessage().orElseThrow();
        while (message.hasFields("150=A") || message.hasFields("150=6")) {
            message = broker.receiveMessage().orElseThrow();
        }
        return message;
    }

    private static void startDefectiveNodes(TestCluster cluster) {
        runWithDefects(cluster, "up");
    }

    private static void runWithDefects(TestCluster cluster, String... arguments) {
        ProcessBuilder builder = Launcher.createProcess(List.of("local"));
        builder.command().addAll(List.of(arguments));
        builder.command().add("--dir=" + cluster.getDirectory());
        String agentOption = DefectAgent.writeJar(
                cluster.getDirectory().resolve("defects-" + arguments[arguments.length - 1] + ".jar"));
        builder.environment().merge("HOLDFAST_JAVA_OPTS", agentOption, (first, second) -> first + " " + second);
        CommandRun.runProcess(builder).assertExitCode(0);
    }
}
