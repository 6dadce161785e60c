package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatCancel;
import static io.holdfast.systemtests.fixture.Orders.formatReplace;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** Follows the longest request that the venue accepts through matching, an outage, a resend and the export. */
class FieldLimitsTest {
    private static final String SYMBOL = "US0378331005.XNAS.COMMON.STOCK.A";
    private static final String ID_PREFIX = "7f3e1c52-9d4b-4a68-b0e7-5c21f8a6d934-00";
    private static final String SUB_ID = "D".repeat(237);
    private static final String PARTIES = IntStream.range(0, 12)
            .mapToObj(index -> "|448=%057d|447=D|452=3|802=1|523=DESK|803=2".formatted(index))
            .collect(Collectors.joining("", "453=12", ""));

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(1, 1, "");

    @AutoClose
    private final FixClient buyer = cluster.logOnNewSession(0);

    @AutoClose
    private final FixClient seller = cluster.logOnNewSession(0);

    @Test
    void everyReportAndRecordHasAllParties() {
        for (String symbol : List.of(SYMBOL, "US0378331005")) {
            runCommand(cluster, "instruments", "add", symbol).assertExitCode(0);
        }
        List<ReceivedMessage> reports = new ArrayList<>();
        reports.add(sendWithParties(formatBuy(ID_PREFIX + 1, SYMBOL, 10, "5"), "150=0"));
        buyer.expectResponse(
                formatReplace("LONG", ID_PREFIX + 1, SYMBOL, 9, "5") + "|526=" + ID_PREFIX,
                "35=9|58=Regulatory fields exceed the limit of 1024 bytes, or 252 each");
        reports.add(
                buyer.expectResponse(formatReplace(ID_PREFIX + 2, ID_PREFIX + 1, SYMBOL, 9, "5") + "|526=S", "150=5"));
        seller.expectResponse(formatSell("S", SYMBOL, 1, "5"), "150=0");
        reports.add(buyer.expectMessage("150=F|526=S"));

        cluster.getNodes().killNode(NodeId.ofMatcher(0));
        reports.add(sendWithParties(formatCancel(ID_PREFIX + 3, ID_PREFIX + 2, SYMBOL), "150=6"));
        cluster.startAllNodes();
        reports.add(buyer.expectMessage("150=4"));

        for (ReceivedMessage report : reports) {
            buyer.sendMessage("35=2|7=%d|16=%d".formatted(report.getSeqNum(), report.getSeqNum()));
            assertThat(List.of(report, buyer.expectMessage("43=Y|17=" + report.getValue(17))))
                    .allSatisfy(message -> assertThat(message.toString()).contains(PARTIES, "|57=" + SUB_ID));
        }
        runCommand(cluster, "close-day").assertExitCode(0);
        String date = runCommand(cluster, "archive", "list", "--json")
                .parseJsonLines()
                .getFirst()
                .findValue("date")
                .asText();
        assertThat(runCommand(cluster, "export", "trades", "--date", date).assertExitCode(0))
                .contains(PARTIES)
                .doesNotContain("truncated");
    }

    private ReceivedMessage sendWithParties(String request, String expectedFields) {
        return buyer.expectResponse(
                request.replace("|11=", "|50=" + SUB_ID + "|11=") + "|1=" + "A".repeat(32) + "|" + PARTIES,
                expectedFields);
    }
}
