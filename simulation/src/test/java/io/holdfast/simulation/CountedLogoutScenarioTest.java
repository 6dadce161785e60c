package io.holdfast.simulation;

import static io.holdfast.simulation.SessionVenue.BACKUP;
import static io.holdfast.simulation.SessionVenue.PRIMARY;
import static io.holdfast.simulation.SessionVenue.getField;
import static io.holdfast.simulation.SessionVenue.getSeqNum;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.simulation.LinkConditions;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.simulation.SessionVenue.Policy;
import io.holdfast.testsupport.KnownIssue;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Like QuickFIX C++, the broker raises its expected MsgSeqNum for every Logout and Reject, whatever that message's number. */
class CountedLogoutScenarioTest {
    /** More than the buffers of a socket hold. */
    private static final int BACKLOG_FILL_COUNT = 4000;

    private static final String MALFORMED_ORDER = "11=BAD|21=4|55=SYM0|54=1|38=1|40=2|44=1";

    private SessionVenue venue = new SessionVenue(Policy.NONE);
    private int expectedSeqNum = 3;

    @BeforeEach
    void commitAcknowledgementAsDelivered() {
        venue.runForMs(1000);
    }

    @Test
    void numbersTheLogoutsBeforeTheFillsOfAClosedSession() {
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(3);

        assertThat(refuseLogon(PRIMARY)).isEqualTo(3);
        assertThat(refuseLogon(BACKUP)).isEqualTo(4);

        assertThat(recoverFills(PRIMARY)).hasSize(3).noneMatch(fill -> fill.contains("|97=Y|"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void repeatsTheFillsAfterARefusalThatFollowsARestart(boolean isAtBackup) {
        venue.primary.kill();
        venue.endFaults();
        venue.fillOrder(3);

        refuseLogon(isAtBackup);
        refuseLogon(isAtBackup);

        assertEachFillArrives(recoverFills(isAtBackup));
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void repeatsTheFillsAfterARefusalThatPrecedesARestart(boolean isAtBackup) {
        venue.primary.powerOff();
        venue.waitForGatewayLoss();
        refuseLogon(BACKUP);
        venue.endFaults();
        venue.fillOrder(3);

        assertEachFillArrives(recoverFills(isAtBackup));
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void deliversTheFillsFromBeforeARestartAfterARefusal(boolean isAtBackup) {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        venue.primary.kill();
        venue.endFaults();

        refuseLogon(isAtBackup);

        assertEachFillArrives(recoverFills(isAtBackup));
    }

    @Test
    void numbersTheUnsentFillsAboveTheLogoutOfTheBackupAtTheSameGateway() {
        venue.primary.pause();
        venue.waitForGatewayLoss();
        refuseLogon(BACKUP);
        venue.endFaults();
        venue.runForMs(1000);
        venue.fillOrder(3);

        assertThat(recoverFills(PRIMARY)).hasSize(3).noneMatch(fill -> fill.contains("|97=Y|"));
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void repeatsTheFillsThatTheGatewayWroteToAnAbandonedConnection(boolean isRefusedAgain, boolean isAtBackup) {
        ScriptedBroker nextConnection = venue.createStandby();
        venue.primary.pause();
        venue.broker.sendMessage("0", "112=UNREAD");
        venue.waitForGatewayLoss();
        nextConnection.tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(1000);
        assertThat(nextConnection.listMessages("35=5")).hasSize(1);
        expectedSeqNum++;
        venue.endFaults();
        venue.fillOrder(3);
        venue.runForMs(1000);
        venue.broker.closeConnection();
        venue.runForMs(100);
        if (isRefusedAgain) {
            refuseLogon(PRIMARY);
        }

        assertEachFillArrives(recoverFills(isAtBackup));
    }

    @Test
    void repeatsNoFillIfTheBrokerSendsOnItsConnectionAfterTheRefusal() {
        venue.createStandby().tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(1000);
        venue.fillOrder(3);
        venue.broker.sendMessage("0", "112=READ");
        venue.runForMs(100);
        venue.broker.closeConnection();
        venue.runForMs(100);
        expectedSeqNum = 6;

        assertThat(recoverFills(PRIMARY)).isEmpty();
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isEqualTo(6);
    }

    @ParameterizedTest
    @CsvSource({"789=0, false", "789=0, true", "789=9, false", "789=9, true"})
    void deliversTheFillsThatAHealthyGatewayWroteToAnAbandonedConnection(String fields, boolean isAtBackup) {
        venue.broker.setReadEnabled(false);
        ScriptedBroker nextConnection = venue.createStandby();
        nextConnection.tryLogOn(BACKUP, 3, fields);
        venue.runForMs(500);
        assertThat(nextConnection.isClosed()).isTrue();
        assertThat(nextConnection.listMessages("35=5")).isEmpty();
        venue.fillOrder(3);
        venue.runForMs(1000);

        assertEachFillArrives(recoverFills(isAtBackup));
    }

    @Test
    void repeatsTheFillsOnlyAtTheFirstLogonAfterTheRefusal() {
        venue.primary.kill();
        venue.endFaults();
        venue.fillOrder(3);
        refuseLogon(PRIMARY);
        recoverFills(BACKUP);
        venue.broker.closeConnection();
        venue.runForMs(100);

        venue.logOn(PRIMARY);
        venue.runForMs(1000);

        assertThat(venue.broker.listMessages("150=F")).isEmpty();
    }

    @Test
    void answersAnInvalidLogonAtTheBackupWhileThePrimaryIsPaused() {
        venue.primary.pause();
        venue.waitForGatewayLoss();

        venue.broker.tryLogOn(BACKUP, 3, "789=0");

        assertThat(venue.waitForMessage("35=5")).contains("NextExpectedMsgSeqNum must be");
    }

    @Test
    void repeatsAFillThatTheBrokerDidNotReadBeforeItsConnectionEnded() {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        venue.runForMs(100);
        venue.broker.closeConnection();
        venue.runForMs(100);
        refuseLogon(PRIMARY);

        List<String> fills = recoverFills(PRIMARY);

        assertEachFillArrives(fills);
    }

    @Test
    void deliversASkippedFillBeforeTheLaterOnes() {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        refuseLogon(PRIMARY);

        List<String> quantities = recoverFills(PRIMARY).stream()
                .sorted(Comparator.comparingInt(SessionVenue::getSeqNum))
                .map(fill -> getField(fill, 14))
                .distinct()
                .toList();

        assertThat(quantities).containsExactly("1", "2", "3");
    }

    @Test
    void resendsTheRepeatedNumbersOfAnEarlierNumberingAfterAReset() {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        refuseLogon(PRIMARY);
        recoverFills(PRIMARY);
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.logOnWithReset(PRIMARY);
        venue.fillOrder(5);
        venue.runForMs(100);

        venue.broker.sendMessage("2", "7=4|16=4");

        assertThat(venue.waitForMessage("43=Y")).contains("|34=4|", "|150=F|");
    }

    @Test
    void repeatsTheFillsThatTheBrokerDidNotReadBeforeAnUpgrade() {
        venue = new SessionVenue(Policy.NONE, /* seed= */ 1, ClusterVersion.V4);
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        venue.broker.sendMessage("0", "112=UNRELATED");
        venue.runForMs(1000);
        venue.broker.closeConnection();
        venue.runForMs(1000);
        venue.upgradeCluster();
        refuseLogon(PRIMARY);

        assertEachFillArrives(recoverFills(PRIMARY));
    }

    @Test
    void repeatsABusinessRejectThatTheBrokerDidNotRead() {
        venue.broker.setReadEnabled(false);
        venue.broker.sendMessage("U1", "58=Unsupported");
        venue.runForMs(1000);
        refuseLogon(PRIMARY);

        recoverFills(PRIMARY);

        assertThat(venue.broker.listMessages("35=j")).singleElement().asString().contains("|97=Y|");
    }

    @Test
    void repeatsOnlyTheFillsThatTheBrokerHasNotConfirmed() {
        venue.fillOrder(2);
        venue.runForMs(31_000);
        venue.answerTestRequest();
        venue.fillOrder(1);
        venue.broker.sendMessage("5", "58=Bye");
        expectedSeqNum = getSeqNum(venue.waitForMessage("35=5")) + 1;
        refuseLogon(PRIMARY);

        assertThat(recoverFills(PRIMARY)).singleElement().asString().contains("|14=3|", "|97=Y|");
        assertThat(venue.broker.listMessages("150=0")).isEmpty();
    }

    @Test
    void repeatsTheFillsAgainIfTheConnectionWithTheRepeatsFails() {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        refuseLogon(PRIMARY);
        expectedSeqNum = getSeqNum(venue.logOn(PRIMARY)) + 1;
        venue.broker.sendMessage("0", "112=UNRELATED");
        venue.runForMs(1000);
        for (int count = 0; count < 4; count++) {
            refuseLogon(PRIMARY);
        }

        assertEachFillArrives(recoverFills(PRIMARY));
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "5", "A"})
    void sendsTheLogoutAfterTheResend(String cause) {
        startBlockedResend();

        if (cause.equals("drain")) {
            startDrain();
        } else {
            venue.broker.sendMessage(cause, cause.equals("A") ? "98=0|108=30" : "58=Bye");
        }
        venue.runForMs(2000);
        venue.broker.setReadEnabled(true);

        venue.waitForMessage("35=5");
        assertThat(countFillsBeforeLogout()).isEqualTo(BACKLOG_FILL_COUNT);
    }

    @Test
    void sendsTheLogoutOfADrainAfterAResendWhoseRequestIsOnItsWay() {
        logOnAfterFills(3);

        startDrain();
        venue.runForMs(500);
        venue.broker.sendMessage("2", "7=" + expectedSeqNum + "|16=0");

        venue.waitForMessage("35=5");
        assertThat(countFillsBeforeLogout()).isEqualTo(3);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "stop", "disable"})
    void sendsNoLogoutAheadOfTheResendOfAFailedConnection(String cause) {
        venue.broker.setReadEnabled(false);
        venue.fillOrder(3);
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.logOn(PRIMARY);

        endSession(cause);
        venue.runForMs(300);

        assertThat(venue.broker.listMessages("35=5")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "stop", "disable"})
    void logsAnIdleBrokerOutOnceItHasAnsweredATestRequest(String cause) {
        venue.logOn(PRIMARY);
        venue.runForMs(2000);

        endSession(cause);
        venue.answerTestRequest();
        venue.runForMs(200);

        assertThat(venue.broker.listMessages("35=5")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "stop", "disable"})
    void closesWithoutALogoutIfTheBrokerStaysSilentAfterItsLogon(String cause) {
        logOnAfterFills(3);
        venue.runForMs(2000);

        endSession(cause);
        venue.runForMs(cause.equals("drain") ? 16_000 : 1000);

        assertThat(venue.broker.isClosed()).isTrue();
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void defersTheRejectOfAnOrderThatMayPrecedeTheResendRequest(boolean asksForGap) {
        logOnAfterFills(3);

        venue.broker.sendMessage("D", MALFORMED_ORDER);
        venue.runForMs(100);
        if (asksForGap) {
            venue.broker.sendMessage("2", "7=" + expectedSeqNum + "|16=0");
        } else {
            venue.answerTestRequest();
        }
        venue.runForMs(400);

        assertThat(venue.broker.listMessages("35=3")).hasSize(1);
        assertThat(countFillsBefore("35=3")).isEqualTo(asksForGap ? 3 : 0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"drain", "stop", "disable"})
    void closesWithoutALogoutIfTheResendCannotEnd(String cause) {
        startBlockedResend();
        // The resend would take about 40 s, with too much progress for the timeout of a slow reader.
        venue.simulator
                .getNetwork()
                .setLinkConditions(
                        venue.primary, venue.broker.getNode(), LinkConditions.IDEAL.withBitsPerSecond(200_000));
        venue.broker.setReadEnabled(true);

        endSession(cause);
        venue.runForMs(cause.equals("drain") ? 16_000 : 700);
        venue.simulator.getNetwork().setAllLinkConditions(LinkConditions.IDEAL);

        venue.cluster.waitUntil("the connection is closed", venue.broker::isClosed);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
        assertThat(countFillsBeforeLogout()).isLessThan(BACKLOG_FILL_COUNT);
    }

    @Test
    void executesARequestThatCrossesTheEndOfADrainInALongResend() {
        drainInLongResend();

        venue.broker.sendMessage("D", "11=LATE|55=SYM0|54=1|38=1|40=2|44=1");
        venue.runForMs(1000);

        long orderCount = venue.cluster.findLeader().orElseThrow().getGauge("resting_orders");
        assertThat(orderCount).as("resting orders").isOne();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deliversTheAnswersFromAfterTheHalfCloseOnTheNextConnection(boolean isReset) {
        drainInLongResend();

        venue.broker.sendMessage("U1", "58=Unsupported");
        venue.runForMs(100);
        venue.broker.sendMessage("D", "11=LATE|55=SYM0|54=1|38=1|40=2|44=1");
        venue.cluster.waitUntil("the connection is closed", venue.broker::isClosed);
        if (isReset) {
            venue.logOnWithReset(BACKUP);
        } else {
            recoverFills(BACKUP);
        }

        assertThat(venue.waitForMessage("11=LATE")).contains("|150=0|");
        assertThat(venue.broker.listMessages("35=j")).hasSize(1);
        assertThat(venue.broker.listMessages("35=2")).isEmpty();
    }

    @Test
    void sendsNoLogoutAheadOfAResendRequestThatIsDelayedByOverASecond() {
        logOnAfterFills(3);

        startDrain();
        venue.runForMs(1500);
        venue.broker.sendMessage("2", "7=" + expectedSeqNum + "|16=0");
        venue.runForMs(500);

        assertThat(countFillsBeforeLogout()).isEqualTo(3);
        assertThat(venue.broker.listMessages("35=5")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 1000, 5000})
    void sendsTheRejectsAfterTheResend(int rejectCount) {
        startBlockedResend();

        for (int index = 0; index < rejectCount; index++) {
            venue.broker.sendMessage("D", MALFORMED_ORDER);
        }
        venue.broker.sendMessage("1", "112=LAST");
        venue.runForMs(1000);
        venue.broker.setReadEnabled(true);

        String heartbeat = venue.waitForMessage("112=LAST");
        assertThat(countFillsBefore("35=3")).isEqualTo(BACKLOG_FILL_COUNT);
        assertThat(venue.broker.listMessages("35=3"))
                .hasSize(rejectCount)
                .allMatch(reject -> reject.contains("|371=21|372=D|") && getSeqNum(reject) < getSeqNum(heartbeat))
                .map(reject -> Integer.parseInt(getField(reject, 45)))
                .isSorted()
                .doesNotHaveDuplicates();
    }

    @Test
    void answersAValidOrderWhileARejectIsDeferred() {
        startBlockedResend();

        venue.broker.sendMessage("D", MALFORMED_ORDER);
        venue.broker.sendMessage("D", "11=VALID|55=SYM0|54=1|38=1|40=2|44=1");
        venue.runForMs(1000);
        venue.broker.setReadEnabled(true);

        venue.waitForMessage("35=3");
        assertThat(countFillsBefore("11=VALID")).isLessThan(countFillsBefore("35=3"));
    }

    @Test
    void sendsTheRejectOfAFatalErrorBetweenTheResendAndTheLogout() {
        startBlockedResend();

        venue.broker.setClockOffsetNs(TimeUnit.HOURS.toNanos(1));
        venue.broker.sendMessage("0", "112=FUTURE");
        venue.runForMs(1000);
        venue.broker.setReadEnabled(true);

        String logout = venue.waitForMessage("35=5");
        assertThat(countFillsBefore("35=3")).isEqualTo(BACKLOG_FILL_COUNT);
        assertThat(getSeqNum(venue.waitForMessage("35=3"))).isEqualTo(getSeqNum(logout) - 1);
    }

    @Test
    void excludesAnOutageFromTheWaitOfADrain() {
        logOnAfterBacklog();
        venue.pauseMatchers();
        venue.runForMs(2000);
        startDrain();
        venue.runForMs(16_000);
        requestBlockedResend();

        venue.cluster.repairAll();
        venue.runForMs(5000);
        venue.broker.setReadEnabled(true);

        venue.waitForMessage("35=5");
        assertThat(countFillsBeforeLogout()).isEqualTo(BACKLOG_FILL_COUNT);
    }

    @Test
    void refusesTheFirstLogonAfterAMoveThatHasWaitedOver10Seconds() {
        venue.pauseMatchers();
        venue.runForMs(2000);
        SimulatedOperator.moveSession(venue.simulator, venue.cluster.gateways.getFirst(), "S0", 90);
        venue.runForMs(11_000);
        venue.cluster.repairAll();
        venue.waitForMessage("35=5");

        venue.broker.tryLogOn(PRIMARY, venue.broker.getNextSeqNum(), "141=N");
        venue.runForMs(1000);

        assertThat(venue.listAllMessages()).isEmpty();
        assertThat(venue.broker.isClosed()).isTrue();
    }

    @Test
    void executesAnOrderBehindTheBrokersGapBeforeTheLogoutOfADrain() {
        int gapSeqNum = venue.broker.getNextSeqNum();
        venue.broker.setNextSeqNum(gapSeqNum + 1);
        venue.broker.sendMessage("D", "11=QUEUED|55=SYM0|54=1|38=1|40=2|44=1");
        venue.waitForMessage("35=2");

        startDrain();
        venue.runForMs(500);
        venue.broker.resendMessage(gapSeqNum, "4", "123=Y|36=" + (gapSeqNum + 1));

        venue.waitForMessage("35=5");
        assertThat(venue.broker.listMessages("11=QUEUED"))
                .singleElement()
                .asString()
                .contains("|150=0|");
    }

    @Test
    void holdsACancelBehindRejectsThatAnOutageDefers() {
        sendMalformedOrdersInStalledResend(1000);

        assertCancelGetsNotice();

        venue.endFaults();
        assertThat(venue.waitForMessage("150=4")).contains("|11=CANCEL|");
        venue.runForMs(2000);
        assertThat(venue.broker.listMessages("35=3")).hasSize(1000);
    }

    @ParameterizedTest
    @CsvSource({"5000, false", "9000, true"})
    void holdsACancelBeyondTheLimitOfTheDeferredRejects(int orderCount, boolean exceedsLimit) {
        sendMalformedOrdersInStalledResend(orderCount);

        assertCancelGetsNotice();

        assertThat(venue.broker.listMessages("35=3")).isEmpty();
        assertThat(!venue.broker.listMessages("35=j").isEmpty()).isEqualTo(exceedsLimit);
        venue.endFaults();
        venue.runForMs(3000);
        assertThat(venue.broker.listMessages("372=D"))
                .map(answer -> getField(answer, 45))
                .hasSize(orderCount)
                .doesNotHaveDuplicates();
    }

    @Test
    void answersATestRequestWhileAnOutageDefersAReject() {
        sendMalformedOrdersInStalledResend(1);

        venue.broker.sendMessage("1", "112=PROBE");
        venue.runForMs(2000);

        assertThat(venue.broker.listMessages("112=PROBE")).hasSize(1);
        assertThat(venue.broker.listMessages("35=3")).isEmpty();
        venue.endFaults();
        venue.waitForMessage("35=3");
        venue.runForMs(500);
        assertThat(venue.broker.listMessages("112=PROBE")).hasSize(1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"close", "drain", "stop", "reset"})
    void answersTheRequestOfADeferredRejectOnTheNextConnection(String cause) {
        startBlockedResend();
        int orderSeqNum = venue.broker.getNextSeqNum();
        venue.broker.sendMessage("D", "50=TRADER|" + MALFORMED_ORDER);
        venue.broker.sendMessage("1", "112=DEFERRED");
        venue.broker.sendMessage("2", "7=0|16=0");
        venue.runForMs(100);
        if (cause.equals("drain") || cause.equals("stop")) {
            endSession(cause);
            venue.runForMs(17_000);
        }
        venue.broker.closeConnection();
        venue.runForMs(100);

        if (cause.equals("reset")) {
            venue.logOnWithReset(BACKUP);
            venue.runForMs(1000);
        } else {
            assertThat(recoverFills(BACKUP)).hasSize(BACKLOG_FILL_COUNT);
        }

        assertThat(venue.broker.listMessages("35=j"))
                .singleElement()
                .asString()
                .contains("|57=TRADER|", "|45=" + orderSeqNum + "|372=D|379=BAD|380=0|58=Malformed");
    }

    @Test
    void closesTheSessionOfASlowReaderBeforeTheGatewayExits() {
        startBlockedResend();
        venue.broker.sendMessage("D", MALFORMED_ORDER);
        venue.runForMs(100);

        GatewayMember gateway = venue.cluster.gateways.getFirst();
        venue.primary.execute(() -> gateway.requestShutdown(() -> venue.simulator.schedule(0, venue.primary::kill)));
        venue.runForMs(3500);
        venue.broker.closeConnection();

        assertThat(recoverFills(BACKUP)).hasSize(BACKLOG_FILL_COUNT);
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isLessThan(BACKLOG_FILL_COUNT + 100);
        assertThat(venue.broker.listMessages("35=j")).singleElement().asString().contains("|379=BAD|");
    }

    @Test
    void closesTheSessionOfASlowReaderThatSendsDuringAStopInAnOutage() {
        int orderCount = 6000;
        venue.broker.setReadEnabled(false);
        for (int index = 0; index < orderCount; index++) {
            venue.broker.sendMessage("D", "11=O" + index + "|55=SYM0|54=1|38=1|40=2|44=4");
        }
        venue.runForMs(2000);
        venue.pauseMatchers();
        venue.broker.sendMessage("D", "11=UNANSWERED|55=SYM0|54=1|38=1|40=2|44=4");
        venue.runForMs(100);

        GatewayMember gateway = venue.cluster.gateways.getFirst();
        venue.primary.execute(() -> gateway.requestShutdown(() -> venue.simulator.schedule(0, venue.primary::kill)));
        for (int index = 0; index < 24; index++) {
            venue.broker.sendMessage("D", "11=N" + index + "|55=SYM0|54=1|38=1|40=2|44=4");
            venue.runForMs(100);
        }
        venue.runForMs(1100);
        venue.broker.closeConnection();
        venue.endFaults();

        int replySeqNum = getSeqNum(venue.logOn(PRIMARY));
        KnownIssue.expectFailure(
                "the MsgSeqNum of the reply",
                () -> assertThat(replySeqNum).as("the MsgSeqNum of the reply").isLessThan(orderCount + 100));
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30})
    void repeatsNoFillAfterALogoutThatFollowsTheRefusalOfAStandby(int clockOffsetS) {
        ScriptedBroker standby = venue.createStandby();
        standby.setClockOffsetNs(TimeUnit.SECONDS.toNanos(clockOffsetS));
        standby.tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(1000);
        assertThat(standby.isClosed()).isTrue();
        venue.fillOrder(3);
        venue.broker.sendMessage("5", "58=Bye");
        expectedSeqNum = getSeqNum(venue.waitForMessage("35=5")) + 1;
        venue.runForMs(1000);

        assertThat(recoverFills(BACKUP)).isEmpty();
    }

    @Test
    void acceptsTheNextLogonAfterAnUndoneDrainHasCancelledAMove() {
        venue.pauseMatchers();
        venue.runForMs(2000);
        SimulatedOperator.moveSession(venue.simulator, venue.cluster.gateways.getFirst(), "S0", 90);
        venue.runForMs(100);
        startDrain();
        venue.runForMs(100);
        SimulatedOperator.setDraining(venue.simulator, venue.cluster.gateways.getFirst(), false, 0);
        venue.runForMs(100);
        venue.endFaults();
        venue.runForMs(11_000);
        assertThat(venue.broker.listMessages("35=5")).isEmpty();
        venue.broker.closeConnection();
        venue.runForMs(100);

        venue.broker.tryLogOn(PRIMARY, venue.broker.getNextSeqNum(), "141=N");
        venue.runForMs(1000);

        assertThat(venue.broker.listMessages("35=A")).hasSize(1);
    }

    private void sendMalformedOrdersInStalledResend(int orderCount) {
        venue.pauseMatchers();
        venue.runForMs(2000);
        venue.broker.sendMessage("2", "7=1|16=0");
        for (int index = 0; index < orderCount; index++) {
            venue.broker.sendMessage("D", MALFORMED_ORDER);
        }
    }

    private void assertCancelGetsNotice() {
        venue.broker.sendMessage("F", "11=CANCEL|41=X|55=SYM0|54=1");
        venue.runForMs(2000);
        assertThat(venue.broker.listMessages("150=6")).as("pending notices").hasSize(1);
    }

    /** Returns when the gateway has given up the resend, and the broker has yet to read the end of the stream. */
    private void drainInLongResend() {
        startBlockedResend();
        venue.simulator
                .getNetwork()
                .setLinkConditions(
                        venue.primary, venue.broker.getNode(), LinkConditions.IDEAL.withBitsPerSecond(200_000));
        venue.broker.setReadEnabled(true);
        startDrain();
        venue.runForMs(16_000);
        assertThat(venue.broker.isClosed()).isFalse();
    }

    private void startBlockedResend() {
        logOnAfterBacklog();
        requestBlockedResend();
    }

    private void logOnAfterBacklog() {
        venue.broker.sendMessage("G", "11=Y|41=X|55=SYM0|54=1|38=" + BACKLOG_FILL_COUNT + "|40=2|44=5|59=1");
        expectedSeqNum = getSeqNum(venue.waitForMessage("150=5")) + 1;
        logOnAfterFills(BACKLOG_FILL_COUNT);
    }

    private void requestBlockedResend() {
        venue.broker.setReadEnabled(false);
        venue.broker.sendMessage("2", "7=" + expectedSeqNum + "|16=0");
        venue.runForMs(1000);
    }

    private void logOnAfterFills(int fillCount) {
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(fillCount);
        venue.logOn(PRIMARY);
    }

    private void endSession(String cause) {
        switch (cause) {
            case "drain" -> startDrain();
            case "stop" ->
                venue.primary.execute(() -> venue.cluster.gateways.getFirst().requestShutdown(() -> {}));
            default -> venue.defineSession(venue.definition.withAccess(false, venue.definition.passwordHash()));
        }
    }

    private void startDrain() {
        SimulatedOperator.setDraining(venue.simulator, venue.cluster.gateways.getFirst(), true, 90);
    }

    private long countFillsBeforeLogout() {
        return countFillsBefore("35=5");
    }

    private long countFillsBefore(String field) {
        return venue.listAllMessages().stream()
                .takeWhile(message -> !message.contains("|" + field + "|"))
                .filter(message -> message.contains("|150=F|"))
                .count();
    }

    /** Sends a Logon with too low a MsgSeqNum, and returns the MsgSeqNum of its Logout. */
    private int refuseLogon(boolean isAtBackup) {
        int nextSeqNum = venue.broker.getNextSeqNum();
        venue.broker.tryLogOn(isAtBackup, 1, "141=N");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));
        venue.broker.setNextSeqNum(nextSeqNum);
        expectedSeqNum++;
        return logoutSeqNum;
    }

    /** Logs on, asks for the numbers from {@code expectedSeqNum}, and returns the fills. */
    private List<String> recoverFills(boolean isAtBackup) {
        int replySeqNum = getSeqNum(venue.logOn(isAtBackup));
        assertThat(replySeqNum).isGreaterThanOrEqualTo(expectedSeqNum);
        if (replySeqNum > expectedSeqNum) {
            venue.broker.sendMessage("2", "7=" + expectedSeqNum + "|16=" + (replySeqNum - 1));
        }
        venue.runForMs(1000);
        return venue.broker.listMessages("150=F");
    }

    private static void assertEachFillArrives(List<String> fills) {
        assertThat(fills.stream().map(fill -> getField(fill, 14)).distinct())
                .as("CumQty of the fills")
                .containsExactlyInAnyOrder("1", "2", "3");
        assertThat(fills.stream().filter(fill -> !fill.contains("|97=Y|")).map(fill -> getField(fill, 17)))
                .doesNotHaveDuplicates();
    }
}
