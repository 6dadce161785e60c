package io.holdfast.loadgen.history;

import static io.holdfast.loadgen.history.ChunkPool.EVENTS_PER_CHUNK;

import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.util.Objects;
import org.agrona.collections.IntArrayList;

/** The events of one FIX session, in the order in which its broker saw them. One thread writes it. */
public final class SessionHistory {
    private final SessionProfile profile;
    private final ChunkPool pool;
    private final IntArrayList chunks;
    private int eventCount;

    public SessionHistory(SessionProfile profile, ChunkPool pool, long expectedEventCount) {
        this.profile = profile;
        this.pool = pool;
        this.chunks = new IntArrayList(Math.toIntExact(expectedEventCount / EVENTS_PER_CHUNK + 1), -1);
        appendEvent(EventType.START, 0, new Event());
    }

    public SessionProfile getProfile() {
        return profile;
    }

    public int getEventCount() {
        return eventCount;
    }

    /** Appends an event whose other fields are 0, and returns {@code flyweight} positioned on it. */
    public Event appendEvent(EventType type, long timeNs, Event flyweight) {
        getEvent(allocateEvent(), flyweight);
        flyweight.setType(type);
        flyweight.setTimeNs(timeNs);
        return flyweight;
    }

    /** Returns {@code flyweight} positioned on the event at {@code index}. */
    public Event getEvent(int index, Event flyweight) {
        int chunk = chunks.getInt(Objects.checkIndex(index, eventCount) / EVENTS_PER_CHUNK);
        int offset = pool.getOffset(chunk) + index % EVENTS_PER_CHUNK * Event.LENGTH;
        return flyweight.wrap(pool.getSlab(chunk), offset, index);
    }

    /** Returns an empty list that is valid for as long as this history. Any thread may call it after the last event. */
    public LongList createList() {
        return new LongList(pool);
    }

    void writeEvents(DataOutput output) throws IOException {
        output.writeInt(eventCount);
        byte[] bytes = new byte[ChunkPool.CHUNK_LENGTH];
        for (int index = 0; index < chunks.size(); index++) {
            int chunk = chunks.getInt(index);
            pool.getSlab(chunk).getBytes(pool.getOffset(chunk), bytes);
            output.write(bytes, 0, getUsedLength(index));
        }
    }

    /** Replaces the events of a new history with those that {@link #writeEvents} wrote. */
    void readEvents(DataInput input) throws IOException {
        int storedCount = input.readInt();
        byte[] bytes = new byte[ChunkPool.CHUNK_LENGTH];
        for (int index = 0; (long) index * EVENTS_PER_CHUNK < storedCount; index++) {
            while (eventCount < Math.min(storedCount, (index + 1L) * EVENTS_PER_CHUNK)) {
                allocateEvent();
            }
            int chunk = chunks.getInt(index);
            input.readFully(bytes, 0, getUsedLength(index));
            pool.getSlab(chunk).putBytes(pool.getOffset(chunk), bytes, 0, getUsedLength(index));
        }
    }

    private int getUsedLength(int chunkIndex) {
        return Math.min(EVENTS_PER_CHUNK, eventCount - chunkIndex * EVENTS_PER_CHUNK) * Event.LENGTH;
    }

    private int allocateEvent() {
        if (eventCount % EVENTS_PER_CHUNK == 0) {
            chunks.addInt(pool.allocateChunk());
        }
        return eventCount++;
    }
}
