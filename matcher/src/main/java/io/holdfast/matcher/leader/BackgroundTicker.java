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

    private final Environment environment;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextTickNs;

    BackgroundTicker(Environment environment, Engine engine, Proposer proposer) {
        this.environment = environment;
        this.engine = engine;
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
            nextTickNs = nowNs + MIN_INTERVAL_NS;
        }
    }
}
