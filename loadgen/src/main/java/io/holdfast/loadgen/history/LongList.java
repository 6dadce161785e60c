package io.holdfast.loadgen.history;

import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.agrona.collections.IntArrayList;

/** A growing list in a record's storage, so that it takes no heap and is in a file if the record is. One thread writes it. */
public final class LongList {
    private static final int VALUES_PER_CHUNK = ChunkPool.CHUNK_LENGTH / Long.BYTES;

    private final ChunkPool pool;
    private final IntArrayList chunks = new IntArrayList();
    private int size;

    LongList(ChunkPool pool) {
        this.pool = pool;
    }

    public int getSize() {
        return size;
    }

    public void addValue(long value) {
        if (size % VALUES_PER_CHUNK == 0) {
            chunks.addInt(pool.allocateChunk());
        }
        int chunk = chunks.getInt(size / VALUES_PER_CHUNK);
        pool.getSlab(chunk).putLong(toOffset(chunk, size++), value);
    }

    public long getValue(int index) {
        int chunk = chunks.getInt(Objects.checkIndex(index, size) / VALUES_PER_CHUNK);
        return pool.getSlab(chunk).getLong(toOffset(chunk, index));
    }

    public LongStream streamValues() {
        return IntStream.range(0, size).mapToLong(this::getValue);
    }

    private int toOffset(int chunk, int index) {
        return pool.getOffset(chunk) + index % VALUES_PER_CHUNK * Long.BYTES;
    }
}
