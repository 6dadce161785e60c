package io.holdfast.matcher.delivery;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.ReportDeliveryEncoder;
import java.nio.ByteOrder;
import java.util.Arrays;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Streams each subscribed session's reports in index order, without gaps or repeats. Nothing is queued per report: a
 * session that cannot be served now keeps only its cursor, and {@link CatchUpSender} reads on from there.
 */
final class Subscriptions {
    private static final Logger LOG = LoggerFactory.getLogger(Subscriptions.class);
    private static final int PAYLOAD_LENGTH_OFFSET = Messages.HEADER_LENGTH + ReportDeliveryEncoder.BLOCK_LENGTH;

    private final UnsafeBuffer deliveryHeader =
            new UnsafeBuffer(new byte[PAYLOAD_LENGTH_OFFSET + ReportDeliveryEncoder.reportHeaderLength()]);
    private final ReportDeliveryEncoder delivery =
            new ReportDeliveryEncoder().wrapAndApplyHeader(deliveryHeader, 0, new MessageHeaderEncoder());
    private final Engine engine;
    private final Replica replica;
    private @Nullable Subscription[] firstBySessionId = new Subscription[0];

    private int generation;

    /** Keeps the compiler from removing the reads of {@link #prefetchSubscriptions}. */
    @SuppressWarnings("UnusedVariable")
    private int prefetchChecksum;

    Subscriptions(Engine engine, Replica replica) {
        this.engine = engine;
        this.replica = replica;
    }

    void subscribe(GatewayLink gateway, int sessionId, int sessionEpoch, long nextReportIndex) {
        Subscription subscription = findOrAddSubscription(gateway, sessionId);
        subscription.sessionEpoch = sessionEpoch;
        subscription.nextReportIndex = nextReportIndex;
        updateSubscription(subscription);
        // The gateway may have had no link when the logout became due.
        if (nextReportIndex != Subscription.ENDED && engine.getSessions().isLogoutRequired(sessionId)) {
            gateway.requestSessionState(sessionId);
        }
    }

    /** Starts a live stream whose first report is the one being appended. */
    void subscribeAtHead(GatewayLink gateway, int sessionId, long reportIndex) {
        Subscription subscription = findOrAddSubscription(gateway, sessionId);
        subscription.sessionEpoch = engine.getSessions().getSessionEpoch(sessionId);
        subscription.nextReportIndex = reportIndex;
        subscription.isLive = true;
    }

    /** Sends nothing unasked after a Logon, since only the gateway knows the first report that it needs. */
    void awaitSubscribe(GatewayLink gateway, int sessionId) {
        findOrAddSubscription(gateway, sessionId);
    }

    boolean hasSubscription(int sessionId) {
        return getFirst(sessionId) != null;
    }

    /** Ends every stream. One that is still queued for catch-up ends when its turn comes. */
    void removeAll() {
        Arrays.fill(firstBySessionId, null);
        generation++;
    }

    /** Reads both ends of each session's subscription, in a loop so short that the cache misses overlap. */
    void prefetchSubscriptions(int[] sessionIds, int sessionCount) {
        for (int index = 0; index < sessionCount; index++) {
            Subscription subscription = getFirst(sessionIds[index]);
            if (subscription != null) {
                prefetchChecksum += subscription.sessionId + subscription.gateway.clientId;
            }
        }
    }

    void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
        for (Subscription subscription = getFirst(sessionId); subscription != null; subscription = subscription.next) {
            if (subscription.isScheduled) {
                // This report would have been live traffic, so the rate limit applies only to the older backlog.
                subscription.gateway.catchUpLimiter.takeTokens(-length, subscription.gateway.catchUpNs);
            }
            if (subscription.isLive
                    && reportIndex >= subscription.nextReportIndex
                    && !sendReport(subscription, reportIndex, buffer, offset, length)) {
                scheduleCatchUp(subscription);
            }
        }
    }

    /** Only a gateway of release 0.3.0 requests such an answer. It rejects the request itself if the answer does not arrive. */
    void onUnstoredAnswer(int sessionId, long nextReportIndex, DirectBuffer buffer, int offset, int length) {
        for (Subscription subscription = getFirst(sessionId); subscription != null; subscription = subscription.next) {
            if (subscription.isLive) {
                offerDelivery(subscription, -nextReportIndex, buffer, offset, length);
            }
        }
    }

    /** Ends the subscriptions of earlier epochs, and starts the one that waited for this epoch. */
    void onLogonApplied(int sessionId) {
        updateSession(sessionId);
    }

    /** The engine's state may have been replaced, so every cursor is compared with it again. */
    void onServingChanged() {
        for (int sessionId = 0; sessionId < firstBySessionId.length; sessionId++) {
            updateSession(sessionId);
        }
    }

    void removeGateway(GatewayLink gateway) {
        for (int sessionId = 0; sessionId < firstBySessionId.length; sessionId++) {
            firstBySessionId[sessionId] = removeFromList(firstBySessionId[sessionId], gateway);
        }
    }

    /** Sends the report if it is the subscription's next and the link has room. */
    boolean sendReport(Subscription subscription, long reportIndex, DirectBuffer buffer, int offset, int length) {
        if (reportIndex != subscription.nextReportIndex
                || !offerDelivery(subscription, reportIndex, buffer, offset, length)) {
            return false;
        }
        subscription.nextReportIndex++;
        return true;
    }

    private boolean offerDelivery(
            Subscription subscription, long reportIndex, DirectBuffer buffer, int offset, int length) {
        GatewayLink gateway = subscription.gateway;
        delivery.sessionId(subscription.sessionId).reportIndex(reportIndex);
        deliveryHeader.putInt(PAYLOAD_LENGTH_OFFSET, length, ByteOrder.LITTLE_ENDIAN);
        return gateway.hasCapacityForReport()
                && gateway.announcer.announceCommit()
                && gateway.link.offer(deliveryHeader, 0, deliveryHeader.capacity(), buffer, offset, length);
    }

    /** Makes the subscription live, schedules its catch-up, ends it, or leaves it waiting for its epoch. */
    void updateSubscription(Subscription subscription) {
        if (checkLagging(subscription)) {
            scheduleCatchUp(subscription);
        }
    }

    /** Compares the subscription with the engine's state, and returns whether reports are still due to it. */
    boolean checkLagging(Subscription subscription) {
        subscription.isLive = false;
        if (subscription.nextReportIndex == Subscription.ENDED
                || subscription.generation != generation
                || !replica.isServing()) {
            return false;
        }
        int sessionId = subscription.sessionId;
        int sessionEpoch = engine.getSessions().getSessionEpoch(sessionId);
        if (sessionEpoch < subscription.sessionEpoch) {
            return false;
        }
        if (sessionEpoch > subscription.sessionEpoch || isCursorReclaimed(subscription)) {
            subscription.nextReportIndex = Subscription.ENDED;
            subscription.gateway.requestSessionState(sessionId);
            return false;
        }
        subscription.isLive = subscription.nextReportIndex > engine.getReports().getLastReportIndex(sessionId);
        return !subscription.isLive;
    }

    /** Only delivered reports are reclaimed, so such a cursor is stale: another leader has sent them since. */
    private boolean isCursorReclaimed(Subscription subscription) {
        long firstReportIndex = engine.getReports().getFirstReportIndex(subscription.sessionId);
        if (subscription.nextReportIndex >= firstReportIndex) {
            return false;
        }
        LOG.info(
                "gateway-{} subscribed to session {} from report {}, but the oldest stored report is {}",
                subscription.gateway.clientId,
                subscription.sessionId,
                subscription.nextReportIndex,
                firstReportIndex);
        return true;
    }

    private void updateSession(int sessionId) {
        for (Subscription subscription = getFirst(sessionId); subscription != null; subscription = subscription.next) {
            updateSubscription(subscription);
        }
    }

    private static void scheduleCatchUp(Subscription subscription) {
        subscription.isLive = false;
        if (!subscription.isScheduled) {
            subscription.isScheduled = true;
            subscription.gateway.laggingSubscriptions.add(subscription);
        }
    }

    private @Nullable Subscription getFirst(int sessionId) {
        return sessionId >= 0 && sessionId < firstBySessionId.length ? firstBySessionId[sessionId] : null;
    }

    private Subscription findOrAddSubscription(GatewayLink gateway, int sessionId) {
        for (Subscription subscription = getFirst(sessionId); subscription != null; subscription = subscription.next) {
            if (subscription.gateway.equals(gateway)) {
                return subscription;
            }
        }
        if (sessionId >= firstBySessionId.length) {
            firstBySessionId = Arrays.copyOf(firstBySessionId, Math.max(sessionId + 1, 2 * firstBySessionId.length));
        }
        Subscription subscription = new Subscription(gateway, sessionId, generation);
        subscription.next = firstBySessionId[sessionId];
        firstBySessionId[sessionId] = subscription;
        return subscription;
    }

    /** Returns the new head of the list, which holds at most one subscription per gateway. */
    private static @Nullable Subscription removeFromList(@Nullable Subscription head, GatewayLink gateway) {
        if (head == null) {
            return null;
        }
        if (head.gateway.equals(gateway)) {
            return head.next;
        }
        head.next = removeFromList(head.next, gateway);
        return head;
    }
}
