package io.holdfast.gateway.session;

import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.SessionStateDecoder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The orders of a session that is still at another gateway, kept current through a second subscription to its reports. Its
 * Logon reply here then waits for no load. See journal/decisions/takeover-preload.md.
 */
final class Preload implements FetchOwner {
    private final int sessionId;
    private final int epoch;
    private final ReportedOrders orders;
    private final ReportSubscription subscription;
    private long reportIndex;
    private boolean isReleased;

    Preload(SessionStateDecoder state, ClusterClient client, Function<FetchOwner, ReportedOrders> createOrders) {
        sessionId = state.sessionId();
        epoch = state.sessionEpoch();
        reportIndex = state.lastReportIndex();
        subscription = new ReportSubscription(client, sessionId, epoch);
        subscription.openAt(reportIndex + 1);
        orders = createOrders.apply(this);
        orders.startLoading(reportIndex);
    }

    boolean isLoaded() {
        return !orders.hasPagesToLoad();
    }

    void onReport(long index, ReportDecoder report) {
        if (index == reportIndex + 1) {
            reportIndex = index;
            if (report.sessionId() == sessionId) {
                orders.trackReport(report);
            }
        }
    }

    void continueLoading() {
        subscription.informLeader(reportIndex + 1);
        orders.loadOlderOrders();
    }

    /** Returns the orders if they are what a load after {@code grant} would give. The connection tracks the reports after its reply. */
    @Nullable
    ReportedOrders findOrders(LogonGrant grant) {
        boolean isCurrent = grant.sessionEpoch() == epoch + 1
                && grant.replyReportIndex() <= reportIndex
                && orders.tryContinueLoad(grant.refusalIndex(), grant.lastReportIndex());
        return isCurrent ? orders : null;
    }

    void releaseOrders() {
        isReleased = true;
        subscription.close();
        orders.releaseOrders();
    }

    @Override
    public int getSessionId() {
        return sessionId;
    }

    @Override
    public int getEpoch() {
        return epoch;
    }

    @Override
    public boolean isConnected() {
        return !isReleased;
    }

    @Override
    public void onTakenOver() {}

    @Override
    public void onOpenOrdersLoaded() {}
}
