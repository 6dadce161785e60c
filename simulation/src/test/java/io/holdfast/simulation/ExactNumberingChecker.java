package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayList;
import java.util.List;

/**
 * Checks that a session which never left its primary gateway is taken over only after that gateway lost its disk or
 * stopped in an outage. The
 * brokers' checker cannot, because it knows neither the lease nor when a disk was lost. A takeover shows as a gap fill
 * of at least the lease between two Logons.
 */
final class ExactNumberingChecker {
    /** The brokers give up on a Logon after this time. */
    private static final long MAX_TRANSIT_NS = 3 * SECOND_NS;

    private record Logon(int index, int seqNum, long timeNs) {}

    private record GapFill(int beginSeqNum, int endSeqNum) {}

    private final SessionHistory history;
    private final List<Long> diskLossTimesNs;
    private final long sequenceLease;
    private final RunReport report;

    // Since the last sequence reset.
    private final List<Logon> logons = new ArrayList<>();
    private final List<GapFill> gapFills = new ArrayList<>();

    ExactNumberingChecker(SessionHistory history, List<Long> diskLossTimesNs, long sequenceLease, RunReport report) {
        this.history = history;
        this.diskLossTimesNs = diskLossTimesNs;
        this.sequenceLease = sequenceLease;
        this.report = report;
    }

    void checkLogons() {
        Event event = new Event();
        boolean hasMoved = false;
        for (int index = 0; index < history.getEventCount(); index++) {
            EventType type = history.getEvent(index, event).getType();
            hasMoved |= type == EventType.CONNECTED && event.getCode() != 0;
            boolean isRefusal =
                    type == EventType.LOGON_REFUSED || (type == EventType.SENT_LOGON && event.getCode() != 0);
            if (isRefusal && history.getEventCount() >= sequenceLease) {
                // The earlier numbers of the messages that now repeat may be gap-filled, and outnumber so small a
                // lease. The gap fills so far precede that.
                checkLogonPairs();
            } else if (type == EventType.GAP_FILL) {
                gapFills.add(new GapFill(event.getSeqNum(), event.getRangeEnd()));
            } else if (type == EventType.LOGON) {
                if (event.hasFlag(Event.RESET)) {
                    checkNumbering();
                }
                if (!hasMoved) {
                    logons.add(new Logon(index, event.getSeqNum(), event.getTimeNs()));
                }
            }
        }
        checkNumbering();
    }

    private void checkNumbering() {
        checkLogonPairs();
        gapFills.clear();
    }

    private void checkLogonPairs() {
        for (int index = 1; index < logons.size(); index++) {
            checkLogon(logons.get(index - 1), logons.get(index));
        }
        logons.clear();
    }

    private void checkLogon(Logon previous, Logon logon) {
        // The previous reply may have been in transit when the disk was lost.
        if (diskLossTimesNs.stream()
                .anyMatch(timeNs -> timeNs > previous.timeNs() - MAX_TRANSIT_NS && timeNs < logon.timeNs())) {
            return;
        }
        report.addCount("reconnects checked for exact numbering", 1);
        if (gapFills.stream()
                .anyMatch(gap ->
                        Math.min(gap.endSeqNum(), logon.seqNum()) - Math.max(gap.beginSeqNum(), previous.seqNum())
                                >= sequenceLease)) {
            report.addFailure("takeover on an intact disk: %s #%d LOGON 34=%d"
                    .formatted(history.getProfile().name(), logon.index(), logon.seqNum()));
        }
    }
}
