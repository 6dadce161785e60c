package io.holdfast.loadgen.report;

import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.EventType;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Outcome;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RunTimes;
import io.holdfast.loadgen.history.SessionHistory;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.HdrHistogram.Histogram;

/** Computes the latency figures of a run from its recordings. Its times count from the first shard's timed phase. */
final class LatencyAnalyzer {
    private static final long FAULT_WINDOW_NS = TimeUnit.SECONDS.toNanos(2);
    private static final int SIGNIFICANT_DIGITS = 3;

    private final long originEpochNs;
    private final LatencyTimeline timeline;
    private final OutageAnalyzer outages;
    private final List<FaultWindow> faultWindows = new ArrayList<>();
    private final Histogram latenciesUs = createHistogram();
    private final LongAdder sentCount = new LongAdder();
    private double sentRate;

    LatencyAnalyzer(List<Recording> recordings) {
        List<RunTimes> times = recordings.stream().map(Recording::times).toList();
        originEpochNs = times.stream()
                .mapToLong(run -> run.timedStartNs() + run.epochOffsetNs())
                .min()
                .orElseThrow();
        long durationNs = times.stream()
                .mapToLong(run -> run.timedEndNs() + getShiftNs(run))
                .max()
                .orElseThrow();
        timeline = new LatencyTimeline(durationNs);
        outages = new OutageAnalyzer(durationNs);
        createFaultWindows(recordings);
        recordings.forEach(this::analyzeRecording);
    }

    /** Returns the order requests per second that were created in the timed phase. */
    double getSentRate() {
        return sentRate;
    }

    LatencySummary getSummary() {
        return LatencySummary.of(latenciesUs);
    }

    List<TimelineBucket> getTimeline() {
        return timeline.toBuckets();
    }

    List<FaultImpact> getFaultImpacts() {
        return faultWindows.stream().map(FaultWindow::toImpact).toList();
    }

    List<OutageImpact> listOutages() {
        return outages.listOutages();
    }

    private long getShiftNs(RunTimes times) {
        return times.epochOffsetNs() - originEpochNs;
    }

    private void createFaultWindows(List<Recording> recordings) {
        List<Fault> faults = recordings.stream()
                .flatMap(recording -> recording.faults().stream()
                        .map(fault -> new Fault(fault.name(), fault.timeNs() + getShiftNs(recording.times()), 0)))
                .sorted(Comparator.comparingLong(Fault::timeNs))
                .toList();
        for (int index = 0; index < faults.size(); index++) {
            Fault fault = faults.get(index);
            long nextFaultNs = index + 1 < faults.size() ? faults.get(index + 1).timeNs() : Long.MAX_VALUE;
            faultWindows.add(new FaultWindow(
                    fault.name(), fault.timeNs(), Math.min(fault.timeNs() + FAULT_WINDOW_NS, nextFaultNs)));
        }
    }

    private void analyzeRecording(Recording recording) {
        RunTimes times = recording.times();
        latenciesUs.add(recording.sessions().parallelStream()
                .collect(
                        LatencyAnalyzer::createHistogram,
                        (histogram, session) -> analyzeSession(session, times, histogram),
                        Histogram::add));
        sentRate += sentCount.sumThenReset() * 1e9 / Math.max(1, times.timedEndNs() - times.timedStartNs());
    }

    private void analyzeSession(SessionHistory session, RunTimes times, Histogram histogram) {
        long shiftNs = getShiftNs(times);
        boolean isMeasured = !session.getProfile().delaysItself();
        Event event = new Event();
        long connectionEndNs = Long.MAX_VALUE / 2;
        int windowLimit = faultWindows.size();
        for (int index = session.getEventCount() - 1; index > 0; index--) {
            EventType type = session.getEvent(index, event).getType();
            long timeNs = event.getTimeNs();
            connectionEndNs = type == EventType.DISCONNECTED ? timeNs : connectionEndNs;
            if (isMeasured && type.isReceivedApplicationMessage()) {
                outages.addMessage(event, timeNs + shiftNs);
            }
            if (!type.isOrderRequest()) {
                continue;
            }
            if (timeNs >= times.timedStartNs() && timeNs < times.timedEndNs()) {
                sentCount.increment();
                if (isMeasured && hasDefinitiveAnswer(event)) {
                    histogram.recordValue(getWaitUs(event));
                    timeline.addLatency(timeNs + shiftNs, getWaitUs(event));
                }
            }
            // Intended times fall as the scan goes back, so the first window that can overlap only moves back.
            while (windowLimit > 0 && faultWindows.get(windowLimit - 1).getEndNs() > timeNs + shiftNs) {
                windowLimit--;
            }
            if (isMeasured) {
                addToFaultWindows(event, windowLimit, connectionEndNs, shiftNs);
            }
        }
    }

    private void addToFaultWindows(Event request, int firstWindow, long connectionEndNs, long shiftNs) {
        long settledNs = request.getOutcome() == Outcome.UNANSWERED ? connectionEndNs : request.getAnsweredNs();
        for (int index = firstWindow; index < faultWindows.size(); index++) {
            FaultWindow window = faultWindows.get(index);
            if (window.getStartNs() >= settledNs + shiftNs) {
                return;
            }
            if (hasDefinitiveAnswer(request)) {
                window.addWait(getWaitUs(request));
            }
            if (request.getWrittenNs() != 0 && request.getWrittenNs() + shiftNs <= window.getStartNs()) {
                window.addInFlightRequest(request.getOutcome());
            }
        }
    }

    static Histogram createHistogram() {
        return new Histogram(SIGNIFICANT_DIGITS);
    }

    static boolean hasDefinitiveAnswer(Event request) {
        return request.getOutcome() == Outcome.ACCEPTED || request.getOutcome() == Outcome.REJECTED;
    }

    static long getWaitUs(Event request) {
        return (request.getAnsweredNs() - request.getTimeNs()) / 1000;
    }
}
