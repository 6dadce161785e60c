package io.holdfast.platform;

import java.io.UncheckedIOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Disk work whose I/O error goes to its completion instead of stopping the node. */
public final class FallibleTask implements Worker.Task {
    private final LongSupplier work;
    private final Completion completion;
    private long result;
    private @Nullable UncheckedIOException failure;

    /** Runs on the event loop. */
    public interface Completion {
        /** {@code result} is valid only if {@code failure} is null. */
        void onComplete(long result, @Nullable UncheckedIOException failure);
    }

    public FallibleTask(LongSupplier work, Completion completion) {
        this.work = work;
        this.completion = completion;
    }

    @Override
    public void run() {
        try {
            result = work.getAsLong();
            failure = null;
        } catch (UncheckedIOException e) {
            failure = e;
        }
    }

    @Override
    public void onComplete() {
        completion.onComplete(result, failure);
    }
}
