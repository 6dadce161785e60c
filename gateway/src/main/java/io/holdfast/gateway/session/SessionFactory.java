package io.holdfast.gateway.session;

import io.holdfast.config.GatewaySettings;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.session.FixSession;
import io.holdfast.fix.session.SessionHost;
import io.holdfast.fix.session.SessionIdentity;
import io.holdfast.fix.session.SessionRules;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.broker.OutputQueue;
import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.cancel.CopySender;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.ReplicaFetches;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderCache;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.gateway.order.PendingAmendments;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.agrona.DirectBuffer;

/** Creates the parts of each {@link ActiveSession}, and gives each part only the shared services that it uses. */
public final class SessionFactory {
    private static final long MAX_TOTAL_QUEUED_BYTES = 48 * 1024 * 1024;
    private static final long MAX_TOTAL_LOGON_BACKLOG_BYTES = 32 * 1024 * 1024;

    private final LoopClock clock;
    private final ClusterClient client;
    private final RecordStream records;
    private final ReplicaFetches fetches;
    private final SessionDirectory directory;
    private final GatewayMetrics metrics;
    private final OrderTable orderTable;
    private final SessionRules rules;
    private final long slowReaderTimeoutNs;
    private final RecordWriter recordWriter;
    private final LateResponder lateResponder;
    private final ResponseRun run;
    private final CancelClassifier cancels;
    private final RequestShedder shedder;
    private final BacklogCredit credit;
    private final ByteBudget totalQueued = new ByteBudget(MAX_TOTAL_QUEUED_BYTES);

    /** Apart from the buffers' budget, which an overload's unread input can exhaust. */
    private final ByteBudget amendmentBudget;

    private final ByteBudget totalLogonBacklog = new ByteBudget(MAX_TOTAL_LOGON_BACKLOG_BYTES);
    private final OrderTracker orderTracker;
    private final Preloader preloader;
    private final RequestTranslator translator;
    private final BusinessRejectWriter rejects = new BusinessRejectWriter();
    private final ReportEncoder reportEncoder = new ReportEncoder();
    private final FixWriter writer = new FixWriter();
    private final FixMessage keepAliveMessage = new FixMessage();

    public SessionFactory(
            GatewaySettings settings,
            LoopClock clock,
            ClusterClient client,
            RecordStream records,
            CopySender copySender,
            ReplicaFetches fetches,
            SessionDirectory directory,
            OrderTable orderTable,
            ByteBudget bufferBudget,
            GatewayMetrics metrics) {
        this.clock = clock;
        this.client = client;
        this.records = records;
        this.fetches = fetches;
        this.directory = directory;
        this.orderTable = orderTable;
        this.metrics = metrics;
        rules = new SessionRules(settings.sendingTimeTolerance().toNanos());
        slowReaderTimeoutNs = settings.slowReaderTimeout().toNanos();
        translator = new RequestTranslator(client::getActiveVersion, settings.regulatoryTags());
        recordWriter = new RecordWriter(records);
        orderTracker = new OrderTracker(
                () -> client.getDayStartNs(clock.getEpochNs()),
                client::getReportedDayStartNs,
                client::shiftReportTime,
                client::precedesClose);
        orderTable.setDayStartSupplier(client::getReportedDayStartNs);
        run = new ResponseRun(clock, client);
        cancels = new CancelClassifier(records, orderTracker);
        ShedReplaces shedReplaces = new ShedReplaces(records, copySender);
        lateResponder = new LateResponder(
                clock, client, records, run, cancels, copySender, shedReplaces, orderTracker, metrics);
        shedder = new RequestShedder(clock, client, records, run, shedReplaces);
        amendmentBudget = new ByteBudget(bufferBudget.getLimitBytes() / 2);
        credit = new BacklogCredit(client, records, clock.getNowNs());
        preloader = new Preloader(clock, client, directory, this::createOrders);
    }

    /** Returns the size of all requests that wait for their first response. */
    public long getQueuedBytes() {
        return totalQueued.getUsedBytes();
    }

    public Preloader getPreloader() {
        return preloader;
    }

    ActiveSession createSession(SessionScheduler scheduler, AcceptedLogon logon) {
        return new ActiveSession(logon, this, scheduler, clock, client, lateResponder, metrics);
    }

    FixSession createProtocol(SessionHost host, SessionIdentity identity, AcceptedLogon logon) {
        return new FixSession(
                host, identity, rules, logon.request(), logon.grant().nextInboundSeqNum(), clock.getNowNs());
    }

    BacklogCredit getCredit() {
        return credit;
    }

    RequestShedder getShedder() {
        return shedder;
    }

    OrderFlow createOrderFlow(AcceptedLogon logon, Consumer<DirectBuffer> trackRefusal) {
        return new OrderFlow(
                clock,
                client,
                records,
                credit,
                translator,
                totalQueued,
                metrics,
                logon,
                new RecordDeferrer(
                        records,
                        cancels,
                        metrics.deferredBacklogs,
                        logon.entry().getSessionId(),
                        client.getMaxInFlightCount()),
                run::getIntervalNs,
                trackRefusal);
    }

    TransmitScheduler createTransmitScheduler() {
        return new TransmitScheduler(client, clock);
    }

    SheddingPolicy createSheddingPolicy(TransmitScheduler scheduler) {
        return new SheddingPolicy(client, clock, scheduler, metrics);
    }

    RequestGate createGate(SessionEntry entry, ReportedOrders orders, OrderFlow flow, OutboundSequence outbound) {
        return new RequestGate(
                clock, rejects, metrics, orderTable, entry, orders, flow, outbound, new UnansweredClOrdIds());
    }

    /** Returns the session's preloaded orders, or starts to load them. */
    ReportedOrders loadOrders(FetchOwner session, AcceptedLogon logon) {
        ReportedOrders orders = preloader.takeOrders(logon.entry().getSessionId(), logon.grant());
        if (orders == null) {
            orders = createOrders(session);
            orders.startLoading(logon.grant().lastReportIndex());
        } else {
            orders.setOwner(session);
            metrics.preloadedLogons.increment();
        }
        PendingAmendments amendments = orders.getAmendments();
        Object previous = logon.socket().replaceAttachment(amendments);
        amendments.startEpoch(logon.grant().lastReportIndex(), (PendingAmendments) previous);
        return orders;
    }

    private ReportedOrders createOrders(FetchOwner session) {
        int sessionId = session.getSessionId();
        return new ReportedOrders(
                clock,
                fetches.openOrders(),
                orderTracker,
                session,
                new OrderCache(orderTable, () -> directory.countFirmOrders(sessionId)),
                new PendingAmendments(amendmentBudget));
    }

    MessageEncoder createEncoder(int sessionId, SessionIdentity identity) {
        return new MessageEncoder(clock, writer, reportEncoder, directory, sessionId, identity);
    }

    /** Before cluster version 6 a reset waives all that is delivered, and a scheduled one is not the broker's choice. */
    DeliveryTracker createDeliveryTracker(AcceptedLogon logon) {
        long intervalNs = TimeUnit.SECONDS.toNanos(logon.request().heartbeatSeconds());
        return new DeliveryTracker(
                logon.grant(), intervalNs, logon.entry().getDefinition().resetAtEndOfDay());
    }

    KeepAliveSender createKeepAliveSender(
            AcceptedLogon logon, OutputQueue queue, MessageEncoder encoder, DeliveryTracker delivery) {
        return new KeepAliveSender(queue, encoder, delivery, keepAliveMessage, logon);
    }

    OutboundSequence createOutbound(
            AcceptedLogon logon,
            MessageEncoder encoder,
            OutputQueue queue,
            DeliveryTracker delivery,
            LongSupplier durableInboundSeqNum) {
        return new OutboundSequence(
                recordWriter,
                logon.entry().getSessionId(),
                logon.grant(),
                encoder,
                queue,
                delivery,
                durableInboundSeqNum);
    }

    Resender createResender(
            FetchOwner session,
            SessionEntry entry,
            MessageEncoder encoder,
            OutputQueue queue,
            DeliveryTracker delivery,
            RecoveryHold hold) {
        return new Resender(
                fetches.resends(),
                metrics.resentMessages,
                session,
                encoder,
                queue,
                delivery,
                entry.getGapTimer(),
                hold);
    }

    LogonResolver createLogonResolver(AcceptedLogon logon, OutboundSequence outbound) {
        return new LogonResolver(recordWriter, logon.entry().getSessionId(), logon.grant(), outbound);
    }

    LogonReplyGate createLogonGate() {
        return new LogonReplyGate(clock, totalLogonBacklog);
    }

    SessionOutput createOutput(
            AcceptedLogon logon,
            OutputQueue queue,
            OutboundSequence outbound,
            DeliveryTracker delivery,
            Resender resender,
            LogonReplyGate logonGate) {
        ReportSubscription subscription = new ReportSubscription(
                client, logon.entry().getSessionId(), logon.grant().sessionEpoch());
        return new SessionOutput(
                records, slowReaderTimeoutNs, queue, outbound, delivery, resender, subscription, logonGate);
    }
}
