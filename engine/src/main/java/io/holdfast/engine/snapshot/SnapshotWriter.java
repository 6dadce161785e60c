package io.holdfast.engine.snapshot;

import io.holdfast.engine.memory.ChunkAllocator;
import io.holdfast.engine.memory.MemoryCapture;
import io.holdfast.engine.memory.PagedRegion;
import io.holdfast.engine.memory.StateMemory;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.version.ActiveVersion;
import io.holdfast.platform.Agent;
import io.holdfast.platform.CallbackTask;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.Worker;
import io.holdfast.protocol.ClusterVersion;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** Writes one snapshot image. The event loop copies pages into blocks, so the worker never reads live state. */
public final class SnapshotWriter implements Agent {
    private static final int MAX_SCANNED_PAGES_PER_STEP = 512;
    private static final int MAX_BLOCKS_PER_BATCH = 8;

    /** Enough for each worker to find its next batch waiting. */
    private static final int MAX_BATCHES_IN_FLIGHT = 6;

    /** {@code writer} uses the disk, and {@code compressors} only the processor. */
    public record Workers(Worker writer, List<Worker> compressors) {}

    private final Environment environment;
    private final Workers workers;
    private final BlockPool pool;
    private final SnapshotConfig config;
    private final String path;

    private final int blocksPerBatch;
    private final Consumer<FileExtent> onDurable;
    private final Consumer<String> onDamaged;
    private final IoPacer pacer;
    private final MemoryCapture capture;

    private final Queue<SnapshotBlock> fullBlocks = new ArrayDeque<>();
    private final Queue<BlockBatch> batches = new ArrayDeque<>();
    private SnapshotBlock currentBlock;

    private int batchCount;
    private boolean isWriting;
    private boolean hasLastBatch;
    private boolean isAborted;
    private @Nullable ImageReadBack readBack;

    // Only the worker thread changes these.
    private final BlockWriter blockWriter;
    private final @Nullable FrameWriter frameWriter;

    /** Captures {@code memory} as it is now. {@code onDamaged} is called if the device does not return what was written. */
    public SnapshotWriter(
            Environment environment,
            Workers workers,
            ChunkAllocator allocator,
            BlockPool pool,
            SnapshotConfig config,
            StateMemory memory,
            long logIndex,
            Consumer<FileExtent> onDurable,
            Consumer<String> onDamaged) {
        this.onDamaged = onDamaged;
        this.environment = environment;
        this.workers = workers;
        this.pool = pool;
        this.config = config;
        this.path = SnapshotFiles.getPath(logIndex);
        int writeId = Long.hashCode(environment.getClock().getEpochNanos()) & Integer.MAX_VALUE;
        this.onDurable = onDurable;
        this.pacer = new IoPacer(environment, config.bytesPerSecond());
        this.blocksPerBatch = Math.clamp(config.maxBacklogSize() / config.blockSize() / 4, 1, MAX_BLOCKS_PER_BATCH);
        int clusterVersion = new ActiveVersion(memory).getVersion();
        // Until then a matcher that reads no compressed image may download this one.
        boolean isCompressed = clusterVersion >= ClusterVersion.V3;
        this.blockWriter = new BlockWriter(
                () -> {
                    SpareImage.takeFile(environment.getDisk(), path);
                    return allocator.openFile(environment.getDisk(), path);
                },
                pool.takeBlock(),
                isCompressed ? SnapshotBlock.COMPRESSED_VERSION : SnapshotBlock.PARITY_VERSION,
                logIndex,
                writeId);
        this.frameWriter = isCompressed ? new FrameWriter(blockWriter, pool.takeBlock()) : null;
        this.currentBlock = pool.takeBlock();
        StateLayout layout = config.layout();
        List<String> names = layout.listImageRegions(memory.getRegionNames(), clusterVersion);
        for (int regionIndex = 0; regionIndex < names.size(); regionIndex++) {
            byte[] name = names.get(regionIndex).getBytes(StandardCharsets.UTF_8);
            addEntry(
                    regionIndex,
                    -layout.getImageLayoutVersion(names.get(regionIndex), clusterVersion),
                    new UnsafeBuffer(name),
                    0,
                    name.length);
        }
        this.capture = memory.startCapture(
                names,
                new ConvertingPageSink(
                        names.stream()
                                .map(name -> layout.listDowngrades(name, clusterVersion))
                                .toList(),
                        (regionIndex, address, buffer, offset) ->
                                addEntry(regionIndex, address, buffer, offset, PagedRegion.PAGE_SIZE)));
    }

    public boolean isBackPressured() {
        return getBacklogSize() >= config.maxBacklogSize();
    }

    @Override
    public int doWork(long nowNs) {
        if (readBack != null) {
            readBack.startReadIfDue(nowNs);
            return 0;
        }
        int pageCount = 0;
        while (pageCount < MAX_SCANNED_PAGES_PER_STEP && fullBlocks.size() < blocksPerBatch && !capture.isComplete()) {
            capture.scanPage();
            pageCount++;
        }
        boolean isBatchDue = !hasLastBatch
                && batches.size() < MAX_BATCHES_IN_FLIGHT
                && (fullBlocks.size() >= blocksPerBatch || capture.isComplete());
        if (isBatchDue) {
            startBatch();
        }
        BlockBatch next = batches.peek();
        if (next != null && next.isReady && !isWriting && (!isPaced() || pacer.isDue(nowNs))) {
            isWriting = true;
            long startSize = blockWriter.getWrittenSize();
            workers.writer.submit(new CallbackTask(
                    () -> writeBatch(next), () -> onBatchWritten(blockWriter.getWrittenSize() - startSize, nowNs)));
        }
        return pageCount + (isBatchDue ? 1 : 0);
    }

    /** Ends the capture and suppresses the callback. {@link #closeFile} must follow, and then the pool must be freed. */
    public void abort() {
        isAborted = true;
        capture.abort();
        if (readBack != null) {
            readBack.abort();
        }
    }

    /** Runs on the worker thread. */
    public void closeFile() {
        blockWriter.closeFile();
    }

    private FileExtent getImage() {
        return new FileExtent(path, blockWriter.getWrittenSize());
    }

    private void startBatch() {
        BlockBatch batch = new BlockBatch();
        while (batch.blocks.size() < blocksPerBatch && !fullBlocks.isEmpty()) {
            batch.blocks.add(fullBlocks.remove());
        }
        if (fullBlocks.isEmpty() && capture.isComplete()) {
            batch.blocks.add(currentBlock);
            batch.isLast = true;
            hasLastBatch = true;
        }
        batches.add(batch);
        batch.isReady = frameWriter == null;
        if (!batch.isReady) {
            workers.compressors
                    .get(batchCount++ % workers.compressors.size())
                    .submit(new CallbackTask(
                            () -> batch.compressBlocks(config.blockSize()), () -> batch.isReady = true));
        }
    }

    /** Runs on the worker thread. */
    private void writeBatch(BlockBatch batch) {
        for (int index = 0; index < batch.blocks.size(); index++) {
            boolean isLast = batch.isLast && index == batch.blocks.size() - 1;
            if (frameWriter != null) {
                frameWriter.writeFrame(batch.blocks.get(index), isLast);
            } else {
                blockWriter.writeBlock(batch.blocks.get(index), isLast);
            }
        }
        if (batch.isLast) {
            environment.getDisk().syncDirectory(SegmentFormat.DIRECTORY);
            environment.getDisk().syncDirectory("");
        }
    }

    private void onBatchWritten(long byteCount, long startNs) {
        isWriting = false;
        if (isPaced()) {
            pacer.onTransferred(byteCount, startNs);
        }
        BlockBatch batch = batches.remove();
        pool.releaseBlocks(batch.blocks);
        if (batch.isLast && !isAborted) {
            pool.releaseAllBlocks();
            readBack = new ImageReadBack(environment, workers.writer, config, getImage(), onDurable, onDamaged);
        }
    }

    private void addEntry(int regionIndex, long address, DirectBuffer buffer, int offset, int length) {
        if (!currentBlock.hasSpaceFor(length + BlockBatch.getFrameOverhead(config.blockSize()))) {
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
