package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;
import static io.holdfast.simulation.SessionVenue.getField;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A heavy firm sends work that no reject saves, beside a light firm at the same gateway. All times are simulated. */
class BacklogScenarioTest {
    private static final int CAPACITY = 4000;
    private static final int STEP_MS = 10;
    private static final int STEPS_PER_SECOND = 1000 / STEP_MS;
    private static final long MAX_WAIT_NS = 2 * SECOND_NS;

    /** Two seconds of the capacity. */
    private static final long MAX_BACKLOG_BYTES = 2L * CAPACITY * 200;

    private final SessionVenue venue = new SessionVenue(SessionVenue.Policy.NONE);
    private final GatewayMember gateway = venue.cluster.gateways.getFirst();
    private final Firm heavy = new Firm(venue.broker);
    private final Firm light = new Firm(venue.getSeller());
    private long maxBacklogBytes;
    private int requestCount;

    /** Times each request to its first response and to its outcome. */
    private final class Firm {
        private final ScriptedBroker broker;
        private final Map<String, Long> unansweredTimesNs = new HashMap<>();
        private final Map<String, Long> unsettledTimesNs = new HashMap<>();
        private long maxResponseNs;
        private long maxOutcomeNs;
        private int refusedCount;

        Firm(ScriptedBroker broker) {
            this.broker = broker;
        }

        String queueRequest(String msgType, String fields) {
            String clOrdId = "R" + ++requestCount;
            broker.queueMessage(msgType, "11=" + clOrdId + "|55=SYM0|54=1|" + fields);
            unansweredTimesNs.put(clOrdId, venue.simulator.getNowNs());
            unsettledTimesNs.put(clOrdId, venue.simulator.getNowNs());
            return clOrdId;
        }

        void readResponses() {
            for (String message : broker.takeMessages()) {
                assertThat(message).doesNotContain("|35=5|");
                boolean isRefused = message.contains("|380=4|");
                String clOrdId = getField(message, isRefused ? 379 : 11);
                refusedCount += isRefused ? 1 : 0;
                maxResponseNs = Math.max(maxResponseNs, removeWaitNs(unansweredTimesNs, clOrdId));
                if (!getField(message, 150).matches("[A6E]")) {
                    maxOutcomeNs = Math.max(maxOutcomeNs, removeWaitNs(unsettledTimesNs, clOrdId));
                }
            }
        }

        private long removeWaitNs(Map<String, Long> timesNs, String clOrdId) {
            Long sentNs = timesNs.remove(clOrdId);
            return sentNs == null ? 0 : venue.simulator.getNowNs() - sentNs;
        }
    }

    @BeforeEach
    void logOnLightFirm() {
        light.broker.tryLogOn(SessionVenue.PRIMARY, 1, "141=Y");
        venue.runForMs(100);
    }

    @ParameterizedTest
    @ValueSource(strings = {"F", "G"})
    void servesALightFirmBesideAFloodOfCancelsOrReplaces(String msgType) {
        limitCapacity();

        offerLoad(msgType, 3 * CAPACITY, /* durationS= */ 6);
        waitForOutcomes();

        assertThat(light.refusedCount).isZero();
        assertThat(light.maxOutcomeNs).isLessThan(MAX_WAIT_NS);
        assertThat(maxBacklogBytes).isLessThan(MAX_BACKLOG_BYTES);
        assertThat(heavy.refusedCount > 0).as("the heavy firm got 380=4").isEqualTo(msgType.equals("G"));
    }

    @Test
    void respondsToALightFirmInTimeThroughAnOutageDuringAFlood() {
        limitCapacity();
        offerLoad("G", 2 * CAPACITY, /* durationS= */ 2);
        venue.pauseMatchers();
        offerLoad("G", 2 * CAPACITY, /* durationS= */ 2);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        offerLoad("G", 2 * CAPACITY, /* durationS= */ 4);
        waitForOutcomes();

        assertThat(light.maxResponseNs).isLessThan(MAX_WAIT_NS);
    }

    /** A cancel of a live order ends the deferral of its session's records only while the leader waits for an outage's backlog. */
    @Test
    void servesALightFirmAfterACancelBehindAStandingBacklog() {
        String liveClOrdId = heavy.queueRequest("D", "38=1|40=2|44=1");
        runStep();
        leaveStandingBacklog();

        heavy.queueRequest("F", "41=" + liveClOrdId);

        assertLightFirmIsServedBesideBacklog(() -> offerLoad("G", /* heavyRate= */ 0, /* durationS= */ 2));
    }

    /** Its cancels of live orders keep the flooding session from being deferred until the leader stops waiting. */
    @Test
    void servesALightFirmBesideABacklogThatAFloodKeepsStanding() {
        List<String> liveClOrdIds = new ArrayList<>();
        IntStream.range(0, 20).forEach(_ -> liveClOrdIds.add(heavy.queueRequest("D", "38=1|40=2|44=1")));
        runStep();
        IntConsumer offerFlood = durationS -> IntStream.range(0, durationS).forEach(_ -> {
            heavy.queueRequest("F", "41=" + liveClOrdIds.removeLast());
            offerLoad("G", 2 * CAPACITY, /* durationS= */ 1);
        });
        limitCapacity();
        venue.pauseMatchers();
        offerFlood.accept(3);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        offerFlood.accept(12);

        assertLightFirmIsServedBesideBacklog(() -> offerFlood.accept(2));
    }

    private void assertLightFirmIsServedBesideBacklog(Runnable offerLoad) {
        int refusedCount = light.refusedCount;
        light.maxOutcomeNs = 0;

        offerLoad.run();

        assertThat(light.refusedCount).isEqualTo(refusedCount);
        assertThat(light.maxOutcomeNs).isBetween(1L, SECOND_NS);
        assertThat(gateway.getGauge("gateway_uncommitted_record_bytes")).isGreaterThan(MAX_BACKLOG_BYTES / 2);
        waitForOutcomes();
    }

    /** The light firm's next Logon needs its closing record, which also carries a cancel-on-disconnect. */
    @Test
    void commitsALightFirmsDisconnectAheadOfAStandingBacklog() {
        leaveStandingBacklog();
        heavy.broker.closeConnection();
        venue.runForMs(200);

        light.broker.closeConnection();
        light.broker.tryLogOn(SessionVenue.PRIMARY, light.broker.getNextSeqNum(), "141=N");
        venue.runForMs(1000);

        assertThat(light.broker.listMessages("35=A")).hasSize(1);
        assertThat(gateway.getGauge("gateway_uncommitted_record_bytes")).isGreaterThan(MAX_BACKLOG_BYTES);
    }

    /** The disconnected session's records are deferred, and its Logon must not pass them. */
    @Test
    void logsAFloodingSessionOnAgainOnlyAfterItsRecords() {
        leaveStandingBacklog();
        heavy.broker.closeConnection();
        venue.runForMs(500);

        heavy.broker.tryLogOn(SessionVenue.PRIMARY, heavy.broker.getNextSeqNum(), "141=N");
        venue.runForMs(500);
        assertThat(heavy.broker.listMessages("35=A")).isEmpty();

        venue.cluster.matchers.forEach(matcher -> matcher.setApplyCost(0));
        venue.runForMs(1400);
        assertThat(heavy.broker.listMessages("35=A")).hasSize(1);
    }

    @Test
    void appliesADeferredSessionsCancelAheadOfItsFutileRecords() {
        String liveClOrdId = heavy.queueRequest("D", "38=1|40=2|44=1");
        runStep();
        leaveStandingBacklog();

        String cancelClOrdId = heavy.queueRequest("F", "41=" + liveClOrdId);
        offerLoad("G", /* heavyRate= */ 0, /* durationS= */ 2);

        KnownIssue.expectFailure(
                "the cancel has no outcome",
                () -> assertThat(heavy.unsettledTimesNs.containsKey(cancelClOrdId))
                        .as("the cancel has no outcome")
                        .isFalse());
        waitForOutcomes();
    }

    /** Returns once the light firm is served again. */
    private void leaveStandingBacklog() {
        limitCapacity();
        venue.pauseMatchers();
        offerLoad("G", 2 * CAPACITY, /* durationS= */ 4);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        offerLoad("G", /* heavyRate= */ 0, /* durationS= */ 2);
    }

    /** A round trip's refusals exceed the record stream's own window. */
    @Test
    void acceptsAFirmsReplacesAgainAfterAnOutage() {
        venue.cluster.matchers.forEach(matcher -> venue.simulator
                .getNetwork()
                .setLinkConditions(venue.primary, matcher.node, LinkConditions.IDEAL.withDelayNs(90 * MILLISECOND_NS)));
        venue.pauseMatchers();
        offerLoad("G", 5000, /* durationS= */ 3);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        offerLoad("G", 5000, /* durationS= */ 4);
        int refusedCount = heavy.refusedCount;

        offerLoad("G", 5000, /* durationS= */ 1);
        waitForOutcomes();

        assertThat(gateway.getCounter("gateway_deferred_backlogs")).isPositive();
        assertThat(heavy.refusedCount).isEqualTo(refusedCount);
        assertThat(Math.max(heavy.maxResponseNs, light.maxResponseNs)).isLessThan(MAX_WAIT_NS);
    }

    /** Each refused replace uses up its ClOrdID, which takes the matchers about as long as a replace. */
    @Test
    void answersInTimeAFirmWhoseReplacesAloneExceedTheCapacity() {
        limitCapacity();

        offerLoad("G", 3 * CAPACITY, /* durationS= */ 2);
        heavy.queueRequest("F", "41=X");
        waitForOutcomes();

        KnownIssue.expectFailure(
                "the longest wait",
                () -> assertThat(heavy.maxOutcomeNs).as("the longest wait").isLessThan(MAX_WAIT_NS));
    }

    /** The outage's refused replaces take the matchers as long as executed ones, and the load leaves them a quarter of their time. */
    @Test
    void acceptsReplacesAgainWithinHalfOfAnOutagesLength() {
        limitCapacity();
        venue.pauseMatchers();
        offerLoad("G", CAPACITY * 3 / 4, /* durationS= */ 4);
        venue.cluster.matchers.forEach(matcher -> matcher.node.resume());
        offerLoad("G", CAPACITY * 3 / 4, /* durationS= */ 2);
        int refusedCount = heavy.refusedCount;

        offerLoad("G", CAPACITY * 3 / 4, /* durationS= */ 2);
        waitForOutcomes();

        KnownIssue.expectFailure(
                "the refusals",
                () -> assertThat(heavy.refusedCount).as("the refusals").isEqualTo(refusedCount));
    }

    private void limitCapacity() {
        venue.cluster.matchers.forEach(matcher -> matcher.setUniformApplyCost(1e9 / CAPACITY));
    }

    /** The heavy firm replaces X, or cancels an unknown order. The light one enters and cancels 20 orders a second. */
    private void offerLoad(String msgType, int heavyRate, int durationS) {
        for (int step = 0; step < durationS * STEPS_PER_SECOND; step++) {
            for (int index = 0; index < heavyRate / STEPS_PER_SECOND; index++) {
                heavy.queueRequest(msgType, msgType.equals("G") ? "41=X|38=900|40=2|44=5|59=1" : "41=UNKNOWN");
            }
            if (step % 5 == 0) {
                light.queueRequest("F", "41=" + light.queueRequest("D", "38=1|40=2|44=1"));
            }
            runStep();
            maxBacklogBytes = Math.max(maxBacklogBytes, gateway.getGauge("gateway_uncommitted_record_bytes"));
        }
    }

    /** Lifts the limit of the capacity after the longest allowed wait. */
    private void waitForOutcomes() {
        for (int step = 0; step < 10 * STEPS_PER_SECOND && !heavy.unsettledTimesNs.isEmpty(); step++) {
            if (step == 2 * STEPS_PER_SECOND) {
                venue.cluster.matchers.forEach(matcher -> matcher.setApplyCost(0));
            }
            runStep();
        }
        for (int step = 0; step < STEPS_PER_SECOND; step++) {
            runStep();
        }
        assertThat(heavy.unsettledTimesNs.size())
                .as("the heavy firm's requests without an outcome")
                .isZero();
        assertThat(light.unsettledTimesNs).isEmpty();
    }

    private void runStep() {
        heavy.broker.flushOutput();
        light.broker.flushOutput();
        venue.runForMs(STEP_MS);
        heavy.readResponses();
        light.readResponses();
    }
}
