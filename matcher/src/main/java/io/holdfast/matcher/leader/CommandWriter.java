package io.holdfast.matcher.leader;

import io.holdfast.matcher.replica.Proposer;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.concurrent.UnsafeBuffer;

/** One task's encode buffer, and the entry that holds its latest command. */
final class CommandWriter {
    final UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_ROW_LENGTH]);
    final MessageHeaderEncoder header = new MessageHeaderEncoder();
    private final Proposer proposer;
    private long entryNumber;

    CommandWriter(Proposer proposer) {
        this.proposer = proposer;
    }

    /** Returns whether the latest command still waits to be applied. */
    boolean isCommandInFlight() {
        return !proposer.isSettled(entryNumber);
    }

    /** Appends the command at the start of the buffer, whose fields take {@code blockLength} bytes. */
    boolean submitFixedCommand(int blockLength) {
        return submitCommand(Messages.HEADER_LENGTH + blockLength);
    }

    /** Appends the first {@code length} bytes of the buffer. Returns false if the entry is full. */
    boolean submitCommand(int length) {
        if (!proposer.appendCommand(buffer, 0, length)) {
            return false;
        }
        entryNumber = proposer.getGatheredEntryNumber();
        return true;
    }
}
