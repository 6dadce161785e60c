package io.holdfast.matcher.archive;

import io.holdfast.engine.archive.ArchiveBlock;
import io.holdfast.engine.archive.ArchiveFile;
import io.holdfast.engine.archive.BlockAddress;
import io.holdfast.engine.archive.DayId;
import io.holdfast.platform.Clock;
import io.holdfast.platform.Environment;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.ScrubCounters;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Reads every block of every file in turn, so that damage is found while other matchers have a copy. */
final class ArchiveScrubber {
    /** The archive is large and never changes, so it gets a smaller share of the disk than the other scrubs. */
    private static final long BYTES_PER_SECOND = IoPacer.SCRUB_BYTES_PER_SECOND / 8;

    private final Clock clock;
    private final ArchiveDirectory directory;
    private final ScrubCounters counters;
    private final Consumer<ArchiveFile> onDamaged;
    private final IoPacer pacer;
    private @Nullable BlockAddress nextAddress;
    private boolean isBusy;

    ArchiveScrubber(
            Environment environment,
            ArchiveDirectory directory,
            ScrubCounters counters,
            Consumer<ArchiveFile> onDamaged) {
        this.clock = environment.getClock();
        this.directory = directory;
        this.counters = counters;
        this.onDamaged = onDamaged;
        this.pacer = new IoPacer(environment, BYTES_PER_SECOND);
    }

    void doWork(long nowNs) {
        if (isBusy || directory.getFiles().isEmpty() || !pacer.isDue(nowNs)) {
            return;
        }
        BlockAddress address = nextAddress != null
                ? nextAddress
                : BlockAddress.ofFirstBlock(directory.getFiles().firstKey());
        isBusy = true;
        directory.readBlock(address, block -> onRead(address, block.orElse(null)));
    }

    private void onRead(BlockAddress address, @Nullable ArchiveBlock block) {
        isBusy = false;
        ArchiveFile file = directory.getFiles().get(address.day());
        if (block != null) {
            counters.onScrubbed(block.getPaddedLength());
            pacer.onTransferred(block.getPaddedLength(), clock.getNanoTime());
        } else if (file != null) {
            onDamaged.accept(file);
        }
        DayId nextDay = directory.getFiles().higherKey(address.day());
        if (block != null && !block.isLast()) {
            nextAddress = address.skipBlock(block);
        } else if (nextDay != null) {
            nextAddress = BlockAddress.ofFirstBlock(nextDay);
        } else {
            nextAddress = null;
            pacer.pause(IoPacer.SCRUB_PAUSE_NS, clock.getNanoTime());
        }
    }
}
