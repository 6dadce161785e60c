package io.holdfast.platform.simulation;

import io.holdfast.platform.DiskFile;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/** The bytes of one file in sparse pages. A synced page is immutable, so files and images share it. */
final class FileContent {
    private static final int PAGE_BYTES = DiskFile.BLOCK_SIZE;
    private static final int SECTOR_BYTES = 512;
    private static final byte[] ZERO_PAGE = new byte[PAGE_BYTES];

    /** The durable version of each page that was modified after the last sync. */
    private final Map<Integer, byte[]> durablePages = new TreeMap<>();

    /** The device's version of each page that a failed sync marked clean without writing it. */
    private final Map<Integer, byte[]> stalePages = new TreeMap<>();

    private final BitSet badPages = new BitSet();
    private byte[][] pages = new byte[0][];
    private long size;
    private long durableSize;
    private long lastWritePosition;

    long getSize() {
        return size;
    }

    long getLastWritePosition() {
        return lastWritePosition;
    }

    int read(ByteBuffer target, long position, boolean isDirect) {
        int totalBytes = (int) Math.clamp(size - position, 0L, (long) target.remaining());
        long current = position;
        while (current < position + totalBytes) {
            int offset = (int) (current % PAGE_BYTES);
            int length = (int) Math.min(PAGE_BYTES - offset, position + totalBytes - current);
            int pageIndex = computePageIndex(current);
            byte[] page = getPage(pageIndex);
            target.put(isDirect ? stalePages.getOrDefault(pageIndex, page) : page, offset, length);
            current += length;
        }
        return totalBytes;
    }

    void write(ByteBuffer source, long position) {
        lastWritePosition = position;
        long current = position;
        while (source.hasRemaining()) {
            int offset = (int) (current % PAGE_BYTES);
            int length = Math.min(PAGE_BYTES - offset, source.remaining());
            source.get(getWritablePage(computePageIndex(current)), offset, length);
            badPages.clear(computePageIndex(current));
            current += length;
            size = Math.max(size, current);
        }
    }

    void truncate(long newSize) {
        for (long current = newSize; current < size; current += PAGE_BYTES - current % PAGE_BYTES) {
            Arrays.fill(getWritablePage(computePageIndex(current)), (int) (current % PAGE_BYTES), PAGE_BYTES, (byte) 0);
        }
        size = Math.min(size, newSize);
        badPages.clear(computePageIndex(size + PAGE_BYTES - 1), Integer.MAX_VALUE);
    }

    void sync() {
        durablePages.clear();
        durableSize = size;
    }

    /** Marks all pages clean, although some or all of them have not reached the device. */
    void failSync(RandomGenerator random) {
        boolean areAllLost = random.nextBoolean();
        durablePages.forEach((pageIndex, durablePage) -> {
            if (areAllLost || random.nextBoolean()) {
                stalePages.put(pageIndex, durablePage);
            }
        });
        sync();
    }

    void dropPageCache() {
        stalePages.forEach(this::setPage);
        stalePages.clear();
    }

    void markBadBlock(long position) {
        badPages.set(computePageIndex(position));
    }

    boolean hasBadBlock(long position, int length) {
        long endPosition = Math.min(size, position + length);
        int pageIndex = position < endPosition ? badPages.nextSetBit(computePageIndex(position)) : -1;
        return pageIndex >= 0 && (long) pageIndex * PAGE_BYTES < endPosition;
    }

    /** Returns whether a write of this range must first read a bad block, to keep the block's other bytes. */
    boolean hasPartlyCoveredBadBlock(long position, int length) {
        long endPosition = position + length;
        return (position % PAGE_BYTES != 0 && badPages.get(computePageIndex(position)))
                || (endPosition % PAGE_BYTES != 0 && hasBadBlock(endPosition, 1));
    }

    /** Flips bits in both the current and the durable version of the byte at {@code position}. */
    void flipBits(long position, int mask) {
        int pageIndex = computePageIndex(position);
        int offset = (int) (position % PAGE_BYTES);
        setPage(pageIndex, copyWithFlippedBits(getPage(pageIndex), offset, mask));
        durablePages.computeIfPresent(pageIndex, (_, page) -> copyWithFlippedBits(page, offset, mask));
        stalePages.computeIfPresent(pageIndex, (_, page) -> copyWithFlippedBits(page, offset, mask));
    }

    /** Returns an independent file with the current bytes, all durable. */
    FileContent createCopy() {
        FileContent copy = new FileContent();
        copy.pages = pages.clone();
        durablePages.keySet().forEach(pageIndex -> copy.pages[pageIndex] = pages[pageIndex].clone());
        copy.badPages.or(badPages);
        copy.size = size;
        copy.lastWritePosition = lastWritePosition;
        copy.durableSize = size;
        return copy;
    }

    /** Returns what a power loss leaves: none, some or all of the unsynced sectors, and any size since the sync. */
    FileContent createCopyAfterPowerLoss(RandomGenerator random) {
        FileContent copy = createCopy();
        stalePages.forEach(copy::setPage);
        double lossProbability = Math.clamp(random.nextDouble(-0.25, 1.25), 0.0, 1.0);
        durablePages.forEach((pageIndex, durablePage) -> {
            for (int offset = 0; offset < PAGE_BYTES; offset += SECTOR_BYTES) {
                if (random.nextDouble() < lossProbability) {
                    System.arraycopy(durablePage, offset, copy.pages[pageIndex], offset, SECTOR_BYTES);
                }
            }
        });
        copy.size = Math.max(size, durableSize);
        copy.truncate(random.nextDouble() < lossProbability ? selectOlderSize(random) : size);
        copy.sync();
        return copy;
    }

    private long selectOlderSize(RandomGenerator random) {
        if (size <= durableSize || random.nextBoolean()) {
            return durableSize;
        }
        return Math.max(durableSize, random.nextLong(durableSize, size) / SECTOR_BYTES * SECTOR_BYTES);
    }

    private static int computePageIndex(long position) {
        return Math.toIntExact(position / PAGE_BYTES);
    }

    private static byte[] copyWithFlippedBits(byte[] page, int offset, int mask) {
        byte[] copy = page.clone();
        copy[offset] = (byte) (copy[offset] ^ mask);
        return copy;
    }

    private byte[] getPage(int pageIndex) {
        return pageIndex < pages.length && pages[pageIndex] != null ? pages[pageIndex] : ZERO_PAGE;
    }

    private void setPage(int pageIndex, byte[] page) {
        if (pageIndex >= pages.length) {
            pages = Arrays.copyOf(pages, 2 * (pageIndex + 1));
        }
        pages[pageIndex] = page;
    }

    private byte[] getWritablePage(int pageIndex) {
        byte[] page = getPage(pageIndex);
        if (!durablePages.containsKey(pageIndex)) {
            durablePages.put(pageIndex, Objects.requireNonNullElse(stalePages.remove(pageIndex), page));
            setPage(pageIndex, page.clone());
        }
        return pages[pageIndex];
    }
}
