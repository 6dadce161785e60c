package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import org.agrona.collections.Int2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/** Keeps a {@link Preload} for each session that an operator is about to move to this gateway, or whose own gateway is unreachable. */
public final class Preloader {
    /** Counts from the operator's last request, and covers a long drain and the broker's reconnection. */
    private static final long TIMEOUT_NS = 180_000_000_000L;

    /** Counts from the last state with an unreachable owner, which the leader repeats every second. */
    private static final long TAKEOVER_TIMEOUT_NS = 5_000_000_000L;

    private static final long POLL_INTERVAL_NS = 10_000_000L;

    private final Map<Integer, Long> deadlinesNs = new LinkedHashMap<>();
    private final Int2ObjectHashMap<Preload> preloads = new Int2ObjectHashMap<>();
    private final LoopClock clock;
    private final ClusterClient client;
    private final SessionDirectory directory;
    private final Function<FetchOwner, ReportedOrders> createOrders;
    private long lastPollNs;

    Preloader(
            LoopClock clock,
            ClusterClient client,
            SessionDirectory directory,
            Function<FetchOwner, ReportedOrders> createOrders) {
        this.clock = clock;
        this.client = client;
        this.directory = directory;
        this.createOrders = createOrders;
    }

    /** Starts or prolongs the preload of a session. Returns false while the operator should wait for it. */
    public boolean requestPreload(int sessionId) {
        if (!tryExtendDeadline(sessionId, TIMEOUT_NS)) {
            return true;
        }
        Preload preload = preloads.get(sessionId);
        if (preload == null) {
            client.querySession(sessionId);
        }
        return preload != null && preload.isLoaded();
    }

    /** Call it after the state has started the session's connection here, if it does. */
    public void onSessionState(SessionStateDecoder state) {
        int sessionId = state.sessionId();
        Preload preload = preloads.get(sessionId);
        if (preload != null && state.sessionEpoch() > preload.getEpoch()) {
            discardPreload(sessionId);
        }
        if (state.ownerReachable() == Flag.FALSE
                && state.mayHaveHeldRequests() == Flag.TRUE
                && state.ownerClientId() != client.getClientId()) {
            tryExtendDeadline(sessionId, TAKEOVER_TIMEOUT_NS);
        }
        if (state.sessionEpoch() > 0 && deadlinesNs.containsKey(sessionId) && !preloads.containsKey(sessionId)) {
            preloads.put(sessionId, new Preload(state, client, createOrders));
        }
    }

    public void onReport(int sessionId, long reportIndex, ReportDecoder report) {
        Preload preload = preloads.get(sessionId);
        if (preload != null) {
            preload.onReport(reportIndex, report);
        }
    }

    public void doWork(long nowNs) {
        if (deadlinesNs.isEmpty() || nowNs - lastPollNs < POLL_INTERVAL_NS) {
            return;
        }
        lastPollNs = nowNs;
        new LinkedHashMap<>(deadlinesNs).forEach((sessionId, deadlineNs) -> {
            if (nowNs - deadlineNs >= 0) {
                discardPreload(sessionId);
            }
        });
        preloads.values().forEach(Preload::continueLoading);
    }

    /** Ends the preload of a session that has logged on here. Returns its orders, or null if they must be loaded anew. */
    @Nullable
    ReportedOrders takeOrders(int sessionId, LogonGrant grant) {
        Preload preload = preloads.get(sessionId);
        ReportedOrders orders = preload == null ? null : preload.findOrders(grant);
        if (orders != null) {
            preloads.remove(sessionId);
        }
        discardPreload(sessionId);
        return orders;
    }

    private boolean tryExtendDeadline(int sessionId, long timeoutNs) {
        // Without storage, a refused replace is committed after its reject, and could be missed unnoticed.
        if (directory.findEntry(sessionId) == null
                || directory.findActive(sessionId) != null
                || directory.getLimits().isRestricted(sessionId, clock.getNowNs())) {
            return false;
        }
        deadlinesNs.merge(sessionId, clock.getNowNs() + timeoutNs, Math::max);
        return true;
    }

    private void discardPreload(int sessionId) {
        deadlinesNs.remove(sessionId);
        Preload preload = preloads.remove(sessionId);
        if (preload != null) {
            preload.releaseOrders();
        }
    }
}
