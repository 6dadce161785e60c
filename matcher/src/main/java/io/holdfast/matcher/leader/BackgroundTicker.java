package io.holdfast.matcher.leader;

import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.sbe.TickEncoder;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;

/** Drives the engine's background work. While commits are fast, one Tick is in flight at a time, so an order waits for one step at most. */
final class BackgroundTicker implements LeaderTask {
    /** Keeps the steps to a small share of the event loop when commits are fast. */
    private static final long MIN_INTERVAL_NS = TimeUnit.MICROSECONDS.toNanos(500);

    /** Sweeps advance at least this often, however busy the engine is. */
    private static final long MAX_SWEEP_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Sweeps get what the requests leave of this part of the time. Delivering the reports takes about as much again. */
    private static final double MAX_APPLY_SHARE = 0.3;

    /** Slow commits, as in an overload, would otherwise set the rate of all sweeps. */
    private static final int MAX_IN_FLIGHT_COUNT = 4;

    /** A sweep's next Tick waits this long for the previous one to be applied. */
    private static final long PIPELINE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final Environment environment;
    private final Engine engine;

    /** One for each Tick in flight, the latest last. */
    private final ArrayDeque<CommandWriter> writers = new ArrayDeque<>();

    private long lastTickNs;
    private long applyTimeAtLastTickNs;

    BackgroundTicker(Environment environment, Engine engine, Proposer proposer) {
        this.environment = environment;
        this.engine = engine;

        for (int count = 0; count < MAX_IN_FLIGHT_COUNT; count++) {
            CommandWriter writer = new CommandWriter(proposer);
            new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
            writers.add(writer);
        }
    }

    @Override
    public void restartTask(long nowNs) {
        lastTickNs = nowNs - MAX_SWEEP_INTERVAL_NS;
    }

    @Override
    public void pollTask(long nowNs) {
        if (!engine.getVenue().hasBackgroundWork()) {
            return;
        }
        CommandWriter writer = writers.getFirst();
        boolean isTickInFlight = writers.getLast().isCommandInFlight();
        if (isTickInFlight && (writer.isCommandInFlight() || !engine.getVenue().hasPendingSweeps())) {
            return;
        }
        long nextTickNs = lastTickNs + (isTickInFlight ? PIPELINE_INTERVAL_NS : computeIntervalNs());
        if (nowNs < nextTickNs) {
            environment.requestWakeUp(nextTickNs);
        } else if (writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH)) {
            writers.addLast(writers.removeFirst());
            lastTickNs = nowNs;
            applyTimeAtLastTickNs = engine.getApplyTimeNs();
        }
    }

    private long computeIntervalNs() {
        long applyTimeNs = engine.getVenue().hasPendingSweeps() ? engine.getApplyTimeNs() - applyTimeAtLastTickNs : 0;
        return Math.clamp((long) (applyTimeNs / MAX_APPLY_SHARE), MIN_INTERVAL_NS, MAX_SWEEP_INTERVAL_NS);
    }
}
