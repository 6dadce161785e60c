package io.holdfast.matcher.delivery;

import io.holdfast.platform.TokenBucket;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.sbe.GatewayStatusDecoder;
import io.holdfast.protocol.sbe.MatcherStatusEncoder;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Queue;
import java.util.function.IntPredicate;
import org.agrona.DirectBuffer;
import org.agrona.collections.IntArrayQueue;

/** What a matcher keeps for one link to a gateway. All of it ends with the link. */
final class GatewayLink {
    private static final long BULK_BURST_NS = 5_000_000L;

    /** The gateway has not yet said which session definitions it holds, so it needs none. */
    private static final long UNKNOWN_DIRECTORY_VERSION = Long.MAX_VALUE;

    final Link link;
    final CommitAnnouncer announcer;
    final int clientId;

    /** Tells this gateway whether a Logon may wait for the one that owns its session. */
    final IntPredicate isGatewayReachable;

    /** The subscriptions behind the head of their session, served round-robin. Each is in it at most once. */
    final Queue<Subscription> laggingSubscriptions = new ArrayDeque<>();

    /** The lagging subscriptions that wait for a reader of the report store, in place of a turn. */
    final Queue<Subscription> storedReadQueue = new ArrayDeque<>();

    final TokenBucket catchUpLimiter;

    /** The time of the last catch-up turn, which saves reading the clock for each report. */
    long catchUpNs;

    int storedReadCount;

    final Queue<DirectBuffer> pendingFetches = new ArrayDeque<>();
    final TokenBucket fetchLimiter;
    int activeResendCount;

    boolean isStatusDue = true;
    long nextStatusNs;
    long echoedTimeNs = MatcherStatusEncoder.echoedTimeNsNullValue();

    private final DeliveryLimits limits;
    private final IntArrayQueue pendingStateQueue = new IntArrayQueue();
    private final BitSet pendingStateSet = new BitSet();
    private long directoryVersion = UNKNOWN_DIRECTORY_VERSION;
    private long excessCount = GatewayStatusDecoder.excessCountNullValue();

    GatewayLink(
            Link link, CommitAnnouncer announcer, IntPredicate isGatewayReachable, DeliveryLimits limits, long nowNs) {
        this.link = link;
        this.announcer = announcer;
        this.isGatewayReachable = isGatewayReachable;
        this.limits = limits;
        clientId = link.getPeer().index();
        catchUpNs = nowNs;
        catchUpLimiter = new TokenBucket(limits.bulkBytesPerSecond(), BULK_BURST_NS);
        fetchLimiter = new TokenBucket(limits.bulkBytesPerSecond(), BULK_BURST_NS);
    }

    boolean hasCapacityForReport() {
        return link.getQueuedBytes() < limits.reportQueueBytes();
    }

    /** The limit is above that of reports, so that they cannot starve a Logon. */
    boolean hasCapacityForSessionState() {
        return link.getQueuedBytes() < limits.reportQueueBytes() + limits.reportQueueBytes() / 2;
    }

    /** Bulk traffic yields as soon as the socket refuses bytes. This iteration's live reports do not count. */
    boolean hasCapacityForBulk() {
        return hasCapacityForReport() && !link.isSocketFull() && link.isOpen();
    }

    void requestEcho(long sentTimeNs) {
        isStatusDue |= sentTimeNs != echoedTimeNs;
        echoedTimeNs = sentTimeNs;
    }

    /** Sends a message that cannot be repeated later. If it does not fit, the closed link tells the gateway. */
    void sendOrClose(DirectBuffer buffer, int offset, int length) {
        if (!announcer.announceCommit() || !link.offer(buffer, offset, length)) {
            link.close("the send buffer is full");
        }
    }

    /** Queues a SessionState, which is encoded when it is sent, so one covers any number of events. */
    void requestSessionState(int sessionId) {
        if (!pendingStateSet.get(sessionId)) {
            pendingStateSet.set(sessionId);
            pendingStateQueue.addInt(sessionId);
        }
    }

    boolean hasPendingSessionState() {
        return !pendingStateQueue.isEmpty();
    }

    int takePendingSessionId() {
        int sessionId = pendingStateQueue.pollInt();
        pendingStateSet.clear(sessionId);
        return sessionId;
    }

    /** Returns the highest session definition version that the gateway holds or that is on its way. */
    long getDirectoryVersion() {
        return directoryVersion;
    }

    void raiseDirectoryVersion(long version) {
        directoryVersion =
                directoryVersion == UNKNOWN_DIRECTORY_VERSION ? version : Math.max(directoryVersion, version);
    }

    /** Returns the change of GatewayStatus.excessCount since the previous status, or 0 if that had none. */
    long updateExcessCount(long newCount) {
        long change = excessCount == GatewayStatusDecoder.excessCountNullValue() ? 0 : newCount - excessCount;
        excessCount = newCount;
        return change;
    }
}
