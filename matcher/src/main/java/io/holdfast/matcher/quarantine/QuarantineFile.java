package io.holdfast.matcher.quarantine;

import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.protocol.FailedRequest;
import io.holdfast.protocol.QuarantineReport;
import java.nio.ByteBuffer;
import java.util.List;
import org.agrona.concurrent.UnsafeBuffer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A replica's markers and its last failure. Its calls block, because a replica that needs them applies nothing meanwhile. */
final class QuarantineFile {
    private static final Logger LOG = LoggerFactory.getLogger(QuarantineFile.class);
    private static final String PATH = "quarantine.1";
    private static final String TEMPORARY_PATH = PATH + ".tmp";
    private static final int MAX_LENGTH = 1 << 20;

    private QuarantineFile() {}

    /** A damaged file counts as empty: the peers have the markers, and the request fails again. */
    static QuarantineReport readFile(Disk disk) {
        if (disk.hasFile(PATH)) {
            ByteBuffer chunk = ChunkFile.allocateBuffer(MAX_LENGTH);
            try (DiskFile file = disk.openFile(PATH)) {
                if (ChunkFile.readChunk(file, chunk, 0)) {
                    return QuarantineReport.decodeMessage(new UnsafeBuffer(chunk), ChunkFile.HEADER_LENGTH);
                }
            }
            LOG.warn("the file {} is damaged, and is restored from the other matchers", PATH);
        }
        return QuarantineReport.ofReplica(0, 0, List.of());
    }

    static void writeFile(Disk disk, List<FailedRequest> requests) {
        byte[] message = QuarantineReport.ofReplica(0, 0, requests).encodeMessage();
        try (DiskFile file = disk.openFile(TEMPORARY_PATH)) {
            ChunkFile.writeAndSyncChunks(file, ChunkFile.allocateBuffer(MAX_LENGTH), 0, List.of(message));
        }
        disk.renameFile(TEMPORARY_PATH, PATH);
        disk.syncDirectory("");
    }
}
