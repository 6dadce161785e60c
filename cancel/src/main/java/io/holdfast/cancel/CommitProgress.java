package io.holdfast.cancel;

/**
 * How far one node's held requests of one gateway are committed. Positions only grow while the node runs.
 *
 * @param endPosition the position at which every request that the node has now is committed, or negative if unknown
 */
public record CommitProgress(long position, long endPosition) {
    public static final long UNKNOWN_POSITION = -1;
    public static final CommitProgress ALL_COMMITTED = new CommitProgress(-1, UNKNOWN_POSITION);

    public boolean isAllCommitted() {
        return position == ALL_COMMITTED.position;
    }
}
