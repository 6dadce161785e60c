package io.holdfast.engine.matching;

import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.engine.matching.clordid.ClOrdIdRecorder;
import io.holdfast.engine.matching.clordid.ClOrdIdResolver;
import io.holdfast.engine.matching.feed.FeedSessions;
import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.matching.history.HistoryStore;
import io.holdfast.engine.matching.history.OrderHistory;
import io.holdfast.engine.matching.order.Instrument;
import io.holdfast.engine.matching.order.OpenOrderSampler;
import io.holdfast.engine.matching.order.Request;
import io.holdfast.engine.matching.report.ReportSink;
import io.holdfast.engine.matching.report.ReportWriter;
import io.holdfast.engine.matching.stage.RequestGroup;
import io.holdfast.engine.matching.stage.RequestStages;
import io.holdfast.engine.memory.PrefetchQueue;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.AuctionKind;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.DefineInstrumentDecoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionDecoder;
import io.holdfast.protocol.sbe.DefinitionConflict;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The deterministic matching state machine: the same calls on the same {@link StateMemory} give the same reports.
 * Bulk cancels take effect at once, and their reports follow from {@link #runBackgroundStep}.
 */
public final class MatchingEngine {
    /** The capacity that the queue of {@link #startGroup} needs. */
    public static final int MAX_PREFETCH_LINE_COUNT = 16 * RequestGroup.MAX_SIZE;

    /** The trades of one instrument in one entry, which keep all other orders waiting. */
    private static final int UNCROSS_QUANTA_PER_ENTRY = 128;

    /** Freeing a record writes no report, so a step can free more records than it can cancel orders. */
    private static final int RECLAIMED_RECORDS_PER_ORDER = 4;

    private final MatchingState state;

    private final StorageQuota quota;
    private final ReportWriter reports;
    private final OrderMatcher matcher;
    private final SweepScheduler sweeps;
    private final StatusPublisher statusPublisher;
    private final OrderCommands commands;
    private final RequestHandler handler;
    private final VenueControls controls;
    private final Supervision supervision;
    private final Auctions auctions;
    private final QuarantinedRequests quarantine;
    private final AuctionSchedule auctionSchedule;
    private final FeedSessions feedSessions;
    private final TradeCanceller tradeCanceller;
    private final InstrumentAdjuster adjuster;
    private final InstrumentMerger instrumentMerger;
    private final MemoryReclaimer reclaimer;

    /** Replaces the counts that a close has cleared, until the reclaimer has rebuilt them. No result of a request depends on it. */
    private final Long2LongHashMap sessionBytesAtClose = new Long2LongHashMap(-1);

    private final OpenOrderScanner scanner;
    private final RequestPrefetcher prefetcher;
    private final RequestStages stages;
    private final Request groupRequest = new Request();
    private final Request laterRequest = new Request();
    private final Request heldRequest = new Request();
    private final Request version2HeldRequest = new Request();
    private final int quantum;

    private Request request = groupRequest;
    private boolean isRequestUnanswered;

    /** The group of {@link #request}, until the reads for its requests after {@link #groupIndex} have started. */
    private @Nullable RequestGroup unreadGroup;

    private int groupIndex;

    /** {@code memory} is new or restored from a snapshot. */
    public MatchingEngine(
            StateMemory memory,
            ReportSink sink,
            PipelineConfig pipeline,
            HistoryConfig historyConfig,
            HistoryStore historyStore) {
        this(memory, sink, pipeline, historyConfig, historyStore, WorkLimits.PRODUCTION);
    }

    MatchingEngine(
            StateMemory memory,
            ReportSink sink,
            PipelineConfig pipeline,
            HistoryConfig historyConfig,
            HistoryStore historyStore,
            WorkLimits limits) {

        stages = new RequestStages(memory, pipeline);
        quota = new StorageQuota(memory, sink::countRetainedReports);
        quantum = limits.quantum();
        state = new MatchingState(memory, limits.minDeepOrderCount(), stages, historyConfig, historyStore);
        reports = new ReportWriter(
                state.rules, state.orders, state.instruments, state.counters, state.hours, state.bands, sink);
        OrderCloser closer = new OrderCloser(state, reports);
        sweeps = new SweepScheduler(memory, state, closer, reports, quantum);
        matcher = new OrderMatcher(
                state, closer, sweeps, reports, limits.maxCountedMakers(), this::startVolatilityAuction);
        RequestValidator validator = new RequestValidator(state, quota);
        statusPublisher = new StatusPublisher(memory, state, validator, sweeps, reports);
        ClOrdIdResolver resolver = state.createResolver(closer::applyBarriers);
        ClOrdIdRecorder recorder = state.createRecorder(resolver);
        commands = new OrderCommands(state, resolver, recorder, validator, closer, matcher, sweeps, reports);
        handler = new RequestHandler(
                state,
                resolver,
                recorder,
                commands,
                validator,
                sweeps,
                statusPublisher,
                new DropCopyStatus(state, resolver, sweeps, reports, sink::isVenueDropCopy),
                reports);
        controls = new VenueControls(state, statusPublisher, this::cancelFirmOrders);
        supervision = new Supervision(state, closer, sweeps, reports);
        auctions = new Auctions(state, closer, matcher, statusPublisher, reports, UNCROSS_QUANTA_PER_ENTRY * quantum);
        quarantine = new QuarantinedRequests(
                memory,
                state,
                resolver,
                index -> auctions.setPhase(index, InstrumentPhase.HALTED, /* timestampNs= */ 0, /* durationNs= */ 0));
        auctionSchedule = new AuctionSchedule(memory, state, auctions, controls);
        feedSessions = new FeedSessions(
                state.bookEvents,
                state.counters,
                state.orders,
                state.instruments,
                state.books,
                state.barriers,
                () -> sweeps.hasWork() || auctions.mayHaveInvisibleOrders());
        tradeCanceller = new TradeCanceller(memory, state, closer, reports);
        adjuster = new InstrumentAdjuster(state, closer, reports);
        instrumentMerger = new InstrumentMerger(state, closer, statusPublisher);
        reclaimer = new MemoryReclaimer(memory, state);
        scanner = new OpenOrderScanner(state, reclaimer, reports);
        prefetcher = new RequestPrefetcher(state, sink);
    }

    /** Adds or updates a session. IDs are dense from 0. Only the fixed-size fields of {@code definition} are read. */
    public void defineSession(int sessionId, int firmId, DefineSessionDecoder definition) {
        if (state.policies.isDefined(sessionId) && state.policies.getFirmId(sessionId) != firmId) {
            state.depthIndex.dropAllDepths();
        }
        state.policies.defineSession(sessionId, firmId, definition);
        state.firms.updateSessionFlags(sessionId);
        state.subscriptions.setConfigured(
                sessionId, definition.statusMessages() == Flag.TRUE && state.rules.isVersion3Active());
        state.clOrdIds.addSeedEntropy(definition.fileFingerprint());
    }

    /** Returns INVALID for inconsistent limits, and CONFLICT for a new tick size while orders rest. */
    public CommandOutcome defineInstrument(DefineInstrumentDecoder definition) {
        Instrument previous = state.instruments.findInstrument(definition);
        CommandOutcome outcome = state.instruments.defineInstrument(definition);
        Instrument current = state.instruments.findInstrument(definition);
        if (current != null) {
            auctions.onInstrumentDefined(previous, current);
            if (previous == null) {
                auctionSchedule.onInstrumentAdded(current.index());
            }
        }
        state.depthIndex.dropDepthsWithOtherTickSize();
        return outcome;
    }

    /** Checks a definition, as if {@code addedCount} new instruments preceded it, and changes nothing. */
    public DefinitionConflict findInstrumentConflict(DefineInstrumentDecoder definition, int addedCount) {
        return state.instruments.findConflict(definition, addedCount);
    }

    public boolean hasInstrument(DefineInstrumentDecoder definition) {
        return state.instruments.findInstrument(definition) != null;
    }

    public int getInstrumentCount() {
        return state.instruments.countSymbols();
    }

    /** Encodes the definition with {@code index}, counted from 0, into an {@code encoder} that is already wrapped. */
    public void encodeInstrument(int index, DefineInstrumentEncoder encoder) {
        state.instruments.encodeInstrument(index, encoder);
    }

    public VenueControls getControls() {
        return controls;
    }

    public Supervision getSupervision() {
        return supervision;
    }

    public TradeCanceller getTradeCanceller() {
        return tradeCanceller;
    }

    public Auctions getAuctions() {
        return auctions;
    }

    public QuarantinedRequests getQuarantine() {
        return quarantine;
    }

    /** Tells whether the unfinished request still waits, for the order history or for a sweep, before it is handled. */
    public boolean isRequestUnanswered() {
        return isRequestUnanswered;
    }

    public AuctionSchedule getAuctionSchedule() {
        return auctionSchedule;
    }

    public InstrumentAdjuster getAdjuster() {
        return adjuster;
    }

    public FeedSessions getFeedSessions() {
        return feedSessions;
    }

    public RequestStages getStages() {
        return stages;
    }

    /** Loads what {@code group} will need into the CPU cache, together with the lines in {@code queue}. */
    public void startGroup(RequestGroup group, PrefetchQueue queue) {
        requireFinishedRequest();
        if (!group.hasFinalHashes) {
            state.clOrdIds.shareHashSeed(stages.getDecoder());
        }
        stages.clOrdIdIndex.startGroup(group);
        prefetcher.prefetchGroup(group, queue);
    }

    /** Returns an order of the started group, in an object that the next call reuses. */
    public Request loadRequest(RequestGroup group, int index) {
        requireFinishedRequest();
        group.loadRequest(index, state.instruments, groupRequest);
        setGroupPosition(group, index);
        return groupRequest;
    }

    /** Names the next request's position, so that the history's reads for the rest of {@code group} can overlap with its own. */
    public void setGroupPosition(@Nullable RequestGroup group, int index) {
        unreadGroup = group;
        groupIndex = index;
    }

    /**
     * Applies the request of {@link #loadRequest}, or ignores it if its session is undefined.
     *
     * @return false if it is unfinished: the caller must then call {@link #resumeRequest} until that returns true, and
     *     neither change state nor start a snapshot in between
     */
    public boolean applyLoadedRequest(long timestampNs) {
        return startRequest(groupRequest, timestampNs);
    }

    /**
     * Like {@link #applyLoadedRequest}, for a request that got a pending notice. It leaves the group as it is.
     *
     * @param sentSeqNum the MsgSeqNum under which the broker sent the request
     * @param maxOrderId from {@link #addHeldRequestBarrier}, or Long.MAX_VALUE if no later request has been applied
     * @param noticeOrderId the OrderID of the notice, or 0
     * @param precedesClose whether the day closed between the request and that barrier
     * @param isReceivedToday whether its gateway received the request after the last close
     */
    public boolean applyHeldRequest(
            OrderRequestDecoder decoder,
            long sentSeqNum,
            long maxOrderId,
            long noticeOrderId,
            boolean precedesClose,
            boolean isReceivedToday,
            long timestampNs) {
        heldRequest.decodeRequest(decoder);
        heldRequest.isHeld = true;
        heldRequest.isReceivedToday = isReceivedToday;
        heldRequest.sentSeqNum = sentSeqNum;
        heldRequest.noticeOrderId = noticeOrderId;
        heldRequest.isFromEarlierDay = precedesClose || state.counters.getEndOfDayBarrier() > maxOrderId;
        return startHeldRequest(heldRequest, maxOrderId, timestampNs);
    }

    /**
     * Like {@link #applyHeldRequest}, under the rules of cluster version 2.
     *
     * @param isOvertaken whether the session has gone on, and so may have used the request's ClOrdID again
     * @param mayBeAnswered whether the broker's own resend of the request may have been applied
     */
    public boolean applyVersion2HeldRequest(
            OrderRequestDecoder decoder,
            long maxOrderId,
            boolean isOvertaken,
            boolean mayBeAnswered,
            long timestampNs) {
        version2HeldRequest.decodeRequest(decoder);
        version2HeldRequest.isOvertaken = isOvertaken;
        version2HeldRequest.mayBeAnswered = mayBeAnswered;
        return startHeldRequest(version2HeldRequest, maxOrderId, timestampNs);
    }

    /** Lets a session go on without its missing held requests, and returns the highest OrderID that they may affect. */
    public long addHeldRequestBarrier(int sessionId) {
        long maxOrderId = state.counters.allocateOrderId() - 1;
        state.positions.setMaxOrderId(sessionId, maxOrderId);
        return maxOrderId;
    }

    /** Notes that a reset gives out the inbound numbers of the epochs up to {@code lastEpoch} again. */
    public void onSequenceReset(int sessionId, int lastEpoch) {
        state.positions.setResetEpoch(sessionId, lastEpoch);
    }

    public void removeSubscriptions(int sessionId) {
        state.subscriptions.removeSubscriptions(sessionId);
    }

    private boolean startHeldRequest(Request held, long maxOrderId, long timestampNs) {
        requireFinishedRequest();
        held.maxOrderId = maxOrderId;
        held.instrument = state.instruments.findInstrument(held.symbol);
        state.instruments.applyIdentifiers(held);
        if (held.refusal == Reason.BUSINESS_REJECTED) {
            // Such a request only uses up its ClOrdID.
            held.instrument = null;
        }
        state.clOrdIds.hashRequest(held);
        return startRequest(held, timestampNs);
    }

    /** Called after an ActivateVersion, encoded with {@code leaderSchemaVersion}, has raised {@code previousVersion}. */
    public void onVersionRaised(int previousVersion, int leaderSchemaVersion, long timestampNs) {
        state.instruments.onVersionRaised(leaderSchemaVersion);
        // What the index counts depends on the version.
        state.depthIndex.dropAllDepths();
        if (previousVersion < ClusterVersion.V4 && state.rules.isVersion4Active()) {
            reports.setTimestamp(timestampNs);
            instrumentMerger.mergeDuplicates();
        }
    }

    /** Called once cluster version 3 is active. From then on {@link #scanOpenOrders} lists every ClOrdID of an order. */
    public void startLinkingClOrdIds() {
        if (state.clOrdIdChains.isLinking()) {
            return;
        }
        state.clOrdIdChains.startLinking();
        if (state.rules.isVersion4Active()) {
            state.sessionOrders.addEarlierFinishedOrders();
        }
        // An image of an earlier version lacks these values, so replicas may differ until now.
        for (int sessionId = 0; state.policies.isDefined(sessionId); sessionId++) {
            state.positions.setMaxOrderId(sessionId, state.counters.getLastOrderId());
        }
    }

    private boolean startRequest(Request nextRequest, long timestampNs) {
        request = nextRequest;
        isRequestUnanswered = state.policies.isDefined(request.sessionId);
        if (!request.hasFinalHashes) {
            state.clOrdIds.addSeedEntropy(timestampNs);
            state.clOrdIds.hashRequest(request);
        }
        reports.setTimestamp(timestampNs);
        return resumeRequest();
    }

    /** Runs one more step of the current request, and tells whether it is finished. */
    public boolean resumeRequest() {
        if (isRequestUnanswered) {
            if (auctions.hasIncompleteUncross() && needsCompleteUncross()) {
                continueUncross();
                return false;
            }
            if (isLimitedByUnsweptOrders()) {
                if (sweeps.trySweepForOpenOrderLimit(request.sessionId)) {
                    return false;
                }
                if (request.refusal == Reason.NONE && !state.rules.isVersion4Active()) {
                    request.refusal = Reason.THROTTLED;
                }
            }
            if (mayBeLimitedByUnsweptNotional() && sweeps.trySweepForFirmLimit(request)) {
                return false;
            }
            if (!handler.restoreNamedOrders(request)) {
                prefetchLaterRequests();
                return false;
            }
            if (state.allocation.isActive() && state.allocation.leavesRemainderOf(handler.findAmendedOrder(request))) {
                // That remainder can be cancelled, but only after the order's trades.
                continueUncross();
                return false;
            }
            isRequestUnanswered = false;
            Reason refusal = quarantine.isActive() ? quarantine.screenRequest(request) : Reason.NONE;
            if (refusal == Reason.NONE) {
                handler.handleRequest(request);
            } else {
                handler.refuseRequest(request, refusal);
            }
        }
        matcher.matchTaker(quantum);
        commands.overtakenMassCancel.cancelOrders(request, quantum);
        if (matcher.hasTaker() || commands.overtakenMassCancel.isRunning()) {
            return false;
        }
        evictOrdersIfDue(request.sessionId);
        return true;
    }

    /** The end of an auction replaces its Instrument, and the waiting request must see the new phase. */
    private void continueUncross() {
        auctions.runCompletionStep(reports.getTimestamp());
        if (request.instrument != null) {
            request.instrument = state.instruments.getInstrument(request.instrument.index());
        }
    }

    /** Tells whether the request could cancel or halt without regard to the {@link UncrossAllocation}. */
    private boolean needsCompleteUncross() {
        return auctions.isCompleting()
                || request != groupRequest
                || quarantine.isActive()
                || isLimitedByUnsweptOrders()
                || mayBeLimitedByUnsweptNotional();
    }

    /** While one request waits for the history, the reads for the rest of its group run beside that. */
    private void prefetchLaterRequests() {
        RequestGroup group = unreadGroup;
        if (group == null || state.history.isLoading()) {
            return;
        }
        unreadGroup = null;
        for (int index = groupIndex + 1; index < group.getSize(); index++) {
            if (group.tryLoadOrder(index, state.instruments, laterRequest)
                    && state.policies.isDefined(laterRequest.sessionId)) {
                state.history.prefetchNamedOrders(laterRequest);
            }
        }
    }

    private void evictOrdersIfDue(int sessionId) {
        if (state.rules.evictsFinishedOrders()
                && state.policies.isDefined(sessionId)
                && state.history.countRequest(sessionId)
                && state.clOrdIdChains.isComplete()
                && sweeps.allowsEviction(sessionId)) {
            state.history.evictOrders(sessionId);
        }
    }

    public OrderHistory getHistory() {
        return state.history;
    }

    /**
     * Aborts the session's mass status requests, and cancels its open orders except GTC if its policy asks for that.
     */
    public void cancelOnDisconnect(int sessionId) {
        if (!state.policies.isDefined(sessionId)) {
            return;
        }
        sweeps.abortMassStatus(sessionId);
        if (state.policies.cancelsOnDisconnect(sessionId) && hasRestingOrders(sessionId)) {
            state.barriers.addDisconnectBarrier(sessionId);
            sweeps.scheduleSweep(sessionId);
        }
    }

    public boolean cancelsOnDisconnect(int sessionId) {
        return state.policies.isDefined(sessionId) && state.policies.cancelsOnDisconnect(sessionId);
    }

    public boolean hasStatusJobs(int sessionId) {
        return sweeps.hasStatusJobs(sessionId);
    }

    /** Ends each of the session's mass status and SecurityList answers with one report that names the storage limit. */
    public void refuseStatusJobs(int sessionId) {
        if (state.policies.isDefined(sessionId)) {
            sweeps.refuseStatusJobs(sessionId);
        }
    }

    public void cancelFirmOrders(int firmId) {
        state.policies.forEachSession(firmId, sessionId -> cancelSessionOrders(sessionId, Reason.OPERATOR));
    }

    /** {@code reason} is OPERATOR or FIRM_SUSPENDED. */
    public void cancelSessionOrders(int sessionId, Reason reason) {
        if (hasRestingOrders(sessionId)) {
            state.barriers.addOperatorBarrier(sessionId, reason);
            sweeps.scheduleSweep(sessionId);
        }
    }

    /** Expires the day orders and those good till {@code lastEndedEpochDay} or earlier. Releases every ClOrdID except those of open GTC and GTD orders. */
    public void closeDay(int lastEndedEpochDay) {
        long previousBarrier = state.counters.getEndOfDayBarrier();
        state.counters.startNextDay();
        state.history.closeDay(state.policies.getSessionCount());
        state.instruments.closeDay();
        auctions.closeDay();
        tradeCanceller.closeDay();
        state.bookEvents.onDayClosed(state.barriers.expireDatesUpTo(lastEndedEpochDay, sweeps.hasWork()));
        state.heldCancelTargets.dropIndexes();
        state.depthIndex.dropAllDepths();
        for (int sessionId = 0; state.policies.isDefined(sessionId); sessionId++) {
            state.sessionOrders.clearFinishedOrders(sessionId);
            sessionBytesAtClose.put(sessionId, getSessionBytes(sessionId));
            state.clOrdIds.clearSessionBytes(sessionId);
            if (hasRestingOrders(sessionId)) {
                state.barriers.addEndOfDayBarrier(sessionId, previousBarrier);
                sweeps.scheduleSweep(sessionId);
            }
        }
        reclaimer.startReclaiming();
    }

    /** Closes the current trading date. */
    public void closeDay() {
        closeDay(state.hours.getTradeEpochDay());
    }

    public boolean hasBackgroundWork() {
        return hasPendingSweeps() || reclaimer.hasWork() || state.clOrdIdChains.isScanning();
    }

    /** Tells whether background steps still have reports to write. */
    public boolean hasPendingSweeps() {
        return sweeps.hasWork() || statusPublisher.hasWork();
    }

    /** Tells whether the last close of the day is still being reported or reclaimed. */
    public boolean isClosingDay() {
        return reclaimer.hasWork();
    }

    /** Tells whether expiry reports or the TradingSessionStatus of the last close of the day may still follow for the session. */
    public boolean hasUnreportedExpiries(int sessionId) {
        return sweeps.hasUnreportedExpiries(sessionId) || statusPublisher.mayHaveWork(sessionId);
    }

    public boolean hasPendingSweep(int sessionId) {
        return sweeps.hasUnreportedCancels(sessionId) || sweeps.hasStatusJobs(sessionId);
    }

    /** Does one quantum of background work. Every replica must call it at the same positions in the log. */
    public void runBackgroundStep(long timestampNs) {
        boolean hadSweeps = sweeps.hasWork();
        reports.setTimestamp(timestampNs);
        statusPublisher.publishChanges(quantum);
        sweeps.runQuantum();
        state.clOrdIdChains.linkStoredClOrdIds(quantum * RECLAIMED_RECORDS_PER_ORDER, state.counters.getDay());
        // A session can keep a sweep pending for ever, so reclaiming must not wait for an empty queue.
        if (!hadSweeps || (state.rules.isVersion2Active() && reclaimer.hasWork() && sweeps.allowsReclaiming())) {
            reclaimer.reclaimRecords(quantum * RECLAIMED_RECORDS_PER_ORDER);
        }
    }

    /**
     * Sends up to {@code maxReportCount} open orders of a session to {@code target}, as status reports with ExecID 0. It
     * changes no state. A scan may repeat an order, and misses none that rests from its start to its end. The day's
     * finished orders follow, latest first.
     *
     * @param cursor 0 to start, then the previous result
     * @return 0 at the end, or {@code cursor} if the next order is being read from the history or does not fit
     */
    public long scanOpenOrders(int sessionId, long cursor, int maxReportCount, long timestampNs, ReportSink target) {
        return scanner.scanOpenOrders(sessionId, cursor, maxReportCount, timestampNs, target);
    }

    /** Lists the order that uses the ClOrdID in the padded SBE text {@code clOrdIdField}, as {@link #scanOpenOrders} would.
     * Returns false while that is being read from the history. */
    public boolean tryListOrder(int sessionId, byte[] clOrdIdField, long timestampNs, ReportSink target) {
        return scanner.tryListOrder(sessionId, clOrdIdField, timestampNs, target);
    }

    /** Tells whether {@link #scanOpenOrders} lists the finished orders and every ClOrdID of an order. */
    public boolean canListAllClOrdIds() {
        return state.clOrdIdChains.isComplete();
    }

    /** Includes the orders of a bulk cancel until they are reported. */
    public long getRestingOrderCount() {
        return state.counters.getRestingOrderCount();
    }

    /** Includes the orders of a bulk cancel until they are reported. */
    public int getRestingOrderCount(int sessionId) {
        return state.sessionOrders.getOrderCount(sessionId);
    }

    /** Includes the orders of a bulk cancel until they are reported. */
    public boolean hasRestingOrders(int sessionId) {
        return state.sessionOrders.getOrderCount(sessionId) != 0;
    }

    /** Tells whether an order of the session has finished, or a request has used a ClOrdID, since the last close. */
    public boolean hasOrdersOfTheDay(int sessionId) {
        return state.sessionOrders.getLastFinishedOrder(sessionId) != 0
                || state.history.hasRecords(sessionId)
                || state.clOrdIds.getSessionBytes(sessionId) > 0;
    }

    /** Returns about how much memory the session's orders and ClOrdIDs take. */
    public long getSessionBytes(int sessionId) {
        return Math.max(
                state.clOrdIds.getSessionBytes(sessionId),
                reclaimer.hasWork() ? sessionBytesAtClose.get(sessionId) : 0);
    }

    public StorageQuota getStorageQuota() {
        return quota;
    }

    public long getLastExecId() {
        return state.counters.getLastExecId();
    }

    public long getLastTradeId() {
        return state.counters.getLastTradeId();
    }

    public long getLastOrderId() {
        return state.counters.getLastOrderId();
    }

    /** Includes the ClOrdIDs of an earlier day until they are reclaimed. */
    public long getClOrdIdCount() {
        return state.clOrdIds.getCount();
    }

    /** See {@link OpenOrderSampler#estimateAttributeBytes}. */
    public long estimateOpenAttributeBytes() {
        return new OpenOrderSampler(state.orders).estimateAttributeBytes();
    }

    /** It ends no later than the opening hours. */
    private void startVolatilityAuction(int instrumentIndex) {
        auctions.startAuction(
                instrumentIndex,
                AuctionKind.VOLATILITY,
                Math.min(
                        reports.getTimestamp() + state.staticBands.getAuctionDurationNs(instrumentIndex),
                        state.hours.getNextChangeNs()));
    }

    private void requireFinishedRequest() {
        if (isRequestUnanswered || matcher.hasTaker() || commands.overtakenMassCancel.isRunning()) {
            throw new IllegalStateException(
                    "the request with inboundSeqNum " + request.inboundSeqNum + " is unfinished");
        }
    }

    /** The open-order count includes logically cancelled orders, which must not cause a refusal. */
    private boolean isLimitedByUnsweptOrders() {
        return state.isAtOpenOrderLimit(request.sessionId)
                && request.isRestingOrder()
                && sweeps.hasUnreportedCancels(request.sessionId);
    }

    /** So does a firm's open notional. A replace counts as a new order here, because its order is not yet known. */
    private boolean mayBeLimitedByUnsweptNotional() {
        return state.policies.hasFirmLimit(request.sessionId)
                && sweeps.hasWork()
                && (request.type == RequestType.NEW_ORDER || request.type == RequestType.REPLACE)
                && state.firms.exceedsLimit(request, 0);
    }
}
