package io.holdfast.node;

import io.holdfast.control.CommandException;
import io.holdfast.matcher.quarantine.QuarantineGuard;
import io.holdfast.platform.logging.Logging;

/** Ends the process of a replica whose engine a request has stopped, normally by a restart. */
final class FailedRequestExit {
    private final QuarantineGuard guard;
    private final ProcessRestart restart = new ProcessRestart();
    private volatile boolean isShuttingDown;

    /** Call it on the engine's thread, before that is confined to some cores. */
    FailedRequestExit(QuarantineGuard guard) {
        this.guard = guard;
        RequestWatchdog.startWatching(guard, this::endHungProcess);
    }

    /** A restart would lose the operator's signal. */
    void cancelRestart() {
        isShuttingDown = true;
    }

    /** If the restart fails, the exit code lets a supervisor do it. */
    synchronized void restartIfDue() {
        if (guard.isRestartDue() && !isShuttingDown) {
            restart.restartProcess();
            Runtime.getRuntime().halt(CommandException.FAILED);
        }
    }

    private void endHungProcess() {
        restartIfDue();
        Logging.flushAndStop();
        Runtime.getRuntime().halt(CommandException.NEEDS_OPERATOR);
    }
}
