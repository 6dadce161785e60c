package io.holdfast.matcher.repair;

import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Stops a matcher for a lost record once every other member has announced its own stop. A process that exits can take
 * its last messages with it, and a member that missed them would wait for its answer for ever.
 */
final class LossShutdown {
    private static final long ANNOUNCEMENT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(100);

    /** For members that announce nothing: they are down, run an earlier release or do not stop on a loss. */
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    private final int peerCount;
    private final LongConsumer announceLoss;
    private final Consumer<String> stopNode;
    private final BitSet stoppingPeers = new BitSet();
    private @Nullable String reason;
    private long position;
    private long deadlineNs;
    private long nextAnnouncementNs = Long.MIN_VALUE;

    LossShutdown(int peerCount, LongConsumer announceLoss, Consumer<String> stopNode) {
        this.peerCount = peerCount;
        this.announceLoss = announceLoss;
        this.stopNode = stopNode;
    }

    boolean hasStarted() {
        return reason != null;
    }

    void startShutdown(long lostPosition, String stopReason, long nowNs) {
        if (reason == null) {
            reason = stopReason;
            position = lostPosition;
            deadlineNs = nowNs + TIMEOUT_NS;
        }
    }

    void onPeerStopping(int peerIndex) {
        stoppingPeers.set(peerIndex);
    }

    void pollTimer(long nowNs) {
        if (reason == null || nowNs < nextAnnouncementNs) {
            return;
        }
        nextAnnouncementNs = nowNs + ANNOUNCEMENT_INTERVAL_NS;
        announceLoss.accept(position);
        if (stoppingPeers.cardinality() == peerCount || nowNs >= deadlineNs) {
            stopNode.accept(reason);
        }
    }
}
