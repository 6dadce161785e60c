package io.holdfast.fix.session;

/** The memory that all sessions share for the messages that arrive ahead of a gap, and for deferred answers. */
public interface GapQueueBudget {
    /** Returns false if the budget has no room. */
    boolean tryReserveBytes(int byteCount);

    /** Not called for what is still queued when the connection ends. */
    void releaseBytes(int byteCount);
}
