package io.holdfast.platform;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.UUID;
import org.agrona.concurrent.HighResolutionClock;

/** The machine's clocks. Monotonic time counts from process start-up, so it is positive and safe to compare. */
final class SystemClock implements Clock {
    private static final long ORIGIN_NS = System.nanoTime() - 1;
    private static final Path BOOT_ID_PATH = Path.of("/proc/sys/kernel/random/boot_id");

    @Override
    public long getNanoTime() {
        return System.nanoTime() - ORIGIN_NS;
    }

    @Override
    public long getEpochNanos() {
        return HighResolutionClock.epochNanos();
    }

    /** On Linux, {@link System#nanoTime} is CLOCK_MONOTONIC. */
    @Override
    public Optional<HostOrigin> findHostOrigin() {
        try {
            UUID bootId = UUID.fromString(Files.readString(BOOT_ID_PATH).strip());
            return Optional.of(new HostOrigin(bootId.getMostSignificantBits(), ORIGIN_NS));
        } catch (IOException _) {
            return Optional.empty();
        }
    }
}
