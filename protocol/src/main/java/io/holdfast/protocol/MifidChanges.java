package io.holdfast.protocol;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;

/**
 * The latest changes of a session's {@code mifid_fields}, oldest first. A message follows the setting under which it was created, so
 * that a resend has the body of its original.
 */
public record MifidChanges(List<Change> changes) {
    public static final MifidChanges NONE = new MifidChanges(List.of());
    public static final int MAX_COUNT = 15;

    private static final int CHANGE_LENGTH = Long.BYTES + Integer.BYTES;
    public static final int MAX_ENCODED_LENGTH = MAX_COUNT * CHANGE_LENGTH;

    /** The venue's last ExecID and the session's last epoch before a change, which never happens during a connection. */
    public record Change(long lastExecId, int lastEpoch) {}

    public MifidChanges {
        changes = List.copyOf(changes);
    }

    public static MifidChanges decodeBytes(byte[] bytes) {
        ByteBuffer buffer = ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
        List<Change> changes = new ArrayList<>();
        while (buffer.remaining() >= CHANGE_LENGTH) {
            changes.add(new Change(buffer.getLong(), buffer.getInt()));
        }
        return new MifidChanges(changes);
    }

    public byte[] encodeBytes() {
        ByteBuffer buffer = ByteBuffer.allocate(changes.size() * CHANGE_LENGTH).order(LITTLE_ENDIAN);
        changes.forEach(change -> buffer.putLong(change.lastExecId).putInt(change.lastEpoch));
        return buffer.array();
    }

    /** Tells whether the stored message at {@code offset} was created under the opposite of the present setting. */
    public boolean hasOppositeSetting(DirectBuffer buffer, int offset) {
        int laterCount = 0;
        while (laterCount < changes.size()
                && precedesChange(buffer, offset, changes.get(changes.size() - 1 - laterCount))) {
            laterCount++;
        }
        return laterCount % 2 == 1;
    }

    private static boolean precedesChange(DirectBuffer buffer, int offset, Change change) {
        int blockOffset = offset + Messages.HEADER_LENGTH;
        return switch (Messages.getTemplateId(buffer, offset)) {
            case ReportDecoder.TEMPLATE_ID ->
                buffer.getLong(blockOffset + ReportDecoder.execIdEncodingOffset(), LITTLE_ENDIAN) <= change.lastExecId;
            case PendingNoticeDecoder.TEMPLATE_ID ->
                buffer.getInt(blockOffset + PendingNoticeDecoder.sessionEpochEncodingOffset(), LITTLE_ENDIAN)
                        <= change.lastEpoch;
            default -> false;
        };
    }
}
