package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.report.FaultImpact;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.TimelineBucket;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Runs the steps of a scenario under load, one after another, and attributes each wait of a broker to its step. */
final class Steps {
    static final String NO_FAULT = "no_fault";

    /** Keeps the requests that are in flight at a fault out of the preceding window without a fault. */
    static final Duration GAP_TIME = Duration.ofMillis(100);

    /** A step's aftermath belongs to it, so the next one starts no earlier. */
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private static final Duration ONSET_TIME = Duration.ofMillis(150);

    private final TemporaryCluster cluster;
    private final ActiveLoad load;
    private final boolean restartsWithoutLoad;
    private final List<Step> steps = new ArrayList<>();
    private final List<BiConsumer<Recording, CheckResult>> analyses = new ArrayList<>();
    private Instant stepStartTime = Instant.EPOCH;

    private record Step(Instant startTime, Duration actionTime, Instant endTime, LatencyWindow window) {}

    /**
     * What one step cost.
     *
     * @param worstWaitMs over the requests that were in flight at the step's start, or due before it had settled
     * @param onsetWaitMs over the requests that were due within {@link #ONSET_TIME} of the step's start, or in flight at it
     * @param refusalCount see {@link LatencyWindow#countRefusals}
     */
    record Impact(
            String kind,
            Instant startTime,
            Instant endTime,
            double durationS,
            double worstWaitMs,
            double onsetWaitMs,
            long refusalCount,
            FaultImpact fault) {}

    Steps(TemporaryCluster cluster, ActiveLoad load, boolean restartsWithoutLoad) {
        this.restartsWithoutLoad = restartsWithoutLoad;
        this.cluster = cluster;
        this.load = load;
    }

    ActiveLoad getLoad() {
        return load;
    }

    /** Lets the load run for its whole duration. */
    void waitUntilLoadEnds() {
        load.waitUntilPhase(Phase.DRAIN);
    }

    /** Times {@code action}, then lets the cluster settle. */
    void runStep(String kind, Runnable action) {
        runStep(kind, SETTLE_TIME, action);
    }

    void runStep(String kind, Duration settleTime, Runnable action) {
        beginStep(kind, Instant.now());
        action.run();
        endStep(settleTime);
    }

    /** Runs two steps: {@code window} without a fault, and the gap before the fault that follows. */
    void runNoFaultSteps(Duration window) {
        runStep(NO_FAULT, window, () -> {});
        runStep("gap", GAP_TIME, () -> {});
    }

    /** Marks a step whose action began at {@code startTime}, which is the present or has just passed. */
    void beginStep(String kind, Instant startTime) {
        beginStep(kind, startTime, Duration.ZERO);
    }

    /** Marks a step that keeps a gateway from answering its brokers for up to {@code gatewayOutage}. */
    void beginStep(String kind, Instant startTime, Duration gatewayOutage) {
        stepStartTime = startTime;
        load.getRun().markFault(kind, gatewayOutage);
    }

    Instant getStepStartTime() {
        return stepStartTime;
    }

    /** Returns the number of steps that have ended. */
    int getStepCount() {
        return steps.size();
    }

    /** Ends the current step's action, and the step after {@code settleTime}. */
    void endStep(Duration settleTime) {
        Duration actionTime = stepStartTime.until(Instant.now());
        Polling.sleepFor(settleTime);
        Instant endTime = Instant.now();
        long endNs = load.getRun().getNowNs();
        LatencyWindow window =
                new LatencyWindow(endNs - stepStartTime.until(endTime).toNanos(), endNs);
        steps.add(new Step(stepStartTime, actionTime, endTime, window));
        if (!load.isTimed()) {
            throw new CommandException("the load ended during step " + steps.size() + "; raise --fault-time");
        }
    }

    /** Runs {@code action}, and returns the part of the load that it took. */
    LatencyWindow timeWindow(Runnable action) {
        long startNs = load.getRun().getNowNs();
        action.run();
        if (!load.isTimed()) {
            throw new CommandException("the load ended during a timed window; raise --fault-time");
        }
        return new LatencyWindow(startNs, load.getRun().getNowNs());
    }

    /** Has {@code analysis} run once the load is checked, before its record is freed. */
    void addAnalysis(BiConsumer<Recording, CheckResult> analysis) {
        analyses.add(analysis);
    }

    void runAnalyses(CheckResult check) {
        analyses.forEach(analysis -> analysis.accept(load.getRun().getRecording(), check));
    }

    /** Starts {@code matcher} as one step, which lasts until it has caught up. */
    void recoverMatcher(String kind, NodeId matcher) {
        runStep(kind, () -> restartMatcher(matcher));
    }

    /** Starts {@code matcher}, and waits until it has caught up. */
    void restartMatcher(NodeId matcher) {
        load.getRun().setLoadSuspended(restartsWithoutLoad);
        cluster.startNode(matcher);
        cluster.waitUntilCaughtUp(matcher);
        load.getRun().setLoadSuspended(false);
    }

    /** Kills {@code gateway}, and waits until the brokers have noticed. */
    void killGateway(NodeId gateway) {
        long lossCount = load.getSessionLossCount();
        cluster.getNodes().killNode(gateway);
        if (!Polling.waitUntil(() -> load.getSessionLossCount() > lossCount, SETTLE_TIME)) {
            throw new CommandException(gateway + " had no session");
        }
    }

    List<Impact> listImpacts(LoadResult result) {
        return IntStream.range(0, steps.size())
                .mapToObj(
                        index -> createImpact(steps.get(index), result.faults().get(index), result))
                .toList();
    }

    /** A bucket of the timeline counts whole if any of its requests may belong to the onset. */
    private static long findOnsetWaitUs(FaultImpact fault, LoadResult result) {
        return result.timeline().stream()
                .filter(bucket -> bucket.offsetMs() < fault.offsetMs() + ONSET_TIME.toMillis()
                        && bucket.offsetMs() + TimelineBucket.WIDTH_MS + bucket.maxUs() / 1000 >= fault.offsetMs())
                .mapToLong(TimelineBucket::maxUs)
                .reduce(0, Math::max);
    }

    /** The fault's own window is exact but short, so the timeline's whole buckets cover the rest of a long step. */
    private Impact createImpact(Step step, FaultImpact fault, LoadResult result) {
        long endMs = fault.offsetMs() + step.startTime().until(step.endTime()).toMillis();
        long worstWaitUs = result.timeline().stream()
                .filter(bucket ->
                        bucket.offsetMs() >= fault.offsetMs() && bucket.offsetMs() + TimelineBucket.WIDTH_MS <= endMs)
                .mapToLong(TimelineBucket::maxUs)
                .reduce(fault.worstWaitUs(), Math::max);
        boolean hasRefusals = result.check().getCount(Counter.BUSINESS_REJECTS)
                        + result.check().getCount(Counter.PENDING_NOTICES)
                > 0;
        long refusalCount = hasRefusals
                ? step.window().countRefusals(load.getRun().getRecording().sessions())
                : 0;
        return new Impact(
                fault.name(),
                step.startTime(),
                step.endTime(),
                step.actionTime().toNanos() / 1e9,
                worstWaitUs / 1e3,
                findOnsetWaitUs(fault, result) / 1e3,
                refusalCount,
                fault);
    }
}
