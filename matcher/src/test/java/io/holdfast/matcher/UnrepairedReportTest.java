package io.holdfast.matcher;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.DiskFaults;
import io.holdfast.platform.simulation.DiskOperation;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class UnrepairedReportTest {
    private static final int ORDER_COUNT = 2000;

    private final TestCluster cluster = new TestCluster();
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int leader = cluster.waitForLeader();

    @Test
    void replacesLeaderThatCannotRepairAnUndeliveredReport() {
        int sessionEpoch = gateway.logOn(0, 1);
        gateway.subscribe(leader, 0, sessionEpoch, 1);
        gateway.submitOrders(0, sessionEpoch, 2, ORDER_COUNT);
        gateway.waitForReport(leader, 0, ORDER_COUNT);
        cluster.simulator.runFor(TimeUnit.SECONDS.toNanos(1));
        DiskFaults faults = cluster.getNode(leader).getDisk().getFaults();
        faults.hangOperations("state/", DiskOperation.SYNC);
        faults.failOperations(DiskFaults.PERSISTENT, "state/", DiskOperation.READ);

        gateway.subscribe(leader, 0, sessionEpoch, 1);
        cluster.simulator.runFor(TimeUnit.SECONDS.toNanos(1));

        assertThat(cluster.waitForLeader()).isNotEqualTo(leader);
    }
}
