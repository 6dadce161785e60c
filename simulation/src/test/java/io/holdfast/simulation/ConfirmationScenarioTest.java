package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getField;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Only the answer to a later TestRequest, or NextExpectedMsgSeqNum(789), confirms a report. HeartBtInt is 30 s. */
class ConfirmationScenarioTest {
    private static final String MALFORMED_ORDER = "11=BAD|55=SYM0|54=1|38=1|40=2|44=1|1=" + "A".repeat(33);

    private SessionVenue venue = new SessionVenue(Policy.NONE);

    @ParameterizedTest
    @EnumSource(names = {"NONE", "SCHEDULED_RESET"})
    void takesNeitherHeartbeatsNorALogoutForAConfirmation(Policy policy) {
        venue = new SessionVenue(policy);
        venue.fillOrder(1);
        for (int count = 0; count < 4; count++) {
            venue.runForMs(30_000);
            venue.broker.sendMessage("0", "112=none");
        }
        venue.broker.sendMessage("5", "58=Bye");
        venue.waitForMessage("35=5");
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 1, policy == Policy.NONE ? "141=Y" : "141=N");
        venue.runForMs(200);

        assertThat(listRepeatedQuantities()).containsExactly("0", "1");
    }

    @Test
    void confirmsOnlyTheReportsBeforeATestRequestThatIsAnsweredLate() {
        venue.fillOrder(1);
        venue.runForMs(31_000);
        String firstTestRequest = venue.waitForMessage("35=1");
        venue.broker.sendMessage("0", "112=none");
        venue.fillOrder(1);
        venue.runForMs(31_000);
        assertThat(venue.broker.listMessages("35=1")).hasSize(2);
        venue.broker.sendMessage("0", "112=" + getField(firstTestRequest, 112));

        venue.logOnWithReset(BACKUP);

        assertThat(listRepeatedQuantities()).containsExactly("2");
    }

    @ParameterizedTest
    @EnumSource(Policy.class)
    void answersALogoutAtOnceAndRepeatsNothingWithoutAReset(Policy policy) {
        venue = new SessionVenue(policy);

        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(100);

        assertThat(venue.listAllMessages().getLast()).contains("|35=5|", "|34=3|");
        venue.runForMs(200_000);
        venue.logOn(PRIMARY);
        venue.runForMs(1000);
        assertThat(venue.broker.listMessages("97=Y")).isEmpty();
    }

    @Test
    void asksForTheConfirmationOfManyReportsBeforeItAnswersALogout() {
        venue.fillOrder(300);
        venue.broker.sendMessage("5", "58=Bye");
        venue.answerTestRequest();
        venue.runForMs(100);
        assertThat(venue.listAllMessages().getLast()).contains("|35=5|");

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.listAllMessages()).hasSize(1);
    }

    @Test
    void repeatsNothingAfterADrainWhoseTestRequestIsAnswered() {
        venue.drainPrimary(90);
        venue.answerTestRequest();
        venue.broker.sendMessage("5", "58=Bye");

        venue.logOnWithReset(BACKUP);

        assertThat(venue.listAllMessages()).hasSize(1);
    }

    @Test
    void takesNextExpectedMsgSeqNumForAConfirmation() {
        venue.broker.tryLogOn(PRIMARY, 3, "789=3");
        venue.requestOrdStatus();

        venue.logOnWithReset(PRIMARY);

        assertThat(venue.broker.listMessages("35=8")).singleElement().asString().contains("|150=I|");
    }

    @Test
    void repeatsEveryUnconfirmedRejectAtEveryResetAndStoresItOnce() {
        for (int count = 0; count < 100; count++) {
            venue.broker.sendMessage("U1", "58=A");
        }
        venue.runForMs(100);
        venue.fillOrder(1);

        List<Long> storeSizes = new ArrayList<>();
        for (int count = 0; count < 4; count++) {
            venue.logOnWithReset(count % 2 == 0 ? PRIMARY : BACKUP);
            venue.broker.sendMessage("0", "112=none");
            venue.runForMs(1000);
            assertThat(venue.broker.listMessages("35=j")).hasSize(100);
            assertThat(listRepeatedQuantities()).containsExactly("0", "1");
            assertThat(getSeqNum(venue.listAllMessages().getLast())).isEqualTo(103);
            storeSizes.add((long) venue.cluster.findLeader().orElseThrow().getGauge("report_store_bytes"));
        }

        assertThat(storeSizes).containsOnly(storeSizes.getFirst());
        assertThat(venue.requestOrdStatus()).isEqualTo("1");
        venue.logOutWithConfirmation();
        venue.logOnWithReset(PRIMARY);
        assertThat(venue.listAllMessages()).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void repeatsTheReportsFromOneThatIsRejectedForItsSendingTime(boolean isAtBackup) {
        venue.fillOrder(3);
        venue.runForMs(31_000);
        venue.broker.sendMessage("3", "45=" + getSeqNum(venue.waitForMessage("14=2")) + "|373=10");
        venue.answerTestRequest();
        venue.waitForMessage("35=5");
        venue.broker.sendMessage("5", "58=Bye");

        venue.logOn(isAtBackup);
        venue.runForMs(1000);

        assertThat(listRepeatedQuantities()).containsExactly("2", "3");
    }

    @Test
    void repeatsAReportThatAPausedEngineRejectsAfterItsDisconnection() {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(2);
        venue.runForMs(130_000);
        assertThat(venue.cluster.gateways.getFirst().getGauge("gateway_sessions"))
                .isZero();
        venue.broker.sendMessage("3", "45=4|373=10");
        venue.runForMs(100);

        venue.logOn(PRIMARY);
        venue.runForMs(1000);

        assertThat(listRepeatedQuantities()).containsExactly("2");
    }

    @Test
    void repeatsAResendIfANewReportIsRejectedAheadOfIt() {
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(2);
        venue.logOn(PRIMARY);
        venue.fillOrder(1);
        venue.waitForMessage("14=3");
        venue.broker.sendMessage("2", "7=3|16=0");
        venue.waitForMessage("14=2");
        venue.broker.sendMessage("3", "45=" + getSeqNum(venue.waitForMessage("14=3")) + "|373=10");
        venue.waitForMessage("35=5");

        venue.logOn(PRIMARY);
        venue.runForMs(1000);

        assertThat(listRepeatedQuantities()).containsExactly("0", "1", "2", "3");
    }

    /** Each Logout leaves the engine with a gap, so each connection starts with a resend. It answers no TestRequest. */
    @ParameterizedTest
    @ValueSource(ints = {40, 6000})
    void repeatsFromALaterReportOnEachConnectionOfASlowEngine(int fillCount) {
        venue.broker.sendMessage("G", "11=Y|41=X|55=SYM0|54=1|38=9000|40=2|44=5|59=1");
        venue.waitForMessage("150=5");
        venue.fillOrder(fillCount);
        for (int quantity = 2; quantity <= 4; quantity += 2) {
            int rejectedSeqNum = getSeqNum(venue.waitForMessage("14=" + quantity));
            venue.broker.sendMessage("3", "45=" + rejectedSeqNum + "|373=10");
            venue.waitForMessage("35=5");

            venue.logOn(PRIMARY);
            venue.broker.sendMessage("2", "7=" + (rejectedSeqNum + 1) + "|16=0");
            venue.runForMs(1000);

            assertThat(venue.broker.listMessages("43=Y")).hasSizeLessThanOrEqualTo(2);
            assertThat(listRepeatedQuantities().getFirst()).isEqualTo("" + quantity);
        }
    }

    /** The engine rejects the new fill first, either ahead of the resend's fill {@code firstQuantity} or after the whole resend. */
    @ParameterizedTest
    @ValueSource(ints = {4200, 5001})
    void repeatsALongResendFromTheLowestRejectBeforeTheAnswerToATestRequest(int firstQuantity) {
        venue.broker.sendMessage("G", "11=Y|41=X|55=SYM0|54=1|38=9000|40=2|44=5|59=1");
        venue.waitForMessage("150=5");
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(5000);
        venue.logOn(PRIMARY);
        venue.fillOrder(1);
        venue.waitForMessage("14=5001");
        venue.broker.sendMessage("2", "7=4|16=0");
        venue.waitForMessage("14=5000");
        for (int quantity : List.of(5001, firstQuantity)) {
            venue.broker.sendMessage("3", "45=" + getSeqNum(venue.waitForMessage("14=" + quantity)) + "|373=10");
            venue.broker.sendMessage("5", "58=SendingTime accuracy problem");
        }
        venue.runForMs(100);
        venue.broker
                .listMessages("35=1")
                .forEach(request -> venue.broker.sendMessage("0", "112=" + getField(request, 112)));
        venue.waitForMessage("35=5");

        venue.logOn(PRIMARY);
        venue.runForMs(2000);

        assertThat(listRepeatedQuantities()).hasSize(5002 - firstQuantity).startsWith("" + firstQuantity);
    }

    @Test
    void repeatsAReportThatASlowEngineRejectsAfterADrain() {
        venue.fillOrder(2);
        venue.drainPrimary(90);
        venue.broker.setReadEnabled(false);
        venue.runForMs(10_000);
        assertThat(venue.cluster.gateways.getFirst().getGauge("gateway_sessions"))
                .isZero();
        venue.broker.sendMessage("3", "45=4|373=10");
        venue.runForMs(100);

        venue.logOn(BACKUP);
        venue.runForMs(1000);

        assertThat(listRepeatedQuantities()).containsExactly("2");
    }

    @ParameterizedTest
    @CsvSource({"false, 120, 2, 2", "true, 120, 2, 2", "false, 110, 2, ''", "false, 120, 1, ''"})
    void repeatsAnOldUnconfirmedReportIfItsRejectMayBeLost(
            boolean isGatewayKilled, int ageS, int lostMessageCount, String expectedQuantities) {
        venue.fillOrder(1);
        venue.runForMs(31_000);
        venue.answerTestRequest();
        venue.runForMs(20_000);
        venue.fillOrder(1);
        venue.runForMs(1000);
        if (isGatewayKilled) {
            venue.primary.kill();
            venue.endFaults();
        }
        venue.broker.closeConnection();
        venue.runForMs(ageS * 1000L);
        venue.broker.setNextSeqNum(venue.broker.getNextSeqNum() + lostMessageCount);

        venue.logOn(PRIMARY);
        venue.runForMs(1000);

        assertThat(String.join("", listRepeatedQuantities())).isEqualTo(expectedQuantities);
    }

    /** By the broker's clock, the fill is 125 s old at the last Logon. */
    @Test
    void repeatsAnOldReportAfterAResetIfTheBrokersClockIsAhead() {
        venue.broker.setClockOffsetNs(TimeUnit.SECONDS.toNanos(100));
        venue.logOnWithReset(PRIMARY);
        venue.fillOrder(1);
        venue.runForMs(1000);
        venue.broker.closeConnection();
        venue.runForMs(24_000);
        venue.broker.setNextSeqNum(venue.broker.getNextSeqNum() + 2);

        venue.logOn(PRIMARY);
        venue.runForMs(1000);

        assertThat(listRepeatedQuantities()).contains("1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsTheUnconfirmedReportsAmongPurgedOnes(boolean isReset) {
        venue.requestOrdStatus();
        venue.fillOrder(1);
        venue.requestOrdStatus();
        venue.fillOrder(1);
        venue.runForMs(1000);
        venue.broker.closeConnection();
        venue.purgeFirm();

        if (isReset) {
            venue.logOnWithReset(PRIMARY);
        } else {
            int nextSeqNum = venue.broker.getNextSeqNum();
            venue.broker.tryLogOn(PRIMARY, 1, "141=N");
            int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));
            venue.broker.setNextSeqNum(nextSeqNum);
            venue.logOn(PRIMARY);
            venue.broker.sendMessage("2", "7=" + (logoutSeqNum + 1) + "|16=0");
        }
        venue.runForMs(1000);

        // The report behind the reply may pass the resend.
        assertThat(venue.broker.listMessages("97=Y").stream()
                        .sorted(Comparator.comparingInt(SessionVenue::getSeqNum))
                        .map(report -> getField(report, 150) + getField(report, 14))
                        .distinct())
                .containsExactly("00", "F1", "F2");
        assertThat(venue.requestOrdStatus()).isEqualTo("1");
        venue.logOutWithConfirmation();
        venue.logOnWithReset(PRIMARY);
        assertThat(venue.listAllMessages()).hasSize(1);
    }

    @Test
    void delaysNoCancelOnDisconnectForAConfirmation() {
        venue = new SessionVenue(Policy.CANCEL_ON_DISCONNECT);

        venue.broker.sendMessage("5", "58=Bye");
        venue.runForMs(900);

        assertThat(venue.listAllMessages().getLast()).contains("|35=5|", "|34=3|");
        assertThat(venue.cluster.findLeader().orElseThrow().getGauge("resting_orders"))
                .isZero();
    }

    @Test
    void keepsARejectBehindAResendRequestThatTheNetworkDelays() {
        sendMalformedOrderAheadOfAGap();
        venue.runForMs(800);
        assertThat(venue.broker.listMessages("35=3")).isEmpty();

        venue.broker.sendMessage("2", "7=3|16=0");
        venue.waitForMessage("35=3");

        assertThat(venue.listAllMessages())
                .map(message -> getField(message, 35))
                .containsSubsequence("8", "3");
    }

    @Test
    void replacesARejectIfTheBrokerDoesNotShowWhetherItHasAGap() {
        sendMalformedOrderAheadOfAGap();
        venue.runForMs(1900);

        assertThat(venue.listAllMessages())
                .map(message -> getField(message, 35))
                .containsExactly("A", "1", "j");
    }

    @Test
    void storesTheResponseToAMalformedRequestThatCrossesTheLogoutOfADrain() {
        int logoutSeqNum = getSeqNum(venue.drainPrimary(90));
        venue.broker.sendMessage("D", MALFORMED_ORDER);
        venue.broker.sendMessage("5", "58=Bye");

        venue.logOn(BACKUP);
        venue.broker.sendMessage("2", "7=" + (logoutSeqNum + 1) + "|16=0");

        assertThat(venue.waitForMessage("35=j")).contains("|379=BAD|");
    }

    @Test
    void recoversTheResponseToAMalformedRequestAfterAFailedConnection() {
        venue.broker.setReadEnabled(false);
        venue.broker.sendMessage("D", MALFORMED_ORDER);
        venue.runForMs(100);

        venue.logOn(PRIMARY);
        venue.broker.sendMessage("2", "7=3|16=0");
        venue.waitForMessage("35=4");

        KnownIssue.expectFailure(
                "the response",
                () -> assertThat(venue.broker.listMessages("45=3"))
                        .as("the response")
                        .isNotEmpty());
    }

    private void sendMalformedOrderAheadOfAGap() {
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(1);
        venue.logOn(PRIMARY);
        venue.broker.sendMessage("D", MALFORMED_ORDER);
    }

    /** Returns the CumQty(14) of each report of the connection, all of which must be flagged as repeats. */
    private List<String> listRepeatedQuantities() {
        assertThat(venue.broker.listMessages("35=8")).allMatch(report -> report.contains("|97=Y|"));
        return venue.broker.listMessages("35=8").stream()
                .map(report -> getField(report, 14))
                .toList();
    }
}
