package io.holdfast.platform;

import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Computes one value on a worker, and passes it to a callback on the event loop. */
public final class ResultTask<T> implements Worker.Task {
    private final Supplier<T> work;
    private final Consumer<T> onResult;
    private @Nullable T result;

    public ResultTask(Supplier<T> work, Consumer<T> onResult) {
        this.work = work;
        this.onResult = onResult;
    }

    @Override
    public void run() {
        result = work.get();
    }

    @Override
    public void onComplete() {
        onResult.accept(Objects.requireNonNull(result));
    }
}
