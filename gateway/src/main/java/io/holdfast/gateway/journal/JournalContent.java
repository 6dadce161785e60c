package io.holdfast.gateway.journal;

import java.util.Map;

/**
 * What a journal held at start-up.
 *
 * @param mark 0 if the journal was missing or damaged
 * @param damagePosition the stream position after which entries are missing, or {@link #INTACT}
 * @param chunkOffsetsAfterDamage for the offset of each damaged range, that of the next chunk
 */
record JournalContent(
        long mark,
        long endOffset,
        long startPosition,
        long endPosition,
        long damagePosition,
        Map<Long, Long> chunkOffsetsAfterDamage) {
    static final long INTACT = Long.MAX_VALUE;
    static final JournalContent MISSING = new JournalContent(0, JournalFile.FIRST_CHUNK_OFFSET, 0, 0, INTACT, Map.of());

    boolean isAfterDamage(long position) {
        return position >= damagePosition && position < endPosition;
    }
}
