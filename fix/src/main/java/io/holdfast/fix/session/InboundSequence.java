package io.holdfast.fix.session;

import io.holdfast.fix.codec.FixWriter;
import java.util.Map;
import java.util.TreeMap;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** The next expected inbound number, and the messages that arrived ahead of a gap. */
final class InboundSequence {
    /** The highest number that the matchers apply. */
    static final long MAX_SEQ_NUM = 1L << 48;

    static final String OUT_OF_RANGE_TEXT = "MsgSeqNum must be from 1 to " + MAX_SEQ_NUM;

    private static final int MAX_QUEUED_BYTES = 256 * 1024;
    private static final int QUEUE_ENTRY_OVERHEAD = 80;
    private static final long RECOVERY_TIMEOUT_NS = 10_000_000_000L;

    private final TreeMap<Long, byte[]> queued = new TreeMap<>();
    private final GapQueueBudget budget;
    private int queuedBytes;
    private long nextSeqNum;
    private long requestedThrough;
    private long highestEarlySeqNum;
    private long progressSeqNum;
    private long progressNs;

    InboundSequence(long nextSeqNum, GapQueueBudget budget) {
        this.budget = budget;
        this.nextSeqNum = nextSeqNum;
    }

    static boolean isInRange(long seqNum) {
        return seqNum >= 1 && seqNum <= MAX_SEQ_NUM;
    }

    /** Brokers parse the conventional text, so the short one is only for numbers that it cannot hold. */
    static String describeLowSeqNum(long seqNum, long expectedSeqNum) {
        String text = "MsgSeqNum too low, expecting " + expectedSeqNum + " but received " + seqNum;
        return text.length() <= FixWriter.MAX_TEXT_FIELD_LENGTH
                ? text
                : "MsgSeqNum too low: " + seqNum + " < " + expectedSeqNum;
    }

    long getNextSeqNum() {
        return nextSeqNum;
    }

    void advanceTo(long seqNum) {
        nextSeqNum = seqNum;
    }

    boolean isRecovering() {
        return nextSeqNum <= requestedThrough;
    }

    /** Notes that the numbers below {@code receivedSeqNum} have been asked for. */
    void startRecovery(long receivedSeqNum, long nowNs) {
        requestedThrough = receivedSeqNum - 1;
        progressNs = nowNs;
    }

    boolean hasRecoveryTimedOut(long nowNs, boolean inputSuspended) {
        if (inputSuspended || nextSeqNum != progressSeqNum) {
            progressSeqNum = nextSeqNum;
            progressNs = nowNs;
        }
        return isRecovering() && nowNs - progressNs > RECOVERY_TIMEOUT_NS;
    }

    /** Keeps a copy of a message if the bound allows. One that is dropped comes again with the resend. */
    void queueMessage(long seqNum, DirectBuffer buffer, int offset, int length) {
        if (tryReserveEntry(seqNum, length)) {
            byte[] copy = new byte[length];
            buffer.getBytes(offset, copy);
            queued.put(seqNum, copy);
        }
    }

    /** Queues an empty message in place of one that was handled on arrival and only uses up its number. */
    void queueHandled(long seqNum) {
        if (tryReserveEntry(seqNum, 0)) {
            queued.put(seqNum, new byte[0]);
        }
    }

    /** Returns the highest number that has arrived ahead of a gap, whether its message was kept or dropped. */
    long getHighestEarlySeqNum() {
        return highestEarlySeqNum;
    }

    private boolean tryReserveEntry(long seqNum, int length) {
        highestEarlySeqNum = Math.max(highestEarlySeqNum, seqNum);
        if (queuedBytes >= MAX_QUEUED_BYTES
                || queued.containsKey(seqNum)
                || !budget.tryReserveBytes(length + QUEUE_ENTRY_OVERHEAD)) {
            return false;
        }
        queuedBytes += length + QUEUE_ENTRY_OVERHEAD;
        return true;
    }

    /** Removes and returns the queued message with the expected number, and drops those that a gap fill skipped. */
    byte @Nullable [] pollExpected() {
        while (!queued.isEmpty() && queued.firstKey() <= nextSeqNum) {
            Map.Entry<Long, byte[]> first = queued.pollFirstEntry();
            int byteCount = first.getValue().length + QUEUE_ENTRY_OVERHEAD;
            queuedBytes -= byteCount;
            budget.releaseBytes(byteCount);
            if (first.getKey() == nextSeqNum) {
                return first.getValue();
            }
        }
        return null;
    }

    /** Returns the lowest queued number, or 0. */
    long getFirstQueuedSeqNum() {
        return queued.isEmpty() ? 0 : queued.firstKey();
    }
}
