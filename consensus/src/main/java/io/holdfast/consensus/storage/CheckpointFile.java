package io.holdfast.consensus.storage;

import io.holdfast.consensus.sbe.CheckpointDecoder;
import io.holdfast.consensus.sbe.CheckpointEncoder;
import io.holdfast.consensus.sbe.MessageHeaderDecoder;
import io.holdfast.consensus.sbe.MessageHeaderEncoder;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.UnsupportedVersionException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads and atomically replaces the two copies of the checkpoint. Nothing relies on a checkpoint before both are
 * durable, so after a crash either one is valid. Every method blocks.
 */
final class CheckpointFile {
    static final String DIRECTORY = "raft";
    static final String PATH = DIRECTORY + "/checkpoint";
    static final String COPY_PATH = PATH + ".copy";
    static final int FORMAT_VERSION = 2;

    private static final Logger LOG = LoggerFactory.getLogger(CheckpointFile.class);
    private static final String TEMPORARY_PATH = PATH + ".tmp";
    private static final List<String> PATHS = List.of(PATH, COPY_PATH);
    private static final int MESSAGE_OFFSET = Integer.BYTES;
    private static final int MANIFEST_OFFSET =
            MESSAGE_OFFSET + MessageHeaderEncoder.ENCODED_LENGTH + CheckpointEncoder.BLOCK_LENGTH;
    private static final int MAX_LENGTH = 32 << 20;

    /** {@code formatVersion} also tells how the free space of the segments is filled. */
    record Content(int formatVersion, Checkpoint checkpoint) {}

    private final Disk disk;

    CheckpointFile(Disk disk) {
        this.disk = disk;
    }

    void write(Checkpoint checkpoint) {
        ByteBuffer content = encodeCheckpoint(checkpoint);
        PATHS.forEach(path -> writeCopy(path, content));
    }

    /**
     * Returns the first intact copy, or null if both are missing or corrupt.
     *
     * @throws UnsupportedVersionException if a copy has an unknown format version
     * @throws UncheckedIOException if no copy is intact and one is unreadable, since that may be temporary
     */
    @Nullable
    Content read() {
        List<Content> copies = new ArrayList<>();
        UncheckedIOException failure = null;
        for (String path : PATHS) {
            try {
                ByteBuffer bytes = readCopy(path);
                if (bytes != null) {
                    copies.add(decodeContent(path, new UnsafeBuffer(bytes)));
                }
            } catch (UncheckedIOException e) {
                failure = e;
            }
        }
        if (copies.isEmpty() && failure != null) {
            throw failure;
        }
        return copies.isEmpty() ? null : copies.getFirst();
    }

    /** Writes each copy that differs from {@code checkpoint}, and returns how many of them were damaged. */
    int repairCopies(Checkpoint checkpoint) {
        ByteBuffer expected = encodeCheckpoint(checkpoint);
        int damagedCount = 0;
        for (String path : PATHS) {
            ByteBuffer actual;
            try {
                actual = readCopy(path);
            } catch (UncheckedIOException e) {
                actual = null;
            }
            if (!expected.equals(actual)) {
                writeCopy(path, expected);
            }
            if (actual == null) {
                LOG.warn("{} was damaged or missing, and has been written again", path);
                damagedCount++;
            }
        }
        return damagedCount;
    }

    private void writeCopy(String path, ByteBuffer content) {
        try (DiskFile file = disk.openFile(TEMPORARY_PATH)) {
            file.truncate(0);
            file.write(content.duplicate(), 0);
            file.sync();
        }
        disk.renameFile(TEMPORARY_PATH, path);
        disk.syncDirectory(DIRECTORY);
    }

    /** Reads past the page cache. Returns null if the file is missing or has a wrong checksum. */
    private @Nullable ByteBuffer readCopy(String path) {
        if (!disk.hasFile(path)) {
            return null;
        }
        try (DiskFile file = disk.openDirectFile(path)) {
            ByteBuffer bytes = ByteBuffer.allocate(
                            StorageLimits.alignToBlock((int) Math.min(file.getSize(), MAX_LENGTH)))
                    .order(ByteOrder.LITTLE_ENDIAN);
            int length = file.read(bytes, 0);
            boolean isIntact = length >= MESSAGE_OFFSET + MessageHeaderDecoder.ENCODED_LENGTH
                    && bytes.getInt(0) == new Checksum().computeChecksum(bytes, MESSAGE_OFFSET, length);
            return isIntact ? bytes.position(0) : null;
        }
    }

    private static ByteBuffer encodeCheckpoint(Checkpoint checkpoint) {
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
        return bytes.position(0);
    }

    private static Content decodeContent(String path, DirectBuffer buffer) {
        MessageHeaderDecoder header = new MessageHeaderDecoder().wrap(buffer, MESSAGE_OFFSET);
        if (header.version() < 1 || header.version() > FORMAT_VERSION) {
            throw new UnsupportedVersionException("the file " + path, header.version(), 1, FORMAT_VERSION);
        }
        CheckpointDecoder decoder = new CheckpointDecoder().wrapAndApplyHeader(buffer, MESSAGE_OFFSET, header);
        Checkpoint checkpoint = new Checkpoint(
                decoder.logId(),
                decoder.segmentBytes(),
                decoder.startPosition(),
                decoder.baseIndex(),
                decoder.baseTerm(),
                new HardState(decoder.term(), decoder.votedFor(), decoder.isReplacement() != 0),
                Snapshot.decode(buffer, MANIFEST_OFFSET),
                decoder.transferId());
        return new Content(header.version(), checkpoint);
    }
}
