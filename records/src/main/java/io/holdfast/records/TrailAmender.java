package io.holdfast.records;

import io.holdfast.control.operator.StoredMessage;
import io.holdfast.engine.session.UnsentNumbers;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.LateRunDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.UnclosedEpochDecoder;
import io.holdfast.protocol.sbe.UnsentRangeDecoder;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntHashSet;

/** Inserts the LateRuns into one session's trail, and removes the numbers that were never written to a socket. */
final class TrailAmender {
    /** Gateways return in any order, and the files of two days overlap. */
    private final Set<LateRunDecoder> lateRuns = new TreeSet<>(
            Comparator.comparingInt(LateRunDecoder::sessionEpoch).thenComparingLong(LateRunDecoder::firstSeqNum));

    private final List<UnsentRangeDecoder> unsentRanges = new ArrayList<>();
    private final List<UnsentRangeDecoder> writtenRanges = new ArrayList<>();
    private final UnclosedEpochs unclosedEpochs = new UnclosedEpochs();

    /** Of the reports that a reset has numbered again although an earlier number is not proven unsent. */
    private final Set<Long> renumberedIndexes = new HashSet<>();

    /** The notices and rejects from the journal of a crashed gateway, and those that a reset has repeated although they may have gone out. */
    private final Set<StoredMessage> uncertainResponses = new HashSet<>();

    private boolean isSealed;
    private boolean hasUnindexedReports;

    /**
     * Keeps {@code message} if it is a LateRun, UnsentRange or UnclosedEpoch of {@code sessionId}.
     *
     * @param isOfDay false if it belongs to a later date, which counts only if it continues an epoch of this one
     */
    void addAmendment(DirectBuffer message, int sessionId, boolean isOfDay) {
        switch (Messages.getTemplateId(message, 0)) {
            case LateRunDecoder.TEMPLATE_ID -> {
                LateRunDecoder run = new LateRunDecoder()
                        .wrapAndApplyHeader(ArchivedHistory.copyMessage(message), 0, new MessageHeaderDecoder());
                if (run.sessionId() == sessionId
                        && (isOfDay || run.reportCount() > 0 || unclosedEpochs.awaitsRecords(run.sessionEpoch()))) {
                    lateRuns.add(run);
                    unclosedEpochs.addLateRun(run);
                }
            }
            case UnsentRangeDecoder.TEMPLATE_ID -> {
                UnsentRangeDecoder range = new UnsentRangeDecoder()
                        .wrapAndApplyHeader(ArchivedHistory.copyMessage(message), 0, new MessageHeaderDecoder());
                if (range.sessionId() == sessionId) {
                    (range.lateEpoch() == UnsentNumbers.EPOCH_OF_WRITTEN_RANGE ? writtenRanges : unsentRanges)
                            .add(range);
                }
            }
            case UnclosedEpochDecoder.TEMPLATE_ID -> {
                UnclosedEpochDecoder epoch = new UnclosedEpochDecoder()
                        .wrapAndApplyHeader(ArchivedHistory.copyMessage(message), 0, new MessageHeaderDecoder());
                // A seal follows its close, so the next day owns the record that it stores.
                boolean isOfPreviousSeal = isOfDay && epoch.storedAtSeal() == Flag.TRUE;
                if (epoch.sessionId() == sessionId
                        && !isOfPreviousSeal
                        && (!isSealed || unclosedEpochs.awaitsRecords(epoch.sessionEpoch()))) {
                    unclosedEpochs.addRecord(epoch);
                }
            }
            default -> {}
        }
    }

    /** The amendments that follow are from the files of later dates. */
    void markSealed() {
        isSealed = true;
    }

    /** Tells whether the file of a later date may amend this trail. */
    boolean awaitsAmendments() {
        return unclosedEpochs.awaitsAnyRecord()
                || (!unsentRanges.isEmpty() && unsentRanges.getLast().lateEpoch() == UnsentNumbers.EPOCH_OF_SEAL);
    }

    OptionalLong findContinuedSeqNum() {
        return unclosedEpochs.findContinuedSeqNum();
    }

    /** Tells whether the broker may not have got a line that {@link #readMessages} has passed on for {@code message}. */
    boolean isInDoubt(StoredMessage message) {
        return renumberedIndexes.contains(message.reportIndex())
                || (!message.isReport() && uncertainResponses.contains(message))
                || unsentRanges.stream().anyMatch(range -> coversMessage(range, message, UnsentNumbers.EPOCH_OF_SEAL));
    }

    Stream<String> describeGaps() {
        Stream<String> unmatchedRuns = lateRuns.stream()
                .filter(run -> hasUnindexedReports && run.reportCount() > 0)
                .limit(1)
                .map(run -> "reports with 34=0 may have gone out from 34=" + run.firstSeqNum() + " on");
        return Stream.concat(unclosedEpochs.describeGaps(), unmatchedRuns);
    }

    /** The trail has reports without an index, to which no LateRun can be matched. */
    void markUnindexedReports() {
        hasUnindexedReports = true;
    }

    /** Passes the amended {@code history} to {@code consumer}. It reads {@code history} twice if a LateRun has reports. */
    void readMessages(Consumer<Consumer<StoredMessage>> history, Consumer<StoredMessage> consumer) {
        Pass pass = new Pass(readLateReports(history), consumer);
        history.accept(pass::addMessage);
        pass.finishTrail();
    }

    private Map<Long, DirectBuffer> readLateReports(Consumer<Consumer<StoredMessage>> history) {
        Set<Long> reportIndexes = lateRuns.stream()
                .flatMap(run -> streamReportIndexes(run).boxed())
                .collect(Collectors.toSet());
        Map<Long, DirectBuffer> reportsByIndex = new HashMap<>();
        if (!reportIndexes.isEmpty()) {
            history.accept(message -> {
                if (reportIndexes.contains(message.reportIndex())) {
                    reportsByIndex.put(message.reportIndex(), ArchivedHistory.copyMessage(message.body()));
                }
            });
        }
        return reportsByIndex;
    }

    private static LongStream streamReportIndexes(LateRunDecoder run) {
        return LongStream.range(run.firstReportIndex(), run.firstReportIndex() + run.reportCount());
    }

    /** {@code lateEpoch} is 0 unless {@code message} is of a LateRun. */
    private boolean isUnsent(StoredMessage message, int lateEpoch) {
        for (UnsentRangeDecoder range : unsentRanges) {
            if (coversMessage(range, message, lateEpoch)) {
                return true;
            }
        }
        // A matcher lists a number as 0 if it is unsent so far.
        return message.seqNum() == 0 && message.runIndex() >= 0;
    }

    private boolean isKnownWritten(StoredMessage message) {
        return writtenRanges.stream()
                .anyMatch(range -> coversMessage(range, message, UnsentNumbers.EPOCH_OF_WRITTEN_RANGE));
    }

    private static boolean coversMessage(UnsentRangeDecoder range, StoredMessage message, int lateEpoch) {
        return range.lateEpoch() == lateEpoch
                && message.seqNum() >= range.firstSeqNum()
                && message.seqNum() < range.endSeqNum()
                && (lateEpoch > 0
                        || (message.runIndex() >= range.firstRunIndex() && message.runIndex() < range.endRunIndex()));
    }

    private final class Pass {
        private final Queue<LateRunDecoder> remainingRuns = new ArrayDeque<>(lateRuns);
        private final Map<Long, DirectBuffer> lateReportsByIndex;
        private final Consumer<StoredMessage> consumer;

        /** The reports that have had only unsent numbers so far. */
        private final TreeMap<Long, DirectBuffer> unsentReportsByIndex = new TreeMap<>();

        /** The reports that were passed on under a number other than a LateRun's, relative to {@code firstSentIndex}. */
        private final BitSet sentReports = new BitSet();

        /** Of the notices and rejects that were passed on. A collision only adds a doubt. */
        private final IntHashSet sentResponseHashes = new IntHashSet();

        private long firstSentIndex;
        private long lastNumberedIndex;

        Pass(Map<Long, DirectBuffer> lateReportsByIndex, Consumer<StoredMessage> consumer) {
            this.lateReportsByIndex = lateReportsByIndex;
            this.consumer = consumer;
        }

        void addMessage(StoredMessage message) {
            boolean isUnnumbered = message.seqNum() == 0 && message.runIndex() < 0;
            while (!remainingRuns.isEmpty()
                    && (isUnnumbered
                            ? remainingRuns.element().firstReportIndex() <= message.reportIndex()
                            : remainingRuns.element().nextRunIndex() <= message.runIndex())) {
                passLateRun(remainingRuns.remove());
            }
            if (!isUnnumbered) {
                passIfSent(message, /* lateEpoch= */ 0);
            } else if (!lateReportsByIndex.containsKey(message.reportIndex())) {
                passUnsentReports(message.reportIndex());
                consumer.accept(message);
            }
        }

        void finishTrail() {
            remainingRuns.forEach(this::passLateRun);
            passUnsentReports(Long.MAX_VALUE);
        }

        private void passUnsentReports(long endIndex) {
            Map<Long, DirectBuffer> reportsByIndex = unsentReportsByIndex.headMap(endIndex);
            reportsByIndex.forEach((index, report) -> consumer.accept(new StoredMessage(0, index, false, report)));
            reportsByIndex.clear();
        }

        private void passLateRun(LateRunDecoder run) {
            long seqNum = run.firstSeqNum();
            for (DirectBuffer body : UnclosedEpochs.listResponses(run)) {
                StoredMessage response = new StoredMessage(seqNum++, 0, false, run.nextRunIndex(), body);
                if (unclosedEpochs.mayBeUnsent(run)) {
                    uncertainResponses.add(response);
                }
                passIfSent(response, run.sessionEpoch());
            }
            streamReportIndexes(run).forEach(index -> {
                DirectBuffer report = lateReportsByIndex.get(index);
                // Null for a report that is reclaimed or of another date.
                if (report != null) {
                    StoredMessage message = new StoredMessage(
                            run.firstSeqNum() + index - run.firstReportIndex(),
                            index,
                            run.possResend() == Flag.TRUE,
                            run.nextRunIndex(),
                            report);
                    passIfSent(message.withPendingStatus(run.pendingStatus()), run.sessionEpoch());
                }
            });
        }

        private void addSentReport(long reportIndex, boolean isKnownWritten) {
            firstSentIndex = firstSentIndex == 0 ? reportIndex : firstSentIndex;
            long offset = reportIndex - firstSentIndex;
            // Odd bits are for negative offsets.
            int bitIndex = Math.toIntExact(offset < 0 ? -2 * offset - 1 : 2 * offset);
            if (sentReports.get(bitIndex)) {
                renumberedIndexes.add(reportIndex);
            }
            sentReports.set(bitIndex, !isKnownWritten);
        }

        private void addSentResponse(StoredMessage response, boolean isKnownWritten) {
            int hash = response.body().hashCode();
            if (sentResponseHashes.contains(hash) && response.isPossResend()) {
                uncertainResponses.add(response);
            }
            if (!isKnownWritten) {
                sentResponseHashes.add(hash);
            }
        }

        private void passIfSent(StoredMessage message, int lateEpoch) {
            if (!isUnsent(message, lateEpoch)) {
                unsentReportsByIndex.remove(message.reportIndex());
                if (lateEpoch == 0 && message.isReport()) {
                    addSentReport(message.reportIndex(), isKnownWritten(message));
                } else if (!message.isReport()) {
                    addSentResponse(message, lateEpoch == 0 && isKnownWritten(message));
                }
                consumer.accept(message);
            } else if (message.reportIndex() > lastNumberedIndex) {
                unsentReportsByIndex.put(message.reportIndex(), ArchivedHistory.copyMessage(message.body()));
            }
            lastNumberedIndex = Math.max(lastNumberedIndex, message.reportIndex());
        }
    }
}
