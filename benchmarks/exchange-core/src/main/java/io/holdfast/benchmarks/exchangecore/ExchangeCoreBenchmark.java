package io.holdfast.benchmarks.exchangecore;

import exchange.core2.core.ExchangeApi;
import exchange.core2.core.ExchangeCore;
import exchange.core2.core.common.CoreSymbolSpecification;
import exchange.core2.core.common.OrderAction;
import exchange.core2.core.common.OrderType;
import exchange.core2.core.common.SymbolType;
import exchange.core2.core.common.api.ApiAddUser;
import exchange.core2.core.common.api.ApiAdjustUserBalance;
import exchange.core2.core.common.api.ApiNop;
import exchange.core2.core.common.api.binary.BatchAddSymbolsCommand;
import exchange.core2.core.common.cmd.CommandResultCode;
import exchange.core2.core.common.cmd.OrderCommand;
import exchange.core2.core.common.config.ExchangeConfiguration;
import exchange.core2.core.common.config.PerformanceConfiguration;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.IntBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Submits the records of FlowRecorder as fast as exchange-core takes them, one command for each. The arguments are the
 * flow's directory and the counts of matching engines and of risk engines.
 */
public final class ExchangeCoreBenchmark {
    private static final int SESSION_COUNT = 4_000;
    private static final int SYMBOL_COUNT = 1_000;
    private static final int BASE_CURRENCY = 1;
    private static final int QUOTE_CURRENCY = 2;
    private static final long BALANCE = 1L << 50;
    private static final int MAX_PRICE_TICKS = 20_000;

    private final ExchangeCore core;
    private final ExchangeApi api;

    /** Written by the results thread, and read after a later command has completed. */
    private long failedCount;

    private ExchangeCoreBenchmark(int matchingEngineCount, int riskEngineCount) {
        // Neither engine of the comparison pins its threads.
        PerformanceConfiguration performance = PerformanceConfiguration.throughputPerformanceBuilder()
                .matchingEnginesNum(matchingEngineCount)
                .riskEnginesNum(riskEngineCount)
                .threadFactory(Thread::new)
                .build();
        core = new ExchangeCore(
                (command, sequence) -> countResult(command),
                ExchangeConfiguration.defaultBuilder()
                        .performanceCfg(performance)
                        .build());
        core.startup();
        api = core.getApi();
    }

    public static void main(String[] arguments) throws IOException {
        Path directory = Path.of(arguments[0]);
        IntBuffer measuredOrders = readFile(directory.resolve("measured.orders"));
        ExchangeCoreBenchmark benchmark =
                new ExchangeCoreBenchmark(Integer.parseInt(arguments[1]), Integer.parseInt(arguments[2]));
        try {
            benchmark.defineVenue();
            benchmark.submitOrders(readFile(directory.resolve("warm-up.orders")));
            long startFailedCount = benchmark.failedCount;
            long startCpuNs = getProcessCpuNs();
            long startNs = System.nanoTime();
            int requestCount = benchmark.submitOrders(measuredOrders);
            System.out.printf(
                    "exchange-core matching=%s risk=%s million_per_second=%.3f cpu_ns_per_request=%d failed_percent=%.1f resting_orders=%d%n",
                    arguments[1],
                    arguments[2],
                    requestCount * 1e3 / (System.nanoTime() - startNs),
                    (getProcessCpuNs() - startCpuNs) / requestCount,
                    (benchmark.failedCount - startFailedCount) * 100.0 / requestCount,
                    benchmark.countRestingOrders());
        } finally {
            benchmark.core.shutdown();
        }
    }

    private void countResult(OrderCommand command) {
        if (command.resultCode != CommandResultCode.SUCCESS) {
            failedCount++;
        }
    }

    private void defineVenue() {
        api.submitBinaryDataAsync(new BatchAddSymbolsCommand(IntStream.range(0, SYMBOL_COUNT)
                        .mapToObj(symbol -> CoreSymbolSpecification.builder()
                                .symbolId(symbol)
                                .type(SymbolType.CURRENCY_EXCHANGE_PAIR)
                                .baseCurrency(BASE_CURRENCY)
                                .quoteCurrency(QUOTE_CURRENCY)
                                .baseScaleK(1)
                                .quoteScaleK(1)
                                .build())
                        .toList()))
                .join();
        for (long user = 1; user <= SESSION_COUNT; user++) {
            api.submitCommand(ApiAddUser.builder().uid(user).build());
            for (int currency : new int[] {BASE_CURRENCY, QUOTE_CURRENCY}) {
                api.submitCommand(ApiAdjustUserBalance.builder()
                        .uid(user)
                        .currency(currency)
                        .amount(BALANCE)
                        .transactionId(currency)
                        .build());
            }
        }
    }

    /** Returns the count of commands, once all have their results. */
    private int submitOrders(IntBuffer orders) {
        int count = 0;
        for (; orders.hasRemaining(); count++) {
            submitOrder(orders);
        }
        api.submitCommandAsync(ApiNop.builder().build()).join();
        return count;
    }

    /** A replace becomes a move, which keeps the quantity. Market and FOK orders become IOC orders. */
    private void submitOrder(IntBuffer orders) {
        int action = orders.get();
        long user = orders.get() + 1L;
        int symbol = orders.get();
        boolean isBuy = orders.get() == '1';
        int limitTicks = orders.get();
        int quantity = orders.get();
        long orderId = orders.get();
        int marketTicks = isBuy ? MAX_PRICE_TICKS : 1;
        switch (action) {
            case 'C' -> api.cancelOrder(0, 0, 0, orderId, symbol, user);
            case 'R' -> api.moveOrder(0, 0, 0, limitTicks, orderId, symbol, user);
            default ->
                api.placeNewOrder(
                        0,
                        0,
                        0,
                        orderId,
                        0,
                        limitTicks != 0 ? limitTicks : marketTicks,
                        MAX_PRICE_TICKS,
                        quantity,
                        isBuy ? OrderAction.BID : OrderAction.ASK,
                        action == 'L' ? OrderType.GTC : OrderType.IOC,
                        symbol,
                        user);
        }
    }

    private long countRestingOrders() {
        return IntStream.range(0, SYMBOL_COUNT)
                .mapToObj(symbol ->
                        api.requestOrderBookAsync(symbol, MAX_PRICE_TICKS).join())
                .mapToLong(
                        book -> Arrays.stream(book.askOrders, 0, book.askSize).sum()
                                + Arrays.stream(book.bidOrders, 0, book.bidSize).sum())
                .sum();
    }

    private static long getProcessCpuNs() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    private static IntBuffer readFile(Path path) throws IOException {
        return ByteBuffer.wrap(Files.readAllBytes(path)).asIntBuffer();
    }
}
