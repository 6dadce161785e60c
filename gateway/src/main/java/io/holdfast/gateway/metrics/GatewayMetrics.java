package io.holdfast.gateway.metrics;

import io.holdfast.config.Metrics;
import io.holdfast.fix.session.DisconnectReason;
import io.holdfast.platform.Clock;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.NodeStatusEncoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.HdrHistogram.Histogram;

/** What a gateway exports, and the recent figures that {@code holdfast status} shows. */
public final class GatewayMetrics {
    private static final long WINDOW_NS = 1_000_000_000L;
    private static final long MAX_LATENCY_NS = 60 * WINDOW_NS;
    private static final byte EXEC_TYPE_REJECTED = '8';

    public final Metrics registry = new Metrics();
    public final Metrics.Gauge loggedOnSessions = registry.addGauge("gateway_sessions", "Sessions logged on.");
    public final Metrics.Gauge queuedBytes =
            registry.addGauge("gateway_queued_request_bytes", "Requests that wait for their first response.");
    public final Metrics.Gauge uncommittedBytes =
            registry.addGauge("gateway_uncommitted_record_bytes", "Sequence records that are not yet committed.");
    public final Metrics.Gauge journalBypassed =
            registry.addGauge("gateway_journal_bypassed", "1 while the journal's disk is full or failing.");
    public final Metrics.Gauge isolated =
            registry.addGauge("gateway_isolated", "1 while the FIX port is closed because the gateway is cut off.");
    public final Metrics.Gauge firmWorkRate =
            registry.addGauge("gateway_session_work_rate", "Reports per second that the leader grants to one firm.");
    public final Metrics.Gauge bufferBytes =
            registry.addGauge("gateway_buffer_bytes", "Memory of the broker connections' buffers.");
    public final Metrics.Gauge bufferBudgetBytes = registry.addGauge(
            "gateway_buffer_budget_bytes", "The buffer memory from which every buffer is kept small.");
    public final Metrics.Gauge openOrders =
            registry.addGauge("gateway_open_orders", "Open orders of the sessions that are logged on.");
    public final Metrics.Gauge openOrderBudget =
            registry.addGauge("gateway_open_order_budget", "The open orders that fit in this gateway's heap.");
    public final Metrics.Counter requests = registry.addCounter("gateway_requests", "Order requests received.");
    public final Metrics.Counter reports = registry.addCounter("gateway_reports", "Reports sent, without resends.");
    public final Metrics.Counter logonAttempts =
            registry.addCounter("gateway_logon_attempts", "Logons received, whether accepted or not.");
    public final Metrics.Counter preloadedLogons = registry.addCounter(
            "gateway_preloaded_logons", "Logons whose orders were loaded before the session moved here.");
    public final Metrics.Counter resentMessages = registry.addCounter("gateway_resent_messages", "Messages resent.");
    public final Metrics.Counter pendingNotices =
            registry.addCounter("gateway_pending_notices", "Requests that got a pending notice.");
    public final Metrics.Counter unavailableRejects =
            registry.addCounter("gateway_unavailable_rejects", "Requests refused for lack of a majority.");
    public final Metrics.Gauge shedding =
            registry.addGauge("gateway_shedding", "1 while requests are rejected for overload.");
    public final Metrics.Counter shedRequests =
            registry.addCounter("gateway_shed_requests", "Requests rejected for overload.");
    public final Metrics.Counter deferredBacklogs = registry.addCounter(
            "gateway_deferred_backlogs", "Times that other sessions could pass one session's futile records.");
    public final Metrics.Counter throttledRequests =
            registry.addCounter("gateway_throttled_requests", "Requests above their session's rate limit.");

    public final Metrics.Counter budgetRefusals =
            registry.addCounter("gateway_budget_refusals", "New orders refused for the gateway's open-order budget.");
    public final Metrics.Histogram commitLatency = registry.addHistogram(
            "gateway_commit_seconds", "From a batch's transmission until the leader reports it applied; sampled.");
    public final Metrics.Counter failovers = registry.addCounter("gateway_failovers", "Leader changes settled.");
    private final Metrics.Histogram failoverDuration = registry.addHistogram(
            "gateway_failover_seconds", "From the old leader's last answer until nothing was in doubt.");
    private final Metrics.Counter inDoubtOrders =
            registry.addCounter("gateway_in_doubt_orders", "Orders in flight at a leader change.");
    private final Metrics.Histogram responseLatency =
            registry.addHistogram("gateway_response_seconds", "From a request's arrival to its first report.");
    private final Map<DisconnectReason, Metrics.Counter> disconnects = new EnumMap<>(DisconnectReason.class);
    private final Map<Reason, Metrics.Counter> refusals = new EnumMap<>(Reason.class);
    private final Map<String, Metrics.Counter> requestsByFirm = new HashMap<>();
    private final Map<String, Metrics.Counter> shedRequestsByFirm = new HashMap<>();
    private final Histogram recentLatency = new Histogram(1_000, MAX_LATENCY_NS, 2);
    private final Clock clock;
    private long windowStartNs;
    private long recentP50Ns;
    private long recentP99Ns;
    private long lastFailoverTimeNs;
    private long lastFailoverDurationNs;

    public GatewayMetrics(Clock clock) {
        this.clock = clock;
        // A series that appears with its first event would hide that event from rate() and increase().
        for (DisconnectReason reason : DisconnectReason.values()) {
            disconnects.put(reason, addDisconnectCounter(reason));
        }
        for (Reason reason : Reason.values()) {
            refusals.put(
                    reason,
                    registry.addCounter(
                            "gateway_refusals",
                            "Refusals sent as reports, without resends.",
                            "reason",
                            reason.name().toLowerCase(Locale.ROOT)));
        }
    }

    public void recordResponse(long latencyNs) {
        responseLatency.recordDuration(latencyNs);
        recentLatency.recordValue(Math.clamp(latencyNs, 0, MAX_LATENCY_NS));
    }

    public void recordFailover(long durationNs, int inDoubtCount) {
        failovers.increment();
        failoverDuration.recordDuration(durationNs);
        inDoubtOrders.add(inDoubtCount);
        lastFailoverTimeNs = clock.getEpochNanos();
        lastFailoverDurationNs = durationNs;
    }

    public void recordDisconnect(DisconnectReason reason) {
        Objects.requireNonNull(disconnects.get(reason)).increment();
    }

    /** Counts {@code report} if it refuses a request. The reason of any other report is that of a cancel. */
    public void recordOwnReport(ReportDecoder report) {
        if (report.reason() != Reason.NONE
                && (report.kind() != ReportKind.EXECUTION || report.execType() == EXEC_TYPE_REJECTED)) {
            Objects.requireNonNull(refusals.get(report.reason())).increment();
        }
    }

    public Metrics.Counter getFirmRequests(String firm) {
        return requestsByFirm.computeIfAbsent(
                firm,
                _ -> registry.addCounter("gateway_firm_requests", "One firm's order requests received.", "firm", firm));
    }

    /** A {@code count} of 0 starts a new firm's series. */
    public void addShedRequests(String firm, long count) {
        shedRequestsByFirm
                .computeIfAbsent(
                        firm,
                        _ -> registry.addCounter(
                                "gateway_firm_shed_requests",
                                "One firm's requests rejected for overload.",
                                "firm",
                                firm))
                .add(count);
    }

    /** Closes the latency window once a second. */
    public void updateWindow(long nowNs) {
        if (nowNs - windowStartNs >= WINDOW_NS) {
            windowStartNs = nowNs;
            recentP50Ns = recentLatency.getValueAtPercentile(50);
            recentP99Ns = recentLatency.getValueAtPercentile(99);
            recentLatency.reset();
        }
    }

    public void encodeStatus(NodeStatusEncoder status) {
        status.requestCount(requests.getValue())
                .shedding(Messages.toFlag(shedding.getValue() != 0))
                .latencyP50Ns(recentP50Ns)
                .latencyP99Ns(recentP99Ns)
                .failoverCount((int) failovers.getValue())
                .lastFailoverTimeNs(lastFailoverTimeNs)
                .lastFailoverDurationNs(lastFailoverDurationNs);
    }

    private Metrics.Counter addDisconnectCounter(DisconnectReason reason) {
        return registry.addCounter(
                "gateway_disconnects",
                "Broker connections closed.",
                "reason",
                reason.name().toLowerCase(Locale.ROOT));
    }
}
