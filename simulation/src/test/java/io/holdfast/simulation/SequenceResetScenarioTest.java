package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getField;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import java.util.HashSet;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A sequence reset waives only what the broker has confirmed. */
class SequenceResetScenarioTest {
    private static final int SEED_COUNT = 40;

    @Test
    void sendsFillsThatWereNotRequestedAfterAGatewayCrash() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.primary.kill();
        venue.fillOrder(2);
        venue.endFaults();
        venue.logOn(PRIMARY);
        venue.requestOrdStatus();
        venue.runForMs(7000);

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("150=F")).hasSize(2);
    }

    @ParameterizedTest
    @CsvSource({"5, 5, 3", "3, 3, 2", "3, 5, 0"})
    void waivesOnlyTheResentStartOfAGap(int beginSeqNum, int endSeqNum, int expectedFillCount) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        disconnectAndFill(venue, 3);
        venue.logOn(PRIMARY);
        venue.broker.sendMessage("2", "7=" + beginSeqNum + "|16=" + endSeqNum);
        venue.waitForMessage("34=" + endSeqNum);
        venue.logOutWithConfirmation();

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("150=F")).hasSize(expectedFillCount);
    }

    @Test
    void writesReportsInDoubtAgainSoThatDeliveryAdvances() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.fillOrder(2);
        String lastFill = venue.waitForMessage("14=2");
        venue.primary.kill();
        venue.endFaults();
        venue.logOn(PRIMARY);

        for (int elapsedS = 0; elapsedS < 330; elapsedS += 30) {
            venue.requestOrdStatus();
            venue.runForMs(30_000);
        }

        assertThat(venue.broker.listMessages("34=" + getSeqNum(lastFill)))
                .singleElement()
                .asString()
                .contains("|43=Y|");
        assertThat(venue.broker.listMessages("35=4")).isEmpty();
        venue.logOutWithConfirmation();
        venue.logOnWithReset(PRIMARY);
        assertThat(venue.broker.listMessages("35=8")).isEmpty();
    }

    @Test
    void advancesDeliveryAlthoughEveryConnectionIsShort() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.logOn(PRIMARY);
        venue.fillOrder(1);
        venue.waitForMessage("150=F");

        for (int elapsedS = 0; elapsedS < 420; elapsedS += 60) {
            venue.logOn(PRIMARY);
            venue.requestOrdStatus();
            venue.runForMs(60_000);
        }
        venue.logOutWithConfirmation();

        venue.logOnWithReset(PRIMARY);
        assertThat(venue.broker.listMessages("35=8")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsReportsWithPossResendAndOriginalExecIdAtAResetSoonAfterAConnectionLoss(boolean isGatewayKilled) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        if (!isGatewayKilled) {
            venue.logOn(PRIMARY);
        }
        venue.fillOrder(1);
        String execId = getField(venue.waitForMessage("150=F"), 17);
        if (isGatewayKilled) {
            venue.primary.kill();
            venue.endFaults();
        }
        venue.logOn(PRIMARY);
        venue.requestOrdStatus();

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("35=8")).allMatch(report -> report.contains("|97=Y|"));
        assertThat(venue.broker.listMessages("150=F"))
                .singleElement()
                .asString()
                .contains("|17=" + execId + "|");
    }

    @Test
    void losesNoFillWhateverTheBrokerRequestsBetweenFaultsAndResets() {
        for (int seed = 1; seed <= SEED_COUNT; seed++) {
            RandomGenerator random = new SplittableRandom(seed);
            SessionVenue venue = new SessionVenue(Policy.NONE, seed);
            Set<String> execIds = new HashSet<>();
            for (int round = 0; round < 4; round++) {
                if (random.nextBoolean()) {
                    venue.primary.kill();
                }
                disconnectAndFill(venue, 5);
                venue.endFaults();
                reconnectAndRequestRandomRanges(venue, random);
                venue.broker.listMessages("150=F").forEach(fill -> execIds.add(getField(fill, 17)));
            }
            venue.logOnWithReset(PRIMARY);
            venue.broker.listMessages("150=F").forEach(fill -> execIds.add(getField(fill, 17)));

            assertThat(execIds).as("the ExecIDs of the fills in seed %d", seed).hasSize(20);
        }
    }

    @Test
    void waitsForALaggingReaderAtAScheduledReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.setReadEnabled(false);
        venue.fillOrder(500);

        venue.closeDay();
        venue.runForMs(5000);

        // A Heartbeat to a closed socket makes the kernel discard the unread output.
        assertThat(venue.cluster.gateways.getFirst().getGauge("gateway_sessions"))
                .isOne();
        venue.broker.setReadEnabled(true);
        venue.waitForMessage("35=5");
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);
        assertThat(venue.broker.isClosed()).isTrue();
        assertThat(venue.broker.listMessages("150=F")).hasSize(500);
    }

    @Test
    void waivesNothingBehindASkippedLeaseThatTheBrokerHasNotCrossed() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);
        venue.logOn(PRIMARY);
        venue.primary.powerOff();
        venue.fillOrder(1);
        venue.logOn(BACKUP);
        venue.closeDay();
        venue.waitForMessage("35=5");
        venue.broker.sendMessage("2", "7=5|16=0");
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);

        venue.broker.tryLogOn(BACKUP, 1, "141=N");

        assertThat(venue.waitForMessage("56=S0")).contains("|35=A|");
        assertThat(venue.waitForMessage("150=F")).contains("|97=Y|");
    }

    @Test
    void waivesNothingBehindAGapWhoseResendRequestCrossesTheEndOfADrain() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);
        venue.logOn(PRIMARY);
        venue.primary.powerOff();
        venue.fillOrder(1);
        venue.logOn(BACKUP);
        venue.endFaults();
        SimulatedOperator.setDraining(venue.simulator, venue.cluster.gateways.getLast(), true, 20);
        venue.broker.setReadEnabled(false);
        venue.runForMs(15_800);
        venue.broker.sendMessage("2", "7=5|16=0");
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("150=F"))
                .singleElement()
                .asString()
                .contains("|97=Y|");
    }

    @Test
    void waivesNoPartOfAResendThatFollowsTheLogout() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.sendMessage("G", "11=Y|41=X|55=SYM0|54=1|38=4000|40=2|44=5|59=1");
        venue.waitForMessage("150=5");
        disconnectAndFill(venue, 4000);
        venue.logOn(PRIMARY);
        venue.broker.setReadEnabled(false);
        venue.broker.sendMessage("2", "7=3|16=0");
        venue.closeDay();
        venue.runForMs(1000);
        venue.broker.setReadEnabled(true);
        venue.waitForMessage("14=4000");
        Set<String> execIds = venue.listAllMessages().stream()
                .takeWhile(message -> !message.contains("|35=5|"))
                .filter(message -> message.contains("|150=F|"))
                .map(fill -> getField(fill, 17))
                .collect(Collectors.toCollection(HashSet::new));
        assertThat(execIds.size()).isLessThan(4000);
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);

        venue.broker.tryLogOn(PRIMARY, 1, "141=N");
        venue.runForMs(1000);

        venue.broker.listMessages("150=F").forEach(fill -> execIds.add(getField(fill, 17)));
        assertThat(execIds.size()).isEqualTo(4000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheUnconfirmedReportsUnlessTheTestRequestOfAScheduledResetIsAnswered(boolean isAnswered) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        for (int count = 0; count < 8; count++) {
            venue.runForMs(30_000);
            venue.answerTestRequest();
        }
        venue.fillOrder(1);
        venue.closeDay();
        if (isAnswered) {
            venue.answerTestRequest();
        }
        venue.runForMs(3000);
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);

        venue.broker.tryLogOn(PRIMARY, 1, "141=N");
        venue.runForMs(1000);

        assertThat(venue.broker.listMessages("35=A")).hasSize(1);
        assertThat(venue.broker.listMessages("35=8"))
                .hasSize(isAnswered ? 0 : 1)
                .allMatch(fill -> fill.contains("|97=Y|"));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5000})
    void appliesACancelThatCrossesTheLogoutOfAScheduledReset(int delayMs) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.closeDay();
        venue.waitForMessage("35=5");
        venue.runForMs(delayMs);

        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);
        venue.broker.tryLogOn(PRIMARY, 1, "141=N");

        assertThat(venue.waitForMessage("11=C")).contains("|150=4|");
    }

    @Test
    void appliesACancelBehindAGapIfTheBrokerClosesInsteadOfAnsweringTheLogout() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.setNextSeqNum(4);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.closeDay();
        venue.waitForMessage("35=5");

        venue.broker.tryLogOn(PRIMARY, 1, "141=N");

        assertThat(venue.waitForMessage("11=C")).contains("|150=4|");
    }

    @Test
    void givesNoLateResponseToCommittedRequestsThatCrossTheLogout() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.closeDay();

        for (int count = 0; count < 5; count++) {
            venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
            venue.runForMs(500);
        }
        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("35=j")).isEmpty();
        assertThat(venue.broker.listMessages("150=I")).hasSize(5);
    }

    @Test
    void keepsTheInboundGapIfAResetOnTheConnectionIsRefused() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.tryLogOn(PRIMARY, 4, "141=N");
        venue.waitForMessage("35=2");

        venue.broker.setNextSeqNum(1);
        venue.broker.sendMessage("A", "98=0|108=30|141=Y");
        venue.runForMs(100);

        venue.broker.tryLogOn(PRIMARY, 5, "141=N");
        assertThat(venue.waitForMessage("35=2")).contains("|7=3|");
    }

    @Test
    void refusesTheOldNumbersOfABrokerThatMissedAScheduledReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        disconnectAndFill(venue, 3);
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 3, "141=N");

        assertThat(venue.waitForMessage("56=S0")).contains("|35=5|", "|34=3|", "scheduled reset");
        venue.broker.tryLogOn(PRIMARY, 1, "141=N");
        // The acknowledgement repeats too, because no Logout has confirmed it.
        assertThat(getSeqNum(venue.waitForMessage("14=3"))).isEqualTo(5);
        assertThat(venue.waitForMessage("34=2")).contains("|150=0|", "|97=Y|");
    }

    @Test
    void waivesNothingForABrokerThatAnswersTheReplyWithALogout() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        disconnectAndFill(venue, 3);
        venue.logOnWithReset(PRIMARY);
        venue.broker.sendMessage("5", "58=MsgSeqNum too low");
        venue.runForMs(100);

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("150=F")).hasSize(3).allMatch(fill -> fill.contains("|97=Y|"));
    }

    @Test
    void countsRenumberedMessagesInTheSequenceResetOfAStall() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.pauseMatchers();
        venue.runForMs(1000);
        venue.broker.sendMessage("H", "11=X|55=SYM0|54=1");
        venue.runForMs(100);
        venue.broker.closeConnection();
        venue.runForMs(2000);
        venue.endFaults();
        venue.logOnWithReset(PRIMARY);
        assertThat(venue.listAllMessages().getLast()).contains("|35=j|", "|34=3|");
        venue.runForMs(29_000);
        venue.pauseMatchers();
        venue.primary.getDisk().getFaults().hangOperations("journal");
        venue.runForMs(2000);

        venue.broker.sendMessage("1", "112=T");
        venue.runForMs(100);

        assertThat(venue.listAllMessages().getLast())
                .contains("|35=4|", "|36=4|")
                .doesNotContain("|123=");
    }

    @Test
    void sendsUnwrittenRejectsAndNoticesInTheirOrder() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.pauseMatchers();
        venue.runForMs(1000);
        venue.broker.sendMessage("D", "11=REFUSED|55=SYM0|54=1|38=1|40=2|44=1");
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(100);
        venue.broker.closeConnection();
        venue.runForMs(2000);
        venue.endFaults();

        venue.logOnWithReset(PRIMARY);
        venue.logOnWithReset(BACKUP);

        assertThat(venue.listAllMessages())
                .map(message -> getSeqNum(message) + " " + getField(message, 35) + getField(message, 150))
                .containsExactly("1 A", "2 80", "3 j", "4 86", "5 84");
        assertThat(venue.waitForMessage("150=6")).contains("|97=Y|");
        venue.logOutWithConfirmation();
        venue.logOnWithReset(BACKUP);
        assertThat(venue.listAllMessages()).hasSize(1);
    }

    private static void disconnectAndFill(SessionVenue venue, int fillCount) {
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(fillCount);
    }

    private static void reconnectAndRequestRandomRanges(SessionVenue venue, RandomGenerator random) {
        if (random.nextInt(4) == 0) {
            venue.logOnWithReset(random.nextBoolean());
        } else {
            venue.logOn(random.nextBoolean());
        }
        int replySeqNum = getSeqNum(venue.waitForMessage("35=A"));
        for (int requestCount = random.nextInt(4); requestCount > 0; requestCount--) {
            int beginSeqNum = Math.max(1, replySeqNum - random.nextInt(8));
            venue.broker.sendMessage("2", "7=" + beginSeqNum + "|16=" + (beginSeqNum + random.nextInt(6)));
        }
        venue.runForMs(random.nextBoolean() ? 100 : 7000);
    }
}
