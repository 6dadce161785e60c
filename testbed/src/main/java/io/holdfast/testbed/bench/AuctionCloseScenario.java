package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OpenDayTrades;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.control.operator.Trade;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TradingCalendar;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.testbed.TemporaryCluster;
import java.time.DayOfWeek;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoField;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.agrona.DirectBuffer;
import org.agrona.collections.Hashing;

/**
 * Ends a closing auction of all instruments, in which each of {@code --mass-orders} orders is filled. It runs on a new cluster, then
 * with all orders in one instrument, with a leader kill in the middle, and with an end that the calendar sets. Trade cancels and an adjustment
 * follow. Times run from the operator's command or the scheduled end to the brokers' sockets.
 */
final class AuctionCloseScenario {
    private static final int INSTRUMENT_COUNT = 10_000;
    private static final int MAX_BROKER_COUNT = 100;
    private static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    private static final long MID_PRICE = 100 * Messages.PRICE_SCALE;
    private static final int LEVEL_COUNT = 20;
    private static final int TRADE_CANCEL_COUNT = 15;

    /** The adjustment cancels this many times fewer orders than a close fills. */
    private static final int ADJUSTMENT_DIVISOR = 10;

    private static final int NOON_SECOND = TradingCalendar.SECONDS_PER_DAY / 2;
    private static final int SCHEDULED_AUCTION_SECONDS = 3;

    private enum Ending {
        COMMAND,
        COMMAND_AND_LEADER_KILL,
        CALENDAR
    }

    private final TemporaryCluster cluster;
    private final int tradeCount;
    private final List<AuctionBroker> brokers = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom();

    /** What the brokers have received in one close. */
    private static final class Fills implements AuctionBroker.FillListener {
        final AtomicLongArray prices = new AtomicLongArray(INSTRUMENT_COUNT);
        final LongAccumulator lastPriceNs = new LongAccumulator(Math::max, Long.MIN_VALUE);
        final LongAccumulator lastTradeId = new LongAccumulator(Math::max, 0);
        final LongAdder count = new LongAdder();

        /** A trade ID adds to it with its buy order, and takes the same away with its sell order. */
        final LongAdder tradeIdBalance = new LongAdder();

        @Override
        public void onFill(AuctionBroker.Order order, long price, long tradeId) {
            if (prices.get(order.symbolIndex()) == 0 && prices.compareAndSet(order.symbolIndex(), 0, price)) {
                lastPriceNs.accumulate(System.nanoTime());
            }
            if (prices.get(order.symbolIndex()) != price
                    || (order.isBuy() ? price > order.price() : price < order.price())) {
                throw new CommandException(order + " was filled at " + price + ", and its auction's price is "
                        + prices.get(order.symbolIndex()));
            }
            tradeIdBalance.add(order.isBuy() ? Hashing.hash(tradeId) : -(long) Hashing.hash(tradeId));
            lastTradeId.accumulate(tradeId);
            count.increment();
        }
    }

    private AuctionCloseScenario(TemporaryCluster cluster, int tradeCount) {
        this.cluster = cluster;
        this.tradeCount = tradeCount;
    }

    static void runCloses(Bench bench, Figures figures) {
        List<String> symbols = IntStream.range(0, INSTRUMENT_COUNT)
                .mapToObj(index -> "AUCTION" + index)
                .toList();
        TemporaryCluster cluster = bench.replaceCluster(
                0,
                newCluster -> InstrumentsFile.writeInstruments(
                        newCluster.getNodes().getClusterFile().instrumentsPath(),
                        symbols.stream()
                                .map(symbol -> new InstrumentDefinition(symbol, TICK_SIZE, 1))
                                .toList()));
        AuctionCloseScenario scenario =
                new AuctionCloseScenario(cluster, Math.ceilDiv(bench.options.massOrderCount, 2));
        try (ProbeSession probe = new ProbeSession(cluster, NodeId.ofGateway(0))) {
            probe.logOn();
            scenario.logOnBrokers(symbols);
            scenario.measureClose(figures.createGroup("first"), probe, INSTRUMENT_COUNT, Ending.COMMAND);
            scenario.measureClose(figures.createGroup("one_instrument"), probe, 1, Ending.COMMAND);
            if (cluster.listMatchers().size() > 1) {
                scenario.measureClose(
                        figures.createGroup("leader_kill"), probe, INSTRUMENT_COUNT, Ending.COMMAND_AND_LEADER_KILL);
                cluster.startAll();
            }
            long lastTradeId =
                    scenario.measureClose(figures.createGroup("scheduled"), probe, INSTRUMENT_COUNT, Ending.CALENDAR);
            scenario.measureAdjustment(figures.createGroup("adjustment"), probe, symbols.getFirst());
            scenario.measureTradeCancels(figures.createGroup("trade_cancel"), lastTradeId);
        } finally {
            scenario.brokers.forEach(AuctionBroker::close);
        }
    }

    private void logOnBrokers(List<String> symbols) {
        ClusterConfig config = cluster.getNodes().getConfig();
        TlsSettings tls = config.fixTls();
        SocketFactory socketFactory =
                tls == null ? SocketFactory.getDefault() : tls.createContext().getSocketFactory();
        List<BrokerEntry> entries =
                new ArrayList<>(cluster.getNodes().getClusterFile().readBrokers());
        Collections.shuffle(entries, random);
        entries.stream()
                .limit(MAX_BROKER_COUNT)
                .forEach(entry -> brokers.add(new AuctionBroker(config, socketFactory, entry, symbols)));
    }

    /** Returns the ID of the last trade. */
    private long measureClose(Figures figures, ProbeSession probe, int instrumentCount, Ending ending) {
        OperatorClient client = getClient();
        // The calendar takes over only an auction that has an end.
        setPhase(InstrumentPhase.CLOSING_AUCTION, ending == Ending.CALENDAR ? Duration.ofHours(1) : Duration.ZERO);
        List<List<AuctionBroker.Order>> orders = drawOrders(instrumentCount);
        joinBrokers(startBrokers(index -> brokers.get(index).placeOrders(orders.get(index))));
        NodeStatus leader = client.queryLeader();
        ProcessHandle leaderProcess = cluster.getProcess(leader.node());
        Fills fills = new Fills();
        CompletableFuture<Void> readers =
                startBrokers(index -> brokers.get(index).readFills(fills));
        CompletableFuture<Long> endNs = readers.thenApply(_ -> System.nanoTime());
        AtomicBoolean isKillDue = new AtomicBoolean(ending == Ending.COMMAND_AND_LEADER_KILL);
        long startNs = ending == Ending.CALENDAR ? scheduleEnd() : commitEnd();
        long worstWaitNs = probeUntilDone(probe, readers, () -> {
            if (isKillDue.get() && fills.count.sum() >= tradeCount / 2) {
                isKillDue.set(!leaderProcess.destroyForcibly());
            }
        });

        if (fills.tradeIdBalance.sum() != 0) {
            figures.markInvalid("the buyers and the sellers have different trade IDs");
        }
        if (isKillDue.get()) {
            figures.markInvalid("the close ended before the kill; raise --mass-orders");
        }
        figures.addDiagnostic("trades", fills.count.sum() / 2.0);
        figures.addDiagnostic("elections", (double) (client.queryLeader().term() - leader.term()));
        figures.addFigure("all_prices_s", (fills.lastPriceNs.get() - startNs) / 1e9, Target.atMost(1));
        figures.addFigure("all_reports_s", (endNs.join() - startNs) / 1e9, Target.atMost(2));
        figures.addFigure("other_order_wait_ms", worstWaitNs / 1e6);
        return fills.lastTradeId.get();
    }

    /** Returns the time of the command. */
    private long commitEnd() {
        long startNs = System.nanoTime();
        setPhase(InstrumentPhase.CONTINUOUS, Duration.ZERO);
        return startNs;
    }

    /** Defines a calendar that is always open, in which it is noon now, with an auction from then on. Returns the time of its end. */
    private long scheduleEnd() {
        long startNs = System.nanoTime();
        LocalTime now = LocalTime.now(ZoneOffset.UTC);
        int offsetSeconds = NOON_SECOND - now.toSecondOfDay();
        List<Integer> days =
                Stream.of(DayOfWeek.values()).map(TradingCalendar::toDay).toList();
        TradingCalendar calendar = new TradingCalendar(
                days.stream()
                        .map(day -> new TradingCalendar.Period(day, 0, TradingCalendar.SECONDS_PER_DAY))
                        .toList(),
                List.of(new TradingCalendar.UtcOffset(0, offsetSeconds)),
                days.stream()
                        .map(day -> new TradingCalendar.Auction(
                                day, NOON_SECOND, NOON_SECOND + SCHEDULED_AUCTION_SECONDS, 0))
                        .toList());
        getClient().commitCommand(Requests.encodeDefinition(calendar::encodeCommand), "the calendar");
        return startNs + Duration.ofSeconds(SCHEDULED_AUCTION_SECONDS).toNanos() - now.get(ChronoField.NANO_OF_SECOND);
    }

    /** Doubles the tick size of the first instrument, which cancels its orders. */
    private void measureAdjustment(Figures figures, ProbeSession probe, String symbol) {
        List<AuctionBroker.Order> orders = Collections.nCopies(
                Math.ceilDiv(2 * tradeCount, ADJUSTMENT_DIVISOR * brokers.size()),
                new AuctionBroker.Order(0, /* isBuy= */ true, MID_PRICE));
        joinBrokers(startBrokers(index -> brokers.get(index).placeOrders(orders)));
        CompletableFuture<Void> readers =
                startBrokers(index -> brokers.get(index).readCancels());
        CompletableFuture<Long> endNs = readers.thenApply(_ -> System.nanoTime());
        InstrumentDefinition adjusted = new InstrumentDefinition(symbol, 2 * TICK_SIZE, 1);
        DirectBuffer command = Requests.encodeDefinition((buffer, offset) ->
                adjusted.encodeAdjustment(buffer, offset, /* resetsReferencePrice= */ false, "bench"));
        long startNs = System.nanoTime();
        // The command returns only after the last cancel, so the probe runs beside it.
        CompletableFuture<Long> worstWaitNs =
                CompletableFuture.supplyAsync(() -> probeUntilDone(probe, readers, () -> {}));
        getClient().commitCommand(command, "the adjustment");
        figures.addDiagnostic("orders", (double) orders.size() * brokers.size());
        figures.addFigure("other_order_wait_ms", worstWaitNs.join() / 1e6);
        figures.addFigure("all_reports_s", (endNs.join() - startNs) / 1e9);
    }

    /** Each time includes the search for the trade among those of the last close, and ends with the command's confirmation. */
    private void measureTradeCancels(Figures figures, long lastTradeId) {
        long worstNs = 0;
        for (long index : random.longs(0, tradeCount)
                .distinct()
                .limit(Math.min(tradeCount, TRADE_CANCEL_COUNT))
                .toArray()) {
            long startNs = System.nanoTime();
            Trade trade = OpenDayTrades.findTrade(getClient(), lastTradeId - index);
            getClient().commitCommand(Requests.encodeCancelTrade(trade, "bench"), "the trade cancel");
            worstNs = Math.max(worstNs, System.nanoTime() - startNs);
        }
        figures.addFigure("worst_command_ms", worstNs / 1e6);
    }

    /** Returns the worst wait of the probe's orders. */
    private static long probeUntilDone(ProbeSession probe, CompletableFuture<Void> readers, Runnable beforeOrder) {
        long worstWaitNs = 0;
        while (!readers.isDone()) {
            beforeOrder.run();
            long sentNs = System.nanoTime();
            probe.placeOrders(1);
            worstWaitNs = Math.max(worstWaitNs, System.nanoTime() - sentNs);
        }
        joinBrokers(readers);
        return worstWaitNs;
    }

    private OperatorClient getClient() {
        return cluster.getNodes().getClient();
    }

    /** Every instrument has a trade. The others are uneven: the busiest 1% of 10,000 instruments have a fifth of them. */
    private List<List<AuctionBroker.Order>> drawOrders(int instrumentCount) {
        List<List<AuctionBroker.Order>> orders = Stream.<List<AuctionBroker.Order>>generate(ArrayList::new)
                .limit(brokers.size())
                .toList();
        for (int count = 0; count < tradeCount; count++) {
            int symbolIndex =
                    count < instrumentCount ? count : (int) (instrumentCount * Math.pow(random.nextDouble(), 3));
            for (boolean isBuy : new boolean[] {true, false}) {
                long distance = random.nextInt(LEVEL_COUNT) * TICK_SIZE;
                orders.get(random.nextInt(orders.size()))
                        .add(new AuctionBroker.Order(symbolIndex, isBuy, MID_PRICE + (isBuy ? distance : -distance)));
            }
        }
        return orders;
    }

    private void setPhase(InstrumentPhase phase, Duration duration) {
        getClient()
                .commitCommand(
                        MarketClient.encodeSetPhase(phase, duration, List.of(), "bench"), "the change of the phase");
    }

    /** Runs {@code action} with the index of each broker, on a thread of its own. */
    private CompletableFuture<Void> startBrokers(IntConsumer action) {
        return CompletableFuture.allOf(IntStream.range(0, brokers.size())
                .mapToObj(index -> CompletableFuture.runAsync(
                        () -> action.accept(index),
                        task -> Thread.ofPlatform().daemon().start(task)))
                .toArray(CompletableFuture<?>[]::new));
    }

    private static void joinBrokers(CompletableFuture<Void> threads) {
        try {
            threads.join();
        } catch (CompletionException e) {
            throw new CommandException("a broker failed: " + e.getCause());
        }
    }
}
