package io.holdfast.matcher.replica;

/** A peer sent a message that violates the schema. The link that carried it is closed. */
public final class MalformedMessageException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public MalformedMessageException(String message) {
        super(message);
    }
}
