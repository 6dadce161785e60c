package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/** One session after the checks that need no other session, with its distinct reports for those that do. */
final class CheckedSession {
    private static final Set<ViolationKind> KINDS_SINCE_VERSION_2 = Set.of(
            ViolationKind.HELD_CANCEL_LOST, ViolationKind.PENDING_STATUS_MISSING, ViolationKind.WRONG_TRANSACT_TIME);

    private final SessionHistory history;
    private final Findings findings;
    private final int[] messages;
    private final long epochOffsetNs;
    private final Event request = new Event();

    CheckedSession(SessionHistory history, Recording recording, CheckOptions options) {
        this.history = history;
        this.findings = new Findings(history.getProfile().name());
        this.epochOffsetNs = recording.times().epochOffsetNs();
        SequenceChecker sequenceChecker = new SequenceChecker(history, options, findings);
        this.messages = sequenceChecker.checkSequence();
        if (!history.getProfile().dropCopy()) {
            checkOrders(recording, options, sequenceChecker::isAfterTakeover);
        }
        if (recording.isVersion1()) {
            findings.removeViolations(KINDS_SINCE_VERSION_2);
        }
    }

    SessionProfile getProfile() {
        return history.getProfile();
    }

    Findings getFindings() {
        return findings;
    }

    Event getEvent(int index, Event flyweight) {
        return history.getEvent(index, flyweight);
    }

    /** Returns true if {@code report} is on an order of this run and arrived before {@code cutoffEpochNs}. */
    boolean isOwnReportBefore(Event report, long cutoffEpochNs) {
        return report.getClOrdId() > 0 && report.getTimeNs() + epochOffsetNs < cutoffEpochNs;
    }

    void forEachExecutionReport(Consumer<Event> consumer) {
        Event report = new Event();
        for (int index : messages) {
            if (history.getEvent(index, report).getType() == EventType.EXECUTION_REPORT) {
                consumer.accept(report);
            }
        }
    }

    private void checkOrders(Recording recording, CheckOptions options, IntPredicate isAfterTakeover) {
        RequestChecker requestChecker = new RequestChecker(history, recording.faults(), options, findings);
        CancelChecker cancelChecker = new CancelChecker(history, recording.faults(), options, findings);
        OrderChecker orderChecker = new OrderChecker(history, options, recording.isVersion1(), cancelChecker, findings);
        Event report = new Event();
        for (int index : messages) {
            history.getEvent(index, report);
            findings.incrementCounter(Counter.REPORTS);
            if (report.getLink() != 0) {
                requestChecker.checkResponse(report, isAfterTakeover.test(index));
            }
            if (isForeign(report)) {
                findings.incrementCounter(Counter.FOREIGN_REPORTS);
            } else {
                orderChecker.checkReport(report);
                checkTransactTime(report, options.maxClockError().toNanos());
            }
        }
        requestChecker.checkCompleteness(orderChecker::mayBeForgotten);
        orderChecker.checkOpenOrders();
    }

    private void checkTransactTime(Event report, long maxClockErrorNs) {
        if (report.getType() != EventType.EXECUTION_REPORT || report.getExecType() == Codes.TRADE) {
            return;
        }
        long timeNs = report.getTransactEpochNs() - epochOffsetNs;
        long sentNs = history.getEvent(Math.max(report.getLink(), report.getClOrdId()), request)
                .getTimeNs();
        long errorNs = timeNs < sentNs ? timeNs - sentNs : Math.max(0, timeNs - report.getTimeNs());
        if (Math.abs(errorNs) > maxClockErrorNs) {
            findings.addViolation(ViolationKind.WRONG_TRANSACT_TIME, report, "off by " + errorNs / 1_000_000 + " ms");
        }
    }

    private static boolean isForeign(Event report) {
        return report.getClOrdId() == Event.FOREIGN_ID
                || (report.getLink() == 0 && report.getClOrdId() == 0 && report.getExecType() == Codes.ORDER_STATUS);
    }
}
