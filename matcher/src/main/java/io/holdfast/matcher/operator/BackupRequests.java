package io.holdfast.matcher.operator;

import io.holdfast.admin.OperatorReplies;
import io.holdfast.consensus.storage.Snapshot;
import io.holdfast.engine.Engine;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.AlignedBuffer;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.ResultTask;
import io.holdfast.platform.Worker;
import io.holdfast.platform.link.Link;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.ConfirmBackupDamageDecoder;
import io.holdfast.protocol.sbe.Flag;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.ReadBackupDecoder;
import io.holdfast.protocol.sbe.StartBackupDecoder;
import java.io.UncheckedIOException;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.ExpandableArrayBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Serves a snapshot to operators. It holds the password hashes, so only a link that may send commands can start a backup. */
final class BackupRequests {
    private static final Logger LOG = LoggerFactory.getLogger(BackupRequests.class);
    private static final int CHUNK_LENGTH = 128 * 1024;

    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final Map<Link, Long> minIndexesByLink = new LinkedHashMap<>();
    private final Engine engine;
    private final Replica replica;
    private final SnapshotSource snapshots;
    private final Disk disk;
    private final Worker worker;
    private final AlignedBuffer chunkBuffer = new AlignedBuffer();
    private boolean isReading;

    /** Calls {@link ReplicatedLog#leaseSnapshot} on the log's loop. */
    interface SnapshotSource {
        void leaseSnapshot(long minIndex, Consumer<Optional<Snapshot>> onLeased);
    }

    private record Read(Link link, long commandId, long logIndex, int extentIndex, long position) {}

    BackupRequests(Environment environment, Engine engine, Replica replica, SnapshotSource snapshots) {
        this.engine = engine;
        this.replica = replica;
        this.snapshots = snapshots;
        disk = environment.getDisk();
        worker = environment.createWorker("backup");
    }

    void startBackup(Link link, DirectBuffer buffer, int offset) {
        if (replica.isServing()) {
            minIndexesByLink.put(link, Math.max(1, replica.getLastEntryIndex()));
        }
        OperatorReplies.sendResult(
                link,
                new StartBackupDecoder()
                        .wrapAndApplyHeader(buffer, offset, header)
                        .commandId(),
                replica.isServing() ? CommandOutcome.OK : CommandOutcome.CONFLICT);
    }

    /** Returns false while another read runs. */
    boolean readBackup(Link link, DirectBuffer buffer, int offset) {
        if (isReading) {
            return false;
        }
        ReadBackupDecoder request = new ReadBackupDecoder().wrapAndApplyHeader(buffer, offset, header);
        Read read = new Read(link, request.commandId(), request.logIndex(), request.extentIndex(), request.position());
        Long minIndex = minIndexesByLink.get(link);
        if (minIndex == null) {
            refuseRead(read, CommandOutcome.FORBIDDEN);
        } else {
            isReading = true;
            snapshots.leaseSnapshot(minIndex, snapshot -> serveRead(read, snapshot.orElse(null)));
        }
        return true;
    }

    void confirmDamage(Link link, DirectBuffer buffer, int offset) {
        ConfirmBackupDamageDecoder request =
                new ConfirmBackupDamageDecoder().wrapAndApplyHeader(buffer, offset, header);
        CommandOutcome outcome = CommandOutcome.FORBIDDEN;
        if (minIndexesByLink.containsKey(link) && replica.isServing()) {
            outcome = switch (engine.getReports()
                    .confirmDamage(
                            request.path(), request.position(), request.startsRepairRaw() == Flag.TRUE.value())) {
                case NO_KNOWN_DAMAGE -> CommandOutcome.NOT_FOUND;
                case UNDER_REPAIR -> CommandOutcome.CONFLICT;
                case IRREPARABLE -> CommandOutcome.OK;
            };
        }
        OperatorReplies.sendResult(link, request.commandId(), outcome);
    }

    void endBackup(Link link) {
        minIndexesByLink.remove(link);
    }

    private void serveRead(Read read, @Nullable Snapshot snapshot) {
        if (snapshot == null || (read.logIndex != 0 && read.logIndex != snapshot.index())) {
            sendBytes(read, new byte[0]);
        } else if (read.logIndex == 0) {
            ExpandableArrayBuffer manifest = new ExpandableArrayBuffer();
            int length = snapshot.encode(manifest, 0);
            sendBytes(read, Arrays.copyOf(manifest.byteArray(), length));
        } else if (read.extentIndex < 0
                || read.extentIndex >= snapshot.extents().size()
                || read.position < 0
                || read.position >= snapshot.extents().get(read.extentIndex).length()
                || read.position % CHUNK_LENGTH != 0) {
            refuseRead(read, CommandOutcome.INVALID);
        } else {
            worker.submit(new ResultTask<>(
                    () -> readChunk(snapshot.extents().get(read.extentIndex), read.position),
                    chunk -> chunk.ifPresentOrElse(
                            bytes -> sendBytes(read, bytes), () -> refuseRead(read, CommandOutcome.NOT_FOUND))));
        }
    }

    /** Runs on the worker. */
    private Optional<byte[]> readChunk(FileExtent extent, long position) {
        byte[] bytes = new byte[(int) Math.min(CHUNK_LENGTH, extent.length() - position)];
        try (DiskFile file = disk.openExistingDirectFile(extent.path())) {
            DirectBuffer chunk = chunkBuffer.readBytes(file::read, position, bytes.length);
            // A short file leaves zeros, which fail the client's verification.
            chunk.getBytes(0, bytes, 0, chunk.capacity());
            return Optional.of(bytes);
        } catch (UncheckedIOException e) {
            LOG.warn("A read for a backup failed: {}", e.getMessage());
            return Optional.empty();
        }
    }

    private void sendBytes(Read read, byte[] bytes) {
        isReading = false;
        OperatorReplies.sendBytes(read.link, read.commandId, bytes);
    }

    private void refuseRead(Read read, CommandOutcome outcome) {
        isReading = false;
        OperatorReplies.sendResult(read.link, read.commandId, outcome);
    }
}
