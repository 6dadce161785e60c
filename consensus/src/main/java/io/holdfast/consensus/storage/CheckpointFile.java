package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.CheckpointDecoder;
import io.holdfast.consensus.sbe.CheckpointEncoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/** Reads and atomically replaces the checkpoint. Every method blocks. */
final class CheckpointFile {
    static final String DIRECTORY = "raft";
    static final String PATH = DIRECTORY + "/checkpoint";

    private static final String TEMPORARY_PATH = PATH + ".tmp";
    private static final int FORMAT_VERSION = 1;
    private static final int MESSAGE_OFFSET = Integer.BYTES;
    private static final int MANIFEST_OFFSET =
            MESSAGE_OFFSET + MessageHeaderEncoder.ENCODED_LENGTH + CheckpointEncoder.BLOCK_LENGTH;
    private static final int MAX_LENGTH = 32 << 20;

    private final Disk disk;

    CheckpointFile(Disk disk) {
        this.disk = disk;
    }

    void write(Checkpoint checkpoint) {
        ExpandableArrayBuffer buffer = new ExpandableArrayBuffer();
        new CheckpointEncoder()
                .wrapAndApplyHeader(buffer, MESSAGE_OFFSET, new MessageHeaderEncoder())
                .logId(checkpoint.logId())
                .startPosition(checkpoint.startPosition())
                .baseIndex(checkpoint.baseIndex())
                .baseTerm(checkpoint.baseTerm())
                .transferId(checkpoint.transferId())
                .term(checkpoint.hardState().term())
                .segmentBytes(checkpoint.segmentBytes())
                .votedFor((byte) checkpoint.hardState().votedFor())
                .isReplacement((byte) (checkpoint.hardState().isReplacement() ? 1 : 0));
        new MessageHeaderEncoder().wrap(buffer, MESSAGE_OFFSET).version(FORMAT_VERSION);
        int length = MANIFEST_OFFSET + checkpoint.snapshot().encode(buffer, MANIFEST_OFFSET);
        ByteBuffer bytes = ByteBuffer.wrap(buffer.byteArray());
        buffer.putInt(0, new Checksum().computeChecksum(bytes, MESSAGE_OFFSET, length), ByteOrder.LITTLE_ENDIAN);
        try (DiskFile file = disk.openFile(TEMPORARY_PATH)) {
            file.truncate(0);
            file.write(bytes.position(0), 0);
            file.sync();
        }
        disk.renameFile(TEMPORARY_PATH, PATH);
        disk.syncDirectory(DIRECTORY);
    }

    /** Throws {@link IllegalStateException} for an intact file of another format, which must not be discarded. */
    Checkpoint read() throws CorruptLogException {
        DirectBuffer buffer = readVerifiedBytes();
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, MESSAGE_OFFSET);
        requireEqual("format version", header.version(), FORMAT_VERSION);
        CheckpointDecoder decoder = new CheckpointDecoder().wrapAndApplyHeader(buffer, MESSAGE_OFFSET, header);
        return new Checkpoint(
                decoder.logId(),
                decoder.segmentBytes(),
                decoder.startPosition(),
                decoder.baseIndex(),
                decoder.baseTerm(),
                new HardState(decoder.term(), decoder.votedFor(), decoder.isReplacement() != 0),
                Snapshot.decode(buffer, MANIFEST_OFFSET),
                decoder.transferId());
    }

    private DirectBuffer readVerifiedBytes() throws CorruptLogException {
        if (!disk.hasFile(PATH)) {
            throw new CorruptLogException(PATH + " is missing");
        }
        try (DiskFile file = disk.openFile(PATH)) {
            ByteBuffer bytes = ByteBuffer.allocate((int) Math.min(file.getSize(), MAX_LENGTH));
            int length = file.read(bytes, 0);
            DirectBuffer buffer = new UnsafeBuffer(bytes);
            if (length < MANIFEST_OFFSET
                    || buffer.getInt(0, ByteOrder.LITTLE_ENDIAN)
                            != new Checksum().computeChecksum(bytes, MESSAGE_OFFSET, length)) {
                throw new CorruptLogException(PATH + " has a wrong checksum");
            }
            return buffer;
        }
    }

    static void requireEqual(String name, int actual, int expected) {
        if (actual != expected) {
            throw new IllegalStateException(PATH + " has " + name + " " + actual + ", expected " + expected);
        }
    }
}
