package io.holdfast.matcher.delivery;

import io.holdfast.engine.Engine;
import io.holdfast.engine.SessionQueries;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FirmSpreadEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HistoryReadEncoder;
import io.holdfast.protocol.sbe.LateRefusalAppliedEncoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.NodeState;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;

/** Everything that goes to the gateways. Each link gets one write per loop iteration. */
public final class GatewayOutput implements Agent {
    /** A read of the order history counts against its firm for this long after any order, cancel or replace. */
    private static final long TRADING_TIMEOUT_NS = 100_000_000L;

    private final Environment environment;
    private final Engine engine;
    private final Replica replica;
    private final DeliveryLimits limits;
    private @Nullable GatewayLink[] gateways;
    private final Subscriptions subscriptions;
    private final CatchUpSender catchUpSender;
    private final FetchServer fetchServer;
    private final FairRateController fairRate;
    private final OverloadMonitor overload;
    private final RefusalIndexes refusals;
    private final StateSender stateSender;
    private final FirmSpreadEncoder spread =
            new FirmSpreadEncoder().wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder());
    private int gatewayCount;
    private int firstBulkClientId;
    private boolean hasAnsweredOrder;
    private long tradingEndNs = Long.MIN_VALUE;

    public GatewayOutput(
            int gatewayCount, DeliveryLimits limits, Environment environment, Engine engine, Replica replica) {
        this.environment = environment;
        this.engine = engine;
        this.replica = replica;
        this.limits = limits;
        this.gatewayCount = gatewayCount;
        gateways = new GatewayLink[gatewayCount];
        subscriptions = new Subscriptions(engine, replica);
        catchUpSender = new CatchUpSender(environment, engine, subscriptions);
        fetchServer = new FetchServer(environment, engine, replica);
        SessionQueries sessions = engine.getSessions();
        FirmLoads loads = new FirmLoads(
                FirmLoads.SHORT_INTERVAL_MIN_COUNT,
                sessions::getFirmId,
                sessions::findConnectedClientId,
                (sessionId, percent) -> broadcastSpread(sessionId, percent, Flag.FALSE));
        overload = new OverloadMonitor(new FirmLoads(
                /* minRequestCount= */ 1,
                sessions::getFirmId,
                sessions::findConnectedClientId,
                (sessionId, percent) -> broadcastSpread(sessionId, percent, Flag.TRUE)));
        fairRate = new FairRateController(loads, environment.getClock().getNanoTime());
        refusals = new RefusalIndexes(replica);
        stateSender =
                new StateSender(engine, replica, fairRate, refusals, limits.getWindowBytes(gatewayCount, gatewayCount));
    }

    /** A gateway without a window behaves as if there were no leader. */
    public void setMaxWindowBytes(int maxWindowBytes) {
        if (stateSender.getMaxWindowBytes() != maxWindowBytes) {
            stateSender.setMaxWindowBytes(maxWindowBytes);
            IntStream.range(0, gateways.length).forEach(this::onClientChanged);
        }
    }

    public void setApplyBacklogNs(long backlogNs, long nowNs) {
        overload.pollBacklog(backlogNs, replica.isLeader(), nowNs);
        stateSender.setLoad(backlogNs, overload.isOverloaded(nowNs));
    }

    public void setGatewayCount(int gatewayCount) {
        this.gatewayCount = gatewayCount;
        divideWindow();
    }

    /** The periodic status needs no wake-up of its own, because an idle loop iterates every 10 ms. */
    @Override
    public int doWork(long nowNs) {
        fairRate.finishIteration(replica.isEntryUnfinished(), nowNs);
        tradingEndNs = hasAnsweredOrder ? nowNs + TRADING_TIMEOUT_NS : tradingEndNs;
        hasAnsweredOrder = false;
        int workCount = sendBulkTraffic(nowNs);
        for (GatewayLink gateway : gateways) {
            if (gateway != null) {
                workCount += stateSender.sendSessionStates(gateway);
                stateSender.sendStatusIfDue(gateway, nowNs);
                gateway.link.flush();
            }
        }
        return workCount;
    }

    /** Writes the new state to every gateway at once, since a failover waits for it. */
    public void onStateChanged(NodeState previousState, long nowNs) {
        fairRate.resetRate(nowNs);
        // The gateway resubmits only if it learns that this replica has dropped its requests.
        sendStatusOrClose(nowNs);
        if (replica.hasLostLeadership(previousState)) {
            subscriptions.removeAll();
        }
        if (replica.isServing() == (previousState == NodeState.RECOVERING)) {
            subscriptions.onServingChanged();
            refusals.resetIndexes();
        }
    }

    /** The status must precede the entry's reports, which a gateway would otherwise take for an earlier day's. */
    public void onDayStartChanged() {
        sendStatusOrClose(environment.getClock().getNanoTime());
    }

    public void onGatewayResponses(int sessionId, int responseCount) {
        overload.countGatewayResponses(sessionId, responseCount);
    }

    public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
        subscribeOwnerIfFirst(sessionId, reportIndex);
        // A drop copy is no request. The gateways charge it to its firm.
        if (buffer.getInt(offset + Messages.HEADER_LENGTH + ReportDecoder.sessionIdEncodingOffset()) == sessionId) {
            long inboundSeqNum =
                    buffer.getLong(offset + Messages.HEADER_LENGTH + ReportDecoder.inboundSeqNumEncodingOffset());
            fairRate.countReport(sessionId, inboundSeqNum != 0);
            if (inboundSeqNum != 0) {
                overload.countRequest(sessionId);
                hasAnsweredOrder = hasAnsweredOrder || !isQueryAnswer(buffer, offset);
            }
        }
        subscriptions.onReportAppended(sessionId, reportIndex, buffer, offset, length);
    }

    public void onUnstoredAnswer(int sessionId, DirectBuffer buffer, int offset, int length) {
        refusals.recordRefusal(sessionId);
        long nextReportIndex = engine.getReports().getLastReportIndex(sessionId) + 1;
        subscribeOwnerIfFirst(sessionId, nextReportIndex);
        subscriptions.onUnstoredAnswer(sessionId, nextReportIndex, buffer, offset, length);
    }

    /** Counts a request whose answer is no stored report. */
    public void onLocalMessage(int sessionId) {
        fairRate.countRequest(sessionId);
    }

    /** Every replica tells the gateway of a late one, so that its last reload finds the ClOrdID on any of them. */
    public void onHeldRefusal(int sessionId, boolean isLate) {
        // Its record takes a request's capacity. Without it, a flood of replaces makes an equal share look small.
        overload.countGatewayResponses(sessionId, /* responseCount= */ 0);
        refusals.recordRefusal(sessionId);
        GatewayLink owner = findGateway(engine.getSessions().findConnectedClientId(sessionId));
        if (isLate && owner != null && replica.isServing()) {
            LateRefusalAppliedEncoder message = new LateRefusalAppliedEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .sessionId(sessionId);
            owner.link.offer(message.buffer(), 0, message.limit());
        }
    }

    /** Lets the session's gateway slow a firm that causes too many reads. Among queries alone, they delay no order. */
    public void onHistoryRead(int sessionId) {
        GatewayLink owner = findGateway(engine.getSessions().findConnectedClientId(sessionId));
        if (owner != null && replica.isLeader() && environment.getClock().getNanoTime() < tradingEndNs) {
            HistoryReadEncoder message = new HistoryReadEncoder()
                    .wrapAndApplyHeader(new ExpandableArrayBuffer(), 0, new MessageHeaderEncoder())
                    .sessionId(sessionId);
            owner.link.offer(message.buffer(), 0, message.limit());
        }
    }

    public void prefetchSubscriptions(int[] sessionIds, int sessionCount) {
        subscriptions.prefetchSubscriptions(sessionIds, sessionCount);
    }

    public void onLogonApplied(int sessionId, int clientId, int previousOwnerClientId) {
        subscriptions.onLogonApplied(sessionId);
        if (replica.isLeaderOrCandidate()) {
            requestSessionState(sessionId, clientId);
            requestSessionState(sessionId, previousOwnerClientId);
            GatewayLink owner = findGateway(engine.getSessions().findConnectedClientId(sessionId));
            if (owner != null) {
                subscriptions.awaitSubscribe(owner, sessionId);
            }
        }
    }

    /** Every serving replica tells the owner, because the entry may have been applied before any of them leads. */
    public void onLogoutRequired(int sessionId, int ownerClientId) {
        if (replica.isServing()) {
            requestSessionState(sessionId, ownerClientId);
        }
    }

    /** The client's epoch or last request number has changed. */
    public void onClientChanged(int clientId) {
        GatewayLink gateway = findGateway(clientId);
        if (gateway != null && replica.isLeader()) {
            gateway.isStatusDue = true;
        }
    }

    /** Offers a message to every gateway. One whose link is full or closed misses it. */
    private void broadcastMessage(DirectBuffer buffer, int offset, int length) {
        for (GatewayLink gateway : gateways) {
            if (gateway != null) {
                gateway.link.offer(buffer, offset, length);
            }
        }
    }

    /** Like {@link #broadcastMessage}, with the message that {@code encodeMessage} returns for each gateway's index. */
    public void sendToEachGateway(IntFunction<DirectBuffer> encodeMessage) {
        for (GatewayLink gateway : gateways) {
            if (gateway != null) {
                DirectBuffer message = encodeMessage.apply(gateway.clientId);
                gateway.link.offer(message, 0, message.capacity());
            }
        }
    }

    public void closeLinks(String reason) {
        for (GatewayLink gateway : gateways) {
            if (gateway != null) {
                gateway.link.close(reason);
            }
        }
    }

    void addGateway(Link link, CommitAnnouncer announcer, IntPredicate isGatewayReachable) {
        gateways =
                Arrays.copyOf(gateways, Math.max(gateways.length, link.getPeer().index() + 1));
        gateways[link.getPeer().index()] = new GatewayLink(
                link,
                announcer,
                isGatewayReachable,
                limits,
                environment.getClock().getNanoTime());
        divideWindow();
    }

    void removeGateway(GatewayLink gateway) {
        gateways[gateway.clientId] = null;
        divideWindow();
        subscriptions.removeGateway(gateway);
    }

    /** The log may name a client that this node's configuration lacks. */
    @Nullable
    GatewayLink findGateway(int clientId) {
        return clientId >= 0 && clientId < gateways.length ? gateways[clientId] : null;
    }

    void subscribe(GatewayLink gateway, int sessionId, int sessionEpoch, long nextReportIndex) {
        // The subscription of a gateway that preloads the session must not hide that the owner has none.
        if (engine.getSessions().getSessionEpoch(sessionId) > 0
                && engine.getSessions().findConnectedClientId(sessionId) != gateway.clientId) {
            subscribeOwnerIfFirst(sessionId, engine.getReports().getLastReportIndex(sessionId) + 1);
        }
        subscriptions.subscribe(gateway, sessionId, sessionEpoch, nextReportIndex);
    }

    void onExcessCount(GatewayLink gateway, long excessCount) {
        overload.addExcessRequests(gateway.updateExcessCount(excessCount));
    }

    FetchServer getFetchServer() {
        return fetchServer;
    }

    private void divideWindow() {
        int linkCount = (int) Arrays.stream(gateways).filter(Objects::nonNull).count();
        stateSender.setWindowBytes(limits.getWindowBytes(gatewayCount, linkCount));
    }

    private void sendStatusOrClose(long nowNs) {
        for (GatewayLink gateway : gateways) {
            if (gateway != null) {
                gateway.isStatusDue = true;
                stateSender.sendStatusIfDue(gateway, nowNs);
                gateway.link.flush();
                if (gateway.isStatusDue) {
                    gateway.link.close("the send buffer is full");
                }
            }
        }
    }

    private static boolean isQueryAnswer(DirectBuffer report, int offset) {
        return Messages.isQuery(RequestType.get(
                report.getByte(offset + Messages.HEADER_LENGTH + ReportDecoder.requestTypeEncodingOffset())));
    }

    private void broadcastSpread(int sessionId, int spreadPercent, Flag isOverloaded) {
        if (replica.isLeader()) {
            spread.sessionId(sessionId).spreadPercent(spreadPercent).isOverloaded(isOverloaded);
            broadcastMessage(spread.buffer(), 0, spread.limit());
        }
    }

    /** A new leader does not wait for thousands of Subscribes. The owner sends one if it has missed a report. */
    private void subscribeOwnerIfFirst(int sessionId, long reportIndex) {
        if (replica.isLeaderOrCandidate() && !subscriptions.hasSubscription(sessionId)) {
            GatewayLink owner = findGateway(engine.getSessions().findConnectedClientId(sessionId));
            if (owner != null) {
                subscriptions.subscribeAtHead(owner, sessionId, reportIndex);
            }
        }
    }

    void requestSessionState(int sessionId, int clientId) {
        GatewayLink gateway = findGateway(clientId);
        if (gateway != null) {
            gateway.requestSessionState(sessionId);
        }
    }

    /** Shares one budget among the links. The next step starts behind the link that exhausted it. */
    private int sendBulkTraffic(long nowNs) {
        int usedBytes = 0;
        for (int count = 0; count < gateways.length && usedBytes < limits.bulkStepBytes(); count++) {
            GatewayLink gateway = gateways[firstBulkClientId];
            firstBulkClientId = firstBulkClientId + 1 == gateways.length ? 0 : firstBulkClientId + 1;
            if (gateway != null) {
                usedBytes += stateSender.sendDefinitions(gateway);
                // Both get the same budget, so that neither can starve the other.
                int budgetBytes = limits.bulkStepBytes() - usedBytes;
                usedBytes += catchUpSender.sendReports(gateway, budgetBytes, nowNs);
                usedBytes += fetchServer.startFetches(gateway, budgetBytes, nowNs);
            }
        }
        return usedBytes;
    }
}
