package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.TlsSettings;
import io.holdfast.config.file.InstrumentsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.control.operator.NodeStatus;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import javax.net.SocketFactory;
import org.agrona.collections.Hashing;

/**
 * Ends a closing auction of all instruments, in which each of {@code --mass-orders} orders is filled. It runs on a new cluster, then
 * with all orders in one instrument, and then with a leader kill in the middle. Times run from the operator's command to the brokers' sockets.
 */
final class AuctionCloseScenario {
    private static final int INSTRUMENT_COUNT = 10_000;
    private static final int MAX_BROKER_COUNT = 100;
    private static final long TICK_SIZE = Messages.PRICE_SCALE / 100;
    private static final long MID_PRICE = 100 * Messages.PRICE_SCALE;
    private static final int LEVEL_COUNT = 20;

    private final TemporaryCluster cluster;
    private final int tradeCount;
    private final List<AuctionBroker> brokers = new ArrayList<>();
    private final RandomGenerator random = new SplittableRandom();

    /** What the brokers have received in one close. */
    private static final class Fills implements AuctionBroker.FillListener {
        final AtomicLongArray prices = new AtomicLongArray(INSTRUMENT_COUNT);
        final LongAccumulator lastPriceNs = new LongAccumulator(Math::max, Long.MIN_VALUE);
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
            scenario.measureClose(figures.createGroup("first"), probe, INSTRUMENT_COUNT, /* killsLeader= */ false);
            scenario.measureClose(figures.createGroup("one_instrument"), probe, 1, /* killsLeader= */ false);
            if (cluster.listMatchers().size() > 1) {
                scenario.measureClose(
                        figures.createGroup("leader_kill"), probe, INSTRUMENT_COUNT, /* killsLeader= */ true);
                cluster.startAll();
            }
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

    private void measureClose(Figures figures, ProbeSession probe, int instrumentCount, boolean killsLeader) {
        OperatorClient client = cluster.getNodes().getClient();
        setPhase(InstrumentPhase.CLOSING_AUCTION);
        List<List<AuctionBroker.Order>> orders = drawOrders(instrumentCount);
        joinBrokers(startBrokers(index -> brokers.get(index).placeOrders(orders.get(index))));
        NodeStatus leader = client.queryLeader();
        ProcessHandle leaderProcess = cluster.getProcess(leader.node());
        Fills fills = new Fills();
        CompletableFuture<Void> readers =
                startBrokers(index -> brokers.get(index).readFills(fills));
        CompletableFuture<Long> endNs = readers.thenApply(_ -> System.nanoTime());
        boolean isKillDue = killsLeader;
        long worstWaitNs = 0;

        long startNs = System.nanoTime();
        setPhase(InstrumentPhase.CONTINUOUS);
        while (!readers.isDone()) {
            if (isKillDue && fills.count.sum() >= tradeCount / 2) {
                isKillDue = !leaderProcess.destroyForcibly();
            }
            long sentNs = System.nanoTime();
            probe.placeOrders(1);
            worstWaitNs = Math.max(worstWaitNs, System.nanoTime() - sentNs);
        }
        joinBrokers(readers);

        if (fills.tradeIdBalance.sum() != 0) {
            figures.markInvalid("the buyers and the sellers have different trade IDs");
        }
        if (isKillDue) {
            figures.markInvalid("the close ended before the kill; raise --mass-orders");
        }
        figures.addDiagnostic("trades", fills.count.sum() / 2.0);
        figures.addDiagnostic("elections", (double) (client.queryLeader().term() - leader.term()));
        figures.addFigure("all_prices_s", (fills.lastPriceNs.get() - startNs) / 1e9, Target.atMost(1));
        figures.addFigure("all_reports_s", (endNs.join() - startNs) / 1e9, Target.atMost(2));
        figures.addFigure("other_order_wait_ms", worstWaitNs / 1e6);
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

    private void setPhase(InstrumentPhase phase) {
        cluster.getNodes()
                .getClient()
                .commitCommand(
                        MarketClient.encodeSetPhase(phase, Duration.ZERO, List.of(), "bench"),
                        "the change of the phase");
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
