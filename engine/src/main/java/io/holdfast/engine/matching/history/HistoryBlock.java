package io.holdfast.engine.matching.history;

import io.holdfast.protocol.Messages;

/** One record of the store, with consecutive {@link HistoryRecord}s of one session. Each of those follows its length. */
final class HistoryBlock {
    static final int TEMPLATE_ID = 500;

    /** The SBE header, the session and the base OrderID. */
    private static final int HEADER_SIZE = Messages.HEADER_LENGTH + Integer.BYTES + Long.BYTES;

    static final int MAX_LENGTH_SIZE = 2;
    static final int MAX_RECORD_SIZE = Messages.MAX_REQUEST_LENGTH - HEADER_SIZE - MAX_LENGTH_SIZE;

    final int sessionId;
    private final byte[] bytes;
    private final long baseOrderId;

    HistoryBlock(byte[] bytes) {
        this.bytes = bytes;
        ByteCursor cursor = ByteCursor.openRecord(bytes, TEMPLATE_ID);
        sessionId = (int) cursor.readFixed(Integer.BYTES);
        baseOrderId = cursor.readFixed(Long.BYTES);
    }

    static void encodeHeader(ByteCursor target, int sessionId, long baseOrderId) {
        target.startRecord(TEMPLATE_ID);
        target.writeFixed(sessionId, Integer.BYTES);
        target.writeFixed(baseOrderId, Long.BYTES);
    }

    void decodeRecord(int index, HistoryRecord target) {
        ByteCursor cursor = new ByteCursor(bytes, HEADER_SIZE);
        int length = (int) cursor.readUnsigned();
        for (int skippedCount = 0; skippedCount < index; skippedCount++) {
            cursor.offset += length;
            length = (int) cursor.readUnsigned();
        }
        target.decodeRecord(cursor, baseOrderId);
    }
}
