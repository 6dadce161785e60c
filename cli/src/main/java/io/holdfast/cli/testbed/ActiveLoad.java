package io.holdfast.cli.testbed;

import io.holdfast.cli.CommandException;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LoadResult;
import java.time.Duration;

/** A {@link LoadRun} whose waits fail with a {@link CommandException}, so that steps can be lambdas. */
public final class ActiveLoad implements AutoCloseable {
    /** Each phase of a run has a timeout of its own. */
    private static final Duration NO_TIMEOUT = Duration.ofNanos(Long.MAX_VALUE);

    private final LoadRun run;

    public ActiveLoad(LoadOptions options) {
        run = LoadRun.start(options);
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
