package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ControlDefinitions;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.platform.simulation.SimulatedDisk;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.TradingCalendar;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Every disk is lost twice, and both times matcher-0 returns on the same old copy. */
class DataLossScenarioTest {
    private static final String TERMS = "|55=SYM0|38=10|40=2|44=5|54=";

    private final ClusterPlan plan =
            Scenarios.createPlan(ClusterPlan.createConfig(3, 1, MatcherSettings.DEFAULT, GatewaySettings.DEFAULT)
                    .withDefinitions(List.of(ClusterPlan.createSession(0)), ClusterPlan.createInstruments(1)));
    private final List<String> identifiers = new ArrayList<>();
    private Simulator simulator;
    private SimulatedCluster cluster;
    private ScriptedBroker broker;

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2, 3, 4, 5, 6, 7})
    void staysSuspendedThroughLeaderFailureAndIssuesNoIdAgain(int seed) {
        simulator = new Simulator(seed, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        logOn();
        expectResponse("D", "11=OLD|55=SYM0|38=10|40=2|44=1|54=1", "11=OLD");
        simulator.runFor(SECOND_NS);
        SimulatedDisk.Image copy = cluster.matchers.getFirst().node.getDisk().captureImage();

        for (int lossCount = 0; lossCount < 2; lossCount++) {
            tradeUntilEveryDiskIsLost();
            cluster.matchers.getFirst().node.getDisk().restoreImage(copy);
            forceRecovery(seed);
            logOn();
            assertThat(expectResponse("D", "11=EARLY" + TERMS + 1, "11=EARLY")).contains("|150=8|", "|103=2|");
            assertThat(expectResponse("F", "11=CANCEL|41=OLD|55=SYM0|54=1", "11=CANCEL"))
                    .contains("|150=4|");
            SimulatedOperator.resumeTrading(simulator, cluster.findLeader().orElseThrow());
            simulator.runFor(SECOND_NS);
            cluster.findLeader().orElseThrow().node.kill();
        }
        tradeUntilEveryDiskIsLost();

        assertThat(identifiers).hasSize(3 * 8 + 2 + 2 * 2).doesNotHaveDuplicates();
    }

    @Test
    void repeatsNoExecIdOfANoticeAfterMoreLogonsThanSeconds() {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        logOn();
        expectResponse("D", "11=BUY" + TERMS + 1, "11=BUY");
        SimulatedDisk.Image copy = cluster.matchers.getFirst().node.getDisk().captureImage();

        for (int lossCount = 0; lossCount < 2; lossCount++) {
            loseEveryDisk();
            cluster.matchers.getFirst().node.getDisk().restoreImage(copy);
            simulator.runFor(SECOND_NS - simulator.getNowNs() % SECOND_NS);
            forceRecovery(0);
            // Both histories reach the same epoch.
            for (long epoch = simulator.getNowNs() / SECOND_NS; epoch < 20; epoch++) {
                logOn();
            }
            cluster.matchers.forEach(matcher -> matcher.node.pause());
            identifiers.add(findField(expectResponse("F", "11=HELD|41=BUY|55=SYM0|54=1", "150=6"), 17));
        }

        assertThat(identifiers).doesNotHaveDuplicates();
    }

    @Test
    void reportsNoCancelBeforeAGatewayHasStartedAlthoughAnEarlierLossSuspendsTrading() {
        SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
        venue.cluster.members.forEach(member -> member.node.powerOff());
        venue.cluster.matchers.forEach(ClusterMember::startIfStopped);
        venue.runForMs(2000);
        MatcherMember leader = venue.cluster.findLeader().orElseThrow();

        leader.node.execute(() -> leader.getLog().recordDataLoss(0));
        venue.runForMs(2000);

        assertThat(leader.getGauge("resting_orders")).isOne();
        venue.endFaults();
        venue.runForMs(100);
        assertThat(leader.getGauge("resting_orders")).isZero();
    }

    @Test
    void issuesNoExecIdBeforeALeaderOfRestoredDisksHasRecordedTheLoss() {
        SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
        venue.runForMs(100);
        Map<SimulatedDisk, SimulatedDisk.Image> images = new LinkedHashMap<>();
        venue.cluster.matchers.forEach(matcher ->
                images.put(matcher.node.getDisk(), matcher.node.getDisk().captureImage()));
        venue.requestOrdStatus();
        String lostExecId = findField(venue.waitForMessage("150=I"), 17);
        for (ClusterMember member : venue.cluster.members) {
            member.node.powerOff();
            member.node.getDisk().wipe();
        }
        images.forEach(SimulatedDisk::restoreImage);
        venue.cluster.forgetAppliedEntries();
        venue.cluster.matchers.forEach(ClusterMember::startIfStopped);
        venue.runForMs(2000);
        venue.haltInstrument();
        venue.runForMs(15_000);

        MatcherMember leader = venue.cluster.findLeader().orElseThrow();
        leader.node.execute(() -> leader.getLog().recordDataLoss(0));
        venue.runForMs(100);
        venue.endFaults();
        venue.logOnWithReset(SessionVenue.PRIMARY);

        assertThat(findField(venue.waitForMessage("150=4"), 17)).isNotEqualTo(lostExecId);
    }

    @Test
    void reportsNoCancelIfTheLeaderHeardAGatewayOnlyWhileItWasRecovering() {
        SessionVenue venue = new SessionVenue(SessionVenue.Policy.CANCEL_ON_DISCONNECT);
        venue.runForMs(100);
        Map<SimulatedDisk, SimulatedDisk.Image> images = new LinkedHashMap<>();
        venue.cluster.matchers.forEach(matcher ->
                images.put(matcher.node.getDisk(), matcher.node.getDisk().captureImage()));
        venue.requestOrdStatus();
        venue.runForMs(1000);
        venue.cluster.matchers.forEach(matcher -> matcher.node.powerOff());
        images.forEach(SimulatedDisk::restoreImage);
        venue.cluster.forgetAppliedEntries();
        MatcherMember earlyMatcher = venue.cluster.matchers.getFirst();
        earlyMatcher.startIfStopped();
        venue.runForMs(2000);
        venue.cluster.gateways.forEach(gateway -> gateway.node.kill());
        venue.runForMs(100);

        venue.cluster.matchers.forEach(ClusterMember::startIfStopped);
        venue.runForMs(5000);
        MatcherMember firstLeader = venue.cluster.findLeader().orElseThrow();
        firstLeader.node.execute(() -> firstLeader.getLog().transferLeadership(0));
        venue.runForMs(15_000);

        assertThat(venue.cluster.findLeader()).contains(earlyMatcher);
        assertThat(earlyMatcher.getGauge("resting_orders")).isOne();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void recordsTheLossOnceAlthoughAForcedMatcherReturnsLate(long commandIntervalNs) {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        cluster.matchers.forEach(matcher -> matcher.node.getDisk().wipe());
        cluster.matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);
        MatcherMember late = cluster.matchers.getLast();
        SimulatedOperator.forceRecovery(simulator, late, SimulatedNode.START_EPOCH_NS - commandIntervalNs);
        simulator.runFor(100 * MILLISECOND_NS);
        cluster.matchers.subList(0, 2).forEach(matcher -> simulator.getNetwork().partition(matcher.node, late.node));
        cluster.matchers
                .subList(0, 2)
                .forEach(matcher -> SimulatedOperator.forceRecovery(simulator, matcher, SimulatedNode.START_EPOCH_NS));
        simulator.runFor(5 * SECOND_NS);
        MatcherMember firstLeader = cluster.findLeader().orElseThrow();
        assertThat(firstLeader.getGauge("trading_suspended")).isEqualTo(1);
        SimulatedOperator.resumeTrading(simulator, firstLeader);
        simulator.runFor(SECOND_NS);

        firstLeader.node.powerOff();
        simulator.runFor(SECOND_NS);
        simulator.getNetwork().healAll();
        simulator.runFor(5 * SECOND_NS);

        assertThat(cluster.findLeader().orElseThrow().getGauge("trading_suspended"))
                .isZero();
    }

    @Test
    void datesTheLossThroughALeaderBeforeTheRestoredDisksWereStarted() {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        cluster.repairAll();
        cluster.waitUntilLive();
        simulator.runFor(SECOND_NS);
        Instant copyTime = Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS + simulator.getNowNs());
        for (int startCount = 0; startCount < 2; startCount++) {
            cluster.members.forEach(member -> member.node.kill());
            simulator.runFor(SECOND_NS);
            cluster.matchers.forEach(ClusterMember::startIfStopped);
            simulator.runFor(5 * SECOND_NS);
        }

        MatcherMember leader = cluster.findLeader().orElseThrow();
        SimulatedOperator.forceRecovery(simulator, leader, SimulatedNode.START_EPOCH_NS, 0b111);
        simulator.runFor(SECOND_NS);

        String lossTime =
                SimulatedOperator.queryNote(simulator, leader).replaceAll(".*survived is from (\\S+Z).*", "$1");
        assertThat(Instant.parse(lossTime)).isBetween(copyTime.minusSeconds(1), copyTime);
    }

    @Test
    void expiresNoOrderAtTheEndOfTheTradingHoursBeforeAGatewayHasStarted() {
        LocalTime closeTime = LocalTime.of(9, 0, 10);
        MatcherSettings defaults = MatcherSettings.DEFAULT;
        MatcherSettings settings = new MatcherSettings(
                defaults.sequenceLease(),
                defaults.gatewayLostTimeout(),
                defaults.minFailureTimeout(),
                defaults.snapshotThresholdBytes(),
                new TradingDay(closeTime, ZoneOffset.UTC));
        TradingCalendar calendar = new TradingCalendar(
                List.of(new TradingCalendar.Period(
                        TradingCalendar.toDay(DayOfWeek.MONDAY), 0, closeTime.toSecondOfDay())),
                List.of());
        ClusterPlan calendarPlan =
                Scenarios.createPlan(ClusterPlan.createConfig(3, 1, settings, GatewaySettings.DEFAULT)
                        .withDefinitions(plan.config().sessions(), plan.config().instruments())
                        .withControls(new ControlDefinitions(List.of(), calendar)));
        simulator = new Simulator(1, calendarPlan.machines());
        cluster = new SimulatedCluster(calendarPlan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, calendarPlan.createBroker(0));
        cluster.repairAll();
        logOn();
        expectResponse("D", "11=DAY" + TERMS + 1, "150=0");
        broker.disconnect();
        cluster.members.forEach(member -> member.node.powerOff());
        simulator.runFor(15 * SECOND_NS);
        cluster.matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(5 * SECOND_NS);

        MatcherMember leader = cluster.findLeader().orElseThrow();
        leader.node.execute(() -> leader.getLog().recordDataLoss(0));
        simulator.runFor(SECOND_NS);
        cluster.repairAll();
        logOn();
        simulator.runFor(SECOND_NS);

        assertThat(findField(broker.listMessages("150=C").getFirst(), 17)).matches("17=[0-9]{15}");
    }

    @Test
    void derivesIdsFromTheCommandsClockIfEveryMatchersIsBehind() {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        for (MatcherMember matcher : cluster.matchers) {
            matcher.node.getDisk().wipe();
            matcher.node.shiftWallClock(-SimulatedNode.START_EPOCH_NS / 2);
        }
        cluster.members.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);

        cluster.matchers.forEach(
                matcher -> SimulatedOperator.forceRecovery(simulator, matcher, SimulatedNode.START_EPOCH_NS));
        logOn();

        assertThat(findField(expectResponse("D", "11=EARLY" + TERMS + 1, "11=EARLY"), 17))
                .matches("17=[0-9]{15}");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsRunningGatewayWhetherOrNotItHasSeenALostEntry(boolean isEntryLost) {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        cluster.repairAll();
        cluster.waitUntilLive();
        simulator.runFor(SECOND_NS);
        MatcherMember survivor = cluster.findLeader().orElseThrow();
        if (isEntryLost) {
            survivor.node.kill();
            simulator.runFor(SECOND_NS);
        }
        for (MatcherMember matcher : cluster.matchers) {
            matcher.node.kill();
            if (!matcher.equals(survivor)) {
                matcher.node.getDisk().wipe();
            }
        }
        cluster.forgetAppliedEntries();
        cluster.matchers.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);

        cluster.matchers.forEach(matcher -> matcher.getLog().forceRecovery(0));
        simulator.runFor(SECOND_NS);

        assertThat(cluster.findLeader()).isPresent();
        assertThat(cluster.gateways.getFirst().node.getStopReason())
                .get()
                .asString()
                .contains("the leader has another process");
    }

    @Test
    void detectsLossBesideGatewayThatKnowsNoCommit() {
        simulator = new Simulator(1, plan.machines());
        cluster = new SimulatedCluster(plan, simulator, new RunReport(simulator, false));
        broker = new ScriptedBroker(simulator, plan.createBroker(0));
        cluster.repairAll();
        logOn();
        expectResponse("D", "11=DAY" + TERMS + 1, "11=DAY");
        broker.disconnect();
        simulator.runFor(SECOND_NS);
        SimulatedOperator.closeDay(simulator, cluster.findLeader().orElseThrow());
        simulator.runFor(SECOND_NS);
        SimulatedDisk.Image copy = cluster.matchers.getFirst().node.getDisk().captureImage();
        logOn();
        cluster.waitUntil("the expiry", () -> !broker.listMessages("150=C").isEmpty());
        broker.disconnect();
        cluster.members.forEach(member -> member.node.powerOff());
        cluster.matchers.forEach(matcher -> matcher.node.getDisk().wipe());
        cluster.forgetAppliedEntries();
        cluster.matchers.getFirst().node.getDisk().restoreImage(copy);

        forceRecovery(0);
        logOn();
        cluster.waitUntil(
                "the repeated expiry", () -> !broker.listMessages("150=C").isEmpty());

        assertThat(broker.listMessages("150=C").getFirst()).contains("|97=Y|");
    }

    /** Uses two OrderIDs, a trade's ID, four ExecIDs of the engine and that of a pending notice. */
    private void tradeUntilEveryDiskIsLost() {
        expectResponse("D", "11=BUY" + TERMS + 1, "11=BUY");
        identifiers.add(findField(expectResponse("D", "11=SELL" + TERMS + 2, "150=F"), 527));
        cluster.matchers.stream().filter(matcher -> matcher.node.isRunning()).forEach(matcher -> matcher.node.pause());
        expectResponse("F", "11=HELD|41=BUY|55=SYM0|54=1", "11=HELD");
        for (String report : broker.listMessages("35=8")) {
            // Each reset repeats this unconfirmed report from before the disk's image.
            if (!(report.contains("|97=Y|") && report.contains("|11=OLD|17=1|150=0|"))) {
                identifiers.add(findField(report, 17));
                if (report.contains("|150=0|")) {
                    identifiers.add(findField(report, 37));
                }
            }
        }
        loseEveryDisk();
    }

    private void loseEveryDisk() {
        broker.disconnect();
        for (ClusterMember member : cluster.members) {
            member.node.powerOff();
            member.node.getDisk().wipe();
        }
        cluster.forgetAppliedEntries();
    }

    /** In an odd seed the operator leaves the survivor out. The first leader fails just after it has sent its first entry. */
    private void forceRecovery(int seed) {
        cluster.members.forEach(ClusterMember::startIfStopped);
        simulator.runFor(SECOND_NS);
        MatcherMember survivor = cluster.matchers.getFirst();
        long lastIndex = survivor.getLog().getLastIndex();
        cluster.matchers.stream()
                .skip(seed % 2)
                .forEach(matcher -> matcher.getLog().forceRecovery(0));
        assertThat(simulator.runUntil(
                        () -> cluster.matchers.getLast().getLog().getLastIndex() > lastIndex, 10 * SECOND_NS))
                .isTrue();
        simulator.runFor(seed / 2 * MILLISECOND_NS);
        survivor.node.powerOff();
        survivor.startIfStopped();
    }

    private void logOn() {
        cluster.waitUntilLive();
        broker.logOn(true);
        cluster.waitUntil("the Logon", () -> !broker.listMessages("35=A").isEmpty());
    }

    private String expectResponse(String msgType, String fields, String responseField) {
        broker.sendMessage(msgType, fields);
        cluster.waitUntil(
                responseField, () -> !broker.listMessages(responseField).isEmpty());
        simulator.runFor(10 * MILLISECOND_NS);
        return broker.listMessages(responseField).getFirst();
    }

    private static String findField(String message, int tag) {
        return message.replaceAll(".*\\|(" + tag + "=[^|]*).*", "$1");
    }
}
