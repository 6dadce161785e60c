package io.holdfast.control;

import java.time.Duration;
import java.time.Instant;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** Waits for a state of other processes, which send no notification. */
public final class Polling {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

    private Polling() {}

    /** Returns whether {@code condition} held before {@code timeout} had passed. It is tested at least once. */
    public static boolean waitUntil(BooleanSupplier condition, Duration timeout) {
        return pollUntil(condition::getAsBoolean, isTrue -> isTrue, timeout);
    }

    /** Returns the first value of {@code source} that meets {@code condition}, or the last one before {@code timeout}. */
    public static <T> T pollUntil(Supplier<T> source, Predicate<T> condition, Duration timeout) {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        T value = source.get();
        while (!condition.test(value) && System.nanoTime() - deadlineNs < 0) {
            sleepFor(POLL_INTERVAL);
            value = source.get();
        }
        return value;
    }

    /** Returns at once if {@code time} has passed. */
    public static void sleepUntil(Instant time) {
        sleepFor(Duration.between(Instant.now(), time));
    }

    public static void sleepFor(Duration duration) {
        try {
            Thread.sleep(duration);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new CommandException("interrupted");
        }
    }
}
