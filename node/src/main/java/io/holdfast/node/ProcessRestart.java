package io.holdfast.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import io.holdfast.platform.logging.Logging;
import java.io.File;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/**
 * Replaces this JVM with a new one that has the same command line and process ID. That needs no supervisor, and nothing else ends
 * a thread that never returns.
 */
@SuppressWarnings("restricted")
final class ProcessRestart {
    private static final int FIRST_CLOSED_DESCRIPTOR = 3;
    private static final int F_SETFD = 2;
    private static final int FD_CLOEXEC = 1;

    /** The new process inherits the affinity of the calling thread, which may have been narrowed since. */
    private final CompletableFuture<List<Integer>> initialCores =
            CompletableFuture.supplyAsync(() -> CpuAffinity.getCores(0));

    /** Returns only if the system refuses, so that the caller can leave the restart to a supervisor. */
    void restartProcess() {
        Linker linker = Linker.nativeLinker();
        MethodHandle fcntl = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("fcntl"),
                FunctionDescriptor.ofVoid(JAVA_INT, JAVA_INT, JAVA_INT),
                Linker.Option.firstVariadicArg(2));
        MethodHandle execv = linker.downcallHandle(
                linker.defaultLookup().findOrThrow("execv"), FunctionDescriptor.ofVoid(ADDRESS, ADDRESS));
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment executable =
                    arena.allocateFrom(Path.of("/proc/self/exe").toRealPath().toString());
            MemorySegment arguments = copyArguments(Files.readAllBytes(Path.of("/proc/self/cmdline")), arena);
            Logging.flushAndStop();
            for (String name : Objects.requireNonNull(new File("/proc/self/fd").list())) {
                int descriptor = Integer.parseInt(name);
                if (descriptor >= FIRST_CLOSED_DESCRIPTOR) {
                    fcntl.invokeExact(descriptor, F_SETFD, FD_CLOEXEC);
                }
            }
            CpuAffinity.setCores(0, initialCores.join());
            execv.invokeExact(executable, arguments);
            System.err.println("holdfast: the process cannot restart itself: execv failed");
        } catch (Throwable e) {
            System.err.println("holdfast: the process cannot restart itself: " + e);
        }
    }

    /** Returns a null-terminated array of pointers to the null-terminated strings of {@code commandLine}. */
    private static MemorySegment copyArguments(byte[] commandLine, Arena arena) {
        MemorySegment strings = arena.allocateFrom(JAVA_BYTE, commandLine);
        MemorySegment pointers = arena.allocate(ADDRESS, commandLine.length + 1L);
        int argumentCount = 0;
        for (int offset = 0; offset < commandLine.length; offset++) {
            if (offset == 0 || commandLine[offset - 1] == 0) {
                pointers.setAtIndex(ADDRESS, argumentCount++, strings.asSlice(offset));
            }
        }
        return pointers;
    }
}
