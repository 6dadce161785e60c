package io.holdfast.platform;

/** A node must not use its data directory. The message is written for the operator. */
public final class DataDirectoryException extends RuntimeException {
    private static final long serialVersionUID = 1L;

    public DataDirectoryException(String message) {
        super(message);
    }
}
