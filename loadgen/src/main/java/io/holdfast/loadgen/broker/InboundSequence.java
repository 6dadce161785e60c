package io.holdfast.loadgen.broker;

/** Tracks which of the venue's sequence numbers have arrived. Messages beyond a gap are kept, as in most engines. */
final class InboundSequence {
    private int nextExpected = 1;

    // The contiguous numbers received beyond a gap, with an exclusive end; both 0 without a gap.
    private int aheadBegin;
    private int aheadEnd;

    /** The exclusive end of the gap that the venue was asked to fill. */
    private int requestedEnd;

    // The rest of a replay of messages that have already arrived, with an exclusive end.
    private int replayNext;
    private int replayEnd;

    /** The number after the highest that was discarded. */
    private int discardedEnd;

    int getNextExpected() {
        return nextExpected;
    }

    boolean hasGap() {
        return aheadEnd != 0 || nextExpected < discardedEnd;
    }

    boolean needsResendRequest() {
        return aheadEnd != 0 && nextExpected >= requestedEnd;
    }

    /** Notes that the venue will resend the gap, and returns the gap's last number. */
    int markGapRequested() {
        requestedEnd = aheadBegin;
        return aheadBegin - 1;
    }

    /** Expects the venue to resend everything from {@code beginSeqNum} up to the next expected number. */
    void startReplay(int beginSeqNum) {
        replayNext = beginSeqNum;
        replayEnd = nextExpected;
    }

    boolean isReplaying() {
        return replayNext < replayEnd;
    }

    /** Takes a message that covers the numbers from {@code begin} to {@code end}, exclusive. */
    void addNumbers(int begin, int end) {
        if (begin <= replayNext) {
            replayNext = Math.max(replayNext, end);
        }
        if (begin <= nextExpected) {
            nextExpected = Math.max(nextExpected, end);
            if (aheadEnd != 0 && nextExpected >= aheadBegin) {
                nextExpected = Math.max(nextExpected, aheadEnd);
                aheadBegin = 0;
                aheadEnd = 0;
            }
        } else if (begin > aheadEnd) {
            aheadBegin = begin;
            aheadEnd = end;
        } else if (begin >= aheadBegin) {
            aheadEnd = Math.max(aheadEnd, end);
        }
    }

    void discardNumber(int seqNum) {
        discardedEnd = Math.max(discardedEnd, seqNum + 1);
    }

    /** Gives the expected number up, and returns it. */
    int skipNumber() {
        return nextExpected++;
    }

    /** Forgets the outstanding requests, which end with their connection. */
    void endConnection() {
        aheadBegin = 0;
        aheadEnd = 0;
        requestedEnd = 0;
        replayEnd = 0;
        discardedEnd = 0;
    }

    void resetNumbers() {
        nextExpected = 1;
    }
}
