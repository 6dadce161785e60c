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

    /** While orders flow, sweeps write at most 100,000 reports a second, which the gateways and the disks can spare. */
    private static final long BUSY_SWEEP_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(2500);

    /** Orders flow if there are 20,000 requests a second. */
    private static final long BUSY_REQUEST_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(50);

    private static final long RATE_WINDOW_NS = TimeUnit.MILLISECONDS.toNanos(100);

    private final Environment environment;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextTickNs;
    private long windowStartNs;
    private long windowStartRequestCount;
    private boolean isVenueBusy;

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
        if (writer.isCommandInFlight() || !engine.hasBackgroundWork()) {
            return;
        }
        if (nowNs < nextTickNs) {
            environment.requestWakeUp(nextTickNs);
        } else if (writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH)) {
            nextTickNs = nowNs + computeIntervalNs(nowNs);
        }
    }

    private long computeIntervalNs(long nowNs) {
        if (nowNs - windowStartNs >= RATE_WINDOW_NS) {
            long requestCount = engine.getCounters().orderRequestCount();
            isVenueBusy = (requestCount - windowStartRequestCount) * BUSY_REQUEST_INTERVAL_NS >= nowNs - windowStartNs;
            windowStartNs = nowNs;
            windowStartRequestCount = requestCount;
        }
        return isVenueBusy && engine.hasPendingSweeps() ? BUSY_SWEEP_INTERVAL_NS : MIN_INTERVAL_NS;
    }
}
