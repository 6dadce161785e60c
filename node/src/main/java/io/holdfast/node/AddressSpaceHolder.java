package io.holdfast.node;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux frees a killed process's memory before it closes its sockets, which takes longer than the failure timeout. So a child
 * process shares this one's address space, and only reads a pipe. That pipe closes with the sockets, and the child's exit then frees
 * the memory. See journal/decisions/crash-detection.md.
 */
@SuppressWarnings("restricted")
final class AddressSpaceHolder {
    private static final Logger LOG = LoggerFactory.getLogger(AddressSpaceHolder.class);

    /** The child process inherits it. */
    private static final String THREAD_NAME = "memory-holder";

    private static final int O_CLOEXEC = 0x80000;
    private static final int UNBUFFERED = 2;
    private static final int SIG_SETMASK = 2;
    private static final int SIGNAL_SET_BYTES = 128;
    private static final int CLOSE_RANGE_SYSTEM_CALL = 436;
    private static final int CLOSE_RANGE_UNSHARE = 2;
    private static final int CLONE_VM = 0x100;
    private static final int STACK_BYTES = 64 * 1024;

    private final MethodHandle downcall = Linker.nativeLinker()
            .downcallHandle(FunctionDescriptor.of(JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG, JAVA_LONG));

    /** They are found in advance, because a thread without file descriptors can load no class. */
    private final Map<String, MemorySegment> functions = Stream.of(
                    "pipe2", "fdopen", "setvbuf", "sigfillset", "syscall", "pthread_sigmask", "clone", "fgetc_unlocked")
            .collect(Collectors.toMap(Function.identity(), Linker.nativeLinker().defaultLookup()::findOrThrow));

    private AddressSpaceHolder() {}

    /** Starts the child process, and returns once it runs. A system that refuses it gets a log line. */
    static void startHolding() {
        CompletableFuture<String> failure = new CompletableFuture<>();
        Thread.ofPlatform().name(THREAD_NAME).daemon().start(() -> {
            try {
                new AddressSpaceHolder().startChild();
                failure.complete("");
            } catch (Throwable e) {
                failure.complete(e.toString());
            }
            // The child uses this thread's thread-local storage.
            while (true) {
                LockSupport.park();
            }
        });
        if (!failure.join().isEmpty()) {
            LOG.info("the other nodes will detect a crash of this one only by its silence: {}", failure.join());
        }
    }

    private void startChild() throws Throwable {
        if (!System.getProperty("os.name").equals("Linux")
                || !System.getProperty("os.arch").matches("amd64|aarch64")) {
            throw new IOException("the system is not Linux on amd64 or aarch64");
        }
        Arena arena = Arena.global();
        MemorySegment pipe = arena.allocate(JAVA_INT, 2);
        callChecked("pipe2", pipe.address(), O_CLOEXEC);
        int readEnd = pipe.get(JAVA_INT, 0);
        long stream = callFunction("fdopen", readEnd, arena.allocateFrom("r").address());
        if (stream == 0) {
            throw new IOException("fdopen failed");
        }
        // Without a buffer the child allocates nothing, and so takes no lock.
        callChecked("setvbuf", stream, 0, UNBUFFERED, 0);
        long allSignals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES).address();
        long previousSignals = arena.allocate(SIGNAL_SET_BYTES, Long.BYTES).address();
        long stackEnd = arena.allocate(STACK_BYTES, 16).address() + STACK_BYTES;
        long entryPoint = getFunction("fgetc_unlocked").address();
        callChecked("sigfillset", allSignals);

        // This thread gets a descriptor table of its own with only the read end, which the child copies.
        callChecked("syscall", CLOSE_RANGE_SYSTEM_CALL, readEnd + 1L, Integer.MAX_VALUE, CLOSE_RANGE_UNSHARE);
        callChecked("syscall", CLOSE_RANGE_SYSTEM_CALL, 0, readEnd - 1L, 0);

        // The child must never run a signal handler of the JVM.
        callChecked("pthread_sigmask", SIG_SETMASK, allSignals, previousSignals);
        try {
            callChecked("clone", entryPoint, stackEnd, CLONE_VM, stream);
        } finally {
            callChecked("pthread_sigmask", SIG_SETMASK, previousSignals, 0);
        }
    }

    private void callChecked(String name, long... arguments) throws Throwable {
        if ((int) callFunction(name, arguments) < 0) {
            throw new IOException(name + " failed with the arguments " + Arrays.toString(arguments));
        }
    }

    /** On both architectures the arguments are in registers, so a function ignores the surplus ones. */
    private long callFunction(String name, long... arguments) throws Throwable {
        long[] values = Arrays.copyOf(arguments, 4);
        return (long) downcall.invokeExact(getFunction(name), values[0], values[1], values[2], values[3]);
    }

    private MemorySegment getFunction(String name) {
        return functions.getOrDefault(name, MemorySegment.NULL);
    }
}
