package io.holdfast.matcher.leader;

import io.holdfast.consensus.ReplicatedLog;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.sbe.TickEncoder;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Proposes an entry at each open and close, so that the subscribers of an idle venue learn of it. */
final class TradingHoursTicker implements LeaderTask {
    /** Bounds the entries while the log time is behind the agreed time. */
    private static final long CHECK_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(10);

    private final LongSupplier agreedTimeNs;
    private final Engine engine;
    private final CommandWriter writer;
    private long nextCheckNs;

    TradingHoursTicker(LongSupplier agreedTimeNs, Engine engine, Proposer proposer) {
        this.agreedTimeNs = agreedTimeNs;
        this.engine = engine;
        writer = new CommandWriter(proposer);
        new TickEncoder().wrapAndApplyHeader(writer.buffer, 0, writer.header);
    }

    @Override
    public void restartTask(long nowNs) {
        nextCheckNs = nowNs;
    }

    @Override
    public void pollTask(long nowNs) {
        if (nowNs < nextCheckNs || writer.isCommandInFlight()) {
            return;
        }
        nextCheckNs = nowNs + CHECK_INTERVAL_NS;
        long epochNs = agreedTimeNs.getAsLong();
        if (epochNs != ReplicatedLog.NO_TIME && epochNs >= engine.getVenue().getNextHoursChangeNs()) {
            writer.submitFixedCommand(TickEncoder.BLOCK_LENGTH);
        }
    }
}
