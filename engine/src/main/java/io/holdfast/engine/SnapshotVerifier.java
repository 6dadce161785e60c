package io.holdfast.engine;

import io.holdfast.engine.snapshot.ImageFile;
import io.holdfast.engine.store.SegmentFormat;
import io.holdfast.engine.store.SegmentScanner;
import io.holdfast.platform.Disk;
import io.holdfast.platform.FileExtent;
import java.io.IOException;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;

/** Checks every block and record of a snapshot's files, outside a running engine. It blocks. */
public final class SnapshotVerifier {
    private final EngineConfig config;
    private final ImageFile imageFile;
    private final SegmentScanner scanner;
    private final LongConsumer onBytesRead;

    /** {@code onBytesRead} may sleep, to limit the rate. */
    public SnapshotVerifier(Disk disk, EngineConfig config, LongConsumer onBytesRead) {
        this.config = config;
        this.imageFile = new ImageFile(disk, config.snapshot());
        this.scanner = new SegmentScanner(disk, config.store());
        this.onBytesRead = onBytesRead;
    }

    /**
     * Throws if {@code extent} is damaged, except in a segment's slices for whose offset {@code isDamageAccepted} holds.
     *
     * @param hidesRecord tells whether the apparent padding at an offset has replaced a record
     */
    public void verifyExtent(FileExtent extent, LongPredicate hidesRecord, LongPredicate isDamageAccepted)
            throws IOException {
        boolean isSegment = SegmentFormat.parseSegmentIndex(extent.path()) >= 0;
        int stepSize =
                isSegment ? config.store().writeSize() : config.snapshot().blockSize();
        long contentLength = SegmentFormat.getContentLength(extent, config.store());
        for (long offset = 0; offset < contentLength; offset += stepSize) {
            if (isSegment
                    ? (!scanner.isNextSliceIntact(extent, extent.path(), offset)
                                    || scanner.getPaddingOffset().stream().anyMatch(hidesRecord))
                            && !isDamageAccepted.test(offset)
                    : imageFile.repairBlock(extent, (int) (offset / stepSize))) {
                throw new IOException(extent.path() + " is damaged at offset " + offset);
            }
            onBytesRead.accept(stepSize * extent.length() / contentLength);
        }
    }
}
