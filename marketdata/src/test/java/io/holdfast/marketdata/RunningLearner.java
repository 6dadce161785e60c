package io.holdfast.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedEntry;
import io.holdfast.platform.EventLoop;
import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;

/** A {@link TestLearner} on real event loops and loopback ports. */
final class RunningLearner implements AutoCloseable {
    static final Duration TIMEOUT = Duration.ofSeconds(60);

    final TestLog log = new TestLog(ClusterVersion.LATEST);
    final FeedEntry feed;
    final TestLearner learner;

    private final EventLoop loop;
    private final CompletableFuture<Void> loopResult;

    RunningLearner(Path directory, long replayBytes) throws IOException {
        try (ServerSocket fixSocket = new ServerSocket(0);
                ServerSocket binarySocket = new ServerSocket(0)) {
            feed = new FeedEntry(
                    "learner-0",
                    ClusterConfig.LOOPBACK_HOST,
                    fixSocket.getLocalPort(),
                    binarySocket.getLocalPort(),
                    TestLearner.USERNAME,
                    TestLearner.PASSWORD);
        }
        loop = new EventLoop(directory, EventLoop.Options.BLOCKING);
        learner = new TestLearner(loop, log, feed, null, replayBytes, /* ringBytes= */ 1024 * 1024);
        loopResult = CompletableFuture.runAsync(() -> loop.run(learner), task -> new Thread(task, "engine").start());
        waitUntil(learner::hasAppliedLog);
    }

    void waitUntil(BooleanSupplier condition) {
        long deadlineNs = System.nanoTime() + TIMEOUT.toNanos();
        while (!condition.getAsBoolean()) {
            assertThat(loopResult).isNotDone();
            assertThat(System.nanoTime() - deadlineNs)
                    .as("time past the deadline")
                    .isNegative();
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(1));
        }
    }

    /** Afterwards, the reports describe the books. */
    void finishSweeps() {
        do {
            log.addTick();
            log.commitEntry();
            waitUntil(learner::hasAppliedLog);
        } while (learner.hasPendingSweeps());
    }

    @Override
    public void close() {
        loop.stop();
        loopResult.join();
        loop.close();
    }
}
