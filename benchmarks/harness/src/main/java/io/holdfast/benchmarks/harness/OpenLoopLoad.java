package io.holdfast.benchmarks.harness;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.HdrHistogram.Histogram;

/** Sends requests on a fixed schedule and measures each from its intended send time to its echo. */
final class OpenLoopLoad implements EchoClient.Listener {
    private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(60);

    /** 1 MiB of requests. The backlog beyond it waits in the schedule, and that wait counts as latency. */
    private static final int MAX_IN_FLIGHT_REQUEST_COUNT = 16_384;

    private final ByteBuffer batch = ByteBuffer.allocateDirect(
                    EchoClient.MAX_BATCH_REQUEST_COUNT * EchoClient.REQUEST_LENGTH)
            .order(ByteOrder.LITTLE_ENDIAN);
    private final LongSupplier clockNs;
    private final long lingerNs;
    private Histogram latenciesNs = new Histogram(3);
    private long phaseStartNs;
    private long phaseFirstSequence;
    private double intervalNs;
    private long nextSendSequence;
    private long nextEchoSequence;
    private int leaderIndex = -1;
    private int leaderChangeCount;

    OpenLoopLoad(LongSupplier clockNs, long lingerNs) {
        this.clockNs = clockNs;
        this.lingerNs = lingerNs;
    }

    int getLeaderIndex() {
        return leaderIndex;
    }

    /** Offers {@code rate} requests per second for {@code duration}, and returns once each has its echo. */
    PhaseResult runPhase(EchoClient client, int rate, Duration duration) {
        latenciesNs = new Histogram(3);
        leaderChangeCount = 0;
        intervalNs = 1e9 / rate;
        phaseFirstSequence = nextEchoSequence;
        phaseStartNs = clockNs.getAsLong();
        long endSequence = phaseFirstSequence + rate * duration.toMillis() / 1000;
        long deadlineNs = phaseStartNs + duration.plus(DRAIN_TIMEOUT).toNanos();
        while (nextEchoSequence < endSequence) {
            long nowNs = clockNs.getAsLong();
            if (nowNs > deadlineNs) {
                throw new IllegalStateException((endSequence - nextEchoSequence) + " requests have no echo "
                        + DRAIN_TIMEOUT.toSeconds() + " s after the end of the phase at rate " + rate);
            }
            sendDueRequests(client, nowNs, endSequence);
            client.pollEvents();
        }
        return new PhaseResult(rate, latenciesNs, leaderChangeCount);
    }

    @Override
    public void onBatchEchoed(long firstSequence, int requestCount) {
        if (firstSequence > nextEchoSequence) {
            return; // An earlier batch was dropped in a leader change, which resends this one too.
        }
        long nowNs = clockNs.getAsLong();
        while (nextEchoSequence < firstSequence + requestCount) {
            latenciesNs.recordValue(Math.max(0, nowNs - getIntendedSendTimeNs(nextEchoSequence++)));
        }
        nextSendSequence = Math.max(nextSendSequence, nextEchoSequence);
    }

    @Override
    public void onLeaderChanged(int newLeaderIndex) {
        leaderIndex = newLeaderIndex;
        leaderChangeCount++;
        nextSendSequence = nextEchoSequence;
    }

    private void sendDueRequests(EchoClient client, long nowNs, long endSequence) {
        long dueEndSequence = phaseFirstSequence + (long) ((nowNs - phaseStartNs) / intervalNs) + 1;
        long limitSequence =
                Math.min(Math.min(dueEndSequence, endSequence), nextEchoSequence + MAX_IN_FLIGHT_REQUEST_COUNT);
        int requestCount = (int) Math.min(limitSequence - nextSendSequence, EchoClient.MAX_BATCH_REQUEST_COUNT);
        boolean lingering = requestCount < EchoClient.MAX_BATCH_REQUEST_COUNT
                && nowNs - getIntendedSendTimeNs(nextSendSequence) < lingerNs;
        if (requestCount <= 0 || lingering) {
            return;
        }
        for (int index = 0; index < requestCount; index++) {
            batch.putLong(index * EchoClient.REQUEST_LENGTH, nextSendSequence + index);
        }
        if (client.trySendBatch(batch, requestCount * EchoClient.REQUEST_LENGTH)) {
            nextSendSequence += requestCount;
        }
    }

    private long getIntendedSendTimeNs(long sequence) {
        return phaseStartNs + (long) ((sequence - phaseFirstSequence) * intervalNs);
    }
}
