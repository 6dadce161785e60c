package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.node.local.Launcher;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.clients.QuickFixJavaEngine;
import io.holdfast.systemtests.clients.StockEngine;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.systemtests.fixture.TestSession;
import io.holdfast.testbed.ActiveLoad;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import quickfix.ConfigError;

/** Follows docs/backup.md with QuickFIX/J. */
class BackupTest {
    private static final String SYMBOL = "OWN";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, 8, "");

    private final LocalCluster nodes = cluster.getNodes();
    private final TestSession session = cluster.addSession();

    @TempDir
    private Path backup;

    @Test
    void restoresOnlineBackupForCancelsOnlyAndIssuesNoIdAgain() throws Exception {
        String lastEntryTime;
        ReceivedMessage lostFill;
        try (ActiveLoad load = cluster.startLoad(1000);
                StockEngine broker = logOnBroker()) {
            runCommand(cluster, "instruments", "add", SYMBOL).assertExitCode(0);
            broker.expectResponse(formatBuy("CANCELLED", SYMBOL, 10, "6") + GOOD_TILL_CANCEL, "150=0");
            runCommand(cluster, "close-day").assertExitCode(0);
            runCommand(cluster, "close-day").assertExitCode(0);
            broker.waitUntilConfirmed(broker.expectResponse(formatBuy("FILLED", SYMBOL, 10, "5"), "150=0"));
            lastEntryTime = runCommand(cluster, "backup", "--to", backup.toString(), "--json")
                    .parseJsonLines()
                    .getFirst()
                    .get("last_entry_time")
                    .asText();
            broker.expectResponse(formatCancel("C", "CANCELLED", SYMBOL), "150=4");
            lostFill = sellOneLot(broker);
            assertThat(load.getSessionLossCount()).isZero();
        }
        verifyBackup().assertExitCode(0);

        nodes.killAll();
        restoreBackup().assertExitCode(CommandException.INVALID_INPUT);
        nodes.getConfig().listNodes().forEach(nodes::wipeNode);
        assertThat(restoreBackup().assertExitCode(0)).contains(lastEntryTime);
        nodes.startAll();
        TestCluster.waitForRecoveringMatchers(nodes);
        assertThat(runCommand(cluster, "force-recovery", "--accept-data-loss").assertExitCode(0))
                .contains(lastEntryTime);
        cluster.startAllNodes();
        nodes.killNode(cluster.findLeader());

        try (StockEngine broker = logOnBroker()) {
            broker.expectResponse(formatSell("EARLY", SYMBOL, 10, "5"), "150=8|103=2");
            broker.expectResponse(formatReplace("R", "FILLED", SYMBOL, 20, "5"), "35=9");
            ReceivedMessage status = broker.expectResponse(formatStatus("CANCELLED", SYMBOL), "150=I|39=0");
            assertThat(Long.parseLong(status.getValue(17))).isGreaterThan(Long.parseLong(lostFill.getValue(17)));
            broker.expectResponse(formatCancel("C", "CANCELLED", SYMBOL), "150=4");

            runCommand(cluster, "resume").assertExitCode(0);
            ReceivedMessage fill = sellOneLot(broker);
            for (int tag : List.of(17, 37, 527)) {
                assertThat(Long.parseLong(fill.getValue(tag))).isGreaterThan(Long.parseLong(lostFill.getValue(tag)));
            }
        }
        String date = runCommand(cluster, "archive", "list", "--json")
                .parseJsonLines()
                .getFirst()
                .get(0)
                .get("date")
                .asText();
        // The loss may have included another close of this date, unless midnight has preceded the backup.
        int expectedExitCode = lastEntryTime.startsWith(date) ? CommandException.FAILED : 0;
        assertThat(runCommand(cluster, "export", "orders", "--date", date).assertExitCode(expectedExitCode))
                .contains("\"CANCELLED\"");
        runCommand(cluster, "export", "trades").assertExitCode(CommandException.FAILED);
        runCommand(cluster, "close-day").assertExitCode(0);
        runCommand(cluster, "export", "trades").assertExitCode(0);
        String lossDate = runCommand(cluster, "archive", "list", "--json")
                .parseJsonLines()
                .getFirst()
                .findValuesAsText("date")
                .getLast();
        for (String command : List.of("export trades", "audit " + session.senderCompId())) {
            assertThat(runCommand(cluster, (command + " --date " + lossDate).split(" "))
                            .assertExitCode(CommandException.FAILED))
                    .contains("the cluster has lost what happened from");
        }

        try (Stream<Path> files = Files.list(backup.resolve("state"))) {
            Files.write(files.findFirst().orElseThrow(), new byte[] {1}, StandardOpenOption.APPEND);
        }
        assertThat(verifyBackup().assertExitCode(CommandException.FAILED)).contains("does not match");
    }

    private StockEngine logOnBroker() throws ConfigError {
        StockEngine broker = new QuickFixJavaEngine(session, cluster.getFixAddress(0), "ResetOnLogon=Y\nHeartBtInt=5");
        broker.waitUntilLoggedOn(1);
        return broker;
    }

    /** Returns the seller's fill. */
    private static ReceivedMessage sellOneLot(StockEngine broker) throws InterruptedException {
        broker.expectResponse(formatSell("S", SYMBOL, 1, "5"), "150=0");
        return Stream.of(broker.expectMessage("150=F|31=5"), broker.expectMessage("150=F|31=5"))
                .filter(fill -> fill.hasFields("11=S"))
                .findFirst()
                .orElseThrow();
    }

    private CommandRun verifyBackup() {
        return CommandRun.runProcess(Launcher.createProcess(List.of("verify-backup", backup.toString())));
    }

    private CommandRun restoreBackup() {
        NodeId matcher = NodeId.ofMatcher(1);
        return runCommand(
                cluster,
                "restore",
                "--from",
                backup.toString(),
                "--node",
                matcher.toString(),
                "--data-dir",
                nodes.getDataDirectory(matcher).toString());
    }
}
