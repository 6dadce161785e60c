package io.holdfast.loadgen.report;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/** What became of the new orders, cancels and replaces whose intended send time is in one window. */
public final class OverloadSummary {
    private final LatencyWindow window;
    private final Histogram outcomeWaitsUs = LatencyAnalyzer.createHistogram();
    private final Histogram cancelWaitsUs = LatencyAnalyzer.createHistogram();
    private long requestCount;
    private long acceptedCount;
    private long refusedCount;
    private long maxRefusalWaitUs;
    private long lastRefusalNs = Long.MIN_VALUE;

    private OverloadSummary(LatencyWindow window) {
        this.window = window;
    }

    public static OverloadSummary of(LatencyWindow window, List<SessionHistory> sessions) {
        return sessions.parallelStream()
                .collect(() -> new OverloadSummary(window), OverloadSummary::addSession, OverloadSummary::addSummary);
    }

    /** Returns the sessions of the {@code firmCount} firms that have the fewest events. */
    public static List<SessionHistory> selectLightFirms(List<SessionHistory> sessions, int firmCount) {
        Map<String, List<SessionHistory>> sessionsByFirm = sessions.stream()
                .filter(session -> !session.getProfile().dropCopy())
                .collect(Collectors.groupingBy(
                        session -> session.getProfile().firm(), TreeMap::new, Collectors.toList()));
        return sessionsByFirm.values().stream()
                .sorted(Comparator.comparingLong(firmSessions -> firmSessions.stream()
                        .mapToLong(SessionHistory::getEventCount)
                        .sum()))
                .limit(firmCount)
                .flatMap(List::stream)
                .toList();
    }

    public long getRequestCount() {
        return requestCount;
    }

    public long getAcceptedCount() {
        return acceptedCount;
    }

    /** Counts the BusinessMessageRejects. */
    public long getRefusedCount() {
        return refusedCount;
    }

    /** Returns when the last BusinessMessageReject arrived, or Long.MIN_VALUE. */
    public long getLastRefusalNs() {
        return lastRefusalNs;
    }

    /** Returns the longest wait for any outcome, a BusinessMessageReject included. */
    public long getMaxWaitUs() {
        return Math.max(maxRefusalWaitUs, outcomeWaitsUs.getMaxValue());
    }

    /** Covers the definitive answers. */
    public LatencySummary getLatency() {
        return LatencySummary.of(outcomeWaitsUs);
    }

    /** Covers the cancels that have cancelled an order. */
    public LatencySummary getCancelLatency() {
        return LatencySummary.of(cancelWaitsUs);
    }

    private void addSession(SessionHistory session) {
        Event event = new Event();
        for (int index = 1; index < session.getEventCount(); index++) {
            if (session.getEvent(index, event).getType().isOrderRequest() && window.containsEvent(event)) {
                addRequest(event);
            }
        }
    }

    private void addRequest(Event request) {
        requestCount++;
        if (request.getOutcome() == Outcome.BUSINESS_REJECTED) {
            refusedCount++;
            lastRefusalNs = Math.max(lastRefusalNs, request.getAnsweredNs());
            maxRefusalWaitUs = Math.max(maxRefusalWaitUs, LatencyAnalyzer.getWaitUs(request));
        } else if (LatencyAnalyzer.hasDefinitiveAnswer(request)) {
            outcomeWaitsUs.recordValue(LatencyAnalyzer.getWaitUs(request));
        }
        if (request.getOutcome() == Outcome.ACCEPTED) {
            acceptedCount++;
            if (request.getType() == EventType.CANCEL) {
                cancelWaitsUs.recordValue(LatencyAnalyzer.getWaitUs(request));
            }
        }
    }

    private void addSummary(OverloadSummary other) {
        requestCount += other.requestCount;
        acceptedCount += other.acceptedCount;
        refusedCount += other.refusedCount;
        maxRefusalWaitUs = Math.max(maxRefusalWaitUs, other.maxRefusalWaitUs);
        lastRefusalNs = Math.max(lastRefusalNs, other.lastRefusalNs);
        outcomeWaitsUs.add(other.outcomeWaitsUs);
        cancelWaitsUs.add(other.cancelWaitsUs);
    }
}
