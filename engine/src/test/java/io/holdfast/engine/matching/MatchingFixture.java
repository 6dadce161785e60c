package io.holdfast.engine.matching;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.matching.stage.RequestDecoder;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.CancelTradeDecoder;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineFirmDecoder;
import io.holdfast.protocol.sbe.DefineFirmEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.FirmInfoDecoder;
import io.holdfast.protocol.sbe.FirmInfoEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.zip.CRC32;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * An engine with instruments AAA and BBB, and with one session for each of 4 firms. It asserts that ExecIDs and
 * OrderIDs rise, and numbers the accepted orders from 1 in the reports that it returns.
 */
public final class MatchingFixture {
    static final int SESSION_COUNT = 4;
    static final long MAX_PRICE = 1_000_000 * Messages.PRICE_SCALE;
    static final long MAX_QUANTITY = 1_600_000_000;

    private static final int CHUNK_SIZE = 4096;

    public MatchingEngine engine;
    /** The log time. Each request adds 1. */
    public long timestampNs;

    public long inboundSeqNum;
    int resumeCount;

    /** Runs between the decode stage and the match stage of each request. */
    public Runnable afterDecoding = () -> {};

    final HeapHistoryStore historyStore = new HeapHistoryStore();

    private final WorkLimits limits;
    private final HistoryConfig historyConfig;
    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[2048]);
    private final byte[] requestBytes = new byte[buffer.capacity()];
    private final PrefetchQueue prefetchQueue = new PrefetchQueue(MatchingEngine.MAX_PREFETCH_LINE_COUNT);
    private final List<TestReport> reports = new ArrayList<>();
    private final Map<Long, Long> orderNumbersById = new HashMap<>();
    private final Map<Long, Long> orderIdsByNumber = new HashMap<>(Map.of(0L, 0L));
    private final TradeReports tradeReports = new TradeReports();
    private final CRC32 checksum = new CRC32();
    private StateMemory memory = StateMemory.onHeap(CHUNK_SIZE);
    private long lastExecId;
    private long lastOrderId;

    public MatchingFixture(int quantum) {
        this(
                new WorkLimits(
                        quantum, WorkLimits.PRODUCTION.maxCountedMakers(), WorkLimits.PRODUCTION.minDeepOrderCount()),
                ClusterVersion.LATEST);
    }

    public MatchingFixture(WorkLimits limits, int clusterVersion) {
        this(limits, clusterVersion, HistoryConfig.PRODUCTION);
    }

    MatchingFixture(WorkLimits limits, int clusterVersion, HistoryConfig historyConfig) {
        this.limits = limits;
        this.historyConfig = historyConfig;
        engine = createEngine();
        activateVersion(clusterVersion);
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            defineSession(sessionId, TestPolicy.createUnlimited(sessionId, SelfTradePolicy.ALLOW));
        }
        defineInstrument("AAA", 0, 1, 1, false);
        defineInstrument("BBB", 0, 5, 10, false);
    }

    /** Activates {@code clusterVersion} as a leader of the release that introduced it. */
    public void activateVersion(int clusterVersion) {
        activateVersion(clusterVersion, clusterVersion);
    }

    public void activateVersion(int clusterVersion, int leaderSchemaVersion) {
        ActiveVersion version = new ActiveVersion(memory);
        int previousVersion = version.getVersion();
        version.raiseVersion(clusterVersion);
        engine.onVersionRaised(previousVersion, leaderSchemaVersion, timestampNs);
        if (clusterVersion >= ClusterVersion.V3) {
            engine.startLinkingClOrdIds();
        }
    }

    public void defineSession(int sessionId, TestPolicy policy) {
        new DefineSessionEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .fileFingerprint(sessionId)
                .enabled(Messages.toFlag(policy.isEnabled()))
                .dropCopy(Messages.toFlag(policy.isDropCopy()))
                .cancelOnDisconnect(Messages.toFlag(policy.cancelsOnDisconnect()))
                .selfTradePolicy(policy.selfTradePolicy())
                .maxOpenOrders(policy.maxOpenOrders())
                .maxOrderQuantity(policy.maxQuantity())
                .maxOrderNotional(policy.maxNotional())
                .statusMessages(Flag.FALSE);
        engine.defineSession(
                sessionId,
                policy.firmId(),
                new DefineSessionDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }

    public CommandOutcome defineInstrument(
            String symbol, long fingerprint, long tickSize, long lotSize, boolean isHalted) {
        return defineInstrument(
                symbol,
                encoder -> encoder.fileFingerprint(fingerprint)
                        .tickSize(tickSize)
                        .lotSize(lotSize)
                        .minPrice(tickSize)
                        .halted(Messages.toFlag(isHalted)));
    }

    /** {@code changes} sets the fields that differ from those of AAA. */
    public CommandOutcome defineInstrument(String symbol, Consumer<DefineInstrumentEncoder> changes) {
        return defineInstrument(symbol, TickTable.NONE, changes);
    }

    CommandOutcome defineInstrument(String symbol, TickTable tickTable, Consumer<DefineInstrumentEncoder> changes) {
        changes.accept(new DefineInstrumentEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .fileFingerprint(0)
                .tickSize(1)
                .lotSize(1)
                .minPrice(1)
                .maxPrice(MAX_PRICE)
                .maxQuantity(MAX_QUANTITY)
                .halted(Flag.FALSE)
                .bandBasisPoints(0)
                .staticBandBasisPoints(0)
                .referencePrice(0)
                .resetsReferencePrice(Flag.FALSE)
                .isin("")
                .currency("")
                .mic("")
                .cancelsOrders(Flag.FALSE)
                .delisted(Flag.FALSE)
                .symbol(symbol)
                .putTickTable(tickTable.encodeBytes(), 0, tickTable.rows().size() * TickTable.ROW_LENGTH)
                .reason(""));
        DefineInstrumentDecoder definition =
                new DefineInstrumentDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        while (!engine.getAdjuster().runCancelStep(definition, timestampNs)) {
            resumeCount++;
        }
        return engine.defineInstrument(definition);
    }

    public void defineFirm(int firmId, long maxOpenNotional) {
        defineFirm(firmId, maxOpenNotional, 0);
    }

    public void defineFirm(int firmId, long maxOpenNotional, long maxExecutedNotional) {
        new DefineFirmEncoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder())
                .maxOpenNotional(maxOpenNotional)
                .maxExecutedNotional(maxExecutedNotional);
        engine.getControls()
                .defineFirm(firmId, new DefineFirmDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder()));
    }

    public long getOpenNotional(int firmId) {
        engine.getControls()
                .encodeFirm(firmId, new FirmInfoEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()));
        return new FirmInfoDecoder()
                .wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder())
                .openNotional();
    }

    public void defineCalendar(TradingCalendar calendar) {
        engine.getAuctionSchedule().changeCalendar(buffer, 0, calendar.encodeCommand(buffer, 0), timestampNs);
    }

    public DefineInstrumentDecoder getInstrument(int index) {
        engine.encodeInstrument(
                index, new DefineInstrumentEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()));
        return new DefineInstrumentDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
    }

    /** Applies the requests to the end and returns their reports. */
    public List<TestReport> submitRequests(TestRequest... requests) {
        for (TestRequest request : requests) {
            applyRequest(request, _ -> {});
        }
        return takeReports();
    }

    void applyRequest(TestRequest request, Consumer<MutableDirectBuffer> corruption) {
        encodeRequest(request);
        corruption.accept(buffer);
        buffer.getBytes(0, requestBytes);
        RequestDecoder decoder = engine.getStages().getDecoder();
        RequestGroup group = decoder.startGroup(requestBytes);
        decoder.addOrder(group, 0, 0);
        decoder.publishGroup(group, buffer.capacity());
        afterDecoding.run();
        engine.startGroup(engine.getStages().takeGroup(() -> false), prefetchQueue);
        engine.getStages().startRequest(group, 0);
        engine.loadRequest(group, 0);
        finishRequest(engine.applyLoadedRequest(++timestampNs));
    }

    /** The broker sent the request {@code age} messages ago. */
    void applyHeldRequest(TestRequest request, int age, long maxOrderId, long noticeOrderId, boolean precedesClose) {
        encodeRequest(request);
        OrderRequestDecoder decoder =
                new OrderRequestDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        finishRequest(engine.applyHeldRequest(
                decoder,
                Math.max(1, inboundSeqNum - age),
                maxOrderId,
                noticeOrderId,
                precedesClose,
                !precedesClose,
                ++timestampNs));
    }

    public CommandOutcome cancelTrade(long tradeId) {
        CancelTradeDecoder command = new CancelTradeDecoder()
                .wrapAndApplyHeader(
                        new UnsafeBuffer(tradeReports.encodeCancel(0, tradeId)), 0, new MessageHeaderDecoder());
        CommandOutcome outcome;
        while ((outcome = engine.getTradeCanceller().cancelTrade(command, timestampNs)) == null) {
            advanceHistory();
        }
        return outcome;
    }

    private void encodeRequest(TestRequest request) {
        request.encodeRequest(
                new OrderRequestEncoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderEncoder()),
                ++inboundSeqNum,
                orderIdsByNumber.getOrDefault(request.orderNumber, -1L));
    }

    private void finishRequest(boolean isFinishedAtOnce) {
        for (boolean isFinished = isFinishedAtOnce; !isFinished; resumeCount++) {
            advanceHistory();
            isFinished = engine.resumeRequest();
        }
    }

    private void advanceHistory() {
        historyStore.completeRead();
        engine.getHistory().continueLoading();
    }

    List<TestReport> runBackgroundStep() {
        engine.runBackgroundStep(timestampNs);
        return takeReports();
    }

    public List<TestReport> finishBackgroundWork() {
        while (engine.hasBackgroundWork()) {
            engine.runBackgroundStep(timestampNs);
        }
        return takeReports();
    }

    /** Adds one page of open orders to {@code page} and returns the next cursor. */
    public long scanPage(int sessionId, long cursor, int pageSize, List<TestReport> page) {
        advanceHistory();
        return engine.scanOpenOrders(
                sessionId,
                cursor,
                pageSize,
                0,
                (_, report, offset, _) -> page.add(decodeReport(sessionId, wrapReport(report, offset))));
    }

    public List<TestReport> scanOpenOrders(int sessionId) {
        List<TestReport> items = new ArrayList<>();
        long cursor = 0;
        do {
            cursor = scanPage(sessionId, cursor, 3, items);
        } while (cursor != 0);
        List<TestReport> orders =
                items.stream().filter(item -> item.origClOrdId().isEmpty()).toList();
        // The item of another ClOrdID must repeat a listed order.
        assertThat(items)
                .map(TestReport::order)
                .isSubsetOf(orders.stream().map(TestReport::order).toList());
        return orders.stream()
                .takeWhile(item -> item.order().leavesQuantity() > 0)
                .toList();
    }

    /** Replaces the engine with one over a copy of its memory. */
    public void restoreFromSnapshot() {
        StateMemory copy = StateMemory.onHeap(CHUNK_SIZE);
        List<String> names = memory.getRegionNames();
        engine.getStages().prepareCapture();
        MemoryCapture capture = memory.startCapture((region, address, page, offset) ->
                copy.getRegion(names.get(region)).putBytes(address, page, offset, PagedRegion.PAGE_SIZE));
        while (!capture.isComplete()) {
            capture.scanPage();
        }
        historyStore.cancelReads();
        memory = copy;
        engine = createEngine();
    }

    /** Raises the count of the table's allocated words to its limit. */
    void fillClOrdIdTable() {
        memory.getRegion("matching.clOrdIds.texts").putInt(0, Integer.MAX_VALUE - 1000);
    }

    long getUsedBytes() {
        return memory.getUsedBytes();
    }

    long getAllocatedBytes() {
        return memory.getAllocatedBytes();
    }

    /** Returns a checksum of every byte of every report so far. */
    long getChecksum() {
        return checksum.getValue();
    }

    public List<TestReport> takeReports() {
        List<TestReport> taken = List.copyOf(reports);
        reports.clear();
        return taken;
    }

    public static void assertReports(List<TestReport> actual, String... expectedSummaries) {
        assertThat(actual).map(TestReport::formatSummary).containsExactly(expectedSummaries);
    }

    private MatchingEngine createEngine() {
        return new MatchingEngine(
                memory, this::onReport, PipelineConfig.SIMULATION, historyConfig, historyStore, limits);
    }

    private void onReport(int sessionId, DirectBuffer encoded, int offset, int length) {
        byte[] bytes = new byte[length];
        encoded.getBytes(offset, bytes);
        checksum.update(bytes);
        ReportDecoder report = wrapReport(new UnsafeBuffer(bytes), 0);
        if (report.requestType() != RequestType.MASS_STATUS && report.requestType() != RequestType.STATUS) {
            assertThat(report.sessionId()).isEqualTo(sessionId);
        }
        assertThat(report.execId()).isGreaterThan(lastExecId);
        assertThat(report.transactTimeNs()).isEqualTo(timestampNs);
        lastExecId = report.execId();
        tradeReports.addReport(report);
        if (report.execType() == '0') {
            assertThat(report.orderId()).isGreaterThan(lastOrderId);
            lastOrderId = report.orderId();
            orderNumbersById.put(lastOrderId, orderNumbersById.size() + 1L);
            orderIdsByNumber.put((long) orderNumbersById.size(), lastOrderId);
        }
        reports.add(decodeReport(sessionId, report));
    }

    private TestReport decodeReport(int recipientId, ReportDecoder report) {
        return TestReport.decodeReport(recipientId, report, orderNumbersById.getOrDefault(report.orderId(), 0L));
    }

    private static ReportDecoder wrapReport(DirectBuffer encoded, int offset) {
        return new ReportDecoder().wrapAndApplyHeader(encoded, offset, new MessageHeaderDecoder());
    }

    void setPhase(InstrumentPhase phase) {
        setPhase(phase, 0);
    }

    void setPhase(InstrumentPhase phase, long durationNs) {
        engine.getAuctions().setPhase(1, phase, timestampNs, durationNs);
    }

    /** Applies one UncrossAuctions. */
    List<TestReport> applyUncross() {
        while (!engine.getAuctions().runUncrossStep(timestampNs)) {
            resumeCount++;
        }
        return takeReports();
    }

    /** Applies UncrossAuctions until no auction is due. */
    List<TestReport> applyDueUncrosses() {
        List<TestReport> uncrossReports = new ArrayList<>();
        while (engine.getAuctions().getNextEndTimeNs() <= timestampNs) {
            uncrossReports.addAll(applyUncross());
        }
        return uncrossReports;
    }

    /** Ends the auction of AAA. */
    List<TestReport> uncrossBook() {
        setPhase(InstrumentPhase.CONTINUOUS);
        return applyDueUncrosses();
    }
}
