package io.holdfast.matcher;

import io.holdfast.config.Metrics;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineCounters;
import io.holdfast.engine.archive.ClosedDays;
import io.holdfast.matcher.archive.ArchiveService;
import io.holdfast.matcher.channel.LogProxy;
import io.holdfast.matcher.channel.LogStatus;
import io.holdfast.matcher.repair.ScrubMetrics;
import io.holdfast.matcher.replica.MetricSamplers;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.sbe.NodeState;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The metrics of the engine loop, and the state on which the readiness endpoint decides. */
public final class EngineMetrics {
    /** An older status means that the consensus loop has stalled. */
    private static final long MAX_STATUS_AGE_NS = TimeUnit.SECONDS.toNanos(1);

    private final MetricSamplers samplers;
    private final Metrics metrics;
    private final Replica replica;
    private final Metrics.Counter electionCount;
    private long countedTerm;

    EngineMetrics(Metrics metrics, Engine engine, Replica replica, ArchiveService archive, LogProxy log, Clock clock) {
        this.metrics = metrics;
        this.replica = replica;
        electionCount = metrics.addCounter("elections", "Term changes seen while not recovering.");
        samplers = new MetricSamplers(metrics);
        samplers.addSampler(() -> {
            LogStatus status = log.getStatus();
            metrics.setServing(
                    status.stallReason() == null && clock.getNanoTime() - status.sampleTimeNs() < MAX_STATUS_AGE_NS);
        });
        samplers.addSampler(new ScrubMetrics(metrics, "archive", archive.getCounters())::updateMetrics);
        samplers.addGauge(
                "archive_bytes",
                "Disk space of the archive, with that reserved for unarchived days.",
                archive::getRequiredBytes);
        samplers.addGauge(
                "closed_days",
                "Days that have been closed for the archive.",
                () -> engine.getArchive().getDays().getClosedCount());
        samplers.addGauge("unarchived_days", "Closed days that no majority has archived yet.", () -> {
            ClosedDays days = engine.getArchive().getDays();
            return (long) days.getClosedCount() - days.getArchivedCount();
        });
        samplers.addGauge(
                "trading_suspended",
                "1 from a forced recovery until an operator resumes trading.",
                () -> engine.getVenue().getDataLossTimeNs() == 0 ? 0 : 1);
        samplers.addGauge(
                "matcher_stalled",
                "1 while this matcher has no leader, or its disk or matching is over 1 s behind.",
                () -> metrics.isServing() ? 0 : 1);
        samplers.addGauge(
                "headroom_percent",
                "The part of about the last second in which the engine had no entry to apply.",
                () -> log.getStatus().headroomPercent());
        samplers.addGauge(
                "apply_backlog_microseconds",
                "For how long the leader's oldest committed entry has waited for the engine.",
                () -> log.getStatus().applyBacklogNs() / 1000);
        samplers.addGauge("leader", "1 if this matcher is the leader.", () -> replica.isLeader() ? 1 : 0);
        samplers.addGauge(
                "absent_sessions",
                "Sessions that have not logged on since a drain or a move.",
                () -> engine.getSessions().countAbsentSessions());
        addStateMetrics(metrics, samplers, engine);
        samplers.addSampler(new MarketMetrics(metrics, engine)::updateMetrics);
    }

    /** Adds the metrics that a learner has too. */
    public static void addStateMetrics(Metrics metrics, MetricSamplers samplers, Engine engine) {
        Supplier<EngineCounters> counters = engine.getVenue()::getCounters;
        samplers.addSampler(
                new ScrubMetrics(metrics, "reports", engine.getStorageCounters().reports())::updateMetrics);
        samplers.addSampler(new ScrubMetrics(
                metrics, "snapshot", engine.getStorageCounters().image())::updateMetrics);
        samplers.addGauge("cluster_version", "The cluster version in force.", engine::getActiveVersion);
        samplers.addGauge(
                "resting_orders", "Orders in the books.", () -> counters.get().restingOrderCount());
        samplers.addGauge(
                "cl_ord_ids",
                "ClOrdIDs in use, without those in the order history.",
                () -> counters.get().clOrdIdCount());
        samplers.addGauge(
                "history_orders",
                "Orders evicted to the order history today.",
                () -> engine.getVenue().getEvictedOrderCount());
        samplers.addGauge(
                "history_eviction_level",
                "From 0, while a busy leader defers all evictions, to 8.",
                () -> engine.getHistory().getEvictionLevel());
        samplers.addGauge(
                "finished_orders",
                "Finished orders that are still in memory.",
                () -> engine.getHistory().countFinishedOrders());
        samplers.addCounter(
                "history_reads",
                "Reads of the order history for which a request has waited.",
                () -> engine.getVenue().getHistoryReadCount());
        samplers.addGauge(
                "state_bytes",
                "Memory of the replicated state.",
                () -> counters.get().stateBytes());
        samplers.addGauge(
                "report_store_bytes",
                "Disk space of the report store.",
                () -> engine.getVenue().getStoreSizes().getFileBytes());
        samplers.addCounter(
                "order_requests",
                "Order requests applied.",
                () -> counters.get().orderRequestCount());
        samplers.addCounter("reports", "Reports computed.", () -> counters.get().reportCount());
        samplers.addCounter(
                "malformed_commands",
                "Log commands that were skipped.",
                () -> counters.get().malformedMessageCount());
    }

    void onStateChanged(NodeState previousState) {
        metrics.setNodeState(replica.getState());
        if (previousState != NodeState.RECOVERING && replica.getTerm() > countedTerm) {
            electionCount.increment();
        }
        countedTerm = replica.getTerm();
    }

    void pollTimer(long nowNs) {
        samplers.pollTimer(nowNs);
    }
}
