package io.holdfast.loadgen.report;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/** A part of a run, from {@code startNs} until before {@code endNs} on the brokers' monotonic clock. */
public record LatencyWindow(long startNs, long endNs) {
    public static LatencyWindow ofTimedPhase(Recording recording) {
        return new LatencyWindow(
                recording.times().timedStartNs(), recording.times().timedEndNs());
    }

    /** Summarizes the order requests of {@code sessions} whose intended send time is in the window. */
    public LatencySummary summarizeLatency(List<SessionHistory> sessions) {
        return LatencySummary.of(
                sessions.parallelStream().collect(LatencyAnalyzer::createHistogram, this::addSession, Histogram::add));
    }

    /** Counts the window's order requests that got a BusinessMessageReject, and the pending notices received in it. */
    public long countRefusals(List<SessionHistory> sessions) {
        return sessions.parallelStream().mapToLong(this::countSessionRefusals).sum();
    }

    private long countSessionRefusals(SessionHistory session) {
        Event event = new Event();
        return IntStream.range(1, session.getEventCount())
                .filter(index -> containsEvent(session.getEvent(index, event))
                        && (event.getType().isOrderRequest()
                                ? event.getOutcome() == Outcome.BUSINESS_REJECTED
                                : event.isPendingNotice()))
                .count();
    }

    boolean containsEvent(Event event) {
        return event.getTimeNs() >= startNs && event.getTimeNs() < endNs;
    }

    private void addSession(Histogram latenciesUs, SessionHistory session) {
        Event event = new Event();
        for (int index = 1; index < session.getEventCount(); index++) {
            if (session.getEvent(index, event).getType().isOrderRequest()
                    && containsEvent(event)
                    && LatencyAnalyzer.hasDefinitiveAnswer(event)) {
                latenciesUs.recordValue(LatencyAnalyzer.getWaitUs(event));
            }
        }
    }
}
