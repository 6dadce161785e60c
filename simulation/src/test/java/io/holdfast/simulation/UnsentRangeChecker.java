package io.holdfast.simulation;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.ArchivedSessionDecoder;
import io.holdfast.protocol.sbe.LateRunDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.NumberedRunDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.UnsentRangeDecoder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.DirectBuffer;

/** Checks that no broker has received a report under a number that the archived audit trail omits as unsent. */
final class UnsentRangeChecker {
    private record Run(int runIndex, int lateEpoch, long firstSeqNum, long firstReportIndex, long reportCount) {
        boolean isUnsent(long seqNum, UnsentRangeDecoder range) {
            return range.lateEpoch() == lateEpoch
                    && (lateEpoch != 0 || (runIndex >= range.firstRunIndex() && runIndex < range.endRunIndex()))
                    && seqNum >= range.firstSeqNum()
                    && seqNum < range.endSeqNum();
        }
    }

    private record Trail(List<Long> execIds, List<Run> runs, List<UnsentRangeDecoder> unsentRanges) {}

    private record NumberedReport(long seqNum, long execId) {}

    private final Map<String, Integer> sessionIdsByName = new HashMap<>();
    private final Map<Integer, Trail> trailsBySessionId = new HashMap<>();

    /** The next record is not for the session that it names. */
    private boolean hasOtherRecipient;

    /** {@code messages} are the records of all archived days. */
    UnsentRangeChecker(List<DirectBuffer> messages) {
        messages.forEach(this::addMessage);
        // A day's expiries lie between the next day's reports in the store, whose order the ExecIDs have.
        trailsBySessionId.values().forEach(trail -> trail.execIds.sort(null));
    }

    void checkBrokers(Simulation simulation) {
        Event event = new Event();
        for (SessionHistory history : simulation.getRecording().sessions()) {
            Integer sessionId = sessionIdsByName.get(history.getProfile().name());
            if (sessionId == null || history.getProfile().dropCopy()) {
                continue;
            }
            Map<NumberedReport, Boolean> unsentFlags = findUnsentFlags(getTrail(sessionId));
            simulation.report.addCount(
                    "unsent numbers",
                    unsentFlags.values().stream().filter(isUnsent -> isUnsent).count());
            for (int index = 0; index < history.getEventCount(); index++) {
                if (history.getEvent(index, event).getType() == EventType.EXECUTION_REPORT
                        && !event.isPendingNotice()) {
                    Boolean isUnsent = unsentFlags.get(new NumberedReport(event.getSeqNum(), event.getExecId()));
                    simulation.report.addCount(isUnsent == null ? "unarchived numbers" : "archived numbers", 1);
                    if (Boolean.TRUE.equals(isUnsent)) {
                        simulation.report.addFailure("the audit trail omits as unsent: "
                                + history.getProfile().name() + " " + event);
                    }
                }
            }
        }
    }

    /** After a reset, a report may have the same number twice. It is unsent only if both are. */
    private static Map<NumberedReport, Boolean> findUnsentFlags(Trail trail) {
        Map<NumberedReport, Boolean> unsentFlags = new HashMap<>();
        for (Run run : trail.runs) {
            long reportCount = Math.min(run.reportCount, trail.execIds.size() + 1 - run.firstReportIndex);
            for (int offset = 0; offset < reportCount; offset++) {
                long seqNum = run.firstSeqNum + offset;
                unsentFlags.merge(
                        new NumberedReport(seqNum, trail.execIds.get((int) run.firstReportIndex + offset - 1)),
                        trail.unsentRanges.stream().anyMatch(range -> run.isUnsent(seqNum, range)),
                        Boolean::logicalAnd);
            }
        }
        return unsentFlags;
    }

    private void addMessage(DirectBuffer message) {
        MessageHeaderDecoder header = new MessageHeaderDecoder();
        boolean isForOwner = !hasOtherRecipient;
        hasOtherRecipient = false;
        switch (Messages.getTemplateId(message, 0)) {
            case ArchivedSessionDecoder.TEMPLATE_ID -> {
                ArchivedSessionDecoder session = new ArchivedSessionDecoder().wrapAndApplyHeader(message, 0, header);
                sessionIdsByName.put(session.senderCompId(), session.sessionId());
            }
            case ReportDecoder.TEMPLATE_ID -> {
                ReportDecoder report = new ReportDecoder().wrapAndApplyHeader(message, 0, header);
                if (isForOwner) {
                    getTrail(report.sessionId()).execIds.add(report.execId());
                }
            }
            case NumberedRunDecoder.TEMPLATE_ID -> {
                NumberedRunDecoder run = new NumberedRunDecoder().wrapAndApplyHeader(message, 0, header);
                hasOtherRecipient = run.reportCount() == 0;
                getTrail(run.sessionId())
                        .runs
                        .add(new Run(run.runIndex(), 0, run.firstSeqNum(), run.firstReportIndex(), run.reportCount()));
            }
            case LateRunDecoder.TEMPLATE_ID -> {
                LateRunDecoder run = new LateRunDecoder().wrapAndApplyHeader(message, 0, header);
                getTrail(run.sessionId())
                        .runs
                        .add(new Run(
                                0, run.sessionEpoch(), run.firstSeqNum(), run.firstReportIndex(), run.reportCount()));
            }
            case UnsentRangeDecoder.TEMPLATE_ID -> {
                UnsentRangeDecoder range = new UnsentRangeDecoder().wrapAndApplyHeader(message, 0, header);
                getTrail(range.sessionId()).unsentRanges.add(range);
            }
            default -> {}
        }
    }

    private Trail getTrail(int sessionId) {
        return trailsBySessionId.computeIfAbsent(
                sessionId, _ -> new Trail(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    }
}
