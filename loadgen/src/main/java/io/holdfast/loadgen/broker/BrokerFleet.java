package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Event;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.GeneratorStatistics;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RunTimes;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * All brokers of one run, in groups that each run as an agent. It starts no thread, so a simulation can use it as it is:
 * run {@link #createHeapGroup} as a node until the phase is {@link Phase#DONE}, then check {@link #getRecording}.
 */
public final class BrokerFleet {
    private final LoadOptions options;
    private final List<GroupPlan> plans;
    private final List<GroupMetrics> metrics;
    private final AtomicReferenceArray<BrokerGroup> groups;
    private final PhaseBarrier barrier;
    private final List<Fault> faults = new CopyOnWriteArrayList<>();
    private volatile long epochOffsetNs;

    /**
     * Plans a run.
     *
     * @param runId gives the prefix of the ClOrdIDs, so it must differ from that of any earlier run on the same venue
     * @param groupCount at most the number of sessions; all groups must share one monotonic clock
     */
    public BrokerFleet(LoadOptions options, long runId, int groupCount) {
        this.options = options;
        this.plans = GroupPlan.createPlans(options, runId, groupCount);
        this.metrics = Stream.generate(GroupMetrics::new).limit(groupCount).toList();
        this.groups = new AtomicReferenceArray<>(groupCount);
        this.barrier = new PhaseBarrier(groupCount);
    }

    /** While deferred, the sessions stay logged on after their audit, for at most the progress timeout. */
    public void setLogoutDeferred(boolean isDeferred) {
        barrier.setLogoutDeferred(isDeferred);
    }

    /** Returns the memory that the record takes before the audit. */
    public long estimateRecordBytes() {
        return plans.stream().mapToLong(GroupPlan::estimateEventCount).sum() * Event.LENGTH;
    }

    /** Creates the agent of one group with small buffers on the heap. */
    public Agent createHeapGroup(int groupIndex, Environment environment) {
        return createGroup(groupIndex, environment, ChunkPool.createOnHeap(), false);
    }

    /** Creates the agent of one group, and reserves its record in {@code pool}. */
    public Agent createOffHeapGroup(int groupIndex, Environment environment, ChunkPool pool) {
        GroupPlan plan = plans.get(groupIndex);
        pool.reserveEvents(plan.estimateEventCount(), plan.sessions().size());
        return createGroup(groupIndex, environment, pool, true);
    }

    public Phase getPhase() {
        return barrier.getPhase();
    }

    /** Ends the load early. The drain and the audit still run. */
    public void requestStop() {
        barrier.requestStop();
    }

    /** While {@code isSuspended}, the sessions stay logged on and send no order request. */
    public void setLoadSuspended(boolean isSuspended) {
        barrier.setLoadSuspended(isSuspended);
    }

    /** Changes the requests per second to a positive {@code rate}. The run's statistics keep the planned one as their target. */
    public void setRate(double rate) {
        barrier.setRateFactor(rate / options.rate());
    }

    public void addFault(Fault fault) {
        faults.add(fault);
    }

    public long getUnsettledCount() {
        long settledCount = sumMetric(group -> group.publishedSettledCount);
        return sumMetric(group -> group.publishedSentCount) - settledCount;
    }

    public Progress getProgress() {
        Histogram latenciesUs = GroupMetrics.createLatencyHistogram();
        metrics.forEach(group -> latenciesUs.add(group.takeLatencies()));
        return new Progress(
                getPhase(),
                (int) sumMetric(group -> group.publishedLoggedOnCount),
                (int) sumMetric(group -> group.publishedSynchronizedCount),
                sumMetric(group -> group.publishedSentCount),
                getUnsettledCount(),
                sumMetric(group -> group.publishedRestingOrderCount),
                sumMetric(group -> group.publishedSessionLossCount),
                latenciesUs.getValueAtPercentile(50),
                latenciesUs.getValueAtPercentile(99),
                latenciesUs.getMaxValue());
    }

    /** Returns the record of a run whose phase is {@link Phase#DONE}. */
    public Recording getRecording() {
        if (getPhase() != Phase.DONE) {
            throw new IllegalStateException("the run is in phase " + getPhase() + ", expected DONE");
        }
        List<BrokerGroup> allGroups =
                IntStream.range(0, groups.length()).mapToObj(groups::get).toList();
        return new Recording(
                options.venue().sessionCount(),
                new RunTimes(
                        epochOffsetNs,
                        barrier.getStartNs(Phase.TIMED),
                        barrier.getStartNs(Phase.DRAIN),
                        barrier.getStartNs(Phase.AUDIT)),
                allGroups.stream()
                        .map(BrokerGroup::getStatistics)
                        .reduce(GeneratorStatistics::mergeWith)
                        .orElseThrow(),
                List.copyOf(faults),
                allGroups.stream()
                        .flatMap(group -> group.getHistories().stream())
                        .toList());
    }

    private Agent createGroup(int groupIndex, Environment environment, ChunkPool pool, boolean usesDirectBuffers) {
        Clock clock = environment.getClock();
        epochOffsetNs = clock.getEpochNanos() - clock.getNanoTime();
        GroupPlan plan = plans.get(groupIndex);
        GroupContext context = new GroupContext(plan, environment, metrics.get(groupIndex), usesDirectBuffers);
        BrokerGroup group = new BrokerGroup(plan, context, barrier, pool);
        groups.set(groupIndex, group);
        return group;
    }

    private long sumMetric(ToLongFunction<GroupMetrics> metric) {
        return metrics.stream().mapToLong(metric).sum();
    }
}
