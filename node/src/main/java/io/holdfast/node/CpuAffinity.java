package io.holdfast.node;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** The cores on which Linux may run a thread of this process. */
@SuppressWarnings("restricted")
public final class CpuAffinity {
    private static final int MASK_WORD_COUNT = 16;
    private static final MethodHandle GET_AFFINITY = findFunction("sched_getaffinity");
    private static final MethodHandle SET_AFFINITY = findFunction("sched_setaffinity");

    private CpuAffinity() {}

    /** Returns an empty list if the thread has ended or the system refuses the call. */
    public static List<Integer> getCores(int threadId) {
        return callWithMask(GET_AFFINITY, threadId, new BitSet()).stream()
                .boxed()
                .toList();
    }

    /** Has no effect if the thread has ended or the system refuses the call. */
    static void setCores(int threadId, List<Integer> cores) {
        BitSet mask = new BitSet();
        cores.forEach(mask::set);
        callWithMask(SET_AFFINITY, threadId, mask);
    }

    /** Confines the calling thread to {@code cores} during {@code action}. The threads and processes that it starts stay there. */
    public static void runOnCores(List<Integer> cores, Runnable action) {
        List<Integer> previousCores = getCores(0);
        setCores(0, cores);
        try {
            action.run();
        } finally {
            setCores(0, previousCores);
        }
    }

    private static MethodHandle findFunction(String name) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.ofVoid(JAVA_INT, JAVA_LONG, ADDRESS));
    }

    private static BitSet callWithMask(MethodHandle function, int threadId, BitSet mask) {
        try (Arena arena = Arena.ofConfined()) {
            MemorySegment words = arena.allocateFrom(JAVA_LONG, Arrays.copyOf(mask.toLongArray(), MASK_WORD_COUNT));
            function.invokeExact(threadId, words.byteSize(), words);
            return BitSet.valueOf(words.toArray(JAVA_LONG));
        } catch (Throwable e) {
            throw new IllegalStateException("the affinity call failed: threadId=" + threadId, e);
        }
    }
}
