package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.platform.EventLoop;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SystemdWatchdogTest {
    @Test
    void reportsOnlyAnEventLoopThatRuns() {
        assertThat(SystemdWatchdog.waitForIteration(new AtomicLong()::incrementAndGet))
                .isTrue();
        assertThat(SystemdWatchdog.waitForIteration(() -> 7)).isFalse();
    }

    @Test
    void reportsNoIterationWhileAChildLoopHangs() {
        Semaphore hangStarts = new Semaphore(0);
        CompletableFuture<Integer> hangEnd = new CompletableFuture<>();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            loop.createLoop("hung").setAgent(_ -> {
                hangStarts.release();
                return hangEnd.join();
            });
            CompletableFuture<Void> result =
                    CompletableFuture.runAsync(() -> loop.run(_ -> 0), task -> new Thread(task, "parent").start());
            hangStarts.acquireUninterruptibly();
            long hangStartNs = loop.getClock().getNanoTime();
            CompletableFuture.runAsync(() -> {}, loop).join();
            CompletableFuture.runAsync(() -> {}, loop).join();
            long oldestIterationNs = loop.getOldestIterationNs();
            hangEnd.complete(0);
            loop.stop();
            result.join();

            assertThat(oldestIterationNs).isLessThanOrEqualTo(hangStartNs);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"gateway", "learner"})
    void unitKillsAProcessThatIgnoresOtherSignals(String nodeKind) {
        assertThat(Path.of("../deploy/systemd/holdfast-" + nodeKind + "@.service"))
                .content()
                .contains("\nType=notify\n", "\nWatchdogSec=5\n", "\nWatchdogSignal=SIGKILL\n");
    }
}
