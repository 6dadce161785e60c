package io.holdfast.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.holdfast.control.Polling;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.SymbolLookup;
import java.lang.invoke.MethodHandle;
import java.time.Duration;
import java.util.function.LongSupplier;

/**
 * Tells systemd that the node has started, and then that all of its event loops still run. Only another process can end one that is
 * stopped or stuck in the kernel. See journal/decisions/sites.md.
 */
@SuppressWarnings("restricted")
final class SystemdWatchdog {
    /** The shipped unit's {@code WatchdogSec} is many times longer. */
    private static final Duration NOTIFICATION_INTERVAL = Duration.ofMillis(250);

    private SystemdWatchdog() {}

    /** Does nothing unless systemd expects notifications. {@code iterationTimeNs} changes once every event loop has run. */
    static void startNotifying(LongSupplier iterationTimeNs) {
        if (System.getenv("NOTIFY_SOCKET") == null) {
            return;
        }
        MethodHandle notifyFunction = Linker.nativeLinker()
                .downcallHandle(
                        SymbolLookup.libraryLookup("libsystemd.so.0", Arena.global())
                                .findOrThrow("sd_notify"),
                        FunctionDescriptor.ofVoid(JAVA_INT, ADDRESS));
        sendState(notifyFunction, "READY=1");
        Thread.ofPlatform().name("watchdog").daemon().start(() -> {
            while (true) {
                if (waitForIteration(iterationTimeNs)) {
                    sendState(notifyFunction, "WATCHDOG=1");
                }
            }
        });
    }

    /** Waits for one interval, and tells whether the event loop has run in it. */
    static boolean waitForIteration(LongSupplier iterationTimeNs) {
        long previousNs = iterationTimeNs.getAsLong();
        Polling.sleepFor(NOTIFICATION_INTERVAL);
        return iterationTimeNs.getAsLong() != previousNs;
    }

    private static void sendState(MethodHandle notifyFunction, String state) {
        try (Arena arena = Arena.ofConfined()) {
            notifyFunction.invokeExact(/* unset_environment= */ 0, arena.allocateFrom(state));
        } catch (Throwable e) {
            throw new IllegalStateException("sd_notify failed: state=" + state, e);
        }
    }
}
