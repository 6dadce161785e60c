package io.holdfast.gateway.journal;

import static io.holdfast.protocol.Messages.HEADER_LENGTH;

import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.HeldRequestDecoder;
import io.holdfast.protocol.sbe.JournalMarkDecoder;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.SequenceRecordDecoder;
import org.agrona.DirectBuffer;
import org.agrona.collections.Long2LongHashMap;

/**
 * The positions through which the record stream must be transmitted before a request. An outage's entries precede every request.
 * Any other entry precedes only those of its own session, and a record that merely numbers outbound messages precedes none.
 */
public final class RequestBarriers {
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final HeldRequestDecoder held = new HeldRequestDecoder();
    private final SequenceRecordDecoder sequenceRecord = new SequenceRecordDecoder();
    private final Long2LongHashMap positionsBySession = new Long2LongHashMap(-1);
    private long sharedPosition;

    /** Returns the barrier of all sessions. */
    public long getSharedPosition() {
        return sharedPosition;
    }

    public long getSessionPosition(int sessionId) {
        return Math.max(0, positionsBySession.get(sessionId));
    }

    /** Lets the session's requests pass its entries after {@code position}. The caller must order those itself. */
    public void resetSessionPosition(int sessionId, long position) {
        positionsBySession.put(sessionId, position);
    }

    void setSharedPosition(long position) {
        sharedPosition = position;
    }

    /** The entry's message is at {@code offset}. */
    void onEntryAppended(DirectBuffer buffer, int offset, long endPosition) {
        if (isBarrier(buffer, offset)) {
            positionsBySession.put(readSessionId(buffer, offset), endPosition);
        }
    }

    /** Returns -1 for a mark. The session is the first field of every other message of the stream. */
    int readSessionId(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case JournalMarkDecoder.TEMPLATE_ID -> -1;
            case HeldRequestDecoder.TEMPLATE_ID ->
                readSessionId(
                        buffer,
                        held.wrapAndApplyHeader(buffer, offset, header).limit()
                                + HeldRequestDecoder.requestHeaderLength());
            default -> buffer.getInt(offset + HEADER_LENGTH);
        };
    }

    private boolean isBarrier(DirectBuffer buffer, int offset) {
        return switch (Messages.getTemplateId(buffer, offset)) {
            case JournalMarkDecoder.TEMPLATE_ID -> false;
            case SequenceRecordDecoder.TEMPLATE_ID ->
                sequenceRecord.wrapAndApplyHeader(buffer, offset, header).closesSession() == Flag.TRUE
                        || sequenceRecord.bodyLength() > 0;
            default -> true;
        };
    }
}
