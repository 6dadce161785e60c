package io.holdfast.consensus.snapshot;

import io.holdfast.consensus.ReplicatedLog;
import java.util.Arrays;
import java.util.function.IntPredicate;

/**
 * Measures the source of a download, and finds a member from which a new download would take less than half of the remaining time.
 * Each replacement halves one expected rate and stores one of less than half of it, so their number is bounded.
 */
final class SourceRates {
    /** A rate is the number of bytes that arrive while a download waits this long for its source. */
    static final long TRIAL_NS = 2_000_000_000L;

    /** A source with this rate is never replaced. */
    private static final long MIN_TRIAL_BYTES = 16 << 20;

    private static final int MIN_SPEEDUP = 2;

    /** One gap between chunks counts for at most this much of a trial, so that a stall is not measured as a low rate. */
    private static final long MAX_MEASURED_IDLE_NS = TRIAL_NS / 4;

    private final long minTrialBytes;
    private final long[] expectedRates;
    private final IntPredicate isConnected;
    private long totalBytes;
    private long remainingBytes;
    private long trialBytes;
    private long trialWaitNs;

    SourceRates(int memberCount, long maxBytesPerSecond, IntPredicate isConnected) {
        // A source that keeps up with a low pace is not slow.
        minTrialBytes = Math.min(MIN_TRIAL_BYTES, maxBytesPerSecond);
        expectedRates = new long[memberCount];
        this.isConnected = isConnected;
        resetRates();
    }

    void resetRates() {
        Arrays.fill(expectedRates, MIN_SPEEDUP * minTrialBytes);
    }

    void startDownload(long byteCount) {
        totalBytes = byteCount;
        remainingBytes = byteCount;
        startTrial();
    }

    /** Adds {@code waitNs} to the trial, unless {@code idleNs}, the time since the last progress, indicates a stall. */
    void addWaitTime(long waitNs, long idleNs) {
        if (idleNs <= MAX_MEASURED_IDLE_NS) {
            trialWaitNs += waitNs;
        }
    }

    void recordRefusal(int member) {
        expectedRates[member] = 0;
    }

    void addReceivedBytes(long byteCount) {
        remainingBytes -= byteCount;
        trialBytes += byteCount;
        if (trialBytes >= minTrialBytes) {
            startTrial();
        }
    }

    /** Returns the member that is to replace {@code source}, or NO_NODE. Of equal ones, {@code leaderIndex} is the last. */
    int selectReplacement(int source, int leaderIndex) {
        if (trialWaitNs < TRIAL_NS) {
            return ReplicatedLog.NO_NODE;
        }
        int replacement = ReplicatedLog.NO_NODE;
        double rateToExceed = (double) MIN_SPEEDUP * trialBytes * totalBytes / Math.max(1, remainingBytes);
        for (int offset = 1; offset <= expectedRates.length; offset++) {
            int member = (leaderIndex + offset) % expectedRates.length;
            if (member != source && expectedRates[member] > rateToExceed && isConnected.test(member)) {
                replacement = member;
                rateToExceed = expectedRates[member];
            }
        }
        if (replacement != ReplicatedLog.NO_NODE) {
            expectedRates[source] = trialBytes;
            // If its download fails, it can be selected again, but only a bounded number of times.
            expectedRates[replacement] /= MIN_SPEEDUP;
        }
        startTrial();
        return replacement;
    }

    private void startTrial() {
        trialBytes = 0;
        trialWaitNs = 0;
    }
}
