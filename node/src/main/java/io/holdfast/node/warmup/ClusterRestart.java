package io.holdfast.node.warmup;

import io.holdfast.control.Polling;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.matcher.MatcherNode;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;

/**
 * The time in which brokers wait for a whole cluster that has restarted. Every node then runs cold code, so a warm-up would
 * take the cores, and core sets would starve the compilers. See journal/decisions/restarts.md.
 */
public final class ClusterRestart {
    /** A node hears from a serving cluster within this time. */
    private static final Duration CONTACT_TIMEOUT = Duration.ofSeconds(1);

    /** Covers the Logons and the resends. */
    private static final Duration RECONNECT_DURATION = Duration.ofSeconds(10);

    private final BooleanSupplier isClusterAwaited;
    private volatile boolean isInProgress;

    private ClusterRestart(BooleanSupplier isClusterAwaited) {
        this.isClusterAwaited = isClusterAwaited;
    }

    public static ClusterRestart createForMatcher(MatcherNode node) {
        return new ClusterRestart(() -> {
            CompletableFuture<Boolean> result = new CompletableFuture<>();
            node.queryClusterRestart(result::complete);
            return result.join();
        });
    }

    public static ClusterRestart createForGateway(GatewayMetrics metrics) {
        return new ClusterRestart(
                () -> metrics.logonAttempts.getValue() > 0 && metrics.loggedOnSessions.getValue() == 0);
    }

    public boolean isInProgress() {
        return isInProgress;
    }

    /** Returns at once if only this node has started, or if the cluster is new. */
    void waitUntilEnded() {
        if (Polling.waitUntil(() -> !isClusterAwaited.getAsBoolean(), CONTACT_TIMEOUT)) {
            return;
        }
        isInProgress = true;
        while (isClusterAwaited.getAsBoolean()) {
            Polling.sleepFor(CONTACT_TIMEOUT);
        }
        Polling.sleepFor(RECONNECT_DURATION);
        isInProgress = false;
    }
}
