package io.holdfast.systemtests.features;

import static io.holdfast.systemtests.fixture.Orders.GOOD_TILL_CANCEL;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.operator.Requests;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.ReceivedMessage;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.SAME_THREAD)
class TradingDayTest {
    @AutoClose
    private static TestCluster cluster;

    private final String symbol = cluster.allocateSymbol();

    @BeforeAll
    static void startCluster() {
        cluster = TestCluster.startCluster(1, 1, "");
    }

    @Test
    void expiresDayOrdersCarriesGtcOverAndFreesClOrdIds() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("GTC", symbol, 10, "5") + GOOD_TILL_CANCEL, "150=0");
            ReceivedMessage firstDay = broker.expectResponse(formatBuy("DAY", symbol, 10, "6"), "150=0");

            cluster.commitCommand(Requests.encodeCloseDay());

            broker.expectMessage("11=DAY|150=C|39=C|151=0");
            ReceivedMessage secondDay = broker.expectResponse(formatSell("DAY", symbol, 4, "5"), "150=0");
            assertThat(secondDay.getValue(17)).isNotEqualTo(firstDay.getValue(17));
            assertThat(List.of(broker.expectMessage("150=F|31=5"), broker.expectMessage("150=F|31=5")))
                    .extracting(fill -> fill.getValue(11))
                    .containsExactlyInAnyOrder("GTC", "DAY");
            broker.expectResponse(formatBuy("GTC", symbol, 10, "5"), "150=8|103=6|39=1");
        }
    }

    @Test
    void resetsNumbersAsConfiguredAndKeepsUndeliveredReports() {
        try (FixClient resetting = cluster.logOnNewSession(0, "reset_at_end_of_day=true");
                FixClient continuing = cluster.logOnNewSession(0)) {
            for (FixClient broker : List.of(resetting, continuing)) {
                broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");
                broker.expectResponse("35=2|7=2|16=2", "34=2|43=Y");
                broker.logOut();
                cluster.waitUntilLoggedOut(broker.getSession());
            }

            for (int dayCount = 0; dayCount < 3; dayCount++) {
                closeDayAndWait();
            }

            resetting.setNextSeqNum(1);
            resetting.logOn(cluster.getFixAddress(0)).assertFields("34=1");
            resetting.expectMessage("34=2|11=DAY|150=0|97=Y");
            resetting.expectMessage("34=3|11=DAY|150=C");
            resetting.expectNoOtherMessage();
            continuing.logOn(cluster.getFixAddress(0)).assertFields("34=5");
            continuing.expectResponse("35=2|7=4|16=4", "34=4|43=Y|11=DAY|150=C");
        }
    }

    @Test
    void logsOutResettingSessionAndLosesNoExpiryReport() {
        try (FixClient broker = cluster.logOnNewSession(0, "reset_at_end_of_day=true")) {
            broker.expectResponse(formatBuy("DAY", symbol, 10, "5"), "150=0");

            cluster.commitCommand(Requests.encodeCloseDay());

            ReceivedMessage message = broker.receiveMessage().orElseThrow();
            boolean isExpiryReported = message.hasFields("150=C");
            ReceivedMessage testRequest =
                    isExpiryReported ? broker.receiveMessage().orElseThrow() : message;
            testRequest.assertFields("35=1");
            broker.expectMessage("35=5");
            broker.sendMessage("35=0|112=" + testRequest.getValue(112));
            broker.sendMessage("35=5");
            broker.expectDisconnect();
            broker.setNextSeqNum(1);
            broker.logOn(cluster.getFixAddress(0)).assertFields("34=1");
            if (!isExpiryReported) {
                broker.expectMessage("150=C");
            }
            broker.expectNoOtherMessage();
        }
    }

    @Test
    void keepsDeliveredReportsForResendAndAuditHoweverOftenDayCloses() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            ReceivedMessage report =
                    broker.expectResponse(formatBuy("KEPT", symbol, 1, "5") + GOOD_TILL_CANCEL, "150=0");
            TestCluster.waitUntil(
                    "the delivery",
                    () -> cluster.findSession(broker.getSession()).backlogCount() == 0);

            for (int dayCount = 0; dayCount < 4; dayCount++) {
                closeDayAndWait();
            }

            assertThat(broker.expectResponse("35=2|7=2|16=2", "43=Y").getContent())
                    .isEqualTo(report.getContent());
            assertThat(CommandRun.runCommand(
                                    cluster, "audit", broker.getSession().senderCompId())
                            .assertExitCode(0))
                    .contains("|11=KEPT|");
        }
    }

    @Test
    void closesDayOnSchedule() throws IOException {
        try (TestCluster scheduled = TestCluster.startCluster(1, 1, "");
                FixClient broker = scheduled.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("DAY", "SYM0000", 10, "5"), "150=0");
            scheduled.getNodes().killNode(NodeId.ofMatcher(0));
            LocalTime closeTime =
                    LocalTime.now(ZoneOffset.ofHours(9)).plusSeconds(15).truncatedTo(ChronoUnit.SECONDS);
            Path configPath = scheduled.getNodes().getClusterFile().path();
            Files.writeString(configPath, Files.readString(configPath) + """
                    [trading_day]
                    close_time = "%s"
                    time_zone = "Asia/Tokyo"
                    """.formatted(closeTime));

            scheduled.startAllNodes();

            broker.expectMessage("11=DAY|150=C");
        }
    }

    private void closeDayAndWait() {
        try (FixClient broker = cluster.logOnNewSession(0)) {
            broker.expectResponse(formatBuy("W", symbol, 1, "1"), "150=0");
            cluster.commitCommand(Requests.encodeCloseDay());
            broker.expectMessage("150=C");
        }
    }
}
