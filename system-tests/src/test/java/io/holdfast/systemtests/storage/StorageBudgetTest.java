package io.holdfast.systemtests.storage;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StorageBudgetTest {
    private static final int BATCH_SIZE = 200;
    private static final int MAX_ORDER_COUNT = 100_000;

    private static final int STATUS_COUNT_PER_ORDER = 500;

    /** Their answers' SenderSubIDs alone exceed the disk budget of 500 MiB. */
    private static final int MAX_STATUS_COUNT = 2_700_000;

    /** Makes each order take more memory, so that fewer reach the budget. */
    private static final String ROUTING_FIELDS = "|115=" + "C".repeat(32) + "|116=" + "S".repeat(32);

    @Test
    void heaviestFirmIsRefusedUntilCloseOfDayFreesMemory() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "[storage]\nmemory_budget_mib = 24\n");
                FixClient heavy = cluster.logOnNewSession(0);
                FixClient light = cluster.logOnNewSession(0)) {
            String symbol = cluster.allocateSymbol();
            ReceivedMessage firstReport = heavy.expectResponse(formatBuy("first", symbol, 1, "1"), "150=0");

            assertThat(floodUntilRefused(heavy, symbol).getValue(58)).contains("storage");

            light.expectResponse(formatBuy("a", symbol, 1, "1"), "150=0");
            ReceivedMessage lastRefusal = heavy.expectResponses(
                            12_000, index -> formatBuy("R" + index, symbol, 1, "1"), "43=")
                    .getLast()
                    .assertFields("150=8");
            heavy.expectResponse(formatReplace("refused", "first", symbol, 2, "1"), "35=9|41=first|39=0");
            heavy.expectResponse(formatStatus("refused", symbol), "150=I|11=refused|39=0|38=1");
            heavy.expectResponse(formatCancel("C", "0-0", symbol), "150=4");
            heavy.expectResponses(12_000, index -> formatCancel("C" + index, "0-0", symbol), "35=9|102=0");
            heavy.logOut();
            heavy.logOn(cluster.getFixAddress(0));
            heavy.expectResponse(formatStatus("refused", symbol), "150=I|11=refused|39=0|38=1");
            heavy.expectResponse(formatStatus("C11999", symbol), "150=I|39=4");
            heavy.expectResponse(formatCancel("cancel", "refused", symbol), "150=4|41=first");
            long seqNum = firstReport.getSeqNum();
            heavy.expectResponse("35=2|7=" + seqNum + "|16=" + seqNum, "43=Y|11=first");
            heavy.expectResponse("35=2|7=%1$d|16=%1$d".formatted(lastRefusal.getSeqNum()), "43=Y|11=R11999");
            assertThat(CommandRun.runCommand(cluster, "status").assertExitCode(0))
                    .contains("near its storage budget", "restricted sessions 1");

            heavy.logOut();
            CommandRun.runCommand(cluster, "close-day").assertExitCode(0);
            waitUntilBudgetIsFree(cluster);
        }
    }

    @Test
    void statusFloodRestrictsOnlyItsFirmAndAPurgeFreesTheDisk() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "[storage]\ndisk_budget_mib = 500\n");
                FixClient heavy = cluster.logOnNewSession(0, "firm=HEAVY");
                FixClient sibling = cluster.logOnNewSession(0, "firm=HEAVY");
                FixClient light = cluster.logOnNewSession(0)) {
            String symbol = cluster.allocateSymbol();
            light.expectResponse(formatBuy("before", symbol, 1, "1"), "150=0");
            heavy.expectResponse(formatBuy("first", symbol, 1, "1"), "150=0");
            String status = formatStatus("first", symbol).replace("35=H", "35=H|50=" + "S".repeat(200));
            ReceivedMessage refusal = floodStatusUntilRefused(heavy, status, sibling, symbol);
            assertThat(refusal.assertFields("150=8").getValue(58)).contains("storage");
            heavy.expectResponses(30_000, _ -> status, "150=I|39=0");
            light.expectResponse(formatBuy("after", symbol, 1, "1"), "150=0");
            long cancelSeqNum = heavy.expectResponse(formatCancel("last", "first", symbol), "150=4")
                    .getSeqNum();

            assertThat(CommandRun.runCommand(cluster, "firms", "purge", "HEAVY")
                            .assertExitCode(CommandException.REFUSED))
                    .contains("disabled");
            for (FixClient client : List.of(heavy, sibling)) {
                client.logOut();
                CommandRun.runCommand(
                                cluster,
                                "sessions",
                                "disable",
                                client.getSession().senderCompId())
                        .assertExitCode(0);
            }
            CommandRun.runCommand(cluster, "firms", "purge", "HEAVY").assertExitCode(0);

            waitUntilBudgetIsFree(cluster);
            light.expectResponse("35=2|7=2|16=2", "43=Y|11=before");
            assertThat(CommandRun.runCommand(
                                    cluster, "audit", heavy.getSession().senderCompId())
                            .assertExitCode(0))
                    .contains("11=first", "34=" + cancelSeqNum)
                    .doesNotContain("150=I");
        }
    }

    @Test
    void floodingFirmIsSuspendedAndGetsAResendOfEveryAnswer() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "[storage]\ndisk_budget_mib = 150\n");
                FixClient heavy = cluster.logOnNewSession(0, "firm=HEAVY");
                FixClient light = cluster.logOnNewSession(0)) {
            String symbol = cluster.allocateSymbol();
            heavy.expectResponse(formatBuy("first", symbol, 1, "1"), "150=0");
            String status = formatStatus("first", symbol).replace("35=H", "35=H|50=" + "S".repeat(200));

            List<String> execIds = new ArrayList<>();
            ReceivedMessage message = heavy.expectResponse(status, "150=I");
            for (; message.hasFields("150=I"); message = heavy.expectMessage("35=8")) {
                assertThat(execIds.size()).isLessThan(MAX_STATUS_COUNT);
                if (execIds.size() % BATCH_SIZE == 0) {
                    IntStream.range(0, BATCH_SIZE).forEach(_ -> heavy.sendMessage(status));
                }
                execIds.add(message.getValue(17));
            }

            execIds.add(message.assertFields("150=4|11=first").getValue(17));
            assertThat(heavy.expectMessage("35=5").getValue(58)).contains("storage limit");
            heavy.expectDisconnect();
            light.expectResponse(formatBuy("after", symbol, 1, "1"), "150=0");
            heavy.logOn(cluster.getFixAddress(0));
            heavy.sendGapFill(Long.parseLong(heavy.expectMessage("35=2").getValue(7)), heavy.getNextSeqNum());
            heavy.sendMessage("35=2|7=3|16=" + message.getSeqNum());
            execIds.forEach(execId -> heavy.expectMessage("43=Y|17=" + execId));
        }
    }

    private static void waitUntilBudgetIsFree(TestCluster cluster) {
        TestCluster.waitUntil(
                "the budget is free again",
                () -> !CommandRun.runCommand(cluster, "status")
                        .assertExitCode(0)
                        .contains("storage budget"));
    }

    /** Returns the first refusal of the orders that {@code sibling} sends between the batches of {@code flooder}. */
    private static ReceivedMessage floodStatusUntilRefused(
            FixClient flooder, String status, FixClient sibling, String symbol) {
        for (int statusCount = 0; statusCount < MAX_STATUS_COUNT; statusCount += STATUS_COUNT_PER_ORDER) {
            flooder.expectResponses(STATUS_COUNT_PER_ORDER, _ -> status, "150=I|39=0");
            String clOrdId = "A" + statusCount;
            ReceivedMessage response = sibling.expectResponse(formatBuy(clOrdId, symbol, 1, "1"), "35=8|11=" + clOrdId);
            if (!response.hasFields("150=0")) {
                return response;
            }
        }
        throw new AssertionError("no order was refused after " + MAX_STATUS_COUNT + " status requests");
    }

    /** Returns the first refusal. */
    private static ReceivedMessage floodUntilRefused(FixClient client, String symbol) {
        for (int orderCount = 0; orderCount < MAX_ORDER_COUNT; orderCount += BATCH_SIZE) {
            String prefix = orderCount + "-";
            for (ReceivedMessage response : client.expectResponses(
                    BATCH_SIZE,
                    index -> formatBuy(prefix + index, symbol, 1, "1").replace("35=D", "35=D" + ROUTING_FIELDS),
                    "43=")) {
                if (!response.hasFields("150=0")) {
                    return response;
                }
            }
        }
        throw new AssertionError("none of " + MAX_ORDER_COUNT + " orders was refused");
    }
}
