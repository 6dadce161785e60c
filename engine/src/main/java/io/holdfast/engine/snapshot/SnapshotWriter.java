package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.Agent;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one snapshot image. The event loop copies pages into blocks, so the worker never reads live state. */
public final class SnapshotWriter implements Agent, Worker.Task {
    private static final int MAX_SCANNED_PAGES_PER_STEP = 256;
    /** The scan stays this far ahead of the disk. The worker idles between two tasks, so each takes some milliseconds. */
    private static final int MAX_BLOCKS_PER_TASK = 16;

    private final Environment environment;
    private final Worker worker;
    private final BlockPool pool;
    private final SnapshotConfig config;
    private final long logIndex;
    private final boolean isCompressed;
    private final int blocksPerTask;
    private final Consumer<FileExtent> onDurable;
    private final Consumer<String> onDamaged;
    private final IoPacer pacer;
    private final MemoryCapture capture;

    private final Queue<SnapshotBlock> fullBlocks = new ArrayDeque<>();
    private final List<SnapshotBlock> taskBlocks = new ArrayList<>();
    private SnapshotBlock currentBlock;
    private long taskStartNs;
    private long pacedSize;
    private boolean isLastTask;
    private boolean isAborted;

    // Only the worker thread changes these.
    private final BlockWriter blockWriter;
    private @Nullable FrameWriter frameWriter;
    private @Nullable String damage;

    /** Captures {@code memory} as it is now. {@code onDamaged} is called if the device does not return what was written. */
    public SnapshotWriter(
            Environment environment,
            Worker worker,
            ChunkAllocator allocator,
            BlockPool pool,
            SnapshotConfig config,
            StateMemory memory,
            long logIndex,
            Consumer<FileExtent> onDurable,
            Consumer<String> onDamaged) {
        this.onDamaged = onDamaged;
        this.environment = environment;
        this.worker = worker;
        this.pool = pool;
        this.config = config;
        this.logIndex = logIndex;
        int writeId = Long.hashCode(environment.getClock().getEpochNanos()) & Integer.MAX_VALUE;
        this.onDurable = onDurable;
        this.pacer = new IoPacer(environment, config.bytesPerSecond());
        this.blocksPerTask = Math.clamp(config.maxBacklogSize() / config.blockSize() / 4, 1, MAX_BLOCKS_PER_TASK);
        int clusterVersion = new ActiveVersion(memory).getVersion();
        // Until then a matcher that reads no compressed image may download this one.
        this.isCompressed = clusterVersion >= ClusterVersion.V3;
        this.blockWriter = new BlockWriter(
                () -> allocator.openFile(environment.getDisk(), SnapshotFiles.getPath(logIndex)),
                pool.takeBlock(),
                isCompressed ? SnapshotBlock.COMPRESSED_VERSION : SnapshotBlock.PARITY_VERSION,
                logIndex,
                writeId);
        this.currentBlock = pool.takeBlock();
        List<String> names = memory.getRegionNames().stream()
                .filter(name -> StateLayout.isInImage(name, clusterVersion))
                .toList();
        for (int regionIndex = 0; regionIndex < names.size(); regionIndex++) {
            byte[] name = names.get(regionIndex).getBytes(StandardCharsets.UTF_8);
            addEntry(
                    regionIndex,
                    -StateLayout.getLayoutVersion(names.get(regionIndex)),
                    new UnsafeBuffer(name),
                    0,
                    name.length);
        }
        this.capture = memory.startCapture(
                names,
                (regionIndex, address, buffer, offset) ->
                        addEntry(regionIndex, address, buffer, offset, PagedRegion.PAGE_SIZE));
    }

    public boolean isBackPressured() {
        return getBacklogSize() >= config.maxBacklogSize();
    }

    @Override
    public int doWork(long nowNs) {
        int pageCount = 0;
        while (pageCount < MAX_SCANNED_PAGES_PER_STEP && fullBlocks.size() < blocksPerTask && !capture.isComplete()) {
            capture.scanPage();
            pageCount++;
        }
        if (taskBlocks.isEmpty() && !isLastTask) {
            submitDueBlocks(nowNs);
        }
        return pageCount;
    }

    @Override
    public void run() {
        if (isCompressed) {
            frameWriter = frameWriter != null ? frameWriter : new FrameWriter(blockWriter, config.blockSize());
            frameWriter.writeFrames(taskBlocks, isLastTask);
        } else {
            for (int index = 0; index < taskBlocks.size(); index++) {
                blockWriter.writeBlock(taskBlocks.get(index), isLastTask && index == taskBlocks.size() - 1);
            }
        }
        if (isLastTask) {
            environment.getDisk().syncDirectory(SegmentFormat.DIRECTORY);
            environment.getDisk().syncDirectory("");
            verifyImage();
        }
    }

    @Override
    public void onComplete() {
        if (isPaced()) {
            pacer.onTransferred(blockWriter.getWrittenSize() - pacedSize, taskStartNs);
        }
        pacedSize = blockWriter.getWrittenSize();
        pool.releaseBlocks(taskBlocks);
        taskBlocks.clear();
        if (isLastTask && !isAborted) {
            pool.releaseAllBlocks();
            if (damage == null) {
                onDurable.accept(getImage());
            } else {
                onDamaged.accept(damage);
            }
        }
    }

    /** Ends the capture and suppresses the callback. {@link #closeFile} must follow, and then the pool must be freed. */
    public void abort() {
        isAborted = true;
        capture.abort();
    }

    /** Runs on the worker thread. */
    public void closeFile() {
        blockWriter.closeFile();
    }

    /** The previous snapshot and the log are deleted next, and no peer has these bytes. */
    private void verifyImage() {
        try {
            new ImageFile(environment.getDisk(), config)
                    .repairImage(getImage(), getImage().path());
        } catch (IOException e) {
            damage = e.getMessage();
        }
    }

    private FileExtent getImage() {
        return new FileExtent(SnapshotFiles.getPath(logIndex), blockWriter.getWrittenSize());
    }

    private void submitDueBlocks(long nowNs) {

        if (isPaced() && !pacer.isDue(nowNs)) {
            return;
        }
        taskStartNs = nowNs;
        while (taskBlocks.size() < blocksPerTask && !fullBlocks.isEmpty()) {
            taskBlocks.add(fullBlocks.remove());
        }
        if (fullBlocks.isEmpty() && capture.isComplete()) {
            taskBlocks.add(currentBlock);
            isLastTask = true;
        }
        if (!taskBlocks.isEmpty()) {
            worker.submit(this);
        }
    }

    private void addEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length) {
        if (!currentBlock.hasSpaceFor(length)) {
            fullBlocks.add(currentBlock);
            currentBlock = pool.takeBlock();
        }
        currentBlock.addEntry(regionIndex, address, buffer, offset, length);
    }

    private boolean isPaced() {
        return getBacklogSize() < config.maxBacklogSize() / 2;
    }

    private long getBacklogSize() {
        return (long) fullBlocks.size() * config.blockSize();
    }
}
