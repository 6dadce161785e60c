package io.holdfast.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.Metrics;
import io.holdfast.config.Secret;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.EngineListener;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.EventLoop;
import io.holdfast.platform.SnapshotCheck;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.BookListener;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import javax.net.ssl.SSLContext;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;

/** An engine that applies a {@link TestLog}, with the market data service. It runs in the simulator and on real event loops. */
final class TestLearner implements Agent {
    static final String USERNAME = "FEED01";
    static final Secret PASSWORD = new Secret("ABCDE12345");
    static final int MAX_FAILED_LOGONS_PER_MINUTE = 20;

    final ReportedBooks reportedBooks = new ReportedBooks();
    final Metrics metrics = new Metrics();
    volatile FeedSubscribers subscribers =
            FeedSubscribers.NONE.withSubscriber(USERNAME, PASSWORD, new SplittableRandom(1));

    /** While this is false, the learner is cut off from the log. */
    volatile boolean isConnected = true;

    private final TestLog log;
    private final MarketDataService service;
    private final Engine engine;
    private volatile long appliedIndex;
    private volatile boolean hasPendingSweeps;
    private boolean isLoaded;

    TestLearner(
            Environment environment,
            TestLog log,
            FeedEntry feed,
            SSLContext sslContext,
            long replayBytes,
            int ringBytes) {
        this.log = log;
        service = new MarketDataService(
                environment,
                new FeedSettings(
                        feed.getBinaryAddress(),
                        feed.getFixAddress(),
                        sslContext,
                        () -> subscribers,
                        Duration.ofMinutes(2),
                        MAX_FAILED_LOGONS_PER_MINUTE,
                        replayBytes,
                        ringBytes),
                metrics);
        engine = new Engine(
                environment,
                environment instanceof EventLoop ? EngineConfig.forWarmUp() : EngineConfig.forSimulation(),
                new EngineEvents());
        engine.loadSnapshot(List.of(), _ -> isLoaded = true);
    }

    boolean hasAppliedLog() {
        return appliedIndex == log.getEntryCount();
    }

    boolean hasPendingSweeps() {
        return hasPendingSweeps;
    }

    boolean isFeedCurrent() {
        return metrics.listMetrics().stream()
                .anyMatch(metric -> metric instanceof Metrics.Gauge gauge
                        && gauge.getDescriptor().name().equals("feed_current")
                        && gauge.getValue() == 1);
    }

    long getCounterValue(String name, String... labelValues) {
        return metrics.listMetrics().stream()
                .filter(metric -> metric.getDescriptor().name().equals(name)
                        && metric.getDescriptor().labels().values().containsAll(List.of(labelValues)))
                .mapToLong(metric -> ((Metrics.Counter) metric).getValue())
                .sum();
    }

    /** Writes a snapshot and replaces the engine's state with it. Runs on the engine's loop. */
    void restoreFromSnapshot(Runnable onLoaded) {
        isLoaded = false;
        engine.startSnapshot(
                appliedIndex,
                snapshot -> engine.loadSnapshot(snapshot, check -> {
                    assertThat(check).isInstanceOf(SnapshotCheck.Intact.class);
                    isLoaded = true;
                    onLoaded.run();
                }));
    }

    @Override
    public int doWork(long nowNs) {
        int workCount = 0;
        if (isLoaded && isConnected && !hasAppliedLog()) {
            long index = appliedIndex + 1;
            DirectBuffer entry = log.getEntry(index);
            if (engine.applyEntry(index, SimulatedNode.START_EPOCH_NS + index, entry, 0, entry.capacity())) {
                hasPendingSweeps = engine.getVenue().hasPendingSweeps();
                appliedIndex = index;
            }
            workCount++;
        }
        workCount += engine.doWork(nowNs);
        service.flushEvents(isLoaded && isConnected ? nowNs : Long.MIN_VALUE);
        return workCount;
    }

    private final class EngineEvents implements EngineListener {
        @Override
        public BookListener getBookListener() {
            return service.getBookListener();
        }

        @Override
        public void onReportAppended(int sessionId, long reportIndex, DirectBuffer buffer, int offset, int length) {
            reportedBooks.applyReport(buffer, offset);
        }

        @Override
        public void onSessionDefined(int sessionId, long version) {
            ExpandableArrayBuffer message = new ExpandableArrayBuffer(2048);
            engine.getSessions().encodeSessionDefinition(sessionId, message, 0);
            service.defineSession(message);
        }
    }
}
