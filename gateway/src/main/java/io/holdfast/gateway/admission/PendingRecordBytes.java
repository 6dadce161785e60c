package io.holdfast.gateway.admission;

/**
 * Estimates one producer's bytes in the record stream after a cursor, such as the committed position, in constant space. It takes
 * them to be spread evenly up to the producer's last record, and is exactly 0 once the cursor has passed that.
 */
public final class PendingRecordBytes {
    private double byteCount;
    private long startPosition;
    private long endPosition;

    /** The added records end at or before {@code addedEndPosition}. */
    public void addBytes(long addedBytes, long addedEndPosition, long cursorPosition) {
        byteCount = estimateBytes(cursorPosition) + addedBytes;
        startPosition = cursorPosition;
        endPosition = Math.max(endPosition, addedEndPosition);
    }

    public double estimateBytes(long cursorPosition) {
        return cursorPosition >= endPosition
                ? 0
                : byteCount * (endPosition - cursorPosition) / (endPosition - startPosition);
    }
}
