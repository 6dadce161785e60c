package io.holdfast.engine.version;

import io.holdfast.engine.memory.LongTable;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.sbe.MessageHeaderEncoder;
import org.agrona.MutableDirectBuffer;

/** A view of the {@link ClusterVersion} in force. All instances over one memory share the value. */
public final class ActiveVersion {
    private final LongTable table;

    public ActiveVersion(StateMemory memory) {
        table = new LongTable(memory, "cluster-version", 1);
    }

    public int getVersion() {
        return Math.max(ClusterVersion.V1, (int) table.getValue(0, 0));
    }

    public boolean isAtLeast(int version) {
        return getVersion() >= version;
    }

    /**
     * Gives the header at {@code offset} the version 3 or 4, whichever is in force, because a replay by a later release must store
     * the same bytes. Returns that version's block length.
     */
    public int pinLayout(MutableDirectBuffer message, int offset, int version3BlockLength, int version4BlockLength) {
        boolean isVersion4 = isAtLeast(ClusterVersion.V4);
        int blockLength = isVersion4 ? version4BlockLength : version3BlockLength;
        message.putChar(offset + MessageHeaderEncoder.versionEncodingOffset(), (char)
                (isVersion4 ? ClusterVersion.V4 : ClusterVersion.V3));
        message.putChar(offset + MessageHeaderEncoder.blockLengthEncodingOffset(), (char) blockLength);
        return blockLength;
    }

    /** Like the other {@code pinLayout}, for a message to which version 5 has added fields. */
    public int pinLayout(
            MutableDirectBuffer message,
            int offset,
            int version3BlockLength,
            int version4BlockLength,
            int version5BlockLength) {
        if (!isAtLeast(ClusterVersion.V5)) {
            return pinLayout(message, offset, version3BlockLength, version4BlockLength);
        }
        message.putChar(offset + MessageHeaderEncoder.versionEncodingOffset(), (char) ClusterVersion.V5);
        message.putChar(offset + MessageHeaderEncoder.blockLengthEncodingOffset(), (char) version5BlockLength);
        return version5BlockLength;
    }

    public void raiseVersion(int version) {
        table.raiseValue(0, 0, version);
    }
}
