package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runInProcess;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.node.fault.MachineFaults;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** What an operator sees of load shedding: the status, the metrics that the alerts query, and the history. */
class OverloadReportingTest {
    private static final NodeId MATCHER = NodeId.ofMatcher(0);
    private static final NodeId GATEWAY = NodeId.ofGateway(0);
    private static final String FIRM = "FLOODER";
    private static final int BATCH_SIZE = 1000;

    /** A gateway then commits a window of requests only a few times a second. */
    private static final Duration SYNC_DELAY = Duration.ofMillis(150);

    @Test
    void namesTheFirmThatIsShed() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "")) {
            Path faultFile = cluster.getDirectory().resolve("faults");
            restartWithFaultFile(cluster, faultFile);
            try (FixClient broker = cluster.logOnNewSession(0, "firm=" + FIRM)) {
                assertThat(runInProcess(cluster, "status").assertExitCode(0)).doesNotContain("SHEDDING");
                MachineFaults.NONE.withSyncDelay(SYNC_DELAY).writeFile(faultFile);

                long rejectCount = floodUntilReported(cluster, broker);
                MachineFaults.NONE.writeFile(faultFile);
                TestCluster.waitUntil(
                        "load shedding has ended",
                        () -> !cluster.getNodes().getStatus().isShedding());

                assertThat(cluster.readMetrics(GATEWAY))
                        .containsPattern("(?m)^holdfast_gateway_shed_requests_total\\S* " + rejectCount + "\\.0$")
                        .containsPattern("(?m)^holdfast_gateway_firm_shed_requests_total\\S*firm=\"" + FIRM + "\"\\S* "
                                + rejectCount + "\\.0$");
                TestCluster.waitUntil(
                        "the history has the period's totals",
                        () -> readHistory(cluster).contains(FIRM + " (" + rejectCount + ")"));
                assertThat(readHistory(cluster)).containsPattern("Z +[\\d.]+ +" + rejectCount + " +" + FIRM);
            }
        }
    }

    private static void restartWithFaultFile(TestCluster cluster, Path faultFile) {
        MachineFaults.NONE.writeFile(faultFile);
        cluster.getNodes()
                .setExtraOptions(
                        node -> node.equals(MATCHER) ? List.of("--chaos-fault-file", faultFile.toString()) : List.of());
        cluster.getNodes().killNode(MATCHER);
        cluster.startAllNodes();
    }

    /** Returns the count of rejects for overload that the broker got. */
    private static long floodUntilReported(TestCluster cluster, FixClient broker) {
        AtomicBoolean isReported = new AtomicBoolean();
        CompletableFuture<Void> sender = CompletableFuture.runAsync(
                () -> sendUntil(broker, isReported), Thread.ofPlatform().daemon()::start);
        CompletableFuture<Long> reader = CompletableFuture.supplyAsync(
                () -> countRejects(broker), Thread.ofPlatform().daemon()::start);
        try {
            TestCluster.waitUntil("the status names the firm", () -> {
                String text = runInProcess(cluster, "status").output();
                return text.contains("% headroom, SHEDDING LOAD") && text.contains("most of them of " + FIRM + " (");
            });
        } finally {
            isReported.set(true);
        }
        sender.join();
        return reader.join();
    }

    private static void sendUntil(FixClient broker, AtomicBoolean isDone) {
        String request = formatStatus("UNKNOWN", "SYM0000");
        while (!isDone.get()) {
            broker.getSocket()
                    .writeText(IntStream.range(0, BATCH_SIZE)
                            .mapToObj(_ -> broker.encodeMessage(request))
                            .collect(Collectors.joining()));
        }
        // A cancel is never refused, and its outcome follows the responses to all earlier requests.
        broker.sendMessage(formatCancel("LAST", "UNKNOWN", "SYM0000"));
    }

    private static long countRejects(FixClient broker) {
        long rejectCount = 0;
        ReceivedMessage message;
        do {
            message = broker.receiveMessage().orElseThrow();
            rejectCount += message.getValue(58).contains("overloaded") ? 1 : 0;
        } while (!message.getValue(35).equals("9"));
        return rejectCount;
    }

    private static String readHistory(TestCluster cluster) {
        return runInProcess(cluster, "history", "overloads").assertExitCode(0);
    }
}
