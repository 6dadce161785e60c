package io.holdfast.control.operator;

import io.holdfast.control.CommandException;

/** A node has sent no reply to a request, or has lost the role that the request needs. */
final class UnservedRequestException extends CommandException {
    private static final long serialVersionUID = 1;

    UnservedRequestException(String message) {
        super(UNAVAILABLE, message);
    }
}
