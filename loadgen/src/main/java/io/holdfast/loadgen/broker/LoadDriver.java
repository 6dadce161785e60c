package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.GeneratorStatistics;
import io.holdfast.loadgen.workload.ArrivalProcess;
import io.holdfast.loadgen.workload.WeightedSampler;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Issues the requests of one thread: the preload in a closed loop, and the load on an open-loop schedule. */
final class LoadDriver {
    /** Bounds one step, so that a generator that has fallen behind still reads its sockets. */
    private static final int MAX_REQUESTS_PER_STEP = 4096;

    /** Preload orders go out in runs on one session, which saves system calls on both sides. */
    private static final int MAX_PRELOAD_RUN_LENGTH = 16;

    private static final int MIN_PRELOAD_RUNS_PER_SESSION = 16;
    private static final long STALL_THRESHOLD_NS = 1_000_000;

    private final GroupContext context;
    private final List<BrokerSession> sessions;
    private final WeightedSampler sessionSampler;
    private final ArrivalProcess arrivals;
    private final double rate;
    private final int preloadRunLength;
    private final Histogram lagsUs = GroupMetrics.createLatencyHistogram();
    private long remainingPreloadCount;
    private long skippedCount;
    private long discardedCount;
    private long stallCount;
    private boolean isStalled;

    LoadDriver(GroupPlan plan, List<BrokerSession> sessions, GroupContext context) {
        this.context = context;
        this.sessions = sessions;
        double flowShare = plan.getFlowShare();
        this.sessionSampler = new WeightedSampler(plan.sessions().stream()
                .mapToDouble(session -> flowShare > 0 ? session.flowShare() : 1)
                .toArray());
        this.rate = context.options.rate() * flowShare;
        this.arrivals = new ArrivalProcess(rate, context.options.traffic().burstFactor(), context.random);
        this.remainingPreloadCount = plan.getPreloadCount();
        this.preloadRunLength = Math.clamp(
                remainingPreloadCount / sessions.size() / MIN_PRELOAD_RUNS_PER_SESSION, 1, MAX_PRELOAD_RUN_LENGTH);
    }

    boolean isPreloadComplete() {
        return remainingPreloadCount == 0 && context.metrics.getUnsettledCount() == 0;
    }

    /** Queues resting orders while the window is open, and returns their count. */
    int generatePreload(long nowNs) {
        long initialCount = remainingPreloadCount;
        while (remainingPreloadCount > 0 && context.isWindowOpen()) {
            BrokerSession session = drawSession();
            if (!session.isActive()) {
                break;
            }
            for (long count = Math.min(preloadRunLength, remainingPreloadCount); count > 0; count--) {
                context.generator.generatePassiveOrder(session.getTrader(), nowNs);
                remainingPreloadCount--;
            }
        }
        return (int) (initialCount - remainingPreloadCount);
    }

    void startSchedule(long nowNs) {
        arrivals.startSchedule(nowNs);
    }

    void resetStatistics() {
        lagsUs.reset();
        skippedCount = 0;
        discardedCount = 0;
        stallCount = 0;
    }

    /** Queues the requests that are due, and returns their count. */
    int generateLoad(double rateFactor, long nowNs) {
        arrivals.setRateFactor(rateFactor);
        boolean isBehind = arrivals.getNextArrivalNs() < nowNs - STALL_THRESHOLD_NS;
        stallCount += isBehind && !isStalled ? 1 : 0;
        isStalled = isBehind;
        int count = 0;
        for (; count < MAX_REQUESTS_PER_STEP && arrivals.getNextArrivalNs() <= nowNs; count++) {
            long intendedNs = arrivals.takeArrival();
            lagsUs.recordValue(GroupMetrics.toMicroseconds(nowNs - intendedNs));
            BrokerSession session = drawSession();
            if (session.isActive()) {
                context.generator.generateRequest(session.getTrader(), intendedNs);
            } else {
                skippedCount++;
            }
        }
        context.environment.requestWakeUp(arrivals.getNextArrivalNs());
        return count;
    }

    /** Advances the schedule of a suspended load, so that it resumes without a burst. */
    void discardDueArrivals(long nowNs) {
        for (; arrivals.getNextArrivalNs() <= nowNs; discardedCount++) {
            arrivals.takeArrival();
        }
        context.environment.requestWakeUp(arrivals.getNextArrivalNs());
    }

    GeneratorStatistics getStatistics(long clockStepNs) {
        double suspendedShare = (double) discardedCount / Math.max(1, discardedCount + lagsUs.getTotalCount());
        return new GeneratorStatistics(
                rate * (1 - suspendedShare),
                skippedCount,
                lagsUs.getValueAtPercentile(99) * 1000,
                lagsUs.getMaxValue() * 1000,
                stallCount,
                clockStepNs);
    }

    private BrokerSession drawSession() {
        return sessions.get(sessionSampler.drawIndex(context.random));
    }
}
