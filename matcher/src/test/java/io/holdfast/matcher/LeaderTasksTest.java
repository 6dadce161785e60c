package io.holdfast.matcher;

import static io.holdfast.matcher.TestCluster.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.TradingDay;
import io.holdfast.platform.NodeId;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.ListClosedDaysEncoder;
import io.holdfast.protocol.sbe.NodeStatusDecoder;
import io.holdfast.protocol.sbe.QueryNodeEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ResultPageDecoder;
import io.holdfast.protocol.sbe.TransferLeadershipEncoder;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LeaderTasksTest {
    private static final long HOUR_NS = TimeUnit.HOURS.toNanos(1);

    /** The simulation starts at 04:00 on 4 January in this zone. */
    private static final TradingDay TRADING_DAY = new TradingDay(LocalTime.of(17, 0), ZoneId.of("America/New_York"));

    private final InterceptedLog logs = new InterceptedLog();
    private final TestCluster cluster = new TestCluster(TRADING_DAY, logs);
    private final ScriptedGateway gateway = cluster.addRegisteredGateway(0);
    private final int epoch = gateway.logOn(0, 1);
    private final int leader = cluster.waitForLeader();
    private final int follower = cluster.waitForFollower();

    @Test
    void aSilentGatewayLosesItsCancelOnDisconnectOrders() {
        gateway.subscribe(follower, 0, epoch, 1);
        gateway.submitOrders(0, epoch, 2, 1000);
        cluster.getNodes()
                .forEach(node -> cluster.simulator.getNetwork().blockDirection(gateway.client.getNode(), node));
        long silenceStartNs = cluster.simulator.getNowNs();

        assertThat(gateway.waitForReport(follower, 0, 1001).reason()).isEqualTo(Reason.DISCONNECT);
        assertThat(cluster.simulator.getNowNs() - silenceStartNs).isGreaterThan(SECOND_NS * 9 / 10);
        assertThat(gateway.waitForReport(follower, 0, 2000).reason()).isEqualTo(Reason.DISCONNECT);
    }

    @Test
    void aPauseOfTheMatchersIsNotSilenceOfTheGateway() {
        gateway.submitOrders(0, epoch, 2, 1);
        gateway.client.getNode().pause();
        cluster.simulator.runFor(SECOND_NS / 10);
        cluster.getNodes().forEach(SimulatedNode::pause);
        cluster.simulator.runFor(SECOND_NS * 3 / 2);
        cluster.getNodes().forEach(SimulatedNode::resume);
        cluster.simulator.runFor(SECOND_NS / 10);
        gateway.client.getNode().resume();

        assertThat(listReportsAfterOneSecond()).containsExactly(1L);
    }

    @Test
    void theDayClosesAtItsLocalTimeAndNotAtTheFirstStart() {
        gateway.submitOrders(0, epoch, 2, 1);
        shiftWallClocks(13 * HOUR_NS - 5 * SECOND_NS);

        assertThat(listReportsAfterOneSecond()).containsExactly(1L);
        ReportDecoder expiry = gateway.waitForReport(leader, 0, 2);
        assertThat(expiry.reason()).isEqualTo(Reason.END_OF_DAY);
        assertThat(Instant.EPOCH.plusNanos(expiry.transactTimeNs()))
                .isBetween("2027-01-04T22:00:00Z", "2027-01-04T22:00:01Z");
    }

    /** 100 days include a change of the UTC offset, after which the close is an hour earlier. */
    @ParameterizedTest
    @ValueSource(ints = {13, 24 + 13, 100 * 24 + 12})
    void anOrderThatFollowsAnOutageAcrossTheCloseBelongsToTheNextDay(int outageHours) {
        activateLatestVersion();
        gateway.submitOrders(0, epoch, 2, 1);
        cluster.getNode(leader).kill();
        cluster.getNode(follower).pause();
        shiftWallClocks(outageHours * HOUR_NS);
        cluster.simulator.runFor(5 * SECOND_NS);
        cluster.getNode(follower).resume();
        gateway.submitRequests(List.of(TestMessages.encodeOrder(0, epoch, 3, '2')));

        assertThat(listOutcomesAfterOneSecond()).containsExactlyInAnyOrder("order-2 0", "order-2 C", "order-3 0");
    }

    @Test
    void noOrderTradesWithTheClosedDayUnderAHealthyLeader() {
        activateLatestVersion();
        gateway.submitOrders(0, epoch, 2, 1);
        shiftWallClocks(13 * HOUR_NS - 5 * SECOND_NS);
        cluster.simulator.runFor(5 * SECOND_NS - cluster.simulator.getNowNs());
        gateway.submitRequests(List.of(TestMessages.encodeOrder(0, epoch, 3, '2')));

        assertThat(listOutcomesAfterOneSecond()).containsExactlyInAnyOrder("order-2 0", "order-2 C", "order-3 0");
    }

    @Test
    void closesThatWereMissedHappenOnceEvenAcrossALeaderChange() {
        gateway.subscribe(leader, 0, epoch, 1);
        gateway.submitOrders(0, epoch, 2, 1);
        shiftWallClocks(10 * 24 * HOUR_NS);
        assertThat(gateway.waitForReport(leader, 0, 2).reason()).isEqualTo(Reason.END_OF_DAY);
        gateway.submitOrders(0, epoch, 3, 1);
        cluster.simulator.runFor(SECOND_NS);
        cluster.getNode(leader).kill();

        int newLeader = cluster.waitForLeader();
        gateway.subscribe(newLeader, 0, epoch, 3);
        cluster.simulator.runFor(2 * SECOND_NS);
        assertThat(gateway.listReportIndexes(newLeader, 0)).containsExactly(3L);
    }

    @Test
    void aLeaderWhoseClockIsDaysAheadNeitherClosesEarlyNorSkipsTheClose() {
        gateway.submitOrders(0, epoch, 2, 1);
        cluster.getNode(leader).shiftWallClock(72 * HOUR_NS);
        assertThat(listReportsAfterOneSecond()).containsExactly(1L);

        shiftWallClocks(13 * HOUR_NS);
        assertThat(gateway.waitForReport(leader, 0, 2).reason()).isEqualTo(Reason.END_OF_DAY);
    }

    @Test
    void theDayClosesOnScheduleAfterEveryClockWasDaysAhead() {
        gateway.subscribe(leader, 0, epoch, 1);
        shiftWallClocks(72 * HOUR_NS);
        cluster.simulator.runFor(SECOND_NS);
        shiftWallClocks(-72 * HOUR_NS);
        // The log time steps back once the clocks have been behind it for 2 s.
        cluster.simulator.runFor(3 * SECOND_NS);
        gateway.submitOrders(0, epoch, 2, 1);
        shiftWallClocks(13 * HOUR_NS);

        assertThat(gateway.waitForReport(leader, 0, 1).transactTimeNs())
                .isLessThan(SimulatedNode.START_EPOCH_NS + HOUR_NS);
        assertThat(gateway.waitForReport(leader, 0, 2).reason()).isEqualTo(Reason.END_OF_DAY);
    }

    @Test
    void aLeaderThatHasNotRestartedKeepsTheNewScheduleAndClosesByIt() {
        activateLatestVersion();
        gateway.submitOrders(0, epoch, 2, 1);
        shiftWallClocks(13 * HOUR_NS - 15 * SECOND_NS);
        cluster.setTradingDay(new TradingDay(LocalTime.of(17, 0, 15), ZoneId.of("America/New_York")));
        cluster.getNode(follower).kill();
        cluster.getNode(follower).start();
        transferLeadership(follower);
        transferLeadership(leader);

        cluster.simulator.runFor(20 * SECOND_NS - cluster.simulator.getNowNs());
        assertThat(listOutcomesAfterOneSecond()).containsExactly("order-2 0");

        assertThat(gateway.waitForReport(cluster.waitForLeader(), 0, 2).reason())
                .isEqualTo(Reason.END_OF_DAY);
    }

    /** The old schedule closes at 17:00, and the next entry is from 17:30. */
    @Test
    void aLeaderWithoutAGatewayDoesNotCloseByTheOldSchedule() {
        restartWithoutGateways(new TradingDay(LocalTime.of(18, 0), ZoneId.of("America/New_York")));
        shiftWallClocks(13 * HOUR_NS + HOUR_NS / 2);
        cluster.simulator.runFor(3 * SECOND_NS);

        assertThat(countClosedDaysAfterNextEntry()).isZero();
    }

    @Test
    void aLeaderWithoutAGatewayDoesNotSkipTheCloseOfItsNewSchedule() {
        restartWithoutGateways(new TradingDay(LocalTime.of(5, 0), ZoneId.of("America/New_York")));
        shiftWallClocks(2 * HOUR_NS);
        cluster.simulator.runFor(3 * SECOND_NS);

        assertThat(countClosedDaysAfterNextEntry()).isOne();
    }

    @Test
    void aLeaderHasANoteWhileExpiriesWaitForAGateway() {
        restartWithoutGateways(TRADING_DAY);
        assertThat(queryLeaderNote(1)).isEmpty();
        shiftWallClocks(14 * HOUR_NS);
        cluster.simulator.runFor(3 * SECOND_NS);
        assertThat(countClosedDaysAfterNextEntry()).isOne();
        assertThat(queryLeaderNote(2)).contains("until a gateway starts");

        gateway.client.getNode().start();
        cluster.simulator.runFor(SECOND_NS);

        assertThat(queryLeaderNote(3)).isEmpty();
    }

    @Test
    void aFollowerThatDivergesStops() {
        assertOnlyDivergedReplicaStops(follower);
    }

    @Test
    void aLeaderThatDivergesStopsAndItsFollowersGoOn() {
        assertOnlyDivergedReplicaStops(leader);
    }

    /** Rests a day order, stops every node, and starts only the matchers. */
    private void restartWithoutGateways(TradingDay tradingDay) {
        ScriptedGateway secondGateway = cluster.addRegisteredGateway(1);
        cluster.simulator.runFor(SECOND_NS / 10);
        gateway.submitOrders(0, epoch, 2, 1);
        cluster.simulator.runFor(SECOND_NS / 10);
        gateway.client.getNode().kill();
        secondGateway.client.getNode().kill();
        cluster.getNodes().forEach(SimulatedNode::kill);
        cluster.setTradingDay(tradingDay);
        cluster.getNodes().forEach(SimulatedNode::start);
        cluster.waitForLeader();
        cluster.simulator.runFor(2 * SECOND_NS);
    }

    /** A new leader publishes its checksum, and that entry closes a day whose close is due. */
    private int countClosedDaysAfterNextEntry() {
        cluster.getNode(cluster.waitForLeader()).kill();
        cluster.simulator.runFor(3 * SECOND_NS);
        int currentLeader = cluster.waitForLeader();
        ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, 0));
        operator.sendMessage(currentLeader, TestMessages.encodeMessage(new ListClosedDaysEncoder(), _ -> {}));
        ResultPageDecoder page = operator.waitForMessage(currentLeader, new ResultPageDecoder(), _ -> true);
        return TestMessages.splitItems(page::wrapItems).size();
    }

    private String queryLeaderNote(int operatorIndex) {
        int currentLeader = cluster.waitForLeader();
        ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, operatorIndex));
        operator.sendMessage(currentLeader, TestMessages.encodeMessage(new QueryNodeEncoder(), _ -> {}));
        UnsafeBuffer note = new UnsafeBuffer();
        operator.waitForMessage(currentLeader, new NodeStatusDecoder(), _ -> true)
                .wrapNote(note);
        return note.getStringWithoutLengthUtf8(0, note.capacity());
    }

    private void transferLeadership(int targetIndex) {
        ScriptedClient operator = new ScriptedClient(cluster, new NodeId(NodeId.Kind.OPERATOR, targetIndex));
        cluster.simulator.runFor(2 * SECOND_NS);
        operator.sendMessage(
                cluster.waitForLeader(),
                TestMessages.encodeMessage(
                        new TransferLeadershipEncoder(),
                        command -> command.commandId(1).targetIndex(targetIndex)));
        cluster.simulator.runFor(SECOND_NS);
        assertThat(cluster.waitForLeader()).isEqualTo(targetIndex);
    }

    private void assertOnlyDivergedReplicaStops(int matcherIndex) {
        gateway.waitForLastRequest(matcherIndex);
        UnsafeBuffer batch = gateway.numberRequests(List.of(TestMessages.encodeOrder(0, epoch, 2)));
        cluster.getNode(matcherIndex).execute(() -> logs.applyLocally(matcherIndex, batch));
        cluster.simulator.runFor(10 * SECOND_NS);

        assertThat(cluster.getNode(matcherIndex).getStopReason().orElseThrow()).contains("differs from the majority");
        assertThat(cluster.getNodes()).filteredOn(SimulatedNode::isRunning).hasSize(2);
    }

    /** The cluster activates a version once every gateway has announced it. */
    private void activateLatestVersion() {
        cluster.addRegisteredGateway(1);
        cluster.simulator.runFor(SECOND_NS / 10);
    }

    /** Returns the ClOrdID and the ExecType of each report. */
    private List<String> listOutcomesAfterOneSecond() {
        return listReportsAfterOneSecond().stream()
                .distinct()
                .map(reportIndex -> gateway.waitForReport(cluster.waitForLeader(), 0, reportIndex))
                .map(report -> report.clOrdId() + " " + (char) report.execType())
                .toList();
    }

    private List<Long> listReportsAfterOneSecond() {
        cluster.simulator.runFor(SECOND_NS / 2);
        int currentLeader = cluster.waitForLeader();
        gateway.subscribe(currentLeader, 0, epoch, 1);
        cluster.simulator.runFor(SECOND_NS / 2);
        return gateway.listReportIndexes(currentLeader, 0);
    }

    private void shiftWallClocks(long deltaNs) {
        cluster.getNodes().forEach(node -> node.shiftWallClock(deltaNs));
    }
}
