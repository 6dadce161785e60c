package io.holdfast.platform;

import org.jspecify.annotations.Nullable;

/** Ends {@link EventLoop#run} after {@link Environment#stopNode} or a failed worker task. */
public final class NodeStoppedException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    NodeStoppedException(String reason, @Nullable Throwable cause) {
        super(reason, cause);
    }
}
