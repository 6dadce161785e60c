package io.holdfast.marketdata.fix;

import io.holdfast.fix.codec.FixWriter;
import java.util.List;
import java.util.function.Consumer;

/** An application message that has no MsgSeqNum(34) yet. Its body is what {@code fieldEncoder} writes, and then {@code parts}. */
final class QueuedMessage {
    /** About the length of a header, and the memory of a message without its parts. */
    private static final int BASE_BYTES = 128;

    final int msgType;
    final Consumer<FixWriter> fieldEncoder;
    final List<SharedEntries> parts;
    final int partsLength;

    /** The share of {@link #getLength} that counts against {@link FixOutput#MAX_BACKLOG_BYTES}. */
    int chargedBytes;

    QueuedMessage(int msgType, Consumer<FixWriter> fieldEncoder, List<SharedEntries> parts) {
        this.msgType = msgType;
        this.fieldEncoder = fieldEncoder;
        this.parts = List.copyOf(parts);
        int length = 0;
        for (int index = 0; index < parts.size(); index++) {
            length += parts.get(index).getLength();
        }
        partsLength = length;
    }

    /** Estimates the length of the encoded message. */
    int getLength() {
        return BASE_BYTES + partsLength;
    }

    /** Counts this message's references to its parts, and returns the memory that it adds. */
    long retainParts() {
        long byteCount = getOwnBytes();
        for (int index = 0; index < parts.size(); index++) {
            SharedEntries part = parts.get(index);
            byteCount += part.referenceCount++ == 0 ? BASE_BYTES + part.getLength() : 0;
        }
        return byteCount;
    }

    /** Undoes {@link #retainParts}, and returns the memory that it frees. */
    long releaseParts() {
        long byteCount = getOwnBytes();
        for (int index = 0; index < parts.size(); index++) {
            SharedEntries part = parts.get(index);
            byteCount += --part.referenceCount == 0 ? BASE_BYTES + part.getLength() : 0;
        }
        return byteCount;
    }

    private long getOwnBytes() {
        return BASE_BYTES + (long) Long.BYTES * parts.size();
    }
}
