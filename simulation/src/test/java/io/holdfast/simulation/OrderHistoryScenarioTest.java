package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.testsupport.KnownIssue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A broker queries orders that are only on the matchers' disks. */
class OrderHistoryScenarioTest {
    private static final int ORDER_COUNT = 6000;

    /** Coprime to ORDER_COUNT, so that the queries name each order once, and consecutive ones name different blocks. */
    private static final int QUERY_STRIDE = 7;

    private static final long MAX_READ_TIME_NS = 20 * MILLISECOND_NS;
    private static final String COMPRESSED_PREFIX = "state/compressed-";
    private static final MatcherSettings SETTINGS = new MatcherSettings(
            MatcherSettings.DEFAULT.sequenceLease(),
            MatcherSettings.DEFAULT.gatewayLostTimeout(),
            MatcherSettings.DEFAULT.minFailureTimeout(),
            MatcherSettings.DEFAULT.snapshotThresholdBytes(),
            MatcherSettings.DEFAULT.tradingDay(),
            new StorageSettings(Duration.ZERO, /* stopsOnLostReport= */ true, 0, 0));

    private final ClusterPlan plan = createPlan();
    private final Simulator simulator = new Simulator(1, plan.machines());
    private final SimulatedCluster cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
    private final ScriptedBroker broker = new ScriptedBroker(simulator, plan.createBroker(0));

    @Test
    void answersEveryQueryAndSlowsTheFirmThatCausesTheReadsWhileOrdersArrive() {
        finishOrders();

        long startNs = simulator.getNowNs();
        for (int index = 0; index < ORDER_COUNT / 2; index += 50) {
            broker.queueMessage("D", "11=N" + index + "|55=SYM0|54=1|38=10|40=2|44=5");
            receiveResponses(1);
            queryOrders(index, index + 50);
        }
        assertThat(simulator.getNowNs() - startNs).isBetween(1000 * MILLISECOND_NS, 3000 * MILLISECOND_NS);
    }

    @Test
    void slowsNoFirmForItsReadsWhileNoOrderArrives() {
        finishOrders();
        simulator.runFor(SECOND_NS);

        long startNs = simulator.getNowNs();
        for (int index = 0; index < ORDER_COUNT / 2; index += 100) {
            queryOrders(index, index + 100);
        }
        assertThat(simulator.getNowNs() - startNs).isLessThan(1000 * MILLISECOND_NS);
    }

    /** A read is charged only once the engine has reached it, when the firm's whole burst is already in the log. */
    @Test
    void aBurstOfOldClOrdIdsDelaysAnotherFirmByOnlyAFewReads() {
        finishOrders();
        ScriptedBroker otherBroker = new ScriptedBroker(simulator, plan.createBroker(1));
        otherBroker.logOn(true);
        cluster.waitUntil("the Logon", () -> !otherBroker.takeMessages().isEmpty());
        cluster.matchers.forEach(
                matcher -> matcher.node.getDisk().setWorkerJitter("history-reader-", MAX_READ_TIME_NS));
        for (int index = 0; index < ORDER_COUNT; index++) {
            broker.queueMessage("D", "11=" + index * QUERY_STRIDE % ORDER_COUNT + "|55=SYM0|54=1|38=10|40=2|44=5");
        }
        broker.flushOutput();
        simulator.runFor(50 * MILLISECOND_NS);

        long startNs = simulator.getNowNs();
        otherBroker.queueMessage("D", "11=OTHER|55=SYM0|54=1|38=10|40=2|44=5");
        otherBroker.flushOutput();
        cluster.waitUntil(
                "the other firm's outcome",
                () -> otherBroker.takeMessages().stream()
                        .anyMatch(message -> message.contains("|150=0|") || message.contains("|35=j|")));

        long waitNs = simulator.getNowNs() - startNs;
        KnownIssue.expectFailure(
                "the other firm's wait",
                () -> assertThat(waitNs).as("the other firm's wait").isLessThan(3 * MAX_READ_TIME_NS));
    }

    @Test
    void replacesTheStateOfAFollowerWhoseLostHistoryThePeersHaveReclaimed() {
        finishOrders();
        MatcherMember leader = cluster.findLeader().orElseThrow();
        MatcherMember follower = cluster.matchers.get((leader.id.index() + 1) % 3);
        follower.getLog().requestSnapshot();
        simulator.runFor(3 * SECOND_NS);
        // Its log stays complete, so that only the lost files can make it download a snapshot.
        SimulatedDisk disk = follower.node.getDisk();
        disk.getFaults().hangOperations(COMPRESSED_PREFIX);
        broker.queueMessage("H", "11=7|55=SYM0|54=1");
        receiveResponses(1);
        for (int count = 0; count < 3; count++) {
            simulator.runFor(3 * SECOND_NS);
            SimulatedOperator.closeDay(simulator, leader);
        }
        simulator.runFor(3 * SECOND_NS);
        long commitIndex = leader.getLog().getCommitIndex();
        assertThat(follower.getLog().getLastIndex()).isGreaterThanOrEqualTo(commitIndex - 1);

        follower.node.kill();
        disk.getFaults().releaseOperations();
        disk.removeFiles(COMPRESSED_PREFIX);
        cluster.repairAll();

        cluster.waitUntil(
                "the follower has caught up",
                () -> follower.isServing() && follower.getLog().getAppliedIndex() >= commitIndex);
        cluster.compareReplicas();
    }

    private void finishOrders() {
        cluster.repairAll();
        cluster.waitUntilLive();
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.takeMessages().isEmpty());
        for (int index = 0; index < ORDER_COUNT; index += 100) {
            for (int order = index; order < index + 100; order++) {
                broker.queueMessage("D", "11=" + order + "|55=SYM0|54=1|38=10|40=2|44=5|59=3");
            }
            receiveResponses(200);
        }
    }

    private void queryOrders(int startIndex, int endIndex) {
        for (int query = startIndex; query < endIndex; query++) {
            broker.queueMessage("H", "11=" + query * QUERY_STRIDE % ORDER_COUNT + "|55=SYM0|54=1");
        }
        assertThat(receiveResponses(endIndex - startIndex))
                .allMatch(response -> response.contains("|150=I|") && response.contains("|39=4|"));
    }

    private List<String> receiveResponses(int count) {
        broker.flushOutput();
        List<String> responses = new ArrayList<>();
        cluster.waitUntil("the responses", () -> {
            broker.takeMessages().stream()
                    .filter(message -> message.contains("|35=8|"))
                    .forEach(responses::add);
            return responses.size() == count;
        });
        return responses;
    }

    private static ClusterPlan createPlan() {
        ClusterPlan base = Scenarios.createPlan(ClusterPlan.createConfig(3, 1, SETTINGS, GatewaySettings.DEFAULT)
                .withDefinitions(
                        List.of(ClusterPlan.createSession(0), ClusterPlan.createSession(1)),
                        ClusterPlan.createInstruments(1)));
        MatcherOptions small = MatcherOptions.createForSimulation();
        MatcherOptions options = new MatcherOptions(
                small.engineConfig().withHistory(new HistoryConfig(0, 4, 64, 16, 32)),
                base.matcherOptions().logSizes(),
                small.linkOptions(),
                small.deliveryLimits(),
                small.threading());
        return new ClusterPlan(base.config(), base.machines(), options, base.maxInFlightCount());
    }
}
