package io.holdfast.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.ViolationKind;
import io.holdfast.loadgen.mock.Message;
import io.holdfast.loadgen.mock.MockSession;
import io.holdfast.loadgen.mock.MockVenue.Bug;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.SessionSettings;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Each kind of violation has a bug that changes one message of a correct venue, and the checker must name it. */
class SeededBugTest {
    private static final Predicate<Message> ACKNOWLEDGEMENT = hasExecType("0").and(report -> report.has(59, "1"));
    private static final Predicate<Message> FILL = hasExecType("F").and(report -> report.has(59, "1"));
    private static final Predicate<Message> STATUS =
            hasExecType("I").and(report -> report.has(39, "0") && report.get(790) != null);
    private static final Predicate<Message> REQUESTED_CANCEL = hasExecType("4").and(report -> report.get(41) != null);
    private static final Predicate<Message> UNSOLICITED_CANCEL =
            hasExecType("4").and(report -> report.get(41) == null);
    private static final Predicate<Message> FINAL_REPLACE = hasExecType("5").and(report -> report.has(39, "2"));
    private static final SessionSettings GAP_FILLING_SESSIONS = new SessionSettings(30, true, Duration.ZERO, 0, 1);
    private static final String UNUSED_EXEC_ID = "X1";

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {
                "TRADING_HOURS_IGNORED",
                "WRONG_SESSION_STATUS",
                "PRICE_BAND_EXCEEDED",
                "FIRM_LIMIT_EXCEEDED",
                "KILL_SWITCH_IGNORED",
                "PRIORITY_IGNORED",
                "ORDER_TERMS_IGNORED",
                "WRONG_UNCROSS",
                "FEED_INCONSISTENT",
                "FEEDS_DIFFER",
                "FEED_BOOK_MISMATCH",
                "FEED_TRADE_MISMATCH",
                "FEED_TIMED_OUT"
            })
    void checkerReportsSeededBug(ViolationKind kind) {
        SimulatedRun run = startRun(kind == ViolationKind.MISSING_CANCEL ? 0.02 : 0);
        run.venue.bug = createBug(kind, run);

        assertThat(run.finishRun().check().violationCounts()).containsKey(kind);
        assertThat(run.venue.bug).as("the untriggered bug").isNull();
    }

    static Stream<Arguments> listWrongAnswersToChanges() {
        Predicate<Message> openOrderReject = report -> report.has(102, "99");
        return Stream.of(
                Arguments.of(changeField(openOrderReject, 37, "NONE"), ViolationKind.REPORT_MISMATCH),
                Arguments.of(changeField(openOrderReject, 41, "other"), ViolationKind.REPORT_MISMATCH),
                Arguments.of(changeField(openOrderReject, 39, "8"), ViolationKind.ORDER_LOST),
                Arguments.of(changeField(openOrderReject, 39, "E"), ViolationKind.STATUS_MISMATCH),
                Arguments.of(changeField(openOrderReject, 102, "0"), ViolationKind.STATUS_MISMATCH),
                Arguments.of(changeField(FINAL_REPLACE, 39, "1"), ViolationKind.WRONG_ARITHMETIC),
                Arguments.of(changeField(FINAL_REPLACE, 38, "0"), ViolationKind.WRONG_ARITHMETIC));
    }

    @ParameterizedTest
    @MethodSource("listWrongAnswersToChanges")
    void checkerReportsWrongAnswerToCancelOrReplace(Bug bug, ViolationKind expectedKind) {
        SimulatedRun run =
                new SimulatedRun(1).startBrokers(SimulatedRun.createOptions().setRate(2500));
        run.venue.bug = bug;

        assertThat(run.finishRun().check().violationCounts()).containsKey(expectedKind);
    }

    @Test
    void checkerReportsWrongTransactTimeOfFill() {
        SimulatedRun run = startRun(0);
        run.venue.bug = changeField(FILL, 60, "20270104-09:01:00.000");

        assertThat(run.finishRun().check().violationCounts()).containsOnlyKeys(ViolationKind.WRONG_TRANSACT_TIME);
    }

    @Test
    void checkerPassesSameRunWithoutBug() {
        assertThat(startRun(0).finishRun().check().examples()).isEmpty();
        assertThat(startRun(0.02).finishRun().check().examples()).isEmpty();
    }

    @Test
    void checkerAcceptsTruthfulPendingNotice() {
        SimulatedRun run = startRun(0);
        run.venue.bug = prependReport(ACKNOWLEDGEMENT, ack -> ack.set(150, "A").set(39, "A"));

        assertThat(run.finishRun().check().examples()).isEmpty();
        assertThat(run.venue.bug).as("the untriggered change").isNull();
    }

    private static SimulatedRun startRun(double massRequestRatio) {
        return new SimulatedRun(1)
                .startBrokers(SimulatedRun.createOptions()
                        .setSessions(GAP_FILLING_SESSIONS)
                        .setMisbehavior(new Misbehavior(0, 0, 0, 0, 0, 0.05, massRequestRatio)));
    }

    private static Bug createBug(ViolationKind kind, SimulatedRun run) {
        return switch (kind) {
            case FEED_INCONSISTENT, FEEDS_DIFFER, FEED_BOOK_MISMATCH, FEED_TRADE_MISMATCH, FEED_TIMED_OUT ->
                throw new IllegalArgumentException("the mock venue has no market data: " + kind);
            case PRIORITY_IGNORED, ORDER_TERMS_IGNORED, WRONG_UNCROSS ->
                throw new IllegalArgumentException("the mock venue has no liquidity flag; see PlantedBugTest: " + kind);
            case ORDER_LOST -> changeField(STATUS, 39, "8");
            case DUPLICATE_OUTCOME -> prependReport(ACKNOWLEDGEMENT, ack -> ack);
            case WRONG_DUPLICATE_HANDLING -> changeField(report -> report.has(103, "6"), 103, "99");
            case DUPLICATE_EXEC_ID -> changeField(FILL, 17, "2");
            case ILLEGAL_REPEAT ->
                runAfterReport(
                        FILL, (session, fill) -> session.sendMessage(fill.copy().set(97, "Y")));
            case REQUEST_LOST -> dropReport(REQUESTED_CANCEL);
            case HELD_CANCEL_LOST ->
                new Bug(REQUESTED_CANCEL, (session, cancel) -> {
                    session.sendMessage(cancel.set(150, "6").set(39, "6"));
                    session.closeConnection();
                    session.nextInboundSeqNum--;
                });
            case PENDING_STATUS_MISSING -> createUnansweredReplace(run);
            case WRONG_TRANSACT_TIME -> changeField(ACKNOWLEDGEMENT, 60, "20270107-09:00:00.000");
            case WRONG_REGULATORY_FIELDS -> changeField(FILL, 528, "A");
            case TRADING_HOURS_IGNORED,
                    WRONG_SESSION_STATUS,
                    PRICE_BAND_EXCEEDED,
                    FIRM_LIMIT_EXCEEDED,
                    KILL_SWITCH_IGNORED ->
                throw new IllegalArgumentException("the mock venue has no controls, so PlantedBugTest covers " + kind);
            case TEXT_TOO_LONG -> changeField(ACKNOWLEDGEMENT, 58, "x".repeat(65));
            case RESPONSE_TIMEOUT ->
                runAfterReport(ACKNOWLEDGEMENT, (_, _) -> {
                    run.simulator.schedule(0, run.venueNode::pause);
                    run.simulator.schedule(2_100_000_000L, run.venueNode::resume);
                });
            case FALSE_BUSINESS_REJECT ->
                runAfterReport(
                        ACKNOWLEDGEMENT,
                        (session, ack) -> session.sendMessage(Message.ofType("j")
                                .set(45, session.nextInboundSeqNum - 1)
                                .set(379, ack.get(11))));
            case WRONG_PENDING_NOTICE ->
                prependReport(REQUESTED_CANCEL, cancel -> cancel.set(150, "6").set(14, 7777));
            case UNFILLED_GAP ->
                runAfterReport(FILL, (session, _) -> {
                    session.nextSeqNum++;
                    session.ignoresResendRequests = true;
                });
            case SEQUENCE_NUMBER_REUSED -> runAfterReport(FILL, (session, _) -> session.nextSeqNum--);
            case REPORT_OUT_OF_ORDER -> prependReport(ACKNOWLEDGEMENT, ack -> ack.set(150, "F"));
            case REQUEST_OUT_OF_ORDER -> new Bug(ACKNOWLEDGEMENT, (session, ack) -> session.deferredReport = ack);
            case REPORT_MISMATCH -> changeField(FILL, 37, "0");
            case WRONG_ARITHMETIC -> changeField(FILL, 151, "7777");
            case LOGON_NUMBER_TOO_LOW ->
                runAfterReport(FILL.and(report -> report.has(54, "1")), (session, _) -> {
                    session.closeConnection();
                    session.nextSeqNum = 2;
                });
            case RESENT_BODY_DIFFERS -> runAfterReport(FILL, (_, storedFill) -> storedFill.set(58, "changed"));
            case REPORT_GAP_FILLED ->
                runAfterReport(FILL, (session, _) -> session.storedMessages.remove(session.nextSeqNum - 1));
            case STATUS_MISMATCH -> changeField(STATUS, 14, "1");
            case SESSION_TIMED_OUT -> runAfterReport(FILL, (session, _) -> session.stalledUntilNs = Long.MAX_VALUE);
            case LIMIT_PRICE_EXCEEDED -> changeField(FILL.and(fill -> fill.has(54, "1")), 31, "9000");
            case TIME_IN_FORCE_IGNORED -> dropReport(UNSOLICITED_CANCEL.and(cancel -> "34".contains(cancel.get(59))));
            case TRADE_MISMATCH -> changeField(FILL, 527, "0");
            case UNEXPECTED_CANCEL ->
                runAfterReport(
                        ACKNOWLEDGEMENT,
                        (session, ack) -> session.sendMessage(ack.copy()
                                .set(17, UNUSED_EXEC_ID)
                                .set(150, "4")
                                .set(39, "4")
                                .set(151, 0)));
            case MISSING_CANCEL -> dropReport(UNSOLICITED_CANCEL.and(cancel -> cancel.has(59, "1")));
            case DROP_COPY_INCOMPLETE -> dropReport(report -> report.has(797, "Y"));
            case DROP_COPY_OUT_OF_ORDER -> changeField(report -> report.has(797, "Y"), 17, "999999999");
            case PROTOCOL_ERROR -> runAfterReport(FILL, (session, _) -> session.sendMessage(Message.ofType("3")));
        };
    }

    /** Turns the answer to every replace into a pending notice, until an order of theirs is filled in part. */
    private static Bug createUnansweredReplace(SimulatedRun run) {
        Map<String, String> originalClOrdIds = new HashMap<>();
        Predicate<Message> trigger = hasExecType("5")
                .or(hasExecType("F").and(fill -> fill.has(39, "1") && originalClOrdIds.containsKey(fill.get(37))));
        return new Bug(trigger, new BiConsumer<>() {
            @Override
            public void accept(MockSession session, Message report) {
                if (report.has(150, "F")) {
                    session.sendMessage(report.set(11, originalClOrdIds.get(report.get(37))));
                } else {
                    originalClOrdIds.putIfAbsent(report.get(37), report.get(41));
                    session.sendMessage(report.set(150, "E").set(39, "E"));
                    run.venue.bug = new Bug(trigger, this);
                }
            }
        });
    }

    private static Predicate<Message> hasExecType(String execType) {
        return report -> report.has(150, execType) && !report.has(797, "Y");
    }

    private static Bug changeField(Predicate<Message> trigger, int tag, String value) {
        return new Bug(trigger, (session, report) -> session.sendMessage(report.set(tag, value)));
    }

    private static Bug dropReport(Predicate<Message> trigger) {
        return new Bug(trigger, (_, _) -> {});
    }

    private static Bug prependReport(Predicate<Message> trigger, UnaryOperator<Message> change) {
        return new Bug(trigger, (session, report) -> {
            session.sendMessage(change.apply(report.copy().set(17, UNUSED_EXEC_ID)));
            session.sendMessage(report);
        });
    }

    private static Bug runAfterReport(Predicate<Message> trigger, BiConsumer<MockSession, Message> action) {
        return new Bug(trigger, (session, report) -> {
            session.sendMessage(report);
            action.accept(session, report);
        });
    }
}
