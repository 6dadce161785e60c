package io.holdfast.consensus.storage;

/** Data that was confirmed as durable is damaged or missing. */
final class CorruptLogException extends Exception {
    private static final long serialVersionUID = 1;

    CorruptLogException(String message) {
        super(message);
    }
}
