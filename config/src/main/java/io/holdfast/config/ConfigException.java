package io.holdfast.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A configuration file that cannot be used. The message is {@code file:line: reason}, on one line. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    private final String reason;

    public ConfigException(Path file, String reason) {
        super(file + ": " + reason);
        this.reason = reason;
    }

    public ConfigException(Path file, long lineNumber, String reason) {
        super(file + ":" + lineNumber + ": " + reason);
        this.reason = reason;
    }

    public ConfigException(Path file, IOException cause) {
        this(file, describeCause(cause));
        initCause(cause);
    }

    /** Returns the message without the file and line. */
    public String getReason() {
        return reason;
    }

    private static String describeCause(IOException cause) {
        return switch (cause) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            case FileAlreadyExistsException _ -> "exists and is not a directory";
            default -> String.valueOf(cause.getMessage());
        };
    }
}
