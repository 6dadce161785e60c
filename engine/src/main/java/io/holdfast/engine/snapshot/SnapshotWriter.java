package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.Chunk;
import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.Agent;
import io.holdfast.platform.DiskFile;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one snapshot image. The event loop copies pages into blocks, so the worker never reads live state. */
public final class SnapshotWriter implements Agent, Worker.Task {
    private static final int MAX_SCANNED_PAGES_PER_STEP = 256;
    /** The scan stays this far ahead of the disk, and a task catches up on at most this many delayed writes. */
    private static final int MAX_BLOCKS_PER_TASK = 4;

    private final Environment environment;
    private final Worker worker;
    private final ChunkAllocator allocator;
    private final SnapshotConfig config;
    private final long logIndex;
    private final int writeId;
    private final Consumer<FileExtent> onDurable;
    private final Consumer<String> onDamaged;
    private final long writeIntervalNs;
    private final MemoryCapture capture;
    private final List<Chunk> chunks = new ArrayList<>();
    private final Queue<SnapshotBlock> freeBlocks = new ArrayDeque<>();
    private final Queue<SnapshotBlock> fullBlocks = new ArrayDeque<>();
    private final List<SnapshotBlock> taskBlocks = new ArrayList<>();
    private SnapshotBlock currentBlock;
    private long nextWriteNs;
    private boolean isLastTask;
    private boolean isAborted;

    // Only the worker thread changes these.
    private @Nullable DiskFile file;
    private int writtenBlockCount;
    private final SnapshotBlock parityBlock;
    private @Nullable String damage;

    /** Captures {@code memory} as it is now. {@code onDamaged} is called if the device does not return what was written. */
    public SnapshotWriter(
            Environment environment,
            Worker worker,
            ChunkAllocator allocator,
            SnapshotConfig config,
            StateMemory memory,
            long logIndex,
            Consumer<FileExtent> onDurable,
            Consumer<String> onDamaged) {
        this.onDamaged = onDamaged;
        this.environment = environment;
        this.worker = worker;
        this.allocator = allocator;
        this.config = config;
        this.logIndex = logIndex;
        this.writeId = Long.hashCode(environment.getClock().getEpochNanos()) & Integer.MAX_VALUE;
        this.onDurable = onDurable;
        this.writeIntervalNs = TimeUnit.SECONDS.toNanos(config.blockSize()) / config.bytesPerSecond();
        this.nextWriteNs = environment.getClock().getNanoTime();
        this.parityBlock = takeFreeBlock();
        this.currentBlock = takeFreeBlock();
        int clusterVersion = new ActiveVersion(memory).getVersion();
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
        while (pageCount < MAX_SCANNED_PAGES_PER_STEP
                && fullBlocks.size() < MAX_BLOCKS_PER_TASK
                && !capture.isComplete()) {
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
        if (file == null) {
            file = allocator.openFile(environment.getDisk(), SnapshotFiles.getPath(logIndex));
        }
        for (int i = 0; i < taskBlocks.size(); i++) {
            boolean isLast = isLastTask && i == taskBlocks.size() - 1;
            file.write(taskBlocks.get(i).sealBlock(logIndex, writeId, writtenBlockCount, isLast), getWrittenSize());
            writtenBlockCount++;
            parityBlock.xorBlock(taskBlocks.get(i));
            if (isLast || (writtenBlockCount + 1) % ImageFile.GROUP_BLOCK_COUNT == 0) {
                parityBlock.setWriteId(writeId, isLast);
                parityBlock.writeChecksum();
                file.write(parityBlock.getBytes(), getWrittenSize());
                writtenBlockCount++;
                parityBlock.fillWithZeros();
            }
        }
        if (isLastTask) {
            file.sync();
            closeFile();
            environment.getDisk().syncDirectory(SegmentFormat.DIRECTORY);
            environment.getDisk().syncDirectory("");
            verifyImage();
        }
    }

    @Override
    public void onComplete() {
        freeBlocks.addAll(taskBlocks);
        taskBlocks.clear();
        if (isLastTask && !isAborted) {
            free();
            if (damage == null) {
                onDurable.accept(getImage());
            } else {
                onDamaged.accept(damage);
            }
        }
    }

    /** Ends the capture and suppresses the callback. {@link #closeFile} and then {@link #free} must follow. */
    public void abort() {
        isAborted = true;
        capture.abort();
    }

    /** Runs on the worker thread. */
    public void closeFile() {
        if (file != null) {
            file.close();
            file = null;
        }
    }

    /** Frees the blocks, once no task is running. */
    public void free() {
        chunks.forEach(allocator::freeChunk);
        chunks.clear();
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
        return new FileExtent(SnapshotFiles.getPath(logIndex), getWrittenSize());
    }

    private void submitDueBlocks(long nowNs) {
        boolean isPaced = getBacklogSize() < config.maxBacklogSize() / 2;
        nextWriteNs = Math.max(nextWriteNs, nowNs - (MAX_BLOCKS_PER_TASK - 1) * writeIntervalNs);
        while (taskBlocks.size() < MAX_BLOCKS_PER_TASK && !fullBlocks.isEmpty() && (!isPaced || nextWriteNs <= nowNs)) {
            taskBlocks.add(fullBlocks.remove());
            nextWriteNs = Math.min(nextWriteNs, nowNs) + writeIntervalNs;
        }
        if (fullBlocks.isEmpty() && capture.isComplete()) {
            taskBlocks.add(currentBlock);
            isLastTask = true;
        }
        if (!taskBlocks.isEmpty()) {
            worker.submit(this);
        } else if (!fullBlocks.isEmpty()) {
            environment.requestWakeUp(nextWriteNs);
        }
    }

    private void addEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length) {
        if (!currentBlock.hasSpaceFor(length)) {
            fullBlocks.add(currentBlock);
            currentBlock = takeFreeBlock();
        }
        currentBlock.addEntry(regionIndex, address, buffer, offset, length);
    }

    private SnapshotBlock takeFreeBlock() {
        if (freeBlocks.isEmpty()) {
            Chunk chunk = allocator.allocateChunk();
            chunks.add(chunk);
            for (int offset = 0; offset < allocator.getChunkSize(); offset += config.blockSize()) {
                freeBlocks.add(new SnapshotBlock(chunk.slice(offset, config.blockSize())));
            }
        }
        SnapshotBlock block = freeBlocks.remove();
        block.clear();
        return block;
    }

    private long getBacklogSize() {
        return (long) fullBlocks.size() * config.blockSize();
    }

    private long getWrittenSize() {
        return (long) writtenBlockCount * config.blockSize();
    }
}
