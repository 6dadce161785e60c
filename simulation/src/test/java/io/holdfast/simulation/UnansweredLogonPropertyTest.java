package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * A Logon that gets no reply changes nothing, wherever a fault interrupts it. A drained session with cancel-on-disconnect
 * sends one, and a fault starts at a random instant of its processing.
 */
class UnansweredLogonPropertyTest {
    private static final int SEED_COUNT = 60;
    private static final int RECONNECT_TIMEOUT_S = 20;

    /** About the time from a Logon to its reply. */
    private static final long MAX_FAULT_DELAY_NS = 4 * MILLISECOND_NS;

    enum Fault {
        MATCHERS_PAUSE,
        MATCHERS_CRASH,
        GATEWAY_IS_CUT_OFF,
        GATEWAY_MISSES_REPLIES,
        GATEWAY_MISSES_REPLIES_AND_RESTARTS
    }

    @ParameterizedTest
    @EnumSource
    void changesNothing(Fault fault) {
        long unansweredCount = IntStream.rangeClosed(1, SEED_COUNT)
                .filter(seed -> checkSeed(List.of(Fault.values()).indexOf(fault) * SEED_COUNT + seed, fault))
                .count();

        assertThat(unansweredCount).isBetween(SEED_COUNT / 3L, SEED_COUNT - 1L);
    }

    @Test
    void cancelsAtTheReconnectTimeoutIfTheGatewayIsLost() {
        for (long delayNs = 0; delayNs < MAX_FAULT_DELAY_NS; delayNs += MAX_FAULT_DELAY_NS / SEED_COUNT) {
            SessionVenue venue = new SessionVenue(Policy.CANCEL_ON_DISCONNECT);
            venue.drainPrimary(RECONNECT_TIMEOUT_S);
            venue.broker.tryLogOn(BACKUP, venue.broker.getNextSeqNum(), "141=N");
            venue.simulator.runFor(delayNs);

            venue.backup.powerOff();
            venue.runForMs((RECONNECT_TIMEOUT_S + 2) * 1000L);

            assertThat(venue.cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                    .as("the resting orders with delayNs=%d", delayNs)
                    .isZero();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void resetsNothingIfTheGatewayIsLostBeforeItCouldReply(boolean returnsAtBackup) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.closeConnection();
        venue.runForMs(100);
        GatewayMember gateway = venue.cluster.gateways.getFirst();
        venue.cluster.matchers.forEach(matcher -> venue.simulator
                .getNetwork()
                .setLinkConditions(matcher.node, venue.primary, LinkConditions.IDEAL.withDelayNs(5 * MILLISECOND_NS)));
        venue.broker.tryLogOn(PRIMARY, 1, "141=Y");
        assertThat(venue.simulator.runUntil(
                        () -> gateway.getGateway().getMetrics().loggedOnSessions.getValue() == 1, 100 * MILLISECOND_NS))
                .isTrue();
        venue.primary.powerOff();
        if (!returnsAtBackup) {
            venue.endFaults();
        }
        venue.runForMs(1000);
        assertThat(venue.listAllMessages()).isEmpty();

        venue.broker.tryLogOn(returnsAtBackup, 3, "789=2");

        assertThat(venue.waitForMessage("35=A")).contains("|34=3|", "|789=4|");
        assertThat(venue.waitForMessage("34=2")).contains("|150=0|");
    }

    @Test
    void resetsNothingIfTheGatewayIsLost() {
        KnownIssue.expectFailure("the next inbound number", () -> {
            for (long delayNs = 0; delayNs < MAX_FAULT_DELAY_NS; delayNs += MAX_FAULT_DELAY_NS / SEED_COUNT) {
                SessionVenue venue = new SessionVenue(Policy.NONE);
                venue.broker.tryLogOn(PRIMARY, 1, "141=Y");
                venue.simulator.runFor(delayNs);
                venue.primary.powerOff();
                venue.runForMs(1000);
                if (venue.listAllMessages().isEmpty()) {
                    venue.broker.tryLogOn(BACKUP, 3, "789=3");
                    assertThat(venue.waitForMessage("35=A"))
                            .as("the next inbound number")
                            .contains("|789=4|");
                }
            }
        });
    }

    /** Returns false if the Logon got its reply. */
    private static boolean checkSeed(int seed, Fault fault) {
        RandomGenerator random = new SplittableRandom(seed);
        SessionVenue venue = new SessionVenue(Policy.CANCEL_ON_DISCONNECT, seed);
        int logoutSeqNum = getSeqNum(venue.drainPrimary(RECONNECT_TIMEOUT_S));
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);
        int nextSeqNum = venue.broker.getNextSeqNum();

        boolean isReset = random.nextBoolean();
        venue.broker.tryLogOn(BACKUP, isReset ? 1 : nextSeqNum, isReset ? "141=Y" : "141=N");
        venue.simulator.runFor(random.nextLong(MAX_FAULT_DELAY_NS));
        startFault(venue, fault);
        venue.runForMs(random.nextBoolean() ? 100 : 3000);
        if (!venue.listAllMessages().isEmpty()) {
            return false;
        }
        venue.broker.closeConnection();
        venue.runForMs(500);
        if (fault == Fault.GATEWAY_MISSES_REPLIES_AND_RESTARTS) {
            venue.backup.kill();
        }
        venue.endFaults();
        boolean missesTimeout = random.nextInt(4) == 0;
        int cancelCount = missesTimeout ? 1 : 0;
        venue.runForMs(missesTimeout ? RECONNECT_TIMEOUT_S * 1000L : 500);

        assertThat(venue.cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .as("the resting orders in seed %d", seed)
                .isEqualTo(1 - cancelCount);
        venue.broker.tryLogOn(BACKUP, nextSeqNum, "789=2");
        assertThat(venue.waitForMessage("56=S0"))
                .as("the reply in seed %d", seed)
                .contains("|35=A|", "|34=" + (logoutSeqNum + cancelCount + 1) + "|", "|789=" + (nextSeqNum + 1) + "|");
        assertThat(venue.waitForMessage("34=2"))
                .as("the resend in seed %d", seed)
                .contains("|150=0|");
        return true;
    }

    private static void startFault(SessionVenue venue, Fault fault) {
        for (MatcherMember matcher : venue.cluster.matchers) {
            switch (fault) {
                case MATCHERS_PAUSE -> matcher.node.pause();
                case MATCHERS_CRASH -> matcher.node.kill();
                case GATEWAY_IS_CUT_OFF -> venue.simulator.getNetwork().partition(matcher.node, venue.backup);
                case GATEWAY_MISSES_REPLIES, GATEWAY_MISSES_REPLIES_AND_RESTARTS ->
                    venue.simulator.getNetwork().blockDirection(matcher.node, venue.backup);
            }
        }
    }
}
