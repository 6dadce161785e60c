package io.holdfast.matcher.log;

import io.holdfast.config.Metrics;
import io.holdfast.consensus.ElectionCause;
import io.holdfast.consensus.LogTimers;
import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.TransferReason;
import io.holdfast.matcher.repair.ScrubMetrics;
import io.holdfast.matcher.replica.GatewayLiveness;
import io.holdfast.matcher.replica.MetricSamplers;
import io.holdfast.platform.Membership;
import io.holdfast.platform.NodeId;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;

/** The metrics of the consensus loop. */
final class LogMetrics {
    private LogMetrics() {}

    static MetricSamplers createSamplers(
            Metrics metrics, int matcherCount, ReplicatedLog log, GatewayLiveness liveness) {
        MetricSamplers samplers = new MetricSamplers(metrics);
        log.setTimers(new LogTimers(
                addTimer(metrics, "log_write_seconds", "One write of this matcher's log, with its fsync."),
                addTimer(
                        metrics,
                        "replication_seconds",
                        "From the proposal of an entry until a majority has stored it; sampled."),
                addTimer(metrics, "leader_silence_seconds", "The gap between two messages of the leader."),
                addTimer(metrics, "apply_seconds", "From the commit of an entry until it is applied; sampled.")));
        samplers.addGauge(
                "snapshot_writing", "1 while this matcher writes a snapshot.", () -> log.isWritingSnapshot() ? 1 : 0);
        samplers.addGauge("term", "The current term.", log::getTerm);
        samplers.addGauge("commit_index", "The highest entry known to be committed.", log::getCommitIndex);
        samplers.addGauge("applied_index", "The highest entry applied.", log::getAppliedIndex);
        samplers.addGauge(
                "apply_lag_entries",
                "Committed entries not yet applied.",
                () -> Math.max(0, log.getCommitIndex() - log.getAppliedIndex()));
        samplers.addGauge("durable_index", "The highest entry that this matcher has fsynced.", log::getDurableIndex);
        samplers.addGauge(
                "log_write_age_milliseconds",
                "The age of the oldest unfinished log write.",
                () -> TimeUnit.NANOSECONDS.toMillis(log.getWriteAgeNs()));
        samplers.addGauge(
                "clock_skew_milliseconds",
                "How far this matcher's clock is ahead of the time that a majority agrees on.",
                () -> TimeUnit.NANOSECONDS.toMillis(log.getClockSkewNs()));
        samplers.addGauge(
                "tolerated_failures",
                "On the leader, how many more matchers can fail without an outage. 0 on the others.",
                () -> new Membership(matcherCount).countToleratedFailures(log.getHealthySet()));
        samplers.addGauge("reachable_gateways", "Gateways reached both ways.", liveness::countReachableGateways);
        samplers.addSampler(new ScrubMetrics(metrics, "log", log.getScrubCounters())::updateMetrics);
        addFailoverMetrics(metrics, samplers, log, matcherCount, liveness);
        return samplers;
    }

    private static void addFailoverMetrics(
            Metrics metrics, MetricSamplers samplers, ReplicatedLog log, int matcherCount, GatewayLiveness liveness) {
        samplers.addGauge(
                "failure_timeout_microseconds",
                "The silence after which this matcher now suspects the leader.",
                () -> TimeUnit.NANOSECONDS.toMicros(log.getFailureTimeoutNs()));
        samplers.addGauge(
                "gateway_round_trip_microseconds",
                "The longest round trip to a reachable gateway.",
                () -> TimeUnit.NANOSECONDS.toMicros(liveness.findLongestRoundTripNs()));
        for (int index = 0; index < matcherCount; index++) {
            NodeId member = NodeId.ofMatcher(index);
            Metrics.Gauge gauge = metrics.addGauge(
                    "member_round_trip_microseconds", "The round trip to a matcher.", "member", member.toString());
            samplers.addSampler(
                    () -> gauge.setValue(TimeUnit.NANOSECONDS.toMicros(log.getRoundTripNs(member.index()))));
        }
        for (ElectionCause cause : ElectionCause.values()) {
            Metrics.Counter counter = metrics.addCounter(
                    "leader_changes",
                    "Elections that this matcher has won.",
                    "cause",
                    cause.name().toLowerCase(Locale.ROOT));
            samplers.addSampler(() -> counter.add(log.getLeaderChangeCount(cause) - counter.getValue()));
        }
        for (TransferReason reason : TransferReason.values()) {
            Metrics.Counter counter = metrics.addCounter(
                    "handovers",
                    "How often this matcher has handed over, or voted to replace a running leader.",
                    "reason",
                    reason.name().toLowerCase(Locale.ROOT));
            samplers.addSampler(() -> counter.add(log.getTransferCount(reason) - counter.getValue()));
        }
    }

    private static LongConsumer addTimer(Metrics metrics, String name, String help) {
        return metrics.addHistogram(name, help)::recordDuration;
    }
}
