package io.holdfast.testbed;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.broker.Progress;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import java.time.Duration;

/** A {@link LoadRun} whose waits fail with a {@link CommandException}, so that steps can be lambdas. */
public final class ActiveLoad implements AutoCloseable {
    /** Each phase of a run has a timeout of its own. */
    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private final LoadRun run;
    private final int sessionCount;

    public ActiveLoad(LoadOptions options) {
        run = LoadRun.start(options);
        sessionCount = options.venue().brokers().size();
    }

    public LoadRun getRun() {
        return run;
    }

    public boolean isTimed() {
        return run.getPhase() == Phase.TIMED;
    }

    public void waitUntilTimed() {
        waitUntilPhase(Phase.TIMED);
    }

    public void waitUntilPhase(Phase phase) {
        try {
            run.waitUntilPhase(phase, NO_TIMEOUT);
        } catch (InterruptedException e) {
            throw createInterruptedFailure();
        }
    }

    /** Returns how often a session has lost its connection without asking for it. */
    public long getSessionLossCount() {
        return run.getProgress().sessionLossCount();
    }

    /** Waits until every session is logged on and has no gap. */
    public void waitUntilSynchronized() {
        Progress progress = Polling.pollUntil(
                run::getProgress,
                sample -> sample.synchronizedCount() == sessionCount || sample.phase() == Phase.DONE,
                TemporaryCluster.RECOVERY_TIMEOUT);
        if (progress.synchronizedCount() < sessionCount) {
            throw new CommandException("only %d of %d sessions are logged on without a gap"
                    .formatted(progress.synchronizedCount(), sessionCount));
        }
    }

    /** Ends the load, lets the brokers drain and audit, and checks their record. */
    public LoadResult finish() {
        run.requestStop();
        try {
            return run.finish();
        } catch (InterruptedException e) {
            throw createInterruptedFailure();
        }
    }

    @Override
    public void close() {
        run.close();
    }

    private static CommandException createInterruptedFailure() {
        Thread.currentThread().interrupt();
        return new CommandException("interrupted");
    }
}
