package io.holdfast.loadgen;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.loadgen.check.CheckResult;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.mock.MockVenue;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.report.FaultImpact;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import io.holdfast.loadgen.report.TimelineBucket;
import io.holdfast.platform.EventLoop;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BrokerTest {
    @Test
    void offersRateAndHoldsBookSize() {
        LoadResult result = new SimulatedRun(1)
                .startBrokers(SimulatedRun.createOptions().setRate(2000).setRestingOrderCount(300))
                .finishRun();

        assertThat(result.isValidMeasurement())
                .as(ResultFormatter.formatText(result))
                .isTrue();
        assertThat(result.sentRate()).isBetween(1850.0, 2150.0);
        assertThat(result.check().getCount(Counter.OPEN_ORDERS)).isBetween(250L, 350L);
        assertThat(result.check().getCount(Counter.FILLS)).isPositive();
        assertThat(result.timeline().stream().mapToLong(TimelineBucket::count).sum())
                .isEqualTo(result.latency().count());
    }

    @Test
    void resumesASuspendedLoadWithoutABurst() {
        SimulatedRun run =
                new SimulatedRun(1).startBrokers(SimulatedRun.createOptions().setRate(2000));
        run.suspendLoad(Duration.ofSeconds(1));
        LoadResult result = run.finishRun();

        assertThat(result.timeline()).noneMatch(bucket -> bucket.offsetMs() < 990 && bucket.count() > 0);
        assertThat(result.sentRate()).isBetween(900.0, 1100.0);
        assertThat(result.isValidMeasurement()).isTrue();
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void recoversFromOwnMisbehavior(long seed) {
        CheckResult check = new SimulatedRun(seed)
                .startBrokers(SimulatedRun.createOptions()
                        .setSeed(seed)
                        .setDuration(Duration.ofSeconds(4))
                        .setSessions(new SessionSettings(1, true, Duration.ZERO, 0.4, 0.5))
                        .setMisbehavior(new Misbehavior(1, 1, 1, 6, 4, 0.02, 0.005)))
                .finishRun()
                .check();

        assertThat(check.examples()).isEmpty();
        assertThat(check.getCount(Counter.LOGONS)).isGreaterThan(10);
        assertThat(check.getCount(Counter.RESENT_MESSAGES_COMPARED)).isPositive();
    }

    @Test
    void movesToBackupAfterSilenceAndFailsBack() {
        SimulatedRun run = new SimulatedRun(1)
                .startBrokers(SimulatedRun.createOptions()
                        .setDuration(Duration.ofSeconds(5))
                        .setSessions(new SessionSettings(1, true, Duration.ofSeconds(1), 0.4, 0.5)));
        run.venue.silentPort = SimulatedRun.PRIMARY_PORT;
        run.simulator.runFor(Duration.ofSeconds(3).toNanos());
        run.venue.silentPort = 0;
        LoadResult result = run.finishRun();

        assertThat(result.check().examples()).isEmpty();
        assertThat(result.check().getCount(Counter.DISCONNECTS)).isEqualTo(5);
        assertThat(result.check().getCount(Counter.LOGONS)).isEqualTo(15);
        assertThat(result.check().getCount(Counter.ABANDONED_REQUESTS)).isPositive();
        assertThat(result.isValidMeasurement()).isFalse();
    }

    @Test
    void measuresPauseFromIntendedSendTime() {
        SimulatedRun run =
                new SimulatedRun(1).startBrokers(SimulatedRun.createOptions().setDuration(Duration.ofSeconds(4)));
        run.venueNode.pause();
        run.simulator.runFor(Duration.ofMillis(100).toNanos());
        run.markFault("pause", Duration.ofMillis(2400));
        run.simulator.runFor(Duration.ofMillis(2400).toNanos());
        run.venueNode.resume();
        LoadResult result = run.finishRun();

        FaultImpact fault = result.faults().getFirst();
        assertThat(result.check().examples()).isEmpty();
        assertThat(fault.worstWaitUs()).isBetween(2_480_000L, 2_600_000L);
        assertThat(fault.inFlightCount()).isBetween(25L, 80L).isEqualTo(fault.acceptedCount() + fault.rejectedCount());
        assertThat(result.timeline().get(100).p99Us()).isBetween(1_480_000L, 1_600_000L);
    }

    @Test
    void toleratesOrdersOfEarlierRun() {
        SimulatedRun run = new SimulatedRun(1);
        run.startBrokers(SimulatedRun.createOptions()).finishRun();
        CheckResult check =
                run.startBrokers(SimulatedRun.createOptions()).finishRun().check();

        assertThat(check.examples()).isEmpty();
        assertThat(check.getCount(Counter.FOREIGN_REPORTS)).isPositive();
    }

    @Test
    void runsOnThreadsAndSockets() throws Exception {
        int port;
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            port = socket.getLocalPort();
        }
        LoadOptions options = LoadOptions.builder(MockVenue.createDescription(port, port))
                .setRate(500)
                .setWarmUp(Duration.ZERO)
                .setDuration(Duration.ofMillis(300))
                .setRestingOrderCount(200)
                .setThreadCount(2)
                .build();
        try (EventLoop loop = new EventLoop(EventLoop.Options.BLOCKING)) {
            MockVenue venue = new MockVenue(loop, port);
            CompletableFuture<Void> venueExit =
                    CompletableFuture.runAsync(() -> loop.run(venue), Thread.ofPlatform()::start);
            try (LoadRun run = LoadRun.start(options)) {
                run.markFault("none", Duration.ofMinutes(1));
                CheckResult check = run.finish().check();

                assertThat(check.examples()).isEmpty();
                assertThat(check.getCount(Counter.ACCEPTED_ORDERS)).isGreaterThanOrEqualTo(200);
            } finally {
                loop.stop();
                venueExit.join();
            }
        }
    }
}
