package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BackupRepairTest {
    private static final String SEGMENT_PATH = "state/reports-000000000000.dat";
    private static final String CL_ORD_ID = "RETAINED";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, "[storage]\nreport_retention_hours = 0\n");

    @TempDir
    private Path outputDirectory;

    /** No matcher has the reclaimed record, so its slice stays incomplete, and no scrub repairs it again. */
    @Test
    void copiesRepairedReportBesideMissingReclaimedOne() throws IOException {
        String symbol = cluster.allocateSymbol();
        for (String clOrdId : List.of("RECLAIMED", CL_ORD_ID)) {
            try (FixClient broker = cluster.logOnNewSession(0)) {
                broker.expectResponse(Orders.formatBuy(clOrdId, symbol, 1, "1") + Orders.GOOD_TILL_CANCEL, "150=0");
                // These keep later appends from rewriting the block of that report.
                broker.expectResponses(
                        100, index -> Orders.formatBuy("A" + index, symbol, 1, "1") + Orders.GOOD_TILL_CANCEL, "150=0");
                broker.logOutWithConfirmation(cluster.getFixAddress(0));
                cluster.waitUntilLoggedOut(broker.getSession());
            }
            runCommand(cluster, "close-day").assertExitCode(0);
            runBackup("after-" + clOrdId);
        }
        // After a snapshot and a restart, neither a replay nor the memory tail has the report.
        for (NodeId matcher : cluster.getNodes().getConfig().listNodes(NodeId.Kind.MATCHER)) {
            runCommand(cluster, "backup", matcher.toString(), "--to=" + outputDirectory.resolve(matcher.toString()))
                    .assertExitCode(0);
        }
        cluster.getNodes().killAll();
        for (int index = 0; index < 3; index++) {
            damageReport(index, "RECLAIMED");
        }
        cluster.startAllNodes();
        assertThat(runBackup("sparse")).contains("lacks part of " + SEGMENT_PATH);

        damageReport(0, CL_ORD_ID);
        runBackup("repaired");

        assertThat(Files.readString(
                        outputDirectory.resolve("repaired").resolve(SEGMENT_PATH), StandardCharsets.ISO_8859_1))
                .contains(CL_ORD_ID);
    }

    private void damageReport(int matcherIndex, String clOrdId) throws IOException {
        Path path = cluster.getNodes()
                .getDataDirectory(NodeId.ofMatcher(matcherIndex))
                .resolve(SEGMENT_PATH);
        int position = Files.readString(
                        outputDirectory.resolve("after-" + CL_ORD_ID).resolve(SEGMENT_PATH),
                        StandardCharsets.ISO_8859_1)
                .indexOf(clOrdId);
        try (FileChannel segment = FileChannel.open(path, StandardOpenOption.WRITE)) {
            segment.write(ByteBuffer.allocate(1), position);
            segment.force(true);
        }
    }

    private String runBackup(String name) {
        return runCommand(cluster, "backup", "matcher-0", "--to=" + outputDirectory.resolve(name))
                .assertExitCode(0);
    }
}
