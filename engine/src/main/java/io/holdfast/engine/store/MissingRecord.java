package io.holdfast.engine.store;

/**
 * A record that this replica needs and has no intact copy of.
 *
 * @param range what to ask the peers for; it starts inside the record
 * @param reclaimPass the last reclaim pass that is known to have kept the record
 * @param description names the file
 * @param isUnreadable whether an I/O error may hide an intact local copy
 */
public record MissingRecord(PositionRange range, long reclaimPass, String description, boolean isUnreadable) {
    /** A response waits in the link ahead of the log's messages, so it is small. */
    static final int MAX_RANGE_LENGTH = 32 * 1024;

    public static boolean isValidRange(PositionRange range) {
        return range.start() >= 0
                && range.start() < range.end()
                && range.end() <= Locator.getPosition(Long.MAX_VALUE)
                && range.end() - range.start() <= MAX_RANGE_LENGTH;
    }
}
