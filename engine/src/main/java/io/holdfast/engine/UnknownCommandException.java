package io.holdfast.engine;

/** A committed command whose result this build does not know. Skipping it would make this replica differ. */
final class UnknownCommandException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    UnknownCommandException(String message) {
        super(message, null, false, false);
    }
}
