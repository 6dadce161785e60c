package io.holdfast.control;

/** Ends a command with a one-line message and an exit code. */
public class CommandException extends RuntimeException {
    /** The command started and did not succeed. */
    public static final int FAILED = 1;

    /** An argument or a configuration file is invalid. */
    public static final int INVALID_INPUT = 2;

    /** No leader, or a node that the command needs, answered in time. */
    public static final int UNAVAILABLE = 3;

    /** The cluster answered and refused. */
    public static final int REFUSED = 4;

    /** A node stopped for a cause that a restart would meet again. */
    public static final int NEEDS_OPERATOR = 5;

    private static final long serialVersionUID = 1;

    private final int exitCode;

    public CommandException(String message) {
        this(FAILED, message);
    }

    public CommandException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    public int getExitCode() {
        return exitCode;
    }
}
