package io.holdfast.engine.memory;

import static io.holdfast.engine.memory.HugePageAllocator.CHUNK_SIZE;

import java.lang.foreign.MemorySegment;
import java.util.BitSet;
import java.util.Queue;
import java.util.concurrent.Executor;
import org.agrona.BitUtil;

/**
 * The address range of one region. Only the touched part takes physical memory. A background thread touches pages ahead
 * of the writes, so that the event loop takes no page fault.
 */
public final class Reservation {
    /** Holds an order for each ClOrdID that has a handle. */
    static final long CAPACITY = 64L << 30;

    private static final int CACHE_SET_COUNT = 1021;
    private static final int MAX_BASE_OFFSET = CACHE_SET_COUNT * BitUtil.CACHE_LINE_LENGTH;
    private static final long MAX_LOOKAHEAD_SIZE = 2L * CHUNK_SIZE;

    private final MemorySegment segment;
    private final Executor background;
    private final Queue<MemorySegment> freeSegments;
    private final BitSet touchedPages = new BitSet();
    private volatile boolean isReleased;

    /** {@code background} runs its jobs in submission order. */
    Reservation(MemorySegment segment, Executor background, Queue<MemorySegment> freeSegments) {
        this.segment = segment;
        this.background = background;
        this.freeSegments = freeSegments;
        touchAhead(0, 0);
    }

    /** Leaves room for the offset of {@link #getBaseAddress}, and for a page of zeros at the end. */
    static long getSegmentSize(long capacity) {
        return capacity + CHUNK_SIZE;
    }

    long getCapacity() {
        return segment.byteSize() - CHUNK_SIZE;
    }

    /** Segments are aligned to huge pages. Without an offset, the hot first records of all would share a cache set. */
    long getBaseAddress(int nameHash) {
        return segment.address() + (long) Math.floorMod(nameHash, CACHE_SET_COUNT) * BitUtil.CACHE_LINE_LENGTH;
    }

    /** Must precede the first write from {@code startAddress} up to {@code usedSize}. A small region stays within one huge page. */
    void touchAhead(long startAddress, long usedSize) {
        long targetSize =
                Math.min(segment.byteSize(), MAX_BASE_OFFSET + usedSize + Math.min(usedSize, MAX_LOOKAHEAD_SIZE));
        for (int page = touchedPages.nextClearBit((int) (startAddress / CHUNK_SIZE));
                (long) page * CHUNK_SIZE < targetSize;
                page = touchedPages.nextClearBit(page)) {
            touchedPages.set(page);
            MemorySegment hugePage = segment.asSlice((long) page * CHUNK_SIZE, CHUNK_SIZE);
            background.execute(() -> {
                if (!isReleased) {
                    VirtualMemory.touchPages(hugePage);
                }
            });
        }
    }

    /** Frees the physical memory in the background, and then offers the range for reuse. */
    void release() {
        isReleased = true;
        background.execute(() -> {
            // One call for the whole range would hold the process's mapping lock for too long.
            for (long offset = 0; offset < (long) touchedPages.length() * CHUNK_SIZE; offset += CHUNK_SIZE) {
                VirtualMemory.discardPages(segment.asSlice(offset, CHUNK_SIZE));
            }
            freeSegments.add(segment);
        });
    }
}
