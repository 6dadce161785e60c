package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import io.holdfast.testsupport.KnownIssue;
import java.util.function.IntConsumer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Order X must be cancelled during an outage, and sells arrive at the other gateway every 10 ms across its end. */
class OverdueCancelScenarioTest {
    private static final int REPAIR_INDEX = 50;

    /** The sells of 3 s. */
    private static final int MIN_SELL_COUNT = 300;

    /** The sells of 5 s. */
    private static final int MAX_REFUSED_SELL_COUNT = 500;

    private Runnable repairAction = () -> {};
    private IntConsumer stepAction = _ -> {};
    private SessionVenue venue;
    private long seed = 1;

    /** One of this many sells must be accepted. Only a backlog of more than a second raises it. */
    private int maxSellCount = MIN_SELL_COUNT;

    private LinkConditions primaryLink = LinkConditions.IDEAL.withDelayNs(5 * MILLISECOND_NS);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesTheCopyOfADeadGatewayFirst(boolean areMatchersPaused) {
        startOutage(SessionVenue.Policy.NONE, areMatchersPaused);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        venue.primary.kill();
        venue.cluster.gateways.getFirst().isInService = false;

        assertNoSellTrades();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void registersARestartedGatewayFirst(boolean areMatchersPaused) {
        startOutage(SessionVenue.Policy.CANCEL_ON_DISCONNECT, areMatchersPaused);
        venue.primary.kill();
        venue.primary.start();

        assertNoSellTrades();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesADisconnectBehindABacklogFirst(boolean areMatchersPaused) {
        startOutage(SessionVenue.Policy.CANCEL_ON_DISCONNECT, areMatchersPaused);
        for (int index = 0; index < 5000; index++) {
            venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
        }
        venue.runForMs(2000);
        venue.broker.closeConnection();

        assertNoSellTrades();
    }

    /** The auction's end passes in the outage, and the cancel arrives long after the matchers are back. */
    @ParameterizedTest
    @CsvSource({"false,false", "true,false", "false,true", "true,true"})
    void appliesAHeldCancelBeforeAnUncross(boolean areMatchersPaused, boolean isGatewayKilled) {
        venue = new SessionVenue(SessionVenue.Policy.NONE, seed, ClusterPlan.WITHOUT_ISOLATION);
        SetInstrumentPhaseEncoder command = new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                .phase(InstrumentPhase.AUCTION)
                .durationNs(2000 * MILLISECOND_NS)
                .symbols("")
                .reason("");
        SimulatedOperator.commitCommand(
                venue.simulator,
                venue.cluster.findLeader().orElseThrow(),
                new UnsafeBuffer(command.buffer(), 0, command.limit()));
        venue.getSeller().logOn(true);
        venue.runForMs(100);
        venue.getSeller().sendMessage("D", "11=S|55=SYM0|54=2|38=10|40=2|44=4");
        venue.broker.sendMessage("D", "11=Y|55=SYM0|54=1|38=3|40=2|44=4");
        venue.runForMs(100);
        stopMatchers(areMatchersPaused);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        if (isGatewayKilled) {
            stopPrimary();
        }
        venue.runForMs(4000);

        venue.cluster.repairAll();
        venue.cluster.matchers.forEach(matcher -> venue.simulator
                .getNetwork()
                .setLinkConditions(venue.primary, matcher.node, LinkConditions.IDEAL.withDelayNs(20 * MILLISECOND_NS)));
        venue.runForMs(5000);

        assertThat(venue.getSeller().listMessages("150=F"))
                .singleElement()
                .asString()
                .contains("|32=3|", "|31=4|");
    }

    private void startOutage(SessionVenue.Policy policy, boolean areMatchersPaused) {
        venue = new SessionVenue(policy, seed, ClusterPlan.WITHOUT_ISOLATION);
        venue.getSeller().logOn(true);
        venue.runForMs(100);
        stopMatchers(areMatchersPaused);
    }

    private void stopMatchers(boolean areMatchersPaused) {
        for (MatcherMember matcher : venue.cluster.matchers) {
            if (areMatchersPaused) {
                matcher.node.pause();
            } else {
                matcher.node.kill();
            }
        }
        venue.runForMs(500);
    }

    private void assertNoSellTrades() {
        venue.runForMs(4000);
        for (int index = 0;
                index < MIN_SELL_COUNT
                        || (index < maxSellCount
                                && venue.getSeller().listMessages("150=0").isEmpty());
                index++) {
            stepAction.accept(index);
            venue.getSeller().sendMessage("D", "11=S" + index + "|55=SYM0|54=2|38=1|40=2|44=5|59=3");
            venue.runForMs(10);
            if (index == REPAIR_INDEX) {
                venue.cluster.repairAll();
                venue.cluster.matchers.forEach(matcher ->
                        venue.simulator.getNetwork().setLinkConditions(venue.primary, matcher.node, primaryLink));
                repairAction.run();
            }
        }

        assertThat(venue.getSeller().listMessages("150=0")).isNotEmpty();
        assertThat(venue.getSeller().listMessages("150=F")).as("the fills").isEmpty();
    }

    @Test
    void appliesADisconnectBehindABacklogOfMoreThanASecondFirst() {
        maxSellCount = 3000;

        assertDisconnectPrecedesSells(/* bitsPerSecond= */ 300_000);
    }

    /** A leadership transfer would queue the uncommitted records again. */
    @Test
    void appliesADisconnectBehindABacklogOnASlowLinkFirst() {
        maxSellCount = 9000;

        for (seed = 1; seed <= 12; seed++) {
            assertDisconnectPrecedesSells(/* bitsPerSecond= */ 200_000);
        }
    }

    private void assertDisconnectPrecedesSells(long bitsPerSecond) {
        startOutage(SessionVenue.Policy.CANCEL_ON_DISCONNECT, /* areMatchersPaused= */ false);
        primaryLink = LinkConditions.IDEAL.withBitsPerSecond(bitsPerSecond);
        for (int index = 0; index < 5000; index++) {
            venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
        }
        venue.runForMs(6000);
        venue.broker.closeConnection();

        assertNoSellTrades();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void appliesCopiesOfMoreThanASecondFirst(boolean doesLeaderFail) {
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ true);
        holdCancelBehindBacklog();
        stopPrimary();
        repairAction = this::delayAllLinks;
        stepAction = index -> {
            if (doesLeaderFail && index == 200) {
                venue.cluster.findLeader().orElseThrow().node.kill();
            }
        };

        assertNoSellTrades();
    }

    @Test
    void appliesTheDisconnectOfASessionWithAWaitingRequestFirst() {
        startOutage(SessionVenue.Policy.CANCEL_ON_DISCONNECT, /* areMatchersPaused= */ true);
        stepAction = index -> {
            if (index == REPAIR_INDEX - 2) {
                venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
            } else if (index == REPAIR_INDEX - 1) {
                venue.broker.closeConnection();
            }
        };

        assertNoSellTrades();
    }

    @Test
    void resumesTradingAlthoughAGatewayCannotCatchUp() {
        startOutageWithSlowBacklog();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        stepAction = _ -> sendFutileCancels(40);

        assertNoSellTrades();
    }

    @Test
    void appliesACancelAmongTheCopiesBeforeTheFirstStatusFirst() {
        startOutageWithGrowingBacklog(REPAIR_INDEX + 10, /* cancelsPerStep= */ 40);

        assertNoSellTrades();
    }

    @Test
    void appliesACancelBehindAGrowingBacklogFirst() {
        startOutageWithGrowingBacklog(REPAIR_INDEX + 600, /* cancelsPerStep= */ 80);

        KnownIssue.expectFailure("the fills", this::assertNoSellTrades);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resumesTradingAlthoughAWrongClockMakesLaterCancelsLookOverdue(boolean isGatewayClockWrong) {
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ true);
        if (isGatewayClockWrong) {
            venue.primary.shiftWallClock(-60 * SECOND_NS);
        } else {
            venue.cluster.matchers.forEach(matcher -> matcher.node.shiftWallClock(60 * SECOND_NS));
        }
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        repairAction = this::partitionPrimaryFromMatchers;
        stepAction = _ -> sendFutileCancels(1);

        assertNoSellTrades();

        assertThat(venue.getSeller().listMessages("35=j").size()).isLessThan(MAX_REFUSED_SELL_COUNT);
    }

    private void startOutageWithGrowingBacklog(int cancelIndex, int cancelsPerStep) {
        startOutageWithSlowBacklog();
        stepAction = index -> {
            sendFutileCancels(cancelsPerStep);
            if (index == cancelIndex) {
                venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
            }
        };
    }

    @Test
    void resumesTradingAlthoughTheClockOffsetOfLaterCancelsVaries() {
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ true);
        venue.primary.shiftWallClock(-60 * SECOND_NS);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        repairAction = this::partitionPrimaryFromMatchers;
        stepAction = index -> {
            venue.primary.shiftWallClock(index % 50 == 0 ? 500 * MILLISECOND_NS : 0);
            sendFutileCancels(1);
        };

        assertNoSellTrades();

        assertThat(venue.getSeller().listMessages("35=j").size()).isLessThan(MAX_REFUSED_SELL_COUNT);
    }

    @ParameterizedTest
    @CsvSource({"60, 0, true", "0, -60, true", "60, 0, false"})
    void appliesCopiesOfMoreThanASecondFirstDespiteAWrongClock(
            int gatewayOffsetS, int matcherOffsetS, boolean areMatchersPaused) {
        startOutage(SessionVenue.Policy.NONE, areMatchersPaused);
        venue.primary.shiftWallClock(gatewayOffsetS * SECOND_NS);
        venue.cluster.matchers.forEach(matcher -> matcher.node.shiftWallClock(matcherOffsetS * SECOND_NS));
        holdCancelBehindBacklog();
        stopPrimary();
        repairAction = this::delayAllLinks;

        assertNoSellTrades();
    }

    /** With some of the seeds, the leader changes before the first copy is forwarded. */
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void appliesTheCopiesOfARestartedHolderFirst(long venueSeed) {
        seed = venueSeed;
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ false);
        SimulatedNode holder = venue.cluster.matchers.getFirst().node;
        holder.start();
        venue.simulator.getNetwork().partition(venue.primary, venue.backup);
        venue.runForMs(2000);
        holdCancelBehindBacklog();
        stopPrimary();
        holder.kill();
        repairAction = this::delayAllLinks;

        assertNoSellTrades();
    }

    @Test
    void appliesCopiesFirstThatACutOffGatewaySendsOnlyAfterTheOutage() {
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ true);
        partitionPrimaryFromMatchers();
        venue.simulator.getNetwork().partition(venue.primary, venue.backup);
        holdCancelBehindBacklog();
        repairAction = () -> {
            delayAllLinks();
            partitionPrimaryFromMatchers();
        };

        assertNoSellTrades();
    }

    private void holdCancelBehindBacklog() {
        maxSellCount = MAX_REFUSED_SELL_COUNT;
        sendFutileCancels(20_000);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(4000);
        venue.waitForMessage("11=C");
    }

    private void stopPrimary() {
        venue.primary.kill();
        venue.cluster.gateways.getFirst().isInService = false;
    }

    private void delayAllLinks() {
        venue.simulator.getNetwork().setAllLinkConditions(LinkConditions.IDEAL.withDelayNs(8 * MILLISECOND_NS));
    }

    private void partitionPrimaryFromMatchers() {
        venue.cluster.matchers.forEach(matcher -> venue.simulator.getNetwork().partition(matcher.node, venue.primary));
    }

    private void startOutageWithSlowBacklog() {
        maxSellCount = 3000;
        startOutage(SessionVenue.Policy.NONE, /* areMatchersPaused= */ false);
        primaryLink = LinkConditions.IDEAL.withBitsPerSecond(2_000_000);
        sendFutileCancels(2000);
    }

    private void sendFutileCancels(int cancelCount) {
        for (int count = 0; count < cancelCount; count++) {
            venue.broker.sendMessage("F", "11=F" + venue.broker.getNextSeqNum() + "|41=UNKNOWN|55=SYM0|54=1");
        }
    }
}
