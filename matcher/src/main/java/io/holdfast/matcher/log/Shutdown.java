package io.holdfast.matcher.log;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.consensus.Role;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An orderly stop. A leader hands over first, and stays to vote until its successor is known. */
final class Shutdown {
    private static final long HANDOVER_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final ReplicatedLog log;
    private final int selfIndex;
    private final boolean hasPeers;
    private @Nullable Runnable onDone;
    private long deadlineNs;

    Shutdown(ReplicatedLog log, int selfIndex, int matcherCount) {
        this.log = log;
        this.selfIndex = selfIndex;
        hasPeers = matcherCount > 1;
    }

    void startShutdown(Runnable callback, long nowNs) {
        onDone = callback;
        boolean needsHandover = hasPeers && (log.getRole() == Role.LEADER || log.getRole() == Role.CANDIDATE);
        deadlineNs = needsHandover ? nowNs + HANDOVER_TIMEOUT_NS : nowNs;
    }

    void pollShutdown(long nowNs) {
        Runnable callback = onDone;
        if (callback == null) {
            return;
        }
        int leaderIndex = log.getLeaderIndex();
        if (nowNs >= deadlineNs || (leaderIndex != ReplicatedLog.NO_NODE && leaderIndex != selfIndex)) {
            onDone = null;
            callback.run();
        } else if (log.getRole() == Role.LEADER) {
            // The log refuses this while a handover runs, so it starts the first one and repeats an aborted one.
            log.transferLeadership(ReplicatedLog.NO_NODE);
        }
    }
}
