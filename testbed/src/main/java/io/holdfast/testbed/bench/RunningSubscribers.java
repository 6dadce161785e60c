package io.holdfast.testbed.bench;

import io.holdfast.config.TlsSettings;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.HistoryChecker;
import io.holdfast.loadgen.feed.FeedRecording;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.platform.EventLoop;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.stream.IntStream;

/** A fleet of subscribers on threads of its own, for a load without brokers. */
final class RunningSubscribers implements AutoCloseable {
    private static final Duration TIMEOUT = Duration.ofMinutes(1);

    private final SubscriberFleet fleet;
    private final List<EventLoop> loops = new ArrayList<>();
    private final ExecutorService threads = Executors.newThreadPerTaskExecutor(
            Thread.ofPlatform().name("subscribers-", 0).daemon().factory());
    private volatile Phase phase = Phase.WARM_UP;

    RunningSubscribers(TemporaryCluster cluster, FeedOptions options) {
        TlsSettings tls = cluster.getNodes().getConfig().fixTls();
        fleet = new SubscriberFleet(
                options, cluster.readVenue(), tls == null ? null : tls.createContext(), () -> phase);
        IntStream.range(0, fleet.getGroupCount()).forEach(index -> {
            EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING);
            loops.add(loop);
            threads.execute(() -> {
                try (loop) {
                    loop.run(fleet.createGroup(index, loop));
                }
            });
        });
    }

    SubscriberFleet getFleet() {
        return fleet;
    }

    void waitUntilSubscribed() {
        if (!Polling.waitUntil(fleet::isSubscribed, TIMEOUT)) {
            throw new CommandException("not every subscriber is served after " + TIMEOUT.toSeconds() + " s");
        }
    }

    void startTiming() {
        phase = Phase.TIMED;
    }

    /** Stops once the feeds are quiet, and invalidates {@code figures} unless they agree and show {@code openOrderCount} orders. */
    void finishRun(Figures figures, long openOrderCount) {
        phase = Phase.DONE;
        Polling.waitUntil(fleet::isSettled, TIMEOUT);
        close();
        FeedRecording recording = fleet.getRecording();
        HistoryChecker.checkFeedsAlone(recording).forEach(violation -> figures.markInvalid(violation.toString()));
        if (recording.orders().size() != openOrderCount) {
            figures.markInvalid("the feed has " + recording.orders().size() + " orders, but the reports leave "
                    + openOrderCount + " open");
        }
    }

    @Override
    public void close() {
        loops.forEach(EventLoop::stop);
        loops.clear();
        threads.close();
    }
}
