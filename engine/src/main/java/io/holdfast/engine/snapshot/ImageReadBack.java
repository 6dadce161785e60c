package io.holdfast.engine.snapshot;

import io.holdfast.platform.Environment;
import io.holdfast.platform.FileExtent;
import io.holdfast.platform.IoPacer;
import io.holdfast.platform.Worker;
import java.io.IOException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Verifies a new image on the device, in paced reads. The previous snapshot and the log are deleted next. */
final class ImageReadBack implements Worker.Task {
    /** A read of several blocks takes half of the device time per byte that a write of one does. */
    private static final int READ_TO_WRITE_RATE_RATIO = 2;

    private final Environment environment;
    private final Worker worker;
    private final SnapshotConfig config;
    private final FileExtent image;
    private final Consumer<FileExtent> onIntact;
    private final Consumer<String> onDamaged;
    private final IoPacer pacer;
    private int blockNumber;
    private boolean isReadDue = true;
    private boolean isAborted;

    // Only the worker thread changes these.
    private @Nullable ImageFile imageFile;
    private @Nullable String damage;

    ImageReadBack(
            Environment environment,
            Worker worker,
            SnapshotConfig config,
            FileExtent image,
            Consumer<FileExtent> onIntact,
            Consumer<String> onDamaged) {
        this.environment = environment;
        this.worker = worker;
        this.config = config;
        this.image = image;
        this.onIntact = onIntact;
        this.onDamaged = onDamaged;
        this.pacer = new IoPacer(environment, READ_TO_WRITE_RATE_RATIO * config.bytesPerSecond());
    }

    void startReadIfDue(long nowNs) {
        if (isReadDue && pacer.isDue(nowNs)) {
            isReadDue = false;
            pacer.onTransferred((long) ImageFile.BLOCKS_PER_READ * config.blockSize(), nowNs);
            worker.submit(this);
        }
    }

    /** Suppresses the callbacks. */
    void abort() {
        isAborted = true;
    }

    @Override
    public void run() {
        try {
            if (imageFile == null) {
                imageFile = new ImageFile(environment.getDisk(), config);
                imageFile.selectImage(image, image.path());
            }
            imageFile.repairBlocks(blockNumber);
        } catch (IOException e) {
            damage = e.getMessage();
        }
    }

    @Override
    public void onComplete() {
        blockNumber += ImageFile.BLOCKS_PER_READ;
        if (isAborted) {
            return;
        }
        if (damage != null) {
            onDamaged.accept(damage);
        } else if ((long) blockNumber * config.blockSize() >= image.length()) {
            onIntact.accept(image);
        } else {
            isReadDue = true;
        }
    }
}
