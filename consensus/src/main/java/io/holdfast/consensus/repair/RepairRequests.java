package io.holdfast.consensus.repair;

import io.holdfast.consensus.storage.LogGap;
import io.holdfast.consensus.wire.Outbox;
import io.holdfast.platform.Membership;
import java.util.Arrays;
import java.util.random.RandomGenerator;

/** Keeps asking every connected member for the end of one gap, and holds the latest answer of each. */
final class RepairRequests {
    private static final long RETRY_INTERVAL_NS = 50_000_000;
    private static final long RESPONSE_TIMEOUT_NS = 1_000_000_000;
    private static final int NO_MEMBER = -1;

    private final Outbox outbox;
    private final RandomGenerator random;
    private final RepairResult[] results;
    private final long[] dueTimesNs;
    private long requestId;
    private long startNs;
    private int lastSource = NO_MEMBER;

    RepairRequests(Outbox outbox, RandomGenerator random, int memberCount) {
        this.outbox = outbox;
        this.random = random;
        results = new RepairResult[memberCount];
        Arrays.fill(results, RepairResult.UNKNOWN);
        dueTimesNs = new long[memberCount];
    }

    /** Forgets all answers. */
    void restartRequests(long nowNs) {
        requestId = random.nextLong();
        startNs = nowNs;
        Arrays.fill(results, RepairResult.UNKNOWN);
        Arrays.fill(dueTimesNs, nowNs);
    }

    /** The member that last supplied entries is asked first, so that a long gap is sent only once. */
    void sendRequests(LogGap gap, long nowNs) {
        boolean asksAll = lastSource == NO_MEMBER
                || results[lastSource] != RepairResult.UNKNOWN
                || nowNs - startNs >= RETRY_INTERVAL_NS;
        for (int member = 0; member < results.length; member++) {
            if ((asksAll || member == lastSource) && outbox.isConnected(member) && nowNs - dueTimesNs[member] >= 0) {
                outbox.sendRepairRequest(member, requestId, gap.firstIndex(), gap.lastIndex(), gap.lastTerm());
                dueTimesNs[member] = nowNs + RESPONSE_TIMEOUT_NS;
            }
        }
    }

    /** Returns whether the response belongs to the current gap. */
    boolean onResponse(int member, long responseId, RepairResult result, long nowNs) {
        if (responseId != requestId) {
            return false;
        }
        results[member] = result;
        dueTimesNs[member] = nowNs + RETRY_INTERVAL_NS;
        lastSource = result == RepairResult.ENTRIES ? member : lastSource;
        return true;
    }

    void onLinkReset(int member) {
        results[member] = RepairResult.UNKNOWN;
        dueTimesNs[member] = startNs;
    }

    RepairResult getResult(int member) {
        return results[member];
    }

    /** Returns the set of the members whose latest answer is {@code expected}. */
    int findMembers(RepairResult expected) {
        int memberSet = 0;
        for (int member = 0; member < results.length; member++) {
            memberSet |= results[member] == expected ? Membership.toSet(member) : 0;
        }
        return memberSet;
    }

    /** Tells whether every connected member has answered or has had the time to. */
    boolean isSettled(long nowNs) {
        for (int member = 0; member < results.length; member++) {
            if (outbox.isConnected(member) && results[member] == RepairResult.UNKNOWN) {
                return nowNs - startNs >= RESPONSE_TIMEOUT_NS;
            }
        }
        return true;
    }
}
