package io.holdfast.cancel;

import java.util.BitSet;

/**
 * How far one node's held requests of one gateway are committed. Positions only grow while the node runs.
 *
 * @param endPosition the position at which every request that the node has now is committed, or negative if unknown
 * @param deferredSessionIds the sessions with copies below {@code position} that still await a predecessor
 */
public record CommitProgress(long position, long endPosition, BitSet deferredSessionIds) {
    public static final long UNKNOWN_POSITION = -1;
    public static final CommitProgress ALL_COMMITTED = new CommitProgress(-1, UNKNOWN_POSITION);

    public CommitProgress(long position, long endPosition) {
        this(position, endPosition, new BitSet());
    }

    public boolean isAllCommitted() {
        return position == ALL_COMMITTED.position;
    }
}
