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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The two sides of a session disagree on its numbers, or an operator sets them. */
class SequenceRepairScenarioTest {
    @Test
    void numbersTheReplyAboveTheLogoutAfterAnOperatorHasSetTheNumbers() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.closeConnection();
        venue.runForMs(100);
        assertThat(venue.trySetSequenceNumbers(100, 50)).isTrue();

        venue.broker.tryLogOn(PRIMARY, 99, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=5"))).isEqualTo(50);
        assertThat(getSeqNum(venue.logOn(PRIMARY))).isEqualTo(51);
    }

    @Test
    void numbersTheReplyAboveTheLogoutWhileAResetIsDue() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 1, "789=9");

        assertThat(getSeqNum(venue.waitForMessage("35=5"))).isOne();
        assertThat(getSeqNum(venue.logOn(PRIMARY))).isEqualTo(2);
    }

    @Test
    void acceptsABrokerWhoseLogonsAfterAScheduledResetWereNeverRead() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();
        venue.primary.pause();
        for (int seqNum = 1; seqNum <= 2; seqNum++) {
            venue.broker.tryLogOn(PRIMARY, seqNum, "141=N");
            venue.runForMs(1000);
        }

        venue.broker.tryLogOn(BACKUP, 3, "141=N");

        String reply = venue.waitForMessage("56=S0");
        KnownIssue.expectFailure(
                "A scheduled reset is due", () -> assertThat(reply).contains("|35=A|"));
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 50})
    void takesAnyLogonThatExpectsTheFirstMessageForAScheduledReset(int seqNum) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, seqNum, "789=1");

        assertThat(venue.waitForMessage("56=S0")).contains("|35=A|", "|34=1|", "|789=1|");
        venue.broker.resendMessage(1, "4", "123=Y|36=" + (seqNum + 1));
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
    }

    @Test
    void takesNoOutdatedMsgSeqNumForAScheduledReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.requestOrdStatus();
        venue.broker.closeConnection();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 3, "141=N");

        String reply = venue.waitForMessage("56=S0");
        KnownIssue.expectFailure(
                "the reply", () -> assertThat(reply).as("the reply").contains("|35=5|"));
    }

    @Test
    void answersARequestThatAPausedGatewayHasNotReadAtAScheduledReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.primary.pause();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.broker.sendMessage("D", "11=NEW|55=SYM0|54=1|38=1|40=2|44=1");
        venue.closeDay();
        venue.broker.tryLogOn(BACKUP, 1, "141=N");
        venue.waitForMessage("35=A");

        venue.endFaults();
        venue.runForMs(3000);

        assertThat(venue.broker.listMessages("11=C")).singleElement().asString().contains("|150=4|");
        assertThat(venue.broker.listMessages("11=NEW"))
                .singleElement()
                .asString()
                .contains("|150=8|");
        assertThat(venue.requestOrdStatus()).isEqualTo("4");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsAFencedCancelIfAnotherConnectionPrecedesTheScheduledReset(boolean hasResetFlag) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.cluster.members.forEach(member -> venue.simulator.getNetwork().partition(member.node, venue.primary));
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(10);
        venue.broker.closeConnection();
        venue.runForMs(2000);
        if (hasResetFlag) {
            venue.logOnWithReset(BACKUP);
        } else {
            venue.logOn(BACKUP);
            venue.broker.resendMessage(3, "4", "123=Y|36=" + venue.broker.getNextSeqNum());
        }
        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        venue.broker.closeConnection();
        venue.closeDay();
        venue.broker.tryLogOn(BACKUP, 1, "141=N");
        venue.waitForMessage("35=A");

        venue.endFaults();
        venue.runForMs(3000);

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(venue.broker.listMessages("11=C")).singleElement().asString().contains("|35=9|");
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void takesNoLogonFromBeforeTheLastInboundMessageForAScheduledReset(boolean isAtBackup) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.createStandby().tryLogOn(PRIMARY, 3, "141=N");
        venue.runForMs(1000);
        venue.broker.sendMessage("5", "58=Bye");
        venue.waitForMessage("35=5");
        venue.closeDay();

        venue.broker.tryLogOn(isAtBackup, 4, "141=N");

        assertThat(venue.waitForMessage("56=S0")).contains("A scheduled reset is due");
    }

    @ParameterizedTest
    @ValueSource(booleans = {PRIMARY, BACKUP})
    void takesNoLogonFromBeforeTheOperatorsInboundNumberForAScheduledReset(boolean isAtBackup) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.tryLogOn(PRIMARY, 3, "789=0");
        venue.runForMs(1000);
        venue.broker.tryLogOn(BACKUP, 4, "789=0");
        venue.runForMs(1000);
        assertThat(venue.trySetSequenceNumbers(5, 0)).isTrue();
        venue.closeDay();

        venue.broker.tryLogOn(isAtBackup, 5, "141=N");

        assertThat(venue.waitForMessage("56=S0")).contains("A scheduled reset is due");
    }

    @Test
    void refusesTheOldNumbersAfterAFailedLogonOfAnotherEngineThatHasReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();
        venue.createStandby().tryLogOn(PRIMARY, 1, "789=0");
        venue.runForMs(1000);

        venue.broker.tryLogOn(PRIMARY, 3, "141=N");

        String reply = venue.waitForMessage("56=S0");
        assertThat(reply).contains("A scheduled reset is due");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesTheCancelsThatFillTheGapOfAScheduledReset(boolean movesBeforeResend) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.requestOrdStatus();
        venue.broker.closeConnection();
        venue.closeDay();
        venue.broker.tryLogOn(PRIMARY, 3, "141=N");
        venue.waitForMessage("35=2");
        if (movesBeforeResend) {
            venue.primary.powerOff();
            venue.logOn(BACKUP);
        }

        venue.broker.resendMessage(1, "F", "11=C|41=X|55=SYM0|54=1");
        venue.broker.resendMessage(2, "q", "11=ALL|530=7");
        venue.broker.resendMessage(3, "4", "123=Y|36=4");

        assertThat(venue.requestOrdStatus()).isEqualTo("0");
        assertThat(venue.waitForMessage("11=C")).contains("|35=9|", "|39=0|", "was not executed");
        assertThat(venue.waitForMessage("11=ALL")).contains("|531=0|");
    }

    @Test
    void appliesAResentCancelThatFollowsAScheduledReset() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();
        venue.broker.tryLogOn(PRIMARY, 1, "141=N");
        venue.waitForMessage("35=A");
        venue.broker.tryLogOn(PRIMARY, 3, "141=N");
        venue.waitForMessage("35=2");

        venue.broker.resendMessage(2, "F", "11=C|41=X|55=SYM0|54=1");

        assertThat(venue.requestOrdStatus()).isEqualTo("4");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void numbersANoticeOnceIfTheOutboundNumberIsSetTwice(int seqNum) {
        SessionVenue venue = createVenueWithUndeliveredFillAndNotice();
        assertThat(venue.trySetSequenceNumbers(0, 50)).isTrue();
        assertThat(venue.trySetSequenceNumbers(1, seqNum)).isTrue();

        venue.broker.tryLogOn(PRIMARY, 1, "789=" + seqNum);
        venue.runForMs(1000);

        // A lower number drops the original of the unconfirmed acknowledgement.
        assertThat(String.join("", listExecTypes(venue))).isEqualTo(seqNum < 50 ? "0F64" : "F64");
    }

    @Test
    void numbersANoticeOnceAtAResetAfterTheOutboundNumberWasRaised() {
        SessionVenue venue = createVenueWithUndeliveredFillAndNotice();
        assertThat(venue.trySetSequenceNumbers(0, 50)).isTrue();

        venue.logOnWithReset(PRIMARY);
        venue.runForMs(1000);

        assertThat(listExecTypes(venue)).containsExactly("0", "F", "6", "4");
    }

    @Test
    void repeatsAFillAtTheOperatorsNumberAfterARefusedLogon() {
        SessionVenue venue = createVenueWithUndeliveredFillAndNotice();
        assertThat(venue.trySetSequenceNumbers(100, 50)).isTrue();
        venue.broker.tryLogOn(PRIMARY, 99, "141=N");
        venue.waitForMessage("35=5");

        // Like QuickFIX C++, the broker has counted the Logout as 50, whatever its MsgSeqNum.
        venue.broker.tryLogOn(PRIMARY, 100, "789=51");
        venue.runForMs(1000);

        assertThat(listExecTypes(venue)).endsWith("F", "6", "4");
        assertThat(venue.waitForMessage("150=F")).contains("|97=Y|");
    }

    @Test
    void repeatsANoticeAtTheOperatorsNumberAfterRefusedLogons() {
        SessionVenue venue = createVenueWithUndeliveredFillAndNotice();
        assertThat(venue.trySetSequenceNumbers(100, 50)).isTrue();
        for (int seqNum = 98; seqNum <= 99; seqNum++) {
            venue.broker.tryLogOn(PRIMARY, seqNum, "141=N");
            venue.waitForMessage("35=5");
        }

        // The broker has counted the Logouts as 50 and 51, the MsgSeqNums of the fill and the notice.
        venue.broker.tryLogOn(PRIMARY, 100, "789=52");
        venue.runForMs(1000);

        assertThat(listExecTypes(venue)).endsWith("F", "6", "4");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 50})
    void numbersUnwrittenRejectsAndNoticesFromTheOperatorsNumber(int seqNum) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.logOutWithConfirmation();
        venue.logOnWithReset(PRIMARY);
        venue.pauseMatchers();
        venue.runForMs(1000);
        venue.broker.sendMessage("D", "11=REFUSED|55=SYM0|54=1|38=1|40=2|44=1");
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.runForMs(100);
        venue.broker.closeConnection();
        venue.runForMs(2000);
        venue.endFaults();
        venue.runForMs(500);
        assertThat(venue.trySetSequenceNumbers(1, seqNum)).isTrue();

        venue.broker.tryLogOn(PRIMARY, 1, "789=" + seqNum);
        venue.runForMs(1000);

        assertThat(venue.listAllMessages())
                .filteredOn(message -> !message.contains("|35=4|"))
                .map(message -> getSeqNum(message) - seqNum + " " + getField(message, 35) + getField(message, 150))
                .containsExactlyInAnyOrder("0 j", "1 86", "2 A", "3 84");
        assertThat(venue.waitForMessage("35=j")).contains("|97=Y|");
    }

    @ParameterizedTest
    @ValueSource(strings = {"141=N", "141=Y"})
    void takesNoFailedLogonOfTheOldNumbersForAScheduledReset(String fields) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.pauseMatchers();
        venue.broker.tryLogOn(BACKUP, 1, fields);
        venue.runForMs(3000);
        venue.endFaults();
        if (fields.equals("141=N")) {
            venue.broker.tryLogOn(PRIMARY, 3, fields);
            venue.waitForMessage("35=A");
        }
        venue.broker.closeConnection();
        venue.closeDay();

        venue.broker.tryLogOn(BACKUP, 4, "141=N");

        assertThat(venue.waitForMessage("56=S0")).contains("A scheduled reset is due");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void numbersTheReplyOfAReturningGatewayAboveTheLogoutOfItsBackup(boolean isPaused) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        if (isPaused) {
            venue.primary.pause();
        } else {
            venue.primary.powerOff();
        }
        venue.waitForGatewayLoss();
        venue.broker.tryLogOn(BACKUP, 2, "141=N");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));
        venue.endFaults();

        venue.broker.tryLogOn(PRIMARY, 3, "789=2");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isGreaterThan(logoutSeqNum);
        assertThat(venue.waitForMessage("97=Y")).contains("|150=0|");
    }

    @Test
    void skipsNoLeaseForALogonThatWasRefusedBesideALiveConnection() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        ScriptedBroker standby = venue.createStandby();
        standby.tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(1000);
        assertThat(standby.isClosed()).isTrue();
        venue.broker.sendMessage("5", "58=Bye");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));

        assertThat(getSeqNum(venue.logOn(PRIMARY))).isEqualTo(logoutSeqNum + 1);
    }

    @Test
    void skipsNoLeaseIfTheBrokerReconnectsDirectlyAfterARefusalAtTheBackup() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.createStandby().tryLogOn(BACKUP, 1, "141=N");
        venue.runForMs(1000);

        int replySeqNum = getSeqNum(venue.logOn(PRIMARY));

        assertThat(replySeqNum).as("the MsgSeqNum of the reply").isLessThanOrEqualTo(4);
    }

    @Test
    void numbersEachLogoutOnceAroundACloseWhileTheSessionsGatewayIsDown() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.primary.powerOff();
        venue.waitForGatewayLoss();
        List<Integer> logoutSeqNums = new ArrayList<>();

        for (int seqNum = 20; seqNum < 24; seqNum++) {
            if (seqNum == 22) {
                venue.closeDay();
            }
            venue.broker.tryLogOn(BACKUP, seqNum, "789=0");
            logoutSeqNums.add(getSeqNum(venue.waitForMessage("35=5")));
        }

        assertThat(logoutSeqNums).doesNotHaveDuplicates().isSorted();
        venue.broker.tryLogOn(BACKUP, 1, "141=N");
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isOne();
    }

    @Test
    void numbersReportsAboveTheLogoutOfTheBackupAfterACrashInAnOutage() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        cutOffPrimary(venue);
        venue.primary.powerOff();
        venue.broker.tryLogOn(BACKUP, 2, "141=N");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));
        venue.endFaults();
        venue.fillOrder(1);

        venue.broker.tryLogOn(PRIMARY, 3, "789=3");

        assertThat(getSeqNum(venue.waitForMessage("150=F"))).isBetween(logoutSeqNum + 1, logoutSeqNum + 4);
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isEqualTo(logoutSeqNum + 1);
    }

    @Test
    void numbersTheReplyAboveALogoutFromBeforeASecondClose() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();
        venue.broker.tryLogOn(PRIMARY, 1, "789=9");
        assertThat(getSeqNum(venue.waitForMessage("35=5"))).isOne();

        venue.closeDay();

        assertThat(getSeqNum(venue.logOn(PRIMARY))).isEqualTo(2);
    }

    @Test
    void numbersTheFillsAfterAScheduledResetAboveTheLogoutsOfABrokerThatResetEarly() {
        SessionVenue venue = refuseThreeLogonsAfterAFill();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 4, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isEqualTo(4);
        assertThat(getSeqNum(venue.waitForMessage("150=F"))).isGreaterThan(4);
        // An engine that has not counted the Logouts asks for their numbers.
        venue.broker.sendMessage("2", "7=1|16=3");
        assertThat(venue.waitForMessage("35=4")).contains("|34=1|", "|123=Y|", "|36=4|");
    }

    @Test
    void countsNoLogoutFromBeforeTheBrokersScheduledReset() {
        SessionVenue venue = refuseThreeLogonsAfterAFill();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 1, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isOne();
    }

    @Test
    void countsNoLogoutFromBeforeTheLastAcceptedLogon() {
        SessionVenue venue = refuseThreeLogonsAfterAFill();
        venue.broker.tryLogOn(PRIMARY, 6, "141=N");
        venue.waitForMessage("35=A");
        venue.broker.closeConnection();
        venue.closeDay();

        venue.broker.tryLogOn(PRIMARY, 4, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isOne();
    }

    @Test
    void numbersTheReplyAboveTheLogoutOfTheBackupAfterALateRecordOfAPausedGateway() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.primary.pause();
        venue.broker.sendMessage("1", "112=UNREAD");
        venue.waitForGatewayLoss();
        venue.broker.tryLogOn(BACKUP, 2, "141=N");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));
        venue.endFaults();
        venue.runForMs(1000);

        venue.broker.tryLogOn(PRIMARY, 4, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isGreaterThan(logoutSeqNum);
    }

    @Test
    void answersATooLowLogonWhileTheSessionsGatewayIsDown() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.primary.powerOff();
        venue.waitForGatewayLoss();
        venue.broker.tryLogOn(BACKUP, 2, "141=N");

        String logout = venue.waitForMessage("35=5");
        assertThat(logout).contains("MsgSeqNum too low, expecting 3");
        assertThat(getSeqNum(venue.logOn(BACKUP))).isGreaterThan(getSeqNum(logout));
    }

    @Test
    void setsTheNumbersOfASessionWhoseGatewayIsLostAndFencesThatGateway() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        cutOffPrimary(venue);
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        int noticeSeqNum = getSeqNum(venue.waitForMessage("150=6"));

        assertThat(venue.trySetSequenceNumbers(2, 0)).isTrue();

        venue.endFaults();
        venue.cluster.waitUntil("the fenced connection is closed", venue.broker::isClosed);
        venue.broker.tryLogOn(PRIMARY, 2, "141=N");
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isGreaterThan(noticeSeqNum);
        assertThat(venue.requestOrdStatus()).isEqualTo("4");
        assertThat(venue.broker.listMessages("150=4")).hasSize(1);
        assertThat(venue.broker.listMessages("35=9")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"5, 0", "0, 1"})
    void refusesToSetOnlyOneNumberWhileAResetIsDue(int nextInboundSeqNum, int nextOutboundSeqNum) {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();

        assertThat(venue.trySetSequenceNumbers(nextInboundSeqNum, nextOutboundSeqNum))
                .isFalse();

        venue.broker.tryLogOn(PRIMARY, 1, "141=N");
        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isOne();
    }

    @Test
    void skipsNoLeaseForALogoutFromBeforeTheOperatorsNumbers() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        venue.broker.closeConnection();
        venue.closeDay();
        venue.broker.tryLogOn(PRIMARY, 1, "789=9");
        venue.waitForMessage("35=5");
        assertThat(venue.trySetSequenceNumbers(2, 9)).isTrue();
        venue.logOn(PRIMARY);
        venue.broker.sendMessage("5", "58=Bye");
        int logoutSeqNum = getSeqNum(venue.waitForMessage("35=5"));

        assertThat(getSeqNum(venue.logOn(PRIMARY))).isEqualTo(logoutSeqNum + 1);
    }

    @Test
    void refusesToSetTheNumbersOnceTheGatewayIsBack() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        cutOffPrimary(venue);
        venue.endFaults();
        venue.runForMs(500);

        assertThat(venue.trySetSequenceNumbers(2, 0)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void endsSubscriptionsOnlyAtAReset(boolean isReset) {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.sendMessage("e", "324=R|55=SYM0|263=1");
        venue.waitForMessage("35=f");
        venue.broker.closeConnection();
        venue.runForMs(100);
        assertThat(venue.trySetSequenceNumbers(20, 0)).isTrue();
        venue.broker.tryLogOn(PRIMARY, isReset ? 1 : 20, isReset ? "141=Y" : "141=N");
        venue.runForMs(100);

        venue.haltInstrument();

        assertThat(venue.broker.listMessages("326=2")).hasSize(isReset ? 0 : 1);
    }

    @Test
    void fillsTheGapOfATakeoverInOneResendChunk() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.runForMs(1000);
        venue.primary.powerOff();
        venue.runForMs(1000);
        int replySeqNum = getSeqNum(venue.logOn(BACKUP));

        venue.broker.sendMessage("2", "7=2|16=2");
        venue.broker.sendMessage("2", "7=3|16=2502");

        assertThat(venue.waitForMessage("35=4")).contains("|34=3|", "|36=" + replySeqNum + "|");
        venue.runForMs(100);
        assertThat(venue.broker.listMessages("35=4")).hasSize(1);
    }

    @Test
    void numbersATakeoverAboveAnOutageOfWhichTheBrokersStandbyKnowsNothing() {
        SessionVenue venue = new SessionVenue(Policy.NONE, /* seed= */ 1, ClusterPlan.WITHOUT_ISOLATION);
        cutOffPrimary(venue);
        for (int count = 1; count <= 3000; count++) {
            venue.broker.sendMessage("H", "11=Q" + count + "|55=SYM0|54=1");
            venue.runForMs(2);
        }
        int lastSeqNum = getSeqNum(venue.waitForMessage("379=Q3000"));

        venue.broker.tryLogOn(BACKUP, 3, "141=N");

        assertThat(getSeqNum(venue.waitForMessage("35=A"))).isGreaterThan(lastSeqNum);
    }

    @Test
    void skipsLessThanOneResendChunkInATakeover() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.primary.powerOff();
        venue.runForMs(1000);

        int replySeqNum = getSeqNum(venue.logOn(BACKUP));

        KnownIssue.expectFailure(
                "the MsgSeqNum of the reply",
                () -> assertThat(replySeqNum).as("the MsgSeqNum of the reply").isLessThan(2500));
    }

    /** Returns a venue that expects the inbound number 6, and has refused the Logons 1 to 3 as too low. */
    private static SessionVenue refuseThreeLogonsAfterAFill() {
        SessionVenue venue = new SessionVenue(Policy.SCHEDULED_RESET);
        while (venue.broker.getNextSeqNum() < 6) {
            venue.requestOrdStatus();
        }
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(1);
        for (int seqNum = 1; seqNum <= 3; seqNum++) {
            venue.broker.tryLogOn(PRIMARY, seqNum, "141=N");
            assertThat(venue.waitForMessage("35=5")).contains("MsgSeqNum too low");
            venue.runForMs(1000);
        }
        return venue;
    }

    /** Returns a venue whose closed session has not been delivered a fill of X, a pending cancel of X and its outcome. */
    private static SessionVenue createVenueWithUndeliveredFillAndNotice() {
        SessionVenue venue = new SessionVenue(Policy.NONE);
        venue.broker.closeConnection();
        venue.runForMs(100);
        venue.fillOrder(1);
        venue.logOn(PRIMARY);
        venue.pauseMatchers();
        venue.broker.sendMessage("F", "11=C|41=X|55=SYM0|54=1");
        venue.waitForMessage("150=6");
        venue.endFaults();
        venue.waitForMessage("150=4");
        venue.broker.closeConnection();
        venue.runForMs(500);
        return venue;
    }

    private static List<String> listExecTypes(SessionVenue venue) {
        return venue.broker.listMessages("35=8").stream()
                .sorted(Comparator.comparingInt(SessionVenue::getSeqNum))
                .map(report -> getField(report, 150))
                .toList();
    }

    private static void cutOffPrimary(SessionVenue venue) {
        venue.cluster.members.stream()
                .filter(member -> !member.node.equals(venue.primary))
                .forEach(member -> venue.simulator.getNetwork().partition(venue.primary, member.node));
        venue.runForMs(5000);
    }
}
