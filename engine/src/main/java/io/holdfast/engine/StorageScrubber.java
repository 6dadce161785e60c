package io.holdfast.engine;

import io.holdfast.engine.snapshot.ImageFile;
import io.holdfast.engine.store.ReportStore;
import io.holdfast.engine.store.RetainedRecords;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.store.SegmentScanner;
import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the report segments and the snapshot image in paced passes, so that damage is found while other copies exist. */
final class StorageScrubber {
    private static final Logger LOG = LoggerFactory.getLogger(StorageScrubber.class);

    private final EngineConfig config;
    private final Worker worker;
    private final ImageFile imageFile;
    private final SegmentScanner scanner;
    private final StorageCounters counters;
    private final Runnable requestSnapshot;
    private final IoPacer pacer;
    private final Queue<FileScrub> pass = new ArrayDeque<>();
    private @Nullable FileExtent image;
    private @Nullable BooleanSupplier paddingCheck;
    private boolean isImageDamaged;
    private boolean isTaskRunning;
    private boolean isPauseDue;

    /** {@code worker} also writes the images, so a repair never meets a file that is replaced. */
    StorageScrubber(
            Environment environment,
            EngineConfig config,
            Worker worker,
            StorageCounters counters,
            Runnable requestSnapshot) {
        this.config = config;
        this.worker = worker;
        this.imageFile = new ImageFile(environment.getDisk(), config.snapshot());
        this.scanner = new SegmentScanner(environment.getDisk(), config.store());
        this.counters = counters;
        this.requestSnapshot = requestSnapshot;
        this.pacer = new IoPacer(environment, IoPacer.SCRUB_BYTES_PER_SECOND);
    }

    boolean isImageDamaged() {
        return isImageDamaged;
    }

    void setImage(@Nullable FileExtent newImage) {
        if (isImageDamaged) {
            counters.image().onRepaired();
        }
        isImageDamaged = false;
        image = newImage;
        pass.removeIf(ImageScrub.class::isInstance);
    }

    /** Drops the pass over the files of a discarded state. */
    void abortPass() {
        setImage(null);
        pass.clear();
        paddingCheck = null;
        isPauseDue = false;
    }

    void doWork(EngineState state, long nowNs) {
        if (paddingCheck != null && !paddingCheck.getAsBoolean()) {
            return;
        }
        paddingCheck = null;
        if (isTaskRunning || !pacer.isDue(nowNs)) {
            return;
        }
        if (!pass.isEmpty()) {
            isTaskRunning = true;
            pacer.onTransferred(pass.element().toFileBytes(pass.element().stepSize), nowNs);
            worker.submit(pass.element());
        } else if (isPauseDue) {
            isPauseDue = false;
            pacer.pause(IoPacer.SCRUB_PAUSE_NS, nowNs);
        } else {
            isPauseDue = true;
            startPass(state);
        }
    }

    private void startPass(EngineState state) {
        if (isImageDamaged) {
            requestSnapshot.run();
        } else if (image != null) {
            pass.add(new ImageScrub(image));
        }
        for (FileExtent extent : state.store.getWrittenExtents()) {
            pass.add(new SegmentScrub(state, extent));
        }
    }

    /** The steps over one file. Its result is void once it has left the pass. */
    private abstract class FileScrub implements Worker.Task {
        final FileExtent extent;
        final int stepSize;
        final long contentLength;
        long offset;

        FileScrub(FileExtent extent, int stepSize) {
            this.extent = extent;
            this.stepSize = stepSize;
            this.contentLength = SegmentFormat.getContentLength(extent, config.store());
        }

        long toFileBytes(long contentBytes) {
            return contentLength == extent.length()
                    ? contentBytes
                    : Math.ceilDiv(contentBytes * extent.length(), contentLength);
        }

        /** Returns false if the rest of the file needs no check. */
        abstract boolean applyResult(long byteCount);

        @Override
        public void onComplete() {
            isTaskRunning = false;
            if (equals(pass.peek())) {
                boolean isContinued = applyResult(toFileBytes(Math.min(stepSize, contentLength - offset)));
                offset += stepSize;
                if (!isContinued || offset >= contentLength) {
                    pass.remove();
                }
            }
        }
    }

    private final class SegmentScrub extends FileScrub {
        private final ReportStore store;
        private final RetainedRecords.Factory scanFactory;
        private final long segmentIndex;
        private boolean isIntact;

        SegmentScrub(EngineState state, FileExtent extent) {
            super(extent, config.store().writeSize());
            this.store = state.store;
            this.scanFactory = StateLifecycle.createScanFactory(state);
            this.segmentIndex = SegmentFormat.parseSegmentIndex(extent.path());
        }

        @Override
        public void run() {
            isIntact = scanner.isNextSliceIntact(extent, extent.path(), offset);
        }

        @Override
        boolean applyResult(long byteCount) {
            if (!store.isCurrentFile(segmentIndex, extent)) {
                return false;
            }
            counters.reports().onScrubbed(byteCount);
            if (scanner.hasCorruptBlock()) {
                store.markCorruptFile(extent);
            } else if (!isIntact) {
                store.markDamagedSlice(extent, offset);
            } else {
                scanner.getPaddingOffset()
                        .ifPresent(start -> paddingCheck = store.checkPadding(extent, start, scanFactory));
            }
            return true;
        }
    }

    private final class ImageScrub extends FileScrub {
        private boolean isBlockRepaired;
        private @Nullable String damage;

        ImageScrub(FileExtent extent) {
            super(extent, config.snapshot().blockSize());
        }

        @Override
        public void run() {
            try {
                isBlockRepaired = imageFile.repairBlock(extent, (int) (offset / stepSize));
            } catch (IOException e) {
                damage = e.getMessage();
            }
        }

        @Override
        boolean applyResult(long byteCount) {
            counters.image().onScrubbed(byteCount);
            if (damage != null) {
                LOG.warn("A new snapshot must replace the image, because {}", damage);
                isImageDamaged = true;
                counters.image().onDamaged();
                requestSnapshot.run();
            } else if (isBlockRepaired) {
                counters.image().onDamaged();
                counters.image().onRepaired();
            }
            return damage == null;
        }
    }
}
