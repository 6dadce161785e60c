package io.holdfast.config;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** A configuration file that cannot be used. The message is {@code file:line: cause}, on one line. */
public final class ConfigException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ConfigException(Path file, String cause) {
        super(file + ": " + cause);
    }

    public ConfigException(Path file, long lineNumber, String cause) {
        super(file + ":" + lineNumber + ": " + cause);
    }

    public ConfigException(Path file, IOException cause) {
        super(file + ": " + describeCause(cause), cause);
    }

    private static String describeCause(IOException cause) {
        return switch (cause) {
            case NoSuchFileException _ -> "no such file";
            case AccessDeniedException _ -> "permission denied";
            default -> String.valueOf(cause.getMessage());
        };
    }
}
