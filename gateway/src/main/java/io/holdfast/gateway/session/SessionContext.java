package io.holdfast.gateway.session;

import io.holdfast.config.GatewaySettings;
import io.holdfast.fix.codec.FixWriter;
import io.holdfast.fix.session.SessionRules;
import io.holdfast.fix.venue.ReportEncoder;
import io.holdfast.fix.venue.RequestTranslator;
import io.holdfast.gateway.broker.InputScheduler;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.gateway.cluster.FetchScheduler;
import io.holdfast.gateway.journal.RecordStream;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.gateway.order.OrderTable;
import io.holdfast.gateway.order.OrderTracker;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;

/** The services and codecs that all sessions of one event loop share. */
public final class SessionContext {
    private static final int RESEND_FETCH_COUNT = 2;
    private static final int OPEN_ORDER_FETCH_COUNT = 4;
    private static final long OPEN_ORDER_FETCH_TIMEOUT_NS = 300_000_000L;

    /** A resend may wait for a busy disk, and repeating it would add to that disk's queue. */
    private static final long RESEND_FETCH_TIMEOUT_NS = 1_000_000_000L;

    public final ClusterClient client;
    public final GatewayMetrics metrics;
    public final SessionDirectory directory;
    public final SessionRules rules;
    public final FetchScheduler resendFetches;
    public final FetchScheduler openOrderFetches;
    public final RecordWriter recordWriter;
    public final InputScheduler inputScheduler = new InputScheduler(this::getNowNs);

    final RecordStream records;
    final long slowReaderTimeoutNs;
    final OrderTable orderTable;
    final LateResponder lateResponder;
    final OrderTracker orderTracker = new OrderTracker();
    final RequestTranslator translator = new RequestTranslator();
    final ReportEncoder reportEncoder = new ReportEncoder();
    final FixWriter writer = new FixWriter();
    final MessageHeaderDecoder headerDecoder = new MessageHeaderDecoder();
    final MessageHeaderEncoder headerEncoder = new MessageHeaderEncoder();

    final Clock clock;
    /** The output that all sessions have queued behind held Logon replies. */
    long logonBacklogBytes;

    private boolean timeIsCurrent;
    private long nowNs;
    private long epochNs;

    public SessionContext(
            Environment environment,
            GatewaySettings settings,
            ClusterClient client,
            RecordStream records,
            SessionDirectory directory,
            GatewayMetrics metrics) {
        this.client = client;
        this.records = records;
        this.directory = directory;
        this.metrics = metrics;
        clock = environment.getClock();
        rules = new SessionRules(settings.sendingTimeTolerance().toNanos());
        slowReaderTimeoutNs = settings.slowReaderTimeout().toNanos();
        orderTable = new OrderTable(environment.getRandom().nextLong());
        resendFetches = new FetchScheduler(client, RESEND_FETCH_COUNT, RESEND_FETCH_TIMEOUT_NS, clock.getNanoTime());
        openOrderFetches =
                new FetchScheduler(client, OPEN_ORDER_FETCH_COUNT, OPEN_ORDER_FETCH_TIMEOUT_NS, clock.getNanoTime());
        recordWriter = new RecordWriter(records);
        lateResponder = new LateResponder(client, records, orderTracker, metrics);
    }

    /** Tells whether Logons can be served: the journal is committed and the session definitions have arrived. */
    public boolean isReady() {
        return records.isRecovered() && client.isDirectoryCurrent();
    }

    /** Makes the next time query read the clock. Called at the end of each event loop iteration. */
    public void expireTime() {
        timeIsCurrent = false;
    }

    public long getNowNs() {
        refreshTime();
        return nowNs;
    }

    public long getEpochNs() {
        refreshTime();
        return epochNs;
    }

    private void refreshTime() {
        if (!timeIsCurrent) {
            timeIsCurrent = true;
            nowNs = clock.getNanoTime();
            epochNs = clock.getEpochNanos();
        }
    }
}
