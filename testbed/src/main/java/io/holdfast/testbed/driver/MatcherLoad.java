package io.holdfast.testbed.driver;

import io.holdfast.config.ClusterConfig;
import io.holdfast.control.CommandException;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.NodeId;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs a driver in the place of each gateway of a new cluster, each on its own thread. Every method throws a {@link
 * CommandException} after a wrong or missing answer.
 */
public final class MatcherLoad implements AutoCloseable {
    private static final Duration ANSWER_TIMEOUT = Duration.ofSeconds(30);

    private record Driver(EventLoop loop, GatewayLoad load) {}

    private final List<Driver> drivers = new ArrayList<>();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("driver-", 0).daemon().factory());
    private final CompletableFuture<String> failure = new CompletableFuture<>();

    /** {@code config} includes the sessions and instruments. The gateways' data directories are formatted. */
    public MatcherLoad(
            ClusterConfig config,
            Function<NodeId, Path> dataDirectories,
            boolean usesUuids,
            boolean usesRegulatoryFields,
            long seed) {
        if (config.sessions().size() < config.gateways().size()) {
            throw new CommandException("--sessions is " + config.sessions().size()
                    + "; expected at least one for each of " + config.gateways().size() + " gateways");
        }
        SplittableRandom random = new SplittableRandom(seed);
        for (NodeId node : config.listNodes(NodeId.Kind.GATEWAY)) {
            EventLoop loop = new EventLoop(dataDirectories.apply(node), EventLoop.Options.BLOCKING);
            GatewayLoad load =
                    new GatewayLoad(config, node.index(), usesUuids, usesRegulatoryFields, loop, random.split());
            drivers.add(new Driver(loop, load));
            threads.execute(() -> {
                try (loop) {
                    loop.run(new GatewayDriver(config, node, loop, load));
                } catch (RuntimeException e) {
                    failure.complete("the driver of " + node + " stopped: " + e);
                }
            });
        }
    }

    /** Waits for a leader, logs the sessions on and fills the book. Must precede {@link #runPhase}. */
    public void placeRestingOrders(int orderCount, Duration timeout) {
        callDrivers(load -> load.placeRestingOrders(orderCount), timeout);
    }

    /** Sends {@code rate} requests per second for {@code duration}, and waits for every answer. */
    public PhaseResult runPhase(double rate, Duration duration) {
        return runPhase(rate, duration, /* probeShare= */ 0);
    }

    /** {@code probeShare} of the requests are status requests and duplicates of the orders that were sampled. */
    public PhaseResult runPhase(double rate, Duration duration, double probeShare) {
        return callDrivers(
                        load -> load.startPhase(rate, duration, probeShare).thenApply(this::shareOverload),
                        duration.plus(ANSWER_TIMEOUT))
                .stream()
                .reduce(PhaseResult::mergeWith)
                .orElseThrow();
    }

    public void setSampling(boolean isSampling) {
        updateSamples(orders -> orders.setSampling(isSampling));
    }

    /** Must precede the close, and only probes may follow it. */
    public void onDayClosed() {
        updateSamples(SampledOrders::onDayClosed);
    }

    public long countProbes() {
        return sumCounters(load -> load.getChecker().sampledOrders.getProbeCount());
    }

    /**
     * Sends {@code count} requests as fast as the matchers take them, and returns their bytes.
     *
     * @param refusals what to send in place of the requests, if anything. No request may follow those.
     */
    public long runBurst(long count, @Nullable Refusals refusals, Duration timeout) {
        long startBytes = sumCounters(GatewayLoad::getSubmittedBytes);
        callDrivers(load -> load.startBurst(count, refusals), timeout);
        return sumCounters(GatewayLoad::getSubmittedBytes) - startBytes;
    }

    /** Returns how many orders are open according to the reports so far. */
    public long countOpenOrders() {
        return sumCounters(load -> load.getChecker().getOpenOrderCount());
    }

    /** Tells whether every fill so far has a counterpart with the same trade ID, price and quantity. */
    public boolean areTradesBalanced() {
        return sumCounters(load -> load.getChecker().getTradeChecksum()) == 0;
    }

    @Override
    public void close() {
        drivers.forEach(driver -> driver.loop().stop());
        threads.close();
    }

    private PhaseResult shareOverload(PhaseResult result) {
        if (result.isOverloaded()) {
            drivers.forEach(driver -> driver.loop().execute(driver.load()::endArrivals));
        }
        return result;
    }

    private void updateSamples(Consumer<SampledOrders> update) {
        callDrivers(
                load -> CompletableFuture.runAsync(() -> update.accept(load.getChecker().sampledOrders), Runnable::run),
                ANSWER_TIMEOUT);
    }

    private long sumCounters(Function<GatewayLoad, Long> counter) {
        return callDrivers(load -> CompletableFuture.completedFuture(counter.apply(load)), ANSWER_TIMEOUT).stream()
                .mapToLong(Long::longValue)
                .sum();
    }

    /** Calls {@code action} on the thread of each driver, and waits for the results. */
    private <T> List<T> callDrivers(Function<GatewayLoad, CompletableFuture<T>> action, Duration timeout) {
        List<CompletableFuture<T>> results = drivers.stream()
                .map(driver -> CompletableFuture.completedFuture(driver.load()).thenComposeAsync(action, driver.loop()))
                .toList();
        CompletableFuture<Void> completion = CompletableFuture.allOf(results.toArray(CompletableFuture<?>[]::new));
        CompletableFuture.anyOf(completion, failure)
                .completeOnTimeout(false, timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        if (failure.isDone() || !completion.isDone()) {
            throw new CommandException(failure.getNow("requests have no answer after " + timeout.toSeconds() + " s"));
        }
        return results.stream().map(CompletableFuture::join).toList();
    }
}
