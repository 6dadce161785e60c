package io.holdfast.gateway.broker;

import io.holdfast.fix.codec.FixMessage;
import io.holdfast.gateway.buffer.ByteBudget;
import java.util.ArrayDeque;
import java.util.function.LongSupplier;

/**
 * Parses the input of the connections that have sent more than one turn's worth, round-robin and a bounded amount per
 * event loop iteration. See journal/decisions/response-deadline.md.
 */
public final class InputScheduler {
    static final int BASE_TURNS_PER_STEP = 16;

    /**
     * A busy gateway spends each iteration on whatever sockets are readable, so a fixed count would leave the busiest sessions less
     * than their rate. The count therefore grows with those reads. See journal/decisions/takeover-preload.md.
     */
    private static final int READS_PER_TURN = 2;

    private static final int MAX_TURNS_PER_SOCKET = 4;

    /** A longer time between two steps is a pause of the gateway, during which input has waited in the sockets. */
    private static final long MIN_PAUSE_NS = 250_000_000L;

    /** Scratch space for all sockets. */
    final FixMessage message = new FixMessage();

    final ByteBudget budget;

    private final LongSupplier timeSource;
    private final ArrayDeque<BrokerSocket> sockets = new ArrayDeque<>();
    private final LingeringSockets lingeringSockets = new LingeringSockets();
    private int readCount;
    private long lastStepNs;
    private long pauseStartNs;
    private long pauseEndNs;

    /** Creates the scheduler. {@code timeSource} returns the monotonic time in nanoseconds. */
    public InputScheduler(LongSupplier timeSource, ByteBudget budget) {
        this.budget = budget;
        this.timeSource = timeSource;
        lastStepNs = getNowNs();
    }

    public LingeringSockets getLingeringSockets() {
        return lingeringSockets;
    }

    /** Returns the count of turns given. */
    public int doWork() {
        lingeringSockets.pollSockets(getNowNs());
        detectPause();
        int maxTurnCount = Math.max(
                BASE_TURNS_PER_STEP, Math.min(readCount / READS_PER_TURN, MAX_TURNS_PER_SOCKET * sockets.size()));
        readCount = 0;
        int turnCount = 0;
        for (; turnCount < maxTurnCount && !sockets.isEmpty(); turnCount++) {
            sockets.remove().runScheduledTurn();
        }
        return turnCount;
    }

    /** Returns the length of the gateway's last pause if that has ended within {@code maxAgeNs}, else 0. */
    long getRecentPauseNs(long maxAgeNs) {
        detectPause();
        return lastStepNs - pauseEndNs < maxAgeNs ? pauseEndNs - pauseStartNs : 0;
    }

    long getNowNs() {
        return timeSource.getAsLong();
    }

    /** Counts a read of a socket that had no backlog. */
    void countRead() {
        readCount++;
    }

    /** Queues {@code socket}, which must not be queued already. */
    void scheduleTurn(BrokerSocket socket) {
        sockets.add(socket);
    }

    private void detectPause() {
        long nowNs = getNowNs();
        if (nowNs - lastStepNs >= MIN_PAUSE_NS) {
            pauseStartNs = lastStepNs;
            pauseEndNs = nowNs;
        }
        lastStepNs = nowNs;
    }
}
