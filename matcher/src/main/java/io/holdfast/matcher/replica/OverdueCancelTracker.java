package io.holdfast.matcher.replica;

import java.util.function.IntToLongFunction;
import java.util.stream.IntStream;
import org.agrona.collections.Long2LongHashMap;

/**
 * Tells whether held cancels or disconnects of the last outage are still being committed. The wait has no limit while they make
 * progress. Every replica tracks it, so that it outlasts a leader change.
 */
final class OverdueCancelTracker {
    /** A gateway that commits nothing for this long, as with a hung disk, is no longer awaited. */
    private static final long PROGRESS_TIMEOUT_NS = 3_000_000_000L;

    /** After a leader change, a slow link first delivers batches whose requests are all ignored. This bounds the wait for them. */
    private static final long REQUEST_TIMEOUT_NS = 2 * PROGRESS_TIMEOUT_NS;

    /** Lets a silent gateway dial again, or the holders of its copies forward the next ones. */
    private static final long SILENCE_TIMEOUT_NS = 300_000_000L;

    /** Leader changes restart the wait for a silent gateway only for this long after anything was last known to be committing. */
    private static final long MAX_EXTENSION_NS = PROGRESS_TIMEOUT_NS;

    /** Bounds the wait for proposed copies, which may be those of a cut-off gateway's later cancels. */
    private static final long COPY_COMMIT_TIMEOUT_NS = 1_000_000_000L;

    private final GatewayLiveness liveness;
    private final IntToLongFunction getLastRequestNumber;

    /** By gateway: the time by which its two timeouts are extended, so that its ClientLost can precede new orders. */
    private final IntToLongFunction getLossTimeoutNs;

    /** By gateway: the number of its last applied request at the previous poll. */
    private final Long2LongHashMap requestNumbers = new Long2LongHashMap(Long.MIN_VALUE);

    /** By gateway: when its last request was applied. */
    private final Long2LongHashMap requestTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    /** By gateway: when its last batch was applied. */
    private final Long2LongHashMap progressTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    /** By gateway: when it was last known to be committing its backlog. */
    private final Long2LongHashMap backlogTimesNs = new Long2LongHashMap(Long.MIN_VALUE);

    private boolean isWaiting;
    private long pollNs;
    private long startNs;
    /** The holders of a silent gateway's copies wait again after each leader change before they forward any. */
    private long lastLeaderlessNs = Long.MIN_VALUE;

    private long lastProgressNs;
    private long firstEntryIndex;
    private long gatewayAwaitedNs;
    private long overdueCopyNs = Long.MIN_VALUE;

    OverdueCancelTracker(
            GatewayLiveness liveness, IntToLongFunction getLastRequestNumber, IntToLongFunction getLossTimeoutNs) {
        this.getLossTimeoutNs = getLossTimeoutNs;
        this.getLastRequestNumber = getLastRequestNumber;
        this.liveness = liveness;
    }

    /** {@code firstEntryIndex} is that of an entry that was not committed before the outage. */
    void startWaiting(long firstEntryIndex, long nowNs) {
        this.firstEntryIndex = firstEntryIndex;
        isWaiting = true;
        startNs = nowNs;
        lastProgressNs = nowNs;
        gatewayAwaitedNs = nowNs;
    }

    void onGatewayProgress(int clientId) {
        if (isWaiting) {
            progressTimesNs.put(clientId, pollNs);
        }
    }

    /** A copy is overdue if its request was already held when the wait for the gateways ended. */
    void onCopyApplied(long ageNs) {
        if (ageNs >= pollNs - gatewayAwaitedNs) {
            overdueCopyNs = pollNs;
            lastProgressNs = pollNs;
        }
    }

    /** Once this has returned false under a leader, it does so until the next {@link #startWaiting}. */
    boolean pollOverdueCancels(boolean hasLeader, boolean isCommittingCopies, long nowNs) {
        pollNs = nowNs;
        boolean extendsWait = !hasLeader && nowNs - lastProgressNs < MAX_EXTENSION_NS;
        lastLeaderlessNs = extendsWait ? nowNs : lastLeaderlessNs;
        if (!isWaiting) {
            return false;
        }
        long awaitedCount = IntStream.range(0, liveness.getGatewayCount())
                .filter(clientId -> !liveness.isRetired(clientId) && pollGateway(clientId, nowNs))
                .count();
        if (awaitedCount > 0) {
            gatewayAwaitedNs = nowNs;
        }
        boolean awaitsNextCopy = overdueCopyNs > nowNs - SILENCE_TIMEOUT_NS;
        if (awaitsNextCopy && extendsWait) {
            overdueCopyNs = nowNs;
        }
        boolean hasOverdueCancels = awaitedCount > 0
                || awaitsNextCopy
                || (isCommittingCopies && nowNs - Math.max(gatewayAwaitedNs, overdueCopyNs) < COPY_COMMIT_TIMEOUT_NS);
        isWaiting = hasOverdueCancels || !hasLeader;
        return hasOverdueCancels;
    }

    private boolean pollGateway(int clientId, long nowNs) {
        // Copies precede a new link's first status, and a surviving link first delivers the outage's statuses.
        // After a pause of this node, firstEntryIndex can be that of the last entry before the pause.
        boolean isHeard = liveness.wasHeardWithin(clientId, SILENCE_TIMEOUT_NS);
        boolean isStatusCurrent = isHeard && liveness.hasWitnessedEntry(clientId, firstEntryIndex);
        boolean mayHaveCancels = liveness.mayHaveCancels(clientId);
        if (isStatusCurrent && !mayHaveCancels) {
            return false;
        }
        boolean mayBeSending = (mayHaveCancels && liveness.hasLink(clientId)) || (!isStatusCurrent && isHeard);
        if (mayBeSending && pollProgress(clientId, nowNs)) {
            backlogTimesNs.put(clientId, nowNs);
            lastProgressNs = nowNs;
        }
        return nowNs - Math.max(Math.max(startNs, lastLeaderlessNs), backlogTimesNs.get(clientId)) < SILENCE_TIMEOUT_NS;
    }

    private boolean pollProgress(int clientId, long nowNs) {
        long requestNumber = getLastRequestNumber.applyAsLong(clientId);
        if (requestNumbers.put(clientId, requestNumber) != requestNumber) {
            requestTimesNs.put(clientId, nowNs);
        }
        long overdueNs = Math.max(
                nowNs - Math.max(startNs, progressTimesNs.get(clientId)) - PROGRESS_TIMEOUT_NS,
                nowNs - Math.max(startNs, requestTimesNs.get(clientId)) - REQUEST_TIMEOUT_NS);
        // The loss timeout takes a scan of all sessions.
        return overdueNs < 0 || overdueNs < getLossTimeoutNs.applyAsLong(clientId);
    }
}
