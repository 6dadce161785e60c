package io.holdfast.matcher;

import io.holdfast.config.Metrics;
import io.holdfast.consensus.HandoverReason;
import io.holdfast.consensus.LogTimers;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineCounters;
import io.holdfast.matcher.repair.ScrubMetrics;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.matcher.replica.StallDetector;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.NodeState;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;

/** Copies the state of the log and the engine into the node's metrics ten times a second. */
final class MatcherMetrics {
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final List<Runnable> samplers = new ArrayList<>();
    private final Metrics metrics;
    private final Engine engine;
    private final Replica replica;
    private final Metrics.Counter electionCount;
    private EngineCounters counters;
    private long nextSampleNs = Long.MIN_VALUE;
    private long countedTerm;

    MatcherMetrics(
            Metrics metrics,
            int matcherCount,
            Engine engine,
            Replica replica,
            ReplicatedLog log,
            GatewayLiveness liveness,
            StallDetector stallDetector) {
        this.metrics = metrics;
        this.engine = engine;
        this.replica = replica;
        counters = engine.getVenue().getCounters();
        electionCount = metrics.addCounter("elections", "Term changes seen while not recovering.");
        log.setTimers(new LogTimers(
                addTimer("log_write_seconds", "One write of this matcher's log, with its fsync."),
                addTimer(
                        "replication_seconds",
                        "From the proposal of an entry until a majority has stored it; sampled."),
                addTimer("leader_silence_seconds", "The gap between two messages of the leader.")));
        samplers.add(
                new ScrubMetrics(metrics, "reports", engine.getStorageCounters().reports())::updateMetrics);
        samplers.add(new ScrubMetrics(
                metrics, "snapshot", engine.getStorageCounters().image())::updateMetrics);
        addGauge("leader", "1 if this matcher is the leader.", () -> replica.isLeader() ? 1 : 0);
        addGauge("term", "The current term.", log::getTerm);
        addGauge("commit_index", "The highest entry known to be committed.", log::getCommitIndex);
        addGauge("applied_index", "The highest entry applied.", log::getAppliedIndex);
        addGauge(
                "apply_lag_entries",
                "Committed entries not yet applied.",
                () -> Math.max(0, log.getCommitIndex() - log.getAppliedIndex()));
        samplers.add(() -> metrics.setServing(stallDetector.getStallReason() == null));
        addGauge("durable_index", "The highest entry that this matcher has fsynced.", log::getDurableIndex);
        addGauge(
                "log_write_age_milliseconds",
                "The age of the oldest unfinished log write.",
                () -> TimeUnit.NANOSECONDS.toMillis(log.getWriteAgeNs()));
        addGauge(
                "clock_skew_milliseconds",
                "How far this matcher's clock is ahead of the time that a majority agrees on.",
                () -> TimeUnit.NANOSECONDS.toMillis(log.getClockSkewNs()));
        addGauge("cluster_version", "The cluster version in force.", engine::getActiveVersion);
        addGauge("reachable_gateways", "Gateways reached both ways.", liveness::countReachableGateways);
        addFailoverMetrics(log, matcherCount, liveness);
        addGauge("resting_orders", "Orders in the books.", () -> counters.restingOrderCount());
        addGauge("cl_ord_ids", "ClOrdIDs in use.", () -> counters.clOrdIdCount());
        addGauge("state_bytes", "Memory of the replicated state.", () -> counters.stateBytes());
        addGauge("report_store_bytes", "Disk space of the report store.", () -> counters.storeBytes());
        samplers.add(new ScrubMetrics(metrics, "log", log.getScrubCounters())::updateMetrics);
        addCounter("order_requests", "Order requests applied.", () -> counters.orderRequestCount());
        addCounter("reports", "Reports computed.", () -> counters.reportCount());
        addCounter("malformed_commands", "Log commands that were skipped.", () -> counters.malformedMessageCount());
    }

    void onStateChanged(NodeState previousState) {
        metrics.setNodeState(replica.getState());
        if (previousState != NodeState.RECOVERING && replica.getTerm() > countedTerm) {
            electionCount.increment();
        }
        countedTerm = replica.getTerm();
    }

    void pollTimer(long nowNs) {
        if (nowNs >= nextSampleNs) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
            counters = engine.getVenue().getCounters();
            samplers.forEach(Runnable::run);
        }
    }

    private void addFailoverMetrics(ReplicatedLog log, int matcherCount, GatewayLiveness liveness) {
        addGauge(
                "failure_timeout_microseconds",
                "The silence after which this matcher now suspects the leader.",
                () -> TimeUnit.NANOSECONDS.toMicros(log.getFailureTimeoutNs()));
        addGauge(
                "gateway_round_trip_microseconds",
                "The longest round trip to a reachable gateway.",
                () -> TimeUnit.NANOSECONDS.toMicros(liveness.findLongestRoundTripNs()));
        for (int index = 0; index < matcherCount; index++) {
            NodeId member = NodeId.ofMatcher(index);
            Metrics.Gauge gauge = metrics.addGauge(
                    "member_round_trip_microseconds", "The round trip to a matcher.", "member", member.toString());
            samplers.add(() -> gauge.setValue(TimeUnit.NANOSECONDS.toMicros(log.getRoundTripNs(member.index()))));
        }
        for (HandoverReason reason : HandoverReason.values()) {
            Metrics.Counter counter = metrics.addCounter(
                    "handovers",
                    "How often this matcher has handed over, or voted to replace a running leader.",
                    "reason",
                    reason.name().toLowerCase(Locale.ROOT));
            samplers.add(() -> counter.add(log.getHandoverCount(reason) - counter.getValue()));
        }
    }

    private LongConsumer addTimer(String name, String help) {
        return metrics.addHistogram(name, help)::recordDuration;
    }

    private void addGauge(String name, String help, LongSupplier source) {
        Metrics.Gauge gauge = metrics.addGauge(name, help);
        samplers.add(() -> gauge.setValue(source.getAsLong()));
    }

    /** The engine's counts fall while it restores a snapshot, and a counter must not. */
    private void addCounter(String name, String help, LongSupplier source) {
        Metrics.Counter counter = metrics.addCounter(name, help);
        samplers.add(() -> counter.add(Math.max(0, source.getAsLong() - counter.getValue())));
    }
}
