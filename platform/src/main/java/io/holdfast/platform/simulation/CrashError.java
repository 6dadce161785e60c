package io.holdfast.platform.simulation;

/** Unwinds a worker task whose process has died. It is an Error, so that the task does not catch it. */
final class CrashError extends Error {
    private static final long serialVersionUID = 1L;

    CrashError() {
        super("simulated crash", null, false, false);
    }
}
