package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.sbe.TickEncoder;
import java.util.concurrent.TimeUnit;

/** Drives the engine's background work. One Tick is in flight at a time, so an order waits for one step at most. */
final class BackgroundTicker implements LeaderTask {
    /** Keeps the steps to a small share of the event loop when commits are fast. */
    private static final long MIN_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** At the venue's peak, sweeps write 50,000 reports a second, which is what a leader can spare. */
    private static final long PEAK_SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    private static final double PEAK_REQUESTS_PER_NS = 150_000 / 1e9;

    private static final long RATE_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Environment environment;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextTickNs;
    private long windowStartNs;
    private long windowStartRequestCount;
    private long sweepIntervalNs = MIN_INTERVAL_NS;

    BackgroundTicker(Environment environment, Engine engine, Proposer proposer) {
        this.environment = environment;
        this.engine = engine;
        windowStartNs = environment.getClock().getNanoTime();
        writer = new CommandWriter(proposer);
        new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        nextTickNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        updateSweepInterval(nowNs);
        if (writer.isCommandInFlight() || !engine.hasBackgroundWork()) {
            return;
        }
        if (nowNs < nextTickNs) {
            environment.requestWakeUp(nextTickNs);
        } else if (writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH)) {
            nextTickNs = nowNs + (engine.hasPendingSweeps() ? sweepIntervalNs : MIN_INTERVAL_NS);
        }
    }

    private void updateSweepInterval(long nowNs) {
        if (nowNs - windowStartNs >= RATE_WINDOW_NS) {
            long requestCount = engine.getCounters().orderRequestCount();
            double peakFraction =
                    (requestCount - windowStartRequestCount) / PEAK_REQUESTS_PER_NS / (nowNs - windowStartNs);
            sweepIntervalNs =
                    Math.clamp((long) (peakFraction * PEAK_SWEEP_INTERVAL_NS), MIN_INTERVAL_NS, PEAK_SWEEP_INTERVAL_NS);
            windowStartNs = nowNs;
            windowStartRequestCount = requestCount;
        }
    }
}
