package io.holdfast.matcher.log;

import io.holdfast.consensus.SkippedInterval;
import io.holdfast.platform.ChunkFile;
import io.holdfast.platform.Clock.HostOrigin;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FallibleTask;
import io.holdfast.platform.Worker;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Passes the agreed time's offset from the monotonic clock on to the next process. It is valid only until a reboot, so it is
 * never synced. A missing, damaged or unwritable file has the effect of a reboot.
 */
final class ClockOffsetFile implements ClockStepDetector.OffsetStore {
    private static final String PATH = "clock-offset.1";
    private static final int LENGTH = ChunkFile.HEADER_LENGTH + 4 * Long.BYTES;

    private final Disk disk;
    private final HostOrigin origin;
    private final Worker worker;
    private final ByteBuffer chunk = ChunkFile.allocateBuffer(LENGTH);
    private final FallibleTask writeTask = new FallibleTask(this::writeChunk, (_, _) -> finishWrite());
    private ClockStepDetector.@Nullable Offset unwrittenOffset;
    private boolean isWriting;

    private ClockOffsetFile(Environment environment, HostOrigin origin) {
        this.origin = origin;
        disk = environment.getDisk();
        worker = environment.createWorker("clock-offset");
    }

    static ClockStepDetector.OffsetStore openStore(Environment environment) {
        return environment
                .getClock()
                .findHostOrigin()
                .<ClockStepDetector.OffsetStore>map(origin -> new ClockOffsetFile(environment, origin))
                .orElse(_ -> {});
    }

    @Override
    public Optional<ClockStepDetector.Offset> readOffset() {
        try (DiskFile file = disk.openFile(PATH)) {
            if (!ChunkFile.readChunk(file, chunk, 0)
                    || chunk.position(ChunkFile.HEADER_LENGTH).getLong() != origin.bootId()) {
                return Optional.empty();
            }
            return Optional.of(new ClockStepDetector.Offset(
                    chunk.getLong() + origin.hostTimeNs(), new SkippedInterval(chunk.getLong(), chunk.getLong())));
        } catch (UncheckedIOException _) {
            return Optional.empty();
        }
    }

    @Override
    public void writeOffset(ClockStepDetector.Offset offset) {
        if (isWriting) {
            unwrittenOffset = offset;
            return;
        }
        isWriting = true;
        chunk.clear()
                .position(ChunkFile.HEADER_LENGTH)
                .putLong(origin.bootId())
                .putLong(offset.offsetNs() - origin.hostTimeNs())
                .putLong(offset.lastStep().startTimeNs())
                .putLong(offset.lastStep().endTimeNs());
        worker.submit(writeTask);
    }

    private long writeChunk() {
        try (DiskFile file = disk.openFile(PATH)) {
            ChunkFile.writeChunk(file, chunk, 0);
        }
        return LENGTH;
    }

    private void finishWrite() {
        ClockStepDetector.Offset offset = unwrittenOffset;
        unwrittenOffset = null;
        isWriting = false;
        if (offset != null) {
            writeOffset(offset);
        }
    }
}
