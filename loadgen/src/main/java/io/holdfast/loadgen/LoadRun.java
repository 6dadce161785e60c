package io.holdfast.loadgen;

import io.holdfast.loadgen.broker.BrokerFleet;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.broker.Progress;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.loadgen.history.ChunkPool;
import io.holdfast.loadgen.history.Fault;
import io.holdfast.loadgen.history.Recording;
import io.holdfast.loadgen.history.RecordingFile;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.platform.Agent;
import io.holdfast.platform.EventLoop;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One load run against a live venue. One thread controls it; {@link #markFault} may be called from any thread. */
public final class LoadRun implements AutoCloseable {
    public static final String THREAD_NAME_PREFIX = "brokers-";

    private static final double REQUESTS_PER_SECOND_PER_THREAD = 30_000;
    private static final double TLS_REQUESTS_PER_SECOND_PER_THREAD = 22_000;

    /** More would starve a venue that shares 32 cores with them. See journal/measurements/gateway-speed.md. */
    private static final int MAX_AUTOMATIC_THREAD_COUNT = 6;

    private static final int CORES_PER_THREAD = 3;
    private static final String SUBSCRIBER_THREAD_PREFIX = "subscribers-";
    private static final Duration SUBSCRIBER_TIMEOUT = Duration.ofSeconds(60);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(2);

    /** Spinning for the selector's whole granularity makes the sends punctual. It needs a core per thread. */
    private static final EventLoop.Options PUNCTUAL = new EventLoop.Options(1_000_000, 0);

    private final LoadOptions options;
    private final BrokerFleet fleet;
    private final @Nullable SubscriberFleet subscribers;
    private final Arena arena = Arena.ofShared();
    private final List<EventLoop> loops = new ArrayList<>();
    private final List<CompletableFuture<Void>> loopExits = new ArrayList<>();
    private final AtomicReference<@Nullable Throwable> failure = new AtomicReference<>();

    private LoadRun(LoadOptions options, BrokerFleet fleet) {
        this.options = options;
        this.fleet = fleet;
        subscribers = options.feeds() == null
                ? null
                : new SubscriberFleet(options.feeds(), options.venue(), options.tlsContext(), fleet::getPhase);
    }

    /** Starts the brokers and returns at once. Throws IllegalArgumentException if the record fits neither in memory nor on disk. */
    public static LoadRun start(LoadOptions options) {
        int threadCount = getThreadCount(options);
        BrokerFleet fleet = new BrokerFleet(options, new SecureRandom().nextLong(), threadCount);
        Function<Arena, ChunkPool> pools = ChunkPool.selectStorage(fleet.estimateRecordBytes());
        LoadRun run = new LoadRun(options, fleet);
        boolean hasSpareCores = !EventLoop.Options.createDefault().equals(EventLoop.Options.BLOCKING);
        run.startSubscribers();
        IntStream.range(0, threadCount)
                .forEach(index -> run.startThread(
                        THREAD_NAME_PREFIX + index,
                        hasSpareCores ? PUNCTUAL : EventLoop.Options.BLOCKING,
                        loop -> fleet.createOffHeapGroup(index, loop, pools.apply(run.arena))));
        return run;
    }

    public Phase getPhase() {
        return fleet.getPhase();
    }

    /** Returns the counts so far, and the latencies since the previous call. */
    public Progress getProgress() {
        return fleet.getProgress();
    }

    /** Returns how many requests wait for their outcome. */
    public long getUnsettledCount() {
        return fleet.getUnsettledCount();
    }

    /** Waits until the run is in {@code phase} or a later one, and returns false after {@code timeout}. */
    public boolean waitUntilPhase(Phase phase, Duration timeout) throws InterruptedException {
        long startNs = System.nanoTime();
        while (!getPhase().hasReached(phase)) {
            Throwable cause = failure.get();
            if (cause != null) {
                throw new IllegalStateException("a broker thread failed: " + cause, cause);
            }
            if (System.nanoTime() - startNs >= timeout.toNanos()) {
                return false;
            }
            Thread.sleep(POLL_INTERVAL);
        }
        return true;
    }

    /** Returns the time on the brokers' monotonic clock. */
    public long getNowNs() {
        return loops.getFirst().getClock().getNanoTime();
    }

    /** Marks this instant as a fault. Call it just before the fault is injected. */
    public void markFault(String name) {
        markFault(name, Duration.ZERO);
    }

    /** Marks a fault that keeps a gateway from answering its connected brokers for up to {@code gatewayOutage}. */
    public void markFault(String name, Duration gatewayOutage) {
        fleet.addFault(new Fault(name, getNowNs(), gatewayOutage.toNanos()));
    }

    /** See {@link BrokerFleet#setLoadSuspended}. */
    public void setLoadSuspended(boolean isSuspended) {
        fleet.setLoadSuspended(isSuspended);
    }

    /** See {@link BrokerFleet#setRate}. */
    public void setRate(double rate) {
        fleet.setRate(rate);
    }

    /** Ends the load before its duration is over. The drain and the audit still run. */
    public void requestStop() {
        fleet.requestStop();
    }

    /** Waits for the end of the run, which every phase's timeout bounds, and checks its record. */
    public LoadResult finish() throws InterruptedException {
        waitUntilPhase(Phase.DONE, Duration.ofNanos(Long.MAX_VALUE));
        if (subscribers != null) {
            waitForSubscribers(subscribers::isSettled);
        }
        stopThreads();
        List<Recording> recordings = List.of(fleet.getRecording());
        return LoadResult.analyzeRecordings(
                recordings,
                HistoryChecker.checkRecordings(
                        recordings, options.check(), subscribers == null ? null : subscribers.getRecording()));
    }

    /** Requires a run with {@link LoadOptions#feeds}. */
    public SubscriberFleet getSubscribers() {
        return Objects.requireNonNull(subscribers);
    }

    /** Returns the record of a finished run, which is valid until {@link #close}. */
    public Recording getRecording() {
        return fleet.getRecording();
    }

    /** Saves the record of a finished run for {@code holdfast check}. */
    public void saveRecording(Path path) throws IOException {
        RecordingFile.writeRecording(fleet.getRecording(), path);
    }

    /** Drops all connections and frees the record. A {@link LoadResult} stays valid. */
    @Override
    public void close() {
        stopThreads();
        if (arena.scope().isAlive()) {
            arena.close();
        }
    }

    private static int getThreadCount(LoadOptions options) {
        int maxCount = Math.clamp(
                Runtime.getRuntime().availableProcessors() / CORES_PER_THREAD, 1, MAX_AUTOMATIC_THREAD_COUNT);
        double threadRate =
                options.tlsContext() == null ? REQUESTS_PER_SECOND_PER_THREAD : TLS_REQUESTS_PER_SECOND_PER_THREAD;
        int automaticCount = Math.clamp((long) Math.ceil(options.rate() / threadRate), 1, maxCount);
        return Math.min(
                options.threadCount() > 0 ? options.threadCount() : automaticCount,
                options.venue().brokers().size());
    }

    private void startSubscribers() {
        SubscriberFleet subscriberFleet = subscribers;
        if (subscriberFleet != null) {
            IntStream.range(0, subscriberFleet.getGroupCount())
                    .forEach(index -> startThread(
                            SUBSCRIBER_THREAD_PREFIX + index,
                            EventLoop.Options.BLOCKING,
                            loop -> subscriberFleet.createGroup(index, loop)));
            waitForSubscribers(subscriberFleet::isSubscribed);
        }
    }

    /** The run continues after the timeout, and the checker reports a subscriber that is still not served at its end. */
    private void waitForSubscribers(BooleanSupplier condition) {
        long startNs = System.nanoTime();
        while (!condition.getAsBoolean()
                && System.nanoTime() - startNs < SUBSCRIBER_TIMEOUT.toNanos()
                && failure.get() == null) {
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }

    private void startThread(String name, EventLoop.Options loopOptions, Function<EventLoop, Agent> agentFactory) {
        EventLoop loop = new EventLoop(loopOptions);
        Runnable task = () -> {
            try (loop) {
                loop.run(agentFactory.apply(loop));
            }
        };
        loops.add(loop);
        loopExits.add(
                CompletableFuture.runAsync(task, Thread.ofPlatform().name(name).daemon()::start)
                        .exceptionally(cause -> {
                            failure.compareAndSet(null, cause);
                            return null;
                        }));
    }

    /** The wait ignores interrupts, because the record must not be freed under a running thread. */
    private void stopThreads() {
        loops.forEach(EventLoop::stop);
        loopExits.forEach(CompletableFuture::join);
    }
}
