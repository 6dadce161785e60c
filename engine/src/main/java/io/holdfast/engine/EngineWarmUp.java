package io.holdfast.engine;

import static io.holdfast.protocol.Messages.LENGTH_PREFIX_SIZE;

import io.holdfast.engine.matching.MatchingEngine;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.SmallPageAllocator;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.ActivateVersionEncoder;
import io.holdfast.protocol.sbe.CancelTradeEncoder;
import io.holdfast.protocol.sbe.ClientLostEncoder;
import io.holdfast.protocol.sbe.CloseDayEncoder;
import io.holdfast.protocol.sbe.DefineInstrumentEncoder;
import io.holdfast.protocol.sbe.DefineSessionEncoder;
import io.holdfast.protocol.sbe.DefineVenueEncoder;
import io.holdfast.protocol.sbe.EndScheduledAuctionEncoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import io.holdfast.protocol.sbe.RegisterClientEncoder;
import io.holdfast.protocol.sbe.RequestBatchEncoder;
import io.holdfast.protocol.sbe.SetInstrumentPhaseEncoder;
import io.holdfast.protocol.sbe.TickEncoder;
import io.holdfast.protocol.sbe.UncrossAuctionsEncoder;
import io.holdfast.protocol.sbe.VerifyChecksumEncoder;
import java.time.DayOfWeek;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Runs auctions, trade cancels and adjustments, closes some days and takes a snapshot on throwaway state, without I/O. All are rare, so their first run would spend
 * milliseconds of one event-loop step on loading classes, linking lambdas and interpreting.
 */
public final class EngineWarmUp {
    private static final int SESSION_COUNT = 8;
    private static final int ORDERS_PER_DAY = 8;
    private static final int AUCTION_ORDER_COUNT = 4;

    /** Above the invocation count at which the JVM compiles a method. */
    private static final int DAY_COUNT = 288;

    private static final int MAX_STEP_COUNT = 10_000;
    private static final int CLIENT_ID = 0;
    private static final int EPOCH = 1;
    private static final String NAME = "WARM-UP";

    private final Queue<Worker.Task> skippedTasks = new ArrayDeque<>();
    private final UnsafeBuffer entry = new UnsafeBuffer(new byte[2 * Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer request = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final UnsafeBuffer items = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final WarmUpRequestGenerator generator;
    private final StateLifecycle lifecycle;
    private long nowNs;
    private long logIndex;
    private long requestNumber;

    EngineWarmUp(Environment environment, EngineConfig config, ChunkAllocator allocator) {
        generator = new WarmUpRequestGenerator(List.of(NAME), SESSION_COUNT, environment.getRandom());
        lifecycle = new StateLifecycle(environment, config, new EngineListener() {}, allocator, _ -> skippedTasks::add);
        nowNs = environment.getClock().getNanoTime();
    }

    /** Another thread may call it beside the rest of a node's start, but not once the loop of {@code environment} runs. */
    public static void runWarmUp(Environment environment) {
        new EngineWarmUp(environment, EngineConfig.forWarmUp(), new SmallPageAllocator()).run();
    }

    void run() {
        defineVenue();

        List<FileExtent> snapshot = new ArrayList<>();
        lifecycle.startSnapshot(logIndex, snapshot::addAll);
        for (int day = 0; day < DAY_COUNT; day++) {
            runDay(day);
        }
        runScheduledAuction();
        runUntil(() -> !snapshot.isEmpty());
        lifecycle.retainSnapshot(snapshot);
        lifecycle.free();
    }

    private void defineVenue() {
        applyCommand(new ActivateVersionEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .clusterVersion(ClusterVersion.LATEST)
                .limit());
        applyCommand(new DefineVenueEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .sequenceLease(1)
                .limit());
        defineInstrument(/* cancelsOrders= */ Flag.FALSE);
        applyCommand(new RegisterClientEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .clientId(CLIENT_ID)
                .limit());
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            applyCommand(new DefineSessionEncoder()
                    .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                    .enabled(Flag.TRUE)
                    .senderCompId(NAME + sessionId)
                    .targetCompId(NAME)
                    .firm(NAME)
                    .username("")
                    .passwordHash("")
                    .limit());
            applyNextRequest();
        }
    }

    private void defineInstrument(Flag cancelsOrders) {
        applyCommand(new DefineInstrumentEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .tickSize(1)
                .lotSize(1)
                .minPrice(1)
                .maxPrice(1_000 * Messages.PRICE_SCALE)
                .maxQuantity(1_000)
                .bandBasisPoints(0)
                .referencePrice(0)
                .isin("")
                .currency("")
                .mic("")
                .cancelsOrders(cancelsOrders)
                .delisted(Flag.FALSE)
                .symbol(NAME)
                .putTickTable(new byte[0], 0, 0)
                .reason("")
                .limit());
    }

    /** Every order of it trades, so the book stays empty. */
    private void runAuction() {
        setPhase(InstrumentPhase.AUCTION);
        for (int count = 0; count < AUCTION_ORDER_COUNT; count++) {
            applyRequest(generator.encodeAuctionOrder(request, count));
        }
        setPhase(InstrumentPhase.CONTINUOUS);
        applyUncross();
    }

    /** The log time is in the first second of a Thursday, all of which is the auction's random end. */
    private void runScheduledAuction() {
        int day = TradingCalendar.toDay(DayOfWeek.THURSDAY);
        TradingCalendar calendar = new TradingCalendar(
                List.of(new TradingCalendar.Period(day, 0, TradingCalendar.SECONDS_PER_DAY)),
                List.of(),
                List.of(new TradingCalendar.Auction(day, 0, 1, 1)));
        applyCommand(LENGTH_PREFIX_SIZE + calendar.encodeCommand(entry, LENGTH_PREFIX_SIZE));
        applyCommand(new EndScheduledAuctionEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .scheduledEndNs(TimeUnit.SECONDS.toNanos(1))
                .limit());
        requireState(getMatching().getAuctions().getNextEndTimeNs() == logIndex, "the scheduled auction has not ended");
        applyUncross();
    }

    /** The last two orders of the auction have made it. */
    private void cancelLastTrade(int dayNumber) {
        long lastExecId = getMatching().getLastExecId();
        applyCommand(new CancelTradeEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .dayNumber(dayNumber)
                .tradeId(getMatching().getLastTradeId())
                .price(1)
                .quantity(1)
                .buySessionId(AUCTION_ORDER_COUNT - 2)
                .buyOrderId(getMatching().getLastOrderId() - 1)
                .buyExecId(lastExecId - 1)
                .sellSessionId(AUCTION_ORDER_COUNT - 1)
                .sellOrderId(getMatching().getLastOrderId())
                .sellExecId(lastExecId)
                .reason("")
                .limit());
        requireState(getMatching().getLastExecId() > lastExecId, "the trade cancel was refused");
    }

    private void applyUncross() {
        applyCommand(new UncrossAuctionsEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .limit());
    }

    private void setPhase(InstrumentPhase phase) {
        applyCommand(new SetInstrumentPhaseEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .phase(phase)
                .symbols("")
                .reason("")
                .limit());
    }

    private void runDay(int dayNumber) {
        runAuction();
        cancelLastTrade(dayNumber);
        applyNextRequest();
        defineInstrument(/* cancelsOrders= */ Flag.TRUE);
        for (int count = 0; count < ORDERS_PER_DAY; count++) {
            applyNextRequest();
        }
        requireState(
                getMatching().getRestingOrderCount() == ORDERS_PER_DAY,
                "an order was refused, or not uncrossed or cancelled");
        applyCommand(new ClientLostEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .clientId(CLIENT_ID)
                .clientEpoch(EPOCH)
                .limit());
        applyCommand(new VerifyChecksumEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .limit());
        applyCommand(new CloseDayEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .limit());
        for (int count = 0; count < MAX_STEP_COUNT && lifecycle.getState().hasBackgroundWork(); count++) {
            applyCommand(new TickEncoder()
                    .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                    .limit());
        }
    }

    private MatchingEngine getMatching() {
        return lifecycle.getState().matching;
    }

    private void requireState(boolean isExpected, String problem) {
        if (!isExpected) {
            throw new IllegalStateException("in the warm-up, " + problem + " at logIndex=" + logIndex);
        }
    }

    private void applyNextRequest() {
        applyRequest(generator.encodeRequest(request));
    }

    private void applyRequest(int length) {
        int endOffset = Messages.putItem(items, 0, request, 0, length);
        applyCommand(new RequestBatchEncoder()
                .wrapAndApplyHeader(entry, LENGTH_PREFIX_SIZE, header)
                .clientId(CLIENT_ID)
                .clientEpoch(EPOCH)
                .firstRequestNumber(++requestNumber)
                .putRequests(items, 0, endOffset)
                .limit());
    }

    /** Zeroes the buffer afterwards, which is the value of every field that the next command does not set. */
    private void applyCommand(int endOffset) {
        entry.putInt(0, endOffset - LENGTH_PREFIX_SIZE);
        logIndex++;
        runUntil(() -> lifecycle.getApplier().applyEntry(logIndex, logIndex, entry, 0, endOffset));
        entry.setMemory(0, endOffset, (byte) 0);
    }

    private void runUntil(BooleanSupplier condition) {
        for (int count = 0; !condition.getAsBoolean(); count++) {
            if (count == MAX_STEP_COUNT) {
                throw new IllegalStateException("the warm-up makes no progress at logIndex=" + logIndex);
            }
            nowNs += TimeUnit.SECONDS.toNanos(1);
            lifecycle.doWork(nowNs);
            while (!skippedTasks.isEmpty()) {
                skippedTasks.remove().onComplete();
            }
        }
    }
}
