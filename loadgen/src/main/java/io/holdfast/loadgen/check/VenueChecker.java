package io.holdfast.loadgen.check;

import io.holdfast.loadgen.history.Codes;
import io.holdfast.loadgen.history.Event;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.agrona.collections.Hashing;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.LongArrayList;

/** The checks across sessions: ExecID uniqueness, both sides of each trade, and drop copies. */
final class VenueChecker {
    private static final long NO_FILL = -1;
    private static final long BOTH_SIDES_SEEN = -2;
    private static final long NOT_COPIED = Long.MIN_VALUE;

    /** The ExecIDs and fills of one session that fall into one partition. A fill is its event index. */
    record Partition(LongArrayList execIds, LongArrayList fills) {}

    private final List<CheckedSession> tradingSessions;
    private final int partitionCount;
    private final boolean allSessionsRecorded;
    private final long cutoffEpochNs;

    /** The counterpart or the copy of a report that arrived before {@code cutoffEpochNs} must be in the record. */
    VenueChecker(
            List<CheckedSession> tradingSessions, int partitionCount, boolean allSessionsRecorded, long cutoffEpochNs) {
        this.tradingSessions = tradingSessions;
        this.partitionCount = partitionCount;
        this.allSessionsRecorded = allSessionsRecorded;
        this.cutoffEpochNs = cutoffEpochNs;
    }

    /** Splits the identifiers of {@code session} by hash, so that partitions can be checked in parallel. */
    Partition[] partitionSession(CheckedSession session) {
        Partition[] partitions = new Partition[partitionCount];
        Arrays.setAll(partitions, index -> new Partition(new LongArrayList(), new LongArrayList()));
        session.forEachExecutionReport(report -> {
            partitions[getPartitionIndex(report.getExecId())].execIds().addLong(report.getExecId());
            if (report.getExecType() == Codes.TRADE) {
                partitions[getPartitionIndex(report.getTradeId())].fills().addLong(report.getIndex());
            }
        });
        return partitions;
    }

    /** Checks one partition, given its part of each trading session. */
    Findings checkPartition(List<Partition> parts) {
        Findings findings = new Findings("all sessions");
        long[] execIds = parts.stream()
                .flatMapToLong(part -> LongStream.of(part.execIds().toLongArray()))
                .toArray();
        Arrays.sort(execIds);
        for (int index = 1; index < execIds.length; index++) {
            long execId = execIds[index];
            if (execId == execIds[index - 1]) {
                findings.addViolation(ViolationKind.DUPLICATE_EXEC_ID, () -> "17=" + execId + " is used twice");
            }
        }
        checkTrades(parts, findings);
        return findings;
    }

    /** Checks that {@code dropCopy} received each report that changed an order of its firm or the venue, in match order. */
    Findings checkDropCopy(CheckedSession dropCopy) {
        Findings findings = new Findings(dropCopy.getProfile().name());
        Long2LongHashMap fieldSetsByExecId = new Long2LongHashMap(NOT_COPIED);
        AtomicLong lastExecId = new AtomicLong();
        dropCopy.forEachExecutionReport(copy -> {
            if (fieldSetsByExecId.put(copy.getExecId(), copy.getFieldSet()) != NOT_COPIED) {
                findings.addViolation(ViolationKind.DUPLICATE_EXEC_ID, copy, "copied twice");
            } else if (copy.getExecId() > 0 && lastExecId.getAndSet(copy.getExecId()) > copy.getExecId()) {
                findings.addViolation(ViolationKind.DROP_COPY_OUT_OF_ORDER, copy, "follows a higher ExecID");
            }
        });
        for (CheckedSession session : tradingSessions) {
            if (dropCopy.getProfile().venueWide()
                    || session.getProfile().firm().equals(dropCopy.getProfile().firm())) {
                session.forEachExecutionReport(report -> {
                    if (changesOrder(report)
                            && session.isOwnReportBefore(report, cutoffEpochNs)
                            && fieldSetsByExecId.get(report.getExecId()) != report.getFieldSet()) {
                        findings.addViolation(
                                fieldSetsByExecId.containsKey(report.getExecId())
                                        ? ViolationKind.WRONG_REGULATORY_FIELDS
                                        : ViolationKind.DROP_COPY_INCOMPLETE,
                                report,
                                "of " + session.getProfile().name());
                    }
                });
            }
        }
        return findings;
    }

    static boolean changesOrder(Event report) {
        byte execType = report.getExecType();
        return execType != Codes.ORDER_STATUS && execType != Codes.REJECTED && !Codes.isPending(execType);
    }

    private int getPartitionIndex(long identifier) {
        // The high bits, because the hash maps within a partition use the low ones.
        return (Hashing.hash(identifier) >>> 16) % partitionCount;
    }

    private void checkTrades(List<Partition> parts, Findings findings) {
        // By trade ID: the session index and event index of the first side.
        Long2LongHashMap firstSides = new Long2LongHashMap(NO_FILL);
        Event fill = new Event();
        Event other = new Event();
        for (int sessionIndex = 0; sessionIndex < parts.size(); sessionIndex++) {
            LongArrayList fills = parts.get(sessionIndex).fills();
            for (int position = 0; position < fills.size(); position++) {
                long location = (long) sessionIndex << Integer.SIZE | fills.getLong(position);
                long first = firstSides.put(getFill(location, fill).getTradeId(), location);
                if (first == NO_FILL) {
                    continue;
                }
                firstSides.put(fill.getTradeId(), BOTH_SIDES_SEEN);
                if (first == BOTH_SIDES_SEEN || !isCounterpart(fill, getFill(first, other))) {
                    addTradeMismatch(location, fill, "disagrees with another fill of", findings);
                }
            }
        }
        if (allSessionsRecorded) {
            firstSides.forEachLong((tradeId, location) -> {
                if (location != BOTH_SIDES_SEEN
                        && getSession(location).isOwnReportBefore(getFill(location, fill), cutoffEpochNs)) {
                    addTradeMismatch(location, fill, "is the only side of", findings);
                }
            });
        }
    }

    private void addTradeMismatch(long location, Event fill, String relation, Findings findings) {
        String session = getSession(location).getProfile().name();
        findings.addViolation(
                ViolationKind.TRADE_MISMATCH, fill, "of " + session + " " + relation + " trade " + fill.getTradeId());
    }

    private CheckedSession getSession(long location) {
        return tradingSessions.get((int) (location >> Integer.SIZE));
    }

    private Event getFill(long location, Event flyweight) {
        return getSession(location).getEvent((int) location, flyweight);
    }

    private static boolean isCounterpart(Event fill, Event other) {
        return (fill.getSide() == Codes.BUY) != (other.getSide() == Codes.BUY)
                && fill.getSymbol() == other.getSymbol()
                && fill.getPriceTicks() == other.getPriceTicks()
                && fill.getLastQuantity() == other.getLastQuantity();
    }
}
