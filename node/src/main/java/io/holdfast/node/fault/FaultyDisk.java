package io.holdfast.node.fault;

import io.holdfast.control.Polling;
import io.holdfast.node.fault.MachineFaults.DeviceState;
import io.holdfast.platform.Disk;
import io.holdfast.platform.DiskFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Supplier;

/** Delays, blocks or fails the operations of a real disk, as the current {@link MachineFaults} say. */
final class FaultyDisk implements Disk {
    private final Disk target;
    private final Supplier<MachineFaults> faults;

    FaultyDisk(Disk target, Supplier<MachineFaults> faults) {
        this.target = target;
        this.faults = faults;
    }

    @Override
    public DiskFile openFile(String path) {
        return new FaultyFile(path, target.openFile(path));
    }

    @Override
    public DiskFile openDirectFile(String path) {
        return new FaultyFile(path, target.openDirectFile(path));
    }

    @Override
    public boolean hasFile(String path) {
        return target.hasFile(path);
    }

    @Override
    public boolean isShared(String path) {
        return target.isShared(path);
    }

    @Override
    public long getCreationTimeNs(String path) {
        return target.getCreationTimeNs(path);
    }

    @Override
    public List<String> listFiles(String directory) {
        return target.listFiles(directory);
    }

    @Override
    public void renameFile(String sourcePath, String targetPath) {
        interceptOperation(targetPath, DeviceState.FAILING_WRITES);
        target.renameFile(sourcePath, targetPath);
    }

    @Override
    public void deleteFile(String path) {
        interceptOperation(path, DeviceState.FAILING_WRITES);
        target.deleteFile(path);
    }

    @Override
    public void syncDirectory(String directory) {
        interceptSync(directory);
        target.syncDirectory(directory);
    }

    @Override
    public long getUsedBytes() {
        return target.getUsedBytes();
    }

    @Override
    public long getUsableBytes() {
        return Math.min(target.getUsableBytes(), measureFreeCapacity());
    }

    @Override
    public void dropPageCache() {
        target.dropPageCache();
    }

    private long measureFreeCapacity() {
        long capacityBytes = faults.get().diskCapacityBytes();
        return capacityBytes == Long.MAX_VALUE ? capacityBytes : Math.max(0, capacityBytes - target.getUsedBytes());
    }

    private void interceptSync(String path) {
        waitWhileState(DeviceState.HUNG_SYNC);
        long delayNs = faults.get().syncDelayNs()
                + ThreadLocalRandom.current().nextLong(faults.get().syncJitterNs() + 1);
        if (delayNs > 0) {
            Polling.sleepFor(Duration.ofNanos(delayNs));
        }
        interceptOperation(path, DeviceState.FAILING_SYNC);
    }

    private void interceptOperation(String path, DeviceState failingState) {
        waitWhileState(DeviceState.HUNG);
        if (faults.get().deviceState() == failingState) {
            throw new UncheckedIOException(new IOException(path + ": Input/output error (injected)"));
        }
    }

    private void waitWhileState(DeviceState state) {
        while (faults.get().deviceState() == state) {
            Polling.sleepFor(Duration.ofMillis(5));
        }
    }

    private final class FaultyFile implements DiskFile {
        private final String path;
        private final DiskFile file;

        FaultyFile(String path, DiskFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public int read(ByteBuffer buffer, long position) {
            interceptOperation(path, DeviceState.FAILING_READS);
            return file.read(buffer, position);
        }

        @Override
        public void write(ByteBuffer source, long position) {
            interceptOperation(path, DeviceState.FAILING_WRITES);
            boolean isLimited = faults.get().diskCapacityBytes() != Long.MAX_VALUE;
            long growthBytes = isLimited ? position + source.remaining() - file.getSize() : 0;
            if (growthBytes > 0 && growthBytes > measureFreeCapacity()) {
                throw new UncheckedIOException(new IOException(path + ": No space left on device (injected)"));
            }
            file.write(source, position);
        }

        @Override
        public void sync() {
            interceptSync(path);
            file.sync();
        }

        @Override
        public long getSize() {
            return file.getSize();
        }

        @Override
        public void truncate(long size) {
            interceptOperation(path, DeviceState.FAILING_WRITES);
            file.truncate(size);
        }

        @Override
        public void close() {
            file.close();
        }
    }
}
