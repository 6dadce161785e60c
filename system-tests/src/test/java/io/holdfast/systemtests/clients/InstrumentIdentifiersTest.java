package io.holdfast.systemtests.clients;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.Orders;
import io.holdfast.systemtests.fixture.TestCluster;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

/** QuickFIX/J names instruments by ISIN, currency and MIC. */
class InstrumentIdentifiersTest {
    private static final String ISIN = "|48=NO0010096985|22=4";

    @AutoClose
    private final TestCluster cluster = TestCluster.startCluster(3, 1, "");

    @Test
    void isinSelectsAnInstrumentAndAMismatchIsRefused() throws Exception {
        runCommand(
                        cluster,
                        "instruments",
                        "add",
                        "EQNR",
                        "--set",
                        "isin=NO0010096985",
                        "--set",
                        "currency=nok",
                        "--set",
                        "mic=XOSL")
                .assertExitCode(0);
        runCommand(cluster, "instruments", "add", "DE0007164600").assertExitCode(0);
        assertThat(runCommand(cluster, "instruments", "add", "BAD", "--set", "isin=NO0010096986")
                        .assertExitCode(2))
                .contains("check digit");
        for (String version : List.of("FIX.4.2", "FIXT.1.1")) {
            try (StockEngine broker = new QuickFixJavaEngine(
                    cluster.addSession("begin_string=" + version), cluster.getFixAddress(0), "")) {
                broker.waitUntilLoggedOn(1);
                broker.expectResponse(
                        (version.equals("FIX.4.2") ? "35=c|320=L|321=3" : "35=x|320=L|559=0") + ISIN,
                        "55=EQNR|15=NOK|207=XOSL" + ISIN);
            }
        }
        try (StockEngine broker = new QuickFixJavaEngine(cluster.addSession(), cluster.getFixAddress(0), "")) {
            broker.waitUntilLoggedOn(1);
            broker.expectResponse("35=x|320=L|559=0|55=EQNR", "35=y|15=NOK|207=XOSL" + ISIN);
            broker.expectResponse(formatBuy("A", ISIN), "150=0|55=EQNR");
            broker.expectResponse(formatBuy("B", "|55=EQNR|15=NOK|207=XOSL" + ISIN), "150=0");
            broker.expectResponse(formatBuy("C", "|55=EQNR|15=USD"), "150=8|103=11");
            broker.expectResponse(formatBuy("D", "|55=EQNR|207=XOSLX"), "150=8|103=11");
            broker.expectResponse(formatBuy("E", "|55=DE0007164600" + ISIN), "150=8|103=11");
            broker.expectResponse(formatBuy("F", "|55=SYM0000" + ISIN), "150=8|103=11");
            broker.expectResponse(formatBuy("F2", "|55=SYM0000|15=SEK" + ISIN), "150=8|103=11");
            broker.expectResponse(formatBuy("G", "|55=SYM0000|15=USD|48=US0378331005|22=4"), "150=0");
            broker.expectResponse(formatBuy("H", "|55=[N/A]|48=US0378331005|22=4"), "150=8|103=1");

            cluster.getNodes().killNode(cluster.findLeader());
            runCommand(cluster, "instruments", "add", "EQNRE", "--set", "isin=NO0010096985", "--set", "currency=EUR")
                    .assertExitCode(0);
            broker.expectResponse(formatBuy("I", ISIN), "150=8|103=1");
            broker.expectResponse(formatBuy("J", "|55=[N/A]|15=EUR" + ISIN), "150=0|55=EQNRE");
            broker.expectResponse(formatBuy("K", "|48=DE0007164600|22=4"), "150=0|55=DE0007164600");
            broker.expectResponse(
                    Orders.formatReplace("L", "J", "EQNRE", 2, "10") + "|48=DE0007164600|22=4", "35=9|39=0");
            broker.expectResponse(Orders.formatCancel("N", "J", "[N/A]") + "|48=DE0007164600|22=4", "35=9|39=0");
            broker.expectResponse(Orders.formatCancel("O", "J", "[N/A]") + ISIN, "150=4|55=EQNRE");
            broker.expectResponse(Orders.formatCancel("P", "B", "EQNR") + "|48=DE0007164600|22=4", "150=4");
            broker.expectResponse(Orders.formatMassCancel("M", "530=1|48=DE0007164600|22=4"), "35=r|531=1");
            broker.expectMessage("150=4|11=K");
            broker.expectResponse(Orders.formatMassCancel("Q", "530=7|207=XSTO"), "35=r|530=7|531=0");
            broker.expectResponse(Orders.formatMassCancel("R", "530=7" + ISIN), "35=r|530=7|531=0");
            broker.expectResponse(Orders.formatStatus("A", "EQNR"), "39=0");
            runCommand(cluster, "instruments", "add", "DELISTED", "--set", "mic=XLON")
                    .assertExitCode(0);
            runCommand(cluster, "instruments", "delist", "DELISTED").assertExitCode(0);
            broker.expectResponse(Orders.formatMassCancel("S", "530=7|207=XOSL"), "35=r|531=7");
            broker.assertNoSessionMessage("3");
        }
        assertThat(runCommand(cluster, "instruments", "list", "--json").assertExitCode(0))
                .contains("\"isin\":\"NO0010096985\",\"currency\":\"NOK\",\"mic\":\"XOSL\"");
    }

    private static String formatBuy(String clOrdId, String instrumentFields) {
        return Orders.formatBuy(clOrdId, "?", 1, "10").replace("|55=?", instrumentFields);
    }
}
