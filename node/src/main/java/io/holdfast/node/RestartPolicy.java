package io.holdfast.node;

import io.holdfast.control.CommandException;
import io.holdfast.platform.NodeStoppedException;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.IOException;
import java.net.BindException;
import java.time.Duration;

/** Chooses a failed node's exit code, which tells a supervisor whether a restart can help. */
final class RestartPolicy {
    /** A node that ran this long gets one restart, because its failure may be transient. */
    static final Duration MIN_UPTIME_FOR_RETRY = Duration.ofMinutes(15);

    private RestartPolicy() {}

    static int selectExitCode(Throwable failure, Duration uptime) {
        Throwable cause = failure;
        while (cause.getCause() != null) {
            cause = cause.getCause();
        }
        // A full disk and an unavailable port or address end without an operator, and an internal error depends on
        // timing.
        boolean isDiskFull = String.valueOf(cause.getMessage()).matches("(?s).*(No space left|quota exceeded).*");
        boolean recurs = !isDiskFull
                && !(cause instanceof BindException)
                && (cause instanceof IOException
                        || cause instanceof NodeStoppedException
                        || cause instanceof UnsupportedVersionException);
        return recurs && uptime.compareTo(MIN_UPTIME_FOR_RETRY) < 0
                ? CommandException.NEEDS_OPERATOR
                : CommandException.FAILED;
    }
}
