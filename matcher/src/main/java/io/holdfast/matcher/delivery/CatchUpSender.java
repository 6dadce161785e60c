package io.holdfast.matcher.delivery;

import io.holdfast.engine.Engine;
import io.holdfast.engine.ReportConsumer;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import java.util.Objects;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves a link's lagging subscriptions round-robin, from the engine's memory tail or from the report store. */
final class CatchUpSender {
    private static final int REPORTS_PER_TURN = 32;
    private static final int MAX_STORED_READS_PER_LINK = 3;

    /** What a turn costs of the step's budget besides its reports. It bounds the turns that send nothing. */
    private static final int TURN_COST_BYTES = 64;

    private final ReportConsumer recentReportConsumer = this::sendRecentReport;
    private final Environment environment;
    private final Engine engine;
    private final Subscriptions subscriptions;
    private @Nullable Subscription currentSubscription;

    CatchUpSender(Environment environment, Engine engine, Subscriptions subscriptions) {
        this.environment = environment;
        this.engine = engine;
        this.subscriptions = subscriptions;
    }

    /**
     * Returns the budget used, or 0 if no subscription could advance. One may get many turns, because a busy session gains
     * about a turn's reports in each step.
     */
    int sendReports(GatewayLink gateway, int budgetBytes, long nowNs) {
        int usedBytes = 0;
        while (!gateway.laggingSubscriptions.isEmpty() && usedBytes < budgetBytes && canSend(gateway, nowNs)) {
            usedBytes += TURN_COST_BYTES + runTurn(gateway.laggingSubscriptions.remove());
        }
        return usedBytes + startStoredReads(gateway, budgetBytes, nowNs);
    }

    private boolean canSend(GatewayLink gateway, long nowNs) {
        if (!gateway.hasCapacityForBulk()) {
            return false;
        }
        gateway.catchUpNs = nowNs;
        if (gateway.catchUpLimiter.isOverdrawn(nowNs)) {
            environment.requestWakeUp(gateway.catchUpLimiter.getEmptyNs());
            return false;
        }
        return true;
    }

    /** Returns the byte count sent. */
    private int runTurn(Subscription subscription) {
        if (!subscriptions.checkLagging(subscription)) {
            subscription.isScheduled = false;
            return 0;
        }
        if (!isInMemory(subscription)) {
            subscription.gateway.storedReadQueue.add(subscription);
            return 0;
        }
        Link link = subscription.gateway.link;
        int queuedBytes = link.getQueuedBytes();
        currentSubscription = subscription;
        engine.getReports()
                .readRecentReports(
                        subscription.sessionId, subscription.nextReportIndex, REPORTS_PER_TURN, recentReportConsumer);
        endTurn(subscription);
        return link.getQueuedBytes() - queuedBytes;
    }

    /**
     * Stops at the first subscription that finds every reader busy, so that waiting costs nothing however many wait. A
     * reader's completion wakes the loop for the next attempt.
     */
    private int startStoredReads(GatewayLink gateway, int budgetBytes, long nowNs) {
        int usedBytes = 0;
        while (usedBytes < budgetBytes
                && !gateway.storedReadQueue.isEmpty()
                && gateway.storedReadCount < MAX_STORED_READS_PER_LINK
                && canSend(gateway, nowNs)) {
            Subscription subscription = gateway.storedReadQueue.element();
            if (!subscriptions.checkLagging(subscription) || isInMemory(subscription)) {
                // It has ended or moved while it waited.
                gateway.laggingSubscriptions.add(subscription);
            } else if (!tryStartStoredRead(subscription)) {
                break;
            }
            gateway.storedReadQueue.remove();
            usedBytes += TURN_COST_BYTES;
        }
        return usedBytes;
    }

    private boolean tryStartStoredRead(Subscription subscription) {
        GatewayLink gateway = subscription.gateway;
        boolean isStarted = engine.getReports()
                .readStoredReports(
                        subscription.sessionId,
                        subscription.nextReportIndex,
                        (_, reportIndex, buffer, offset, length) ->
                                sendReport(subscription, reportIndex, buffer, offset, length),
                        () -> {
                            gateway.storedReadCount--;
                            endTurn(subscription);
                        });
        if (isStarted) {
            gateway.storedReadCount++;
        }
        return isStarted;
    }

    private boolean isInMemory(Subscription subscription) {
        return engine.getReports().isReportInMemory(subscription.sessionId, subscription.nextReportIndex);
    }

    private void endTurn(Subscription subscription) {
        subscription.isScheduled = false;
        subscriptions.updateSubscription(subscription);
    }

    @SuppressWarnings("UnusedVariable") // The signature is ReportConsumer's.
    private boolean sendRecentReport(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
        return sendReport(Objects.requireNonNull(currentSubscription), reportIndex, buffer, offset, length);
    }

    private boolean sendReport(
            Subscription subscription, long reportIndex, DirectBuffer buffer, int offset, int length) {
        boolean isSent = subscriptions.sendReport(subscription, reportIndex, buffer, offset, length);
        if (isSent) {
            subscription.gateway.catchUpLimiter.takeTokens(length, subscription.gateway.catchUpNs);
        }
        return isSent;
    }
}
