package io.holdfast.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.platform.NodeId;
import io.holdfast.systemtests.fixture.CommandRun;
import io.holdfast.systemtests.fixture.TestCluster;
import io.holdfast.testbed.ActiveLoad;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RollingRestartTest {
    private static final int SESSION_COUNT = 20;

    @Test
    void restartsEveryMatcherWithoutLogoutOrReject() {
        try (TestCluster cluster = TestCluster.startCluster(3, 2, SESSION_COUNT, "");
                ActiveLoad load = cluster.startLoad(1000)) {
            List<NodeId> pendingMatchers =
                    new ArrayList<>(cluster.getNodes().getConfig().listNodes(NodeId.Kind.MATCHER));
            while (!pendingMatchers.isEmpty()) {
                // The leader goes first whenever it can, which gives the most handovers.
                NodeId leader = cluster.findLeader();
                NodeId matcher = pendingMatchers.remove(Math.max(0, pendingMatchers.indexOf(leader)));
                cluster.getNodes().stopNode(matcher);
                cluster.startAllNodes();
            }
            assertThat(load.isTimed()).as("the load outlasts the restarts").isTrue();

            LoadResult result = load.finish();

            CheckResult check = result.check();
            String incidents = Stream.of("outages", "overloads", "failovers")
                    .map(kind ->
                            CommandRun.runInProcess(cluster, "history", kind).output())
                    .collect(Collectors.joining());
            assertThat(check.examples()).isEmpty();
            assertThat(check.getCount(Counter.ACCEPTED_ORDERS)).isPositive();
            assertThat(check.getCount(Counter.LOGONS)).isEqualTo(SESSION_COUNT);
            assertThat(List.of(
                            Counter.LOGOUTS,
                            Counter.DISCONNECTS,
                            Counter.BUSINESS_REJECTS,
                            Counter.ORDER_REJECTS,
                            Counter.SESSION_REJECTS,
                            Counter.PENDING_NOTICES,
                            Counter.VENUE_RESEND_REQUESTS,
                            Counter.BROKER_RESEND_REQUESTS))
                    .allSatisfy(counter -> assertThat(check.getCount(counter))
                            .as("%s, with %s and the incidents%n%s", counter, result.latency(), incidents)
                            .isZero());
        }
    }
}
