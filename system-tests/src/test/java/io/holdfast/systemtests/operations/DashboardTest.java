package io.holdfast.systemtests.operations;

import static io.holdfast.systemtests.fixture.CommandRun.runCommand;
import static io.holdfast.systemtests.fixture.Orders.formatBuy;
import static io.holdfast.systemtests.fixture.Orders.formatSell;
import static io.holdfast.systemtests.fixture.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.ObjectMapper;
import io.holdfast.systemtests.fixture.FixClient;
import io.holdfast.systemtests.fixture.PrometheusServer;
import io.holdfast.systemtests.fixture.TestCluster;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The shipped dashboard's queries and the market's alerts, against a real Prometheus. */
class DashboardTest {
    private static final int DISCONNECTED_SESSION_COUNT = 12;

    @Test
    void everyQueryHasDataAndTheAlertsFollowTheSessions(@TempDir Path directory) throws IOException {
        Optional<Path> program = PrometheusServer.findProgram();
        assumeTrue(program.isPresent(), "needs prometheus on the PATH");
        try (TestCluster cluster = TestCluster.startCluster(3, 1, "");
                PrometheusServer prometheus = new PrometheusServer(program.orElseThrow(), cluster, directory);
                FixClient dropCopy = cluster.logOnNewSession(0, "firm=BUSY", "drop_copy=true");
                FixClient broker = cluster.logOnNewSession(0, "firm=BUSY")) {
            List<FixClient> idleBrokers = Stream.generate(() -> cluster.logOnNewSession(0))
                    .limit(DISCONNECTED_SESSION_COUNT)
                    .toList();
            waitForValue(prometheus, "sum(holdfast_gateway_sessions)", DISCONNECTED_SESSION_COUNT + 2);
            waitForValue(prometheus, "max(holdfast_disconnected_drop_copies)", 0);
            assertThat(prometheus.queryValues("ALERTS{alertname='HoldfastMassDisconnect'}"))
                    .isEmpty();

            String symbol = cluster.allocateSymbol();
            broker.expectResponse(formatBuy("A", symbol, 10, "5"), "150=0");
            cluster.getNodes().killNode(cluster.findLeader());
            idleBrokers.getFirst().expectResponse(formatSell("B", symbol, 4, "5"), "150=0");
            broker.expectMessage("150=F");
            runCommand(cluster, "instruments", "phase", "halted", symbol).assertExitCode(0);
            broker.expectResponse(formatBuy("C", symbol, 10, "5"), "150=8");
            dropCopy.getSocket().close();
            idleBrokers.forEach(FixClient::close);

            waitForValue(prometheus, "max(holdfast_trades_total)", 1);
            waitForValue(prometheus, "max(holdfast_instruments{phase='halted'})", 1);
            waitForValue(prometheus, "holdfast_gateway_refusals_total{reason='instrument_halted'}", 1);
            waitForValue(prometheus, "holdfast_gateway_firm_requests_total{firm='BUSY'}", 2);
            waitForValue(prometheus, "ALERTS{alertname='HoldfastDropCopyDisconnected'}", 1);
            waitForValue(prometheus, "ALERTS{alertname='HoldfastMassDisconnect'}", 1);
            assertThat(new ObjectMapper()
                            .readTree(new File("../deploy/grafana/holdfast.json"))
                            .findValuesAsText("expr"))
                    .isNotEmpty()
                    .map(expression -> expression.replace("$__rate_interval", "10m"))
                    .allSatisfy(query -> waitUntil(
                            query, () -> !prometheus.queryValues(query).isEmpty()));
        }
    }

    private static void waitForValue(PrometheusServer prometheus, String query, double expected) {
        waitUntil(query + " = " + expected, () -> prometheus.queryValues(query).equals(List.of(expected)));
    }
}
