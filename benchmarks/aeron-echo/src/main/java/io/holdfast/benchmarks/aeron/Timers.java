package io.holdfast.benchmarks.aeron;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.ElectionState;
import org.agrona.concurrent.IdleStrategy;

/**
 * Failover timers. Aeron uses the leader heartbeat timeout both to detect a failure and to bound the later steps of
 * an election, so a timeout much below 150 ms restarts elections that would have succeeded.
 */
enum Timers {
    /** The best that configuration alone reaches. */
    CONFIGURED(10, 150, 150),
    /** A short timeout for detection and a long one once a candidate is nominated. It needs code, not settings. */
    PER_STATE(5, 50, 1000);

    private static final long ELECTION_TIMEOUT_MS = 30;
    private static final long ELECTION_STATUS_INTERVAL_MS = 2;

    private final long heartbeatIntervalNs;
    private final long detectionTimeoutNs;
    private final long electionStepTimeoutNs;

    Timers(long heartbeatIntervalMs, long detectionTimeoutMs, long electionStepTimeoutMs) {
        heartbeatIntervalNs = MILLISECONDS.toNanos(heartbeatIntervalMs);
        detectionTimeoutNs = MILLISECONDS.toNanos(detectionTimeoutMs);
        electionStepTimeoutNs = MILLISECONDS.toNanos(electionStepTimeoutMs);
    }

    ConsensusModule.Context configureContext(ConsensusModule.Context context) {
        return context.leaderHeartbeatIntervalNs(heartbeatIntervalNs)
                .leaderHeartbeatTimeoutNs(detectionTimeoutNs)
                .electionTimeoutNs(MILLISECONDS.toNanos(ELECTION_TIMEOUT_MS))
                .electionStatusIntervalNs(MILLISECONDS.toNanos(ELECTION_STATUS_INTERVAL_MS))
                .startupCanvassTimeoutNs(SECONDS.toNanos(30))
                .idleStrategySupplier(() -> new TimeoutSwitch(context));
    }

    /** Runs on the consensus thread after each duty cycle. An election reads the timeout from the context each time. */
    private final class TimeoutSwitch implements IdleStrategy {
        private final IdleStrategy delegate = AeronTuning.createIdleStrategy();
        private final ConsensusModule.Context context;

        TimeoutSwitch(ConsensusModule.Context context) {
            this.context = context;
        }

        @Override
        public void idle(int workCount) {
            long stateCode = context.electionStateCounter().get();
            boolean detecting = stateCode == ElectionState.CLOSED.code()
                    || stateCode == ElectionState.INIT.code()
                    || stateCode == ElectionState.CANVASS.code();
            context.leaderHeartbeatTimeoutNs(detecting ? detectionTimeoutNs : electionStepTimeoutNs);
            delegate.idle(workCount);
        }

        @Override
        public void idle() {
            delegate.idle();
        }

        @Override
        public void reset() {
            delegate.reset();
        }
    }
}
