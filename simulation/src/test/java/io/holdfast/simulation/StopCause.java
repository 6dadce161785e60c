package io.holdfast.simulation;

import java.util.regex.Pattern;

/** The reasons for which a node may stop itself or refuse to start, each only after a fault that explains it. */
enum StopCause {
    FULL_DISK("a full disk", "No space left on device"),
    LOST_IDENTITY(
            "a lost identity", "identity.copy in the data|identity has format version|identity(.copy)?: Input/output"),
    IO_ERROR("an I/O error", "Input/output error"),
    FENCED("a replacement", "has fenced"),
    RETIREMENT("a retirement", "has been retired"),
    FAILED_REQUEST("a failed request", "restarting from the last snapshot"),
    MISSED_QUARANTINE("a snapshot without a quarantine", "without its quarantine"),
    OLD_RELEASE("a later cluster version", "upgrade this|the cluster state in .* has format version");

    final String countName;
    final Pattern messagePattern;

    StopCause(String description, String messageRegex) {
        countName = "stops on " + description;
        messagePattern = Pattern.compile(messageRegex);
    }
}
