package io.holdfast.engine.memory;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import org.agrona.BitUtil;
import org.agrona.SystemUtil;
import org.agrona.UnsafeApi;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reserves zero-filled address space: on Linux with huge pages if it is aligned to them, elsewhere from the C heap. */
@SuppressWarnings("restricted")
final class VirtualMemory {
    private static final Logger LOG = LoggerFactory.getLogger(VirtualMemory.class);
    private static final int SMALL_PAGE_SIZE = 4096;

    private VirtualMemory() {}

    /** The range stays mapped for the life of the process, so a stale address cannot crash it. */
    static MemorySegment reserve(long size, long alignment) {
        MemorySegment segment = reserveSparse(size, alignment);
        return segment != null ? segment : Arena.global().allocate(size, alignment);
    }

    /** Like {@link #reserve}, for a {@code size} that may exceed physical memory. Returns null if the system cannot. */
    static @Nullable MemorySegment reserveSparse(long size, long alignment) {
        return SystemUtil.isLinux() ? Linux.map(size, alignment) : null;
    }

    /** Faults every page in. The atomic operation changes nothing, so another thread may be writing to the pages. */
    static void touchPages(MemorySegment segment) {
        for (long offset = 0; offset < segment.byteSize(); offset += SMALL_PAGE_SIZE) {
            UnsafeApi.compareAndSetLong(null, segment.address() + offset, 0, 0);
        }
    }

    /** Zero-fills {@code segment}, and returns its physical memory to the operating system where possible. */
    static void discardPages(MemorySegment segment) {
        if (!SystemUtil.isLinux() || !Linux.advise(segment, Linux.MADV_DONTNEED)) {
            segment.fill((byte) 0);
        }
    }

    private static final class Linux {
        private static final int PROT_READ_WRITE = 0x3;
        private static final int MAP_PRIVATE_ANONYMOUS_NORESERVE = 0x4022;
        private static final int MADV_DONTNEED = 4;
        private static final int MADV_HUGEPAGE = 14;
        private static final int MADV_NOHUGEPAGE = 15;
        private static final long MAP_FAILED = -1;
        private static final MethodHandle MMAP = findFunction(
                "mmap", FunctionDescriptor.of(ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
        private static final MethodHandle MADVISE =
                findFunction("madvise", FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_LONG, JAVA_INT));

        private static MethodHandle findFunction(String name, FunctionDescriptor descriptor) {
            Linker linker = Linker.nativeLinker();
            return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
        }

        static @Nullable MemorySegment map(long size, long alignment) {
            MemorySegment mapping;
            try {
                mapping = (MemorySegment) MMAP.invokeExact(
                        MemorySegment.NULL, size + alignment, PROT_READ_WRITE, MAP_PRIVATE_ANONYMOUS_NORESERVE, -1, 0L);
            } catch (Throwable e) {
                throw new IllegalStateException("mmap call failed", e);
            }
            if (mapping.address() == MAP_FAILED) {
                LOG.warn("mmap failed: size={}. Check vm.overcommit_memory and the address space limit.", size);
                return null;
            }
            MemorySegment segment = MemorySegment.ofAddress(BitUtil.align(mapping.address(), alignment))
                    .reinterpret(size);
            // A kernel without transparent huge pages refuses the advice, and the range then has small pages.
            advise(segment, alignment > SMALL_PAGE_SIZE ? MADV_HUGEPAGE : MADV_NOHUGEPAGE);
            return segment;
        }

        static boolean advise(MemorySegment segment, int advice) {
            try {
                return (int) MADVISE.invokeExact(segment, segment.byteSize(), advice) == 0;
            } catch (Throwable e) {
                throw new IllegalStateException("madvise call failed: advice=" + advice, e);
            }
        }
    }
}
