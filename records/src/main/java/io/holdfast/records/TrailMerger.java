package io.holdfast.records;

import io.holdfast.control.operator.StoredMessage;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;

/**
 * Turns one session's reports, which arrive in index order, into its messages in the order of their numbering. It keeps a
 * report in memory only until its last numbering, which follows the first after a reset or a takeover.
 */
final class TrailMerger {
    /** One step of a session's numbering. */
    sealed interface Numbering {}

    /** A pending notice or a BusinessMessageReject. */
    record LocalMessage(StoredMessage message) implements Numbering {}

    /** Consecutive reports under consecutive numbers. */
    record Run(long firstSeqNum, long firstIndex, long endIndex, boolean isPossResend, byte pendingStatus, int runIndex)
            implements Numbering {
        /** A seal stores an unfinished run, which is stored again once it has ended. */
        boolean isContinuedBy(Run next) {
            return next.endIndex >= endIndex
                    && next.equals(new Run(
                            firstSeqNum, firstIndex, next.endIndex, isPossResend, pendingStatus, next.runIndex));
        }
    }

    private final List<Numbering> numberings;

    /** The lowest report index of the numberings from each one on. */
    private final long[] lowestIndexes;

    private final Consumer<StoredMessage> consumer;
    private final NavigableMap<Long, DirectBuffer> reportsByIndex = new TreeMap<>();
    private final Set<Long> unnumberedIndexes = new HashSet<>();
    private int numberingIndex;

    /** The current numbering has passed on its reports below this index. */
    private long nextReportIndex;

    TrailMerger(List<Numbering> numberings, Consumer<StoredMessage> consumer) {
        this.numberings = numberings;
        this.consumer = consumer;
        lowestIndexes = new long[numberings.size() + 2];
        Arrays.fill(lowestIndexes, Long.MAX_VALUE);
        for (int index = numberings.size() - 1; index >= 0; index--) {
            lowestIndexes[index] = Math.min(
                    lowestIndexes[index + 1],
                    numberings.get(index) instanceof Run run ? run.firstIndex : Long.MAX_VALUE);
        }
    }

    void addReport(long reportIndex, DirectBuffer report) {
        reportsByIndex.put(reportIndex, report);
        unnumberedIndexes.add(reportIndex);
        passMessages(reportIndex + 1);
    }

    void finishTrail() {
        passMessages(Long.MAX_VALUE);
    }

    /** Passes on everything that precedes the first numbering of a report from {@code endIndex} on. */
    private void passMessages(long endIndex) {
        while (numberingIndex < numberings.size() && passNumbering(numberings.get(numberingIndex), endIndex)) {
            numberingIndex++;
            nextReportIndex = 0;
        }
        long neededIndex =
                Math.min(Math.max(nextReportIndex, lowestIndexes[numberingIndex]), lowestIndexes[numberingIndex + 1]);
        while (!reportsByIndex.isEmpty() && reportsByIndex.firstKey() < neededIndex) {
            Map.Entry<Long, DirectBuffer> report = reportsByIndex.pollFirstEntry();
            if (unnumberedIndexes.remove(report.getKey())) {
                consumer.accept(new StoredMessage(0, report.getKey(), false, report.getValue()));
            }
        }
    }

    /** Returns whether {@code numbering} is finished. */
    private boolean passNumbering(Numbering numbering, long endIndex) {
        return switch (numbering) {
            case LocalMessage local -> {
                consumer.accept(local.message);
                yield true;
            }
            case Run run -> {
                long fromIndex = Math.max(run.firstIndex, nextReportIndex);
                nextReportIndex = Math.clamp(endIndex, fromIndex, run.endIndex);
                reportsByIndex.subMap(fromIndex, nextReportIndex).forEach((index, report) -> {
                    unnumberedIndexes.remove(index);
                    consumer.accept(new StoredMessage(
                                    run.firstSeqNum + index - run.firstIndex,
                                    index,
                                    run.isPossResend,
                                    run.runIndex,
                                    report)
                            .withPendingStatus(run.pendingStatus));
                });
                yield nextReportIndex == run.endIndex;
            }
        };
    }
}
