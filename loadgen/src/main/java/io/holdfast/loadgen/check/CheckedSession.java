package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.LongList;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.history.SessionProfile;
import io.holdfast.protocol.TradingCalendar;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** One session after the checks that need no other session, with its distinct reports for those that do. */
final class CheckedSession {
    private static final Set<ViolationKind> KINDS_SINCE_VERSION_2 = Set.of(
            ViolationKind.HELD_CANCEL_LOST, ViolationKind.PENDING_STATUS_MISSING, ViolationKind.WRONG_TRANSACT_TIME);

    private final SessionHistory history;
    private final Findings findings;
    private final LongList messages;
    private final long epochOffsetNs;
    private final MakerCancels makerCancels = new MakerCancels();
    private final List<OrderState> openOrders = new ArrayList<>();

    CheckedSession(SessionHistory history, Recording recording, CheckOptions options) {
        this.history = history;
        this.findings = new Findings(history.getProfile().name());
        this.epochOffsetNs = recording.times().epochOffsetNs();
        SequenceChecker sequenceChecker = new SequenceChecker(history, epochOffsetNs, options, findings);
        this.messages = history.createList();
        IntStream.of(sequenceChecker.checkSequence()).forEach(messages::addValue);
        if (!history.getProfile().dropCopy()) {
            checkOrders(recording, options, sequenceChecker.getDiscardedIndexes());
        }
        TradingCalendar calendar = options.rules().controls().calendar();
        if (calendar != null) {
            TradingHoursChecker.checkSession(this, calendar, options, epochOffsetNs);
        }
        if (recording.formatVersion() == 1) {
            findings.removeViolations(KINDS_SINCE_VERSION_2);
        }
    }

    SessionHistory getHistory() {
        return history;
    }

    SessionProfile getProfile() {
        return history.getProfile();
    }

    Findings getFindings() {
        return findings;
    }

    MakerCancels getMakerCancels() {
        return makerCancels;
    }

    /** Returns the orders of this run that are open at its end. */
    List<OrderState> getOpenOrders() {
        return openOrders;
    }

    Event getEvent(int index, Event flyweight) {
        return history.getEvent(index, flyweight);
    }

    /** Returns true if {@code report} is on an order of this run and arrived before {@code cutoffEpochNs}. */
    boolean isOwnReportBefore(Event report, long cutoffEpochNs) {
        return report.getClOrdId() > 0 && report.getTimeNs() + epochOffsetNs < cutoffEpochNs;
    }

    void forEachExecutionReport(Consumer<Event> consumer) {
        forEachMessage(EventType.EXECUTION_REPORT, consumer);
    }

    /** Returns the TransactTime(60) of an ExecutionReport. */
    long getTransactEpochNs(Event report) {
        return getTransactEpochNs(report, epochOffsetNs);
    }

    static long getTransactEpochNs(Event report, long epochOffsetNs) {
        return Codes.describesTrade(report.getExecType())
                ? report.getFillEpochNs(report.getTimeNs() + epochOffsetNs)
                : report.getTransactEpochNs();
    }

    void forEachMessage(EventType type, Consumer<Event> consumer) {
        Event report = new Event();
        for (int position = 0; position < messages.getSize(); position++) {
            if (history.getEvent((int) messages.getValue(position), report).getType() == type) {
                consumer.accept(report);
            }
        }
    }

    private void checkOrders(Recording recording, CheckOptions options, int[] discardedIndexes) {
        GatewayRecords records = new GatewayRecords(history, options.gateways());
        ClOrdIdChains chains = new ClOrdIdChains(history, records, options.events());
        RequestChecker requestChecker = new RequestChecker(history, recording.faults(), records, options, findings);
        Disconnects disconnects = new Disconnects(history, recording.faults(), records, options);
        OrderChecker orderChecker = new OrderChecker(
                history,
                recording.formatVersion() == 1,
                clOrdId -> options.events().isQuarantinedCancel(history.getProfile(), clOrdId),
                chains,
                new PendingRequests(history, records, chains),
                new CancelChecker(history, disconnects, records, options, makerCancels, findings),
                findings);
        TransactTimeChecker timeChecker =
                new TransactTimeChecker(history, recording, records, chains, options, findings);
        Event report = new Event();
        for (int position = 0; position < messages.getSize(); position++) {
            history.getEvent((int) messages.getValue(position), report);
            findings.incrementCounter(Counter.REPORTS);
            if (report.getLink() != 0) {
                requestChecker.checkResponse(report);
            }
            if (isForeign(report)) {
                findings.incrementCounter(Counter.FOREIGN_REPORTS);
            } else if (!report.getType().isMarketStatus()) {
                orderChecker.checkReport(report);
                if (report.getType() == EventType.EXECUTION_REPORT) {
                    timeChecker.checkReport(report);
                }
            }
        }
        // A response time ends at the broker's socket, whether or not the gap before the response is filled later.
        for (int index : discardedIndexes) {
            if (history.getEvent(index, report).getType().isReceivedApplicationMessage() && report.getLink() != 0) {
                requestChecker.recordArrival(report);
            }
        }
        requestChecker.checkCompleteness(chains::mayNameAmbiguousClOrdId);
        orderChecker.checkOpenOrders(openOrders::add);
    }

    private static boolean isForeign(Event report) {
        return report.getClOrdId() == Event.FOREIGN_ID
                || (report.getLink() == 0 && report.getClOrdId() == 0 && report.getExecType() == Codes.ORDER_STATUS);
    }
}
