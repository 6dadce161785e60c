package io.holdfast.cli.bench;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Polling;
import io.holdfast.cli.local.Signal;
import io.holdfast.cli.testbed.ActiveLoad;
import io.holdfast.cli.testbed.TemporaryCluster;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.report.FaultImpact;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.TimelineBucket;
import io.holdfast.platform.NodeId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/** Runs the steps of a scenario under load, one after another, and attributes each wait of a broker to its step. */
final class Steps {
    /** A step's aftermath belongs to it, so the next one starts no earlier. */
    private static final Duration SETTLE_TIME = Duration.ofSeconds(2);

    private final TemporaryCluster cluster;
    private final ActiveLoad load;
    private final List<Step> steps = new ArrayList<>();
    private final List<BiConsumer<Recording, CheckResult>> analyses = new ArrayList<>();
    private long leaderTerm;

    private record Step(String kind, long term, long actionNs, long totalNs) {}

    /**
     * What one step cost.
     *
     * @param term the term of the leader that was signalled last
     * @param worstWaitMs over the requests that were in flight at the step's start, or due before it had settled
     */
    record Impact(String kind, long term, double durationS, double worstWaitMs, FaultImpact fault) {}

    Steps(TemporaryCluster cluster, ActiveLoad load) {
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
        long startNs = System.nanoTime();
        load.getRun().markFault(kind);
        action.run();
        long actionNs = System.nanoTime() - startNs;
        Polling.sleepFor(SETTLE_TIME);
        steps.add(new Step(kind, leaderTerm, actionNs, System.nanoTime() - startNs));
        if (!load.isTimed()) {
            throw new CommandException(
                    "the load ended during step " + steps.size() + ", " + kind + "; raise --fault-time");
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

    /** Sends {@code signal} to the leader as one step, and returns that matcher. */
    NodeId signalLeader(String kind, Signal signal) {
        NodeId leader = cluster.getNodes().getClient().findLeader();
        leaderTerm = cluster.getNodes().getClient().queryMatchers().getTerm();
        ProcessHandle process = cluster.getProcess(leader);
        // The first signal links a native call. CONT does that before the mark, and a running process ignores it.
        Signal.CONT.sendTo(process);
        runStep(kind, () -> signal.sendTo(process));
        return leader;
    }

    /** Starts or resumes {@code matcher} as one step, which lasts until it has caught up. */
    void recoverMatcher(String kind, NodeId matcher) {
        runStep(kind, () -> {
            cluster.getNodes().resumeNode(matcher);
            cluster.startNode(matcher);
            cluster.waitUntilCaughtUp(matcher);
        });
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
                        index -> createImpact(steps.get(index), result.faults().get(index), result.timeline()))
                .toList();
    }

    /** The fault's own window is exact but short, so the timeline's whole buckets cover the rest of a long step. */
    private static Impact createImpact(Step step, FaultImpact fault, List<TimelineBucket> timeline) {
        long endMs = fault.offsetMs() + step.totalNs() / 1_000_000;
        long worstWaitUs = timeline.stream()
                .filter(bucket ->
                        bucket.offsetMs() >= fault.offsetMs() && bucket.offsetMs() + TimelineBucket.WIDTH_MS <= endMs)
                .mapToLong(TimelineBucket::maxUs)
                .reduce(fault.worstWaitUs(), Math::max);
        return new Impact(step.kind(), step.term(), step.actionNs() / 1e9, worstWaitUs / 1e3, fault);
    }
}
