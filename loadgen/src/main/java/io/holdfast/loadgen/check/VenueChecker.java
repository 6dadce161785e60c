package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.agrona.collections.Long2LongHashMap;

/** The checks across sessions: ExecID uniqueness, both sides of each trade, and drop copies. */
final class VenueChecker {
    private static final long NO_FILL = -1;
    private static final long BOTH_SIDES_SEEN = -2;
    private static final long NOT_COPIED = Long.MIN_VALUE;

    private final List<CheckedSession> tradingSessions;
    private final ReportIndex reports;
    private final boolean allSessionsRecorded;
    private final long cutoffEpochNs;

    /** The counterpart or the copy of a report that arrived before {@code cutoffEpochNs} must be in the record. */
    VenueChecker(List<CheckedSession> tradingSessions, boolean allSessionsRecorded, long cutoffEpochNs) {
        this.tradingSessions = tradingSessions;
        this.reports = new ReportIndex(tradingSessions);
        this.allSessionsRecorded = allSessionsRecorded;
        this.cutoffEpochNs = cutoffEpochNs;
    }

    /** Returns a check for each partition of the ExecIDs and of the trades. They may run in parallel. */
    List<Supplier<Findings>> listPartitionChecks() {
        List<Supplier<Findings>> checks = new ArrayList<>();
        reports.partitionExecIds().forEach(execIds -> checks.add(() -> checkExecIds(execIds)));
        reports.partitionLocations(
                        reports.countPartitions(),
                        (_, report) -> report.getExecType() == Codes.TRADE,
                        Event::getTradeId)
                .forEach(fills -> checks.add(() -> checkTrades(fills)));
        return checks;
    }

    private static Findings checkExecIds(LongList partition) {
        Findings findings = new Findings("all sessions");
        long[] execIds = partition.streamValues().toArray();
        Arrays.sort(execIds);
        for (int index = 1; index < execIds.length; index++) {
            long execId = execIds[index];
            if (execId == execIds[index - 1]) {
                findings.addViolation(ViolationKind.DUPLICATE_EXEC_ID, () -> "17=" + execId + " is used twice");
            }
        }
        return findings;
    }

    /** Checks that {@code dropCopy} received each report that changed an order of its firm or the venue, in match order. */
    Findings checkDropCopy(CheckedSession dropCopy) {
        Findings findings = new Findings(dropCopy.getProfile().name());
        ReportIndex copies = new ReportIndex(List.of(dropCopy));
        ReportIndex originals = new ReportIndex(tradingSessions.stream()
                .filter(session -> dropCopy.getProfile().venueWide()
                        || session.getProfile()
                                .firm()
                                .equals(dropCopy.getProfile().firm()))
                .toList());
        int partitionCount = copies.countPartitions();
        List<LongList> copyPartitions = copies.partitionLocations(partitionCount, (_, _) -> true, Event::getExecId);
        List<LongList> originalPartitions = originals.partitionLocations(
                partitionCount,
                (session, report) -> changesOrder(report) && session.isOwnReportBefore(report, cutoffEpochNs),
                Event::getExecId);
        BitSet repeatedIndexes = new BitSet();
        Event event = new Event();
        for (int index = 0; index < partitionCount; index++) {
            Long2LongHashMap fieldSetsByExecId = new Long2LongHashMap(NOT_COPIED);
            copyPartitions.get(index).streamValues().forEach(location -> {
                copies.getEvent(location, event);
                if (fieldSetsByExecId.put(event.getExecId(), event.getFieldSet()) != NOT_COPIED) {
                    repeatedIndexes.set(event.getIndex());
                }
            });
            if (!originalPartitions.isEmpty()) {
                checkOriginals(originals, originalPartitions.get(index), fieldSetsByExecId, findings);
            }
        }
        AtomicLong lastExecId = new AtomicLong();
        dropCopy.forEachExecutionReport(copy -> {
            if (repeatedIndexes.get(copy.getIndex())) {
                findings.addViolation(ViolationKind.DUPLICATE_EXEC_ID, copy, "copied twice");
            } else if (copy.getExecId() > 0 && lastExecId.getAndSet(copy.getExecId()) > copy.getExecId()) {
                findings.addViolation(ViolationKind.DROP_COPY_OUT_OF_ORDER, copy, "follows a higher ExecID");
            }
        });
        return findings;
    }

    private static void checkOriginals(
            ReportIndex originals, LongList locations, Long2LongHashMap fieldSetsByExecId, Findings findings) {
        Event report = new Event();
        locations.streamValues().forEach(location -> {
            long fieldSet =
                    fieldSetsByExecId.get(originals.getEvent(location, report).getExecId());
            if (fieldSet != report.getFieldSet()) {
                findings.addViolation(
                        fieldSet == NOT_COPIED
                                ? ViolationKind.DROP_COPY_INCOMPLETE
                                : ViolationKind.WRONG_REGULATORY_FIELDS,
                        report,
                        "of " + originals.getSession(location).getProfile().name());
            }
        });
    }

    static boolean changesOrder(Event report) {
        byte execType = report.getExecType();
        return execType != Codes.ORDER_STATUS && execType != Codes.REJECTED && !Codes.isPending(execType);
    }

    private Findings checkTrades(LongList fills) {
        Findings findings = new Findings("all sessions");
        // By trade ID: the location of the first side.
        Long2LongHashMap firstSides = new Long2LongHashMap(NO_FILL);
        Event fill = new Event();
        Event other = new Event();
        fills.streamValues().forEach(location -> {
            long first = firstSides.put(reports.getEvent(location, fill).getTradeId(), location);
            if (first != NO_FILL) {
                firstSides.put(fill.getTradeId(), BOTH_SIDES_SEEN);
                if (first == BOTH_SIDES_SEEN || !isCounterpart(fill, reports.getEvent(first, other))) {
                    addTradeMismatch(location, fill, "disagrees with another fill of", findings);
                }
            }
        });
        if (allSessionsRecorded) {
            firstSides.forEachLong((tradeId, location) -> {
                if (location != BOTH_SIDES_SEEN
                        && reports.getSession(location)
                                .isOwnReportBefore(reports.getEvent(location, fill), cutoffEpochNs)) {
                    addTradeMismatch(location, fill, "is the only side of", findings);
                }
            });
        }
        return findings;
    }

    private void addTradeMismatch(long location, Event fill, String relation, Findings findings) {
        String session = reports.getSession(location).getProfile().name();
        findings.addViolation(
                ViolationKind.TRADE_MISMATCH, fill, "of " + session + " " + relation + " trade " + fill.getTradeId());
    }

    private static boolean isCounterpart(Event fill, Event other) {
        return (fill.getSide() == Codes.BUY) != (other.getSide() == Codes.BUY)
                && fill.getSymbol() == other.getSymbol()
                && fill.getPriceTicks() == other.getPriceTicks()
                && fill.getLastQuantity() == other.getLastQuantity();
    }
}
