package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import io.holdfast.platform.simulation.SimulatedNode;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UnrepairedReportTest {
    private static final int ORDER_COUNT = 2000;

    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int leader = cluster.waitForLeader();

    @Test
    void replacesLeaderThatCannotRepairAnUndeliveredReport() {
        int sessionEpoch = storeReports();
        DiskFaults faults = cluster.getNode(leader).getDisk().getFaults();
        faults.hangOperations("state/", DiskOperation.SYNC);
        faults.failOperations(DiskFaults.PERSISTENT, "state/", DiskOperation.READ);

        gateway.subscribe(leader, 0, sessionEpoch, 1);
        cluster.simulator.runFor(TimeUnit.SECONDS.toNanos(1));

        assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
    }

    @Test
    void keepsItsLeaderWhileNoRunningMatcherHasAnUndeliveredReport() {
        int sessionEpoch = storeReports();
        SimulatedNode absentNode = cluster.getNode((leader + 1) % TestCluster.MATCHER_COUNT);
        absentNode.kill();
        cluster.getNodes().stream()
                .filter(SimulatedNode::isRunning)
                .forEach(node -> node.getDisk().flipBit("state/compressed-000000000000.dat", 200, 0));

        gateway.subscribe(leader, 0, sessionEpoch, 1);

        for (int step = 0; step < 500; step++) {
            cluster.simulator.runFor(TimeUnit.MILLISECONDS.toNanos(10));
            assertThat(cluster.waitForLeader()).isEqualTo(leader);
        }
    }

    @Test
    void replacesLeaderWhoseRepairedReportStaysUnreadable() {
        int sessionEpoch = storeReports();
        cluster.getNode(leader)
                .getDisk()
                .getFaults()
                .failOperations(DiskFaults.PERSISTENT, "state/", DiskOperation.READ);

        gateway.subscribe(leader, 0, sessionEpoch, 1);
        cluster.simulator.runFor(TimeUnit.SECONDS.toNanos(1));

        assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
        assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRunning);
    }

    private int storeReports() {
        int sessionEpoch = gateway.logOn(0, 1);
        gateway.subscribe(leader, 0, sessionEpoch, 1);
        gateway.submitOrders(0, sessionEpoch, 2, ORDER_COUNT);
        gateway.waitForReport(leader, 0, ORDER_COUNT);
        cluster.simulator.runFor(TimeUnit.SECONDS.toNanos(1));
        return sessionEpoch;
    }
}
