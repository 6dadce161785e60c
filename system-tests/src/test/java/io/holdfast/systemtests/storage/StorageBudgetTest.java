package io.holdfast.systemtests.storage;

import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import org.junit.jupiter.api.Test;

class StorageBudgetTest {
    private static final int BATCH_SIZE = 200;
    private static final int MAX_ORDER_COUNT = 100_000;

    /** Makes each order take more memory, so that fewer reach the budget. */
    private static final String ROUTING_FIELDS = "|115=" + "C".repeat(32) + "|116=" + "S".repeat(32);

    @Test
    void heaviestSessionIsRefusedUntilCloseOfDayFreesMemory() {
        try (TestCluster cluster = TestCluster.startCluster(1, 1, "[storage]\nmemory_budget_mib = 24\n");
                FixClient heavy = cluster.logOnNewSession(0);
                FixClient light = cluster.logOnNewSession(0)) {
            String symbol = cluster.allocateSymbol();
            ReceivedMessage firstReport = heavy.expectResponse(formatBuy("first", symbol, 1, "1"), "150=0");

            assertThat(floodUntilRefused(heavy, symbol).getValue(58)).contains("storage");

            light.expectResponse(formatBuy("a", symbol, 1, "1"), "150=0");
            heavy.logOut();
            heavy.logOn(cluster.getFixAddress(0));
            heavy.expectResponse(formatCancel("cancel", "first", symbol), "150=4");
            long seqNum = firstReport.getSeqNum();
            heavy.expectResponse("35=2|7=" + seqNum + "|16=" + seqNum, "43=Y|11=first");
            assertThat(CommandRun.runCommand(cluster, "status").assertExitCode(0))
                    .contains("near its storage budget", "restricted sessions 1");

            heavy.logOut();
            CommandRun.runCommand(cluster, "close-day").assertExitCode(0);
            TestCluster.waitUntil(
                    "the memory is free again",
                    () -> !CommandRun.runCommand(cluster, "status")
                            .assertExitCode(0)
                            .contains("storage budget"));
        }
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
