package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.StorageSettings;
import io.holdfast.consensus.raft.RaftLog;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.BudgetStateDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.Reason;
import java.util.BitSet;
import java.util.List;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Both followers have a small disk, unless a test enlarges one. */
class StorageBudgetTest {
    private static final long SMALL_DISK_BYTES = 12 << 20;
    private static final long LARGE_DISK_BYTES = 1L << 40;
    private static final long LAST_FREE_BYTES = 900_000;
    private static final long MEASUREMENT_DELAY_NS = SECOND_NS * 5 / 4;
    private static final int HEAVY_SESSION = 0;
    private static final int LIGHT_SESSION = TestCluster.SESSION_COUNT - 1;

    private final TestCluster cluster =
            new TestCluster(null, RaftLog::new, StorageSettings.DEFAULT, ClusterVersion.LATEST);
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int leader = cluster.waitForLeader();
    private final SimulatedNode smallNode = cluster.getNode((leader + 1) % TestCluster.MATCHER_COUNT);
    private final int reportSource = (leader + 2) % TestCluster.MATCHER_COUNT;
    private final SimulatedDisk secondDisk = cluster.getNode(reportSource).getDisk();
    private final long[] orderCounts = new long[TestCluster.SESSION_COUNT];

    @BeforeEach
    void logOnSessions() {
        for (int sessionId : List.of(HEAVY_SESSION, LIGHT_SESSION)) {
            gateway.subscribe(reportSource, sessionId, gateway.logOn(sessionId, 1), 1);
        }
        secondDisk.setCapacityBytes(SMALL_DISK_BYTES);
        resizeSmallDisk(SMALL_DISK_BYTES);
    }

    @Test
    void heaviestFirmIsRefusedBeforeAMajorityOfDisksFills() {
        floodUntilRefused();

        assertThat(submitOrders(LIGHT_SESSION, 50)).isEqualTo(Reason.NONE);
        assertThat(cluster.getNodes()).allMatch(SimulatedNode::isRunning);
        BudgetStateDecoder state = TestMessages.decodeMessage(
                new BudgetStateDecoder(),
                gateway.client
                        .getMessages(leader, BudgetStateDecoder.TEMPLATE_ID)
                        .getLast());
        assertThat(readRestrictedSessions(state).cardinality()).isEqualTo(TestCluster.SESSION_COUNT - 1);
        assertThat(state.exhausted()).isEqualTo(Flag.FALSE);

        resizeSmallDisk(2 * SMALL_DISK_BYTES);
        assertThat(submitOrders(HEAVY_SESSION, 1)).isEqualTo(Reason.NONE);
    }

    @Test
    void restrictionOutlastsItsLeader() {
        floodUntilRefused();
        cluster.getNode(leader).kill();

        assertThat(submitOrders(HEAVY_SESSION, 1)).isEqualTo(Reason.STORAGE_BUDGET);
        cluster.simulator.runFor(MEASUREMENT_DELAY_NS);
        assertThat(submitOrders(HEAVY_SESSION, 1)).isEqualTo(Reason.STORAGE_BUDGET);
    }

    @Test
    void nearlyFullMatcherRestrictsOnlyWhileTheMajorityNeedsIt() {
        floodUntilRefused();
        secondDisk.setCapacityBytes(LARGE_DISK_BYTES);

        for (int percent = 100; percent >= 64; percent -= 4) {
            resizeSmallDisk(SMALL_DISK_BYTES * percent / 100);
            assertThat(submitOrders(HEAVY_SESSION, 1)).isEqualTo(Reason.NONE);
            assertThat(submitOrders(LIGHT_SESSION, 1)).isEqualTo(Reason.NONE);
        }

        cluster.getNode(leader).kill();
        cluster.simulator.runFor(SECOND_NS);
        assertThat(submitOrders(LIGHT_SESSION, 1)).isEqualTo(Reason.STORAGE_BUDGET);
    }

    @Test
    void suddenlyFullDisksRestrictEverySessionOnlyOnMajority() {
        secondDisk.setCapacityBytes(LARGE_DISK_BYTES);
        submitOrders(HEAVY_SESSION, 2000);
        resizeSmallDisk(smallNode.getDisk().getUsedBytes() + LAST_FREE_BYTES);
        assertThat(submitOrders(LIGHT_SESSION, 1)).isEqualTo(Reason.NONE);

        secondDisk.setCapacityBytes(secondDisk.getUsedBytes() + LAST_FREE_BYTES);
        cluster.simulator.runFor(MEASUREMENT_DELAY_NS);

        assertThat(submitOrders(LIGHT_SESSION, 1)).isEqualTo(Reason.STORAGE_BUDGET);
        gateway.client.waitForMessage(leader, new BudgetStateDecoder(), state -> state.exhausted() == Flag.TRUE);
    }

    @Test
    void oneSuddenlyFullDiskRestrictsNoSessionOfNearlyEmptyVenue() {
        secondDisk.setCapacityBytes(LARGE_DISK_BYTES);
        submitOrders(HEAVY_SESSION, 100);

        resizeSmallDisk(smallNode.getDisk().getUsedBytes() + LAST_FREE_BYTES);

        assertThat(submitOrders(HEAVY_SESSION, 100)).isEqualTo(Reason.NONE);
    }

    private void resizeSmallDisk(long capacityBytes) {
        smallNode.getDisk().setCapacityBytes(capacityBytes);
        cluster.simulator.runFor(MEASUREMENT_DELAY_NS);
    }

    private void floodUntilRefused() {
        while (submitOrders(HEAVY_SESSION, 200) != Reason.STORAGE_BUDGET) {
            assertThat(smallNode.isRunning()).isTrue();
            // Each matcher takes a third of the free space for its own, so the budget rises with each measurement.
            cluster.simulator.runFor(MEASUREMENT_DELAY_NS);
        }
        assertThat(orderCounts[HEAVY_SESSION]).isGreaterThan(1000);
    }

    private static BitSet readRestrictedSessions(BudgetStateDecoder state) {
        byte[] bitmap = new byte[state.restrictedSessionsLength()];
        state.getRestrictedSessions(bitmap, 0, bitmap.length);
        return BitSet.valueOf(bitmap);
    }

    /** Returns the reason for which a gateway or the matchers refuse the last order. */
    private Reason submitOrders(int sessionId, int orderCount) {
        List<DirectBuffer> states = gateway.client.getMessages(cluster.waitForLeader(), BudgetStateDecoder.TEMPLATE_ID);
        int earlierCount = states.size();
        cluster.simulator.runFor(SECOND_NS / 5);
        if (states.size() > earlierCount
                && readRestrictedSessions(TestMessages.decodeMessage(new BudgetStateDecoder(), states.getLast()))
                        .get(sessionId)) {
            return Reason.STORAGE_BUDGET;
        }
        gateway.submitOrders(sessionId, 1, 2 + orderCounts[sessionId], orderCount);
        orderCounts[sessionId] += orderCount;
        return gateway.waitForReport(reportSource, sessionId, orderCounts[sessionId])
                .reason();
    }
}
