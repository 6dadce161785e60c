package io.holdfast.gateway.session;

import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/** Keeps one connection's unanswered TestRequests, each with the output that its answer confirms, and decides when the next is due. */
final class DeliveryConfirmation {
    private static final int MAX_PROBE_COUNT = 64;
    private static final long NEVER = Long.MAX_VALUE;

    /** A TestRequest, with the last report and the last stored message before it. No later message has a SendingTime before {@code epochNs}. */
    record Probe(long testRequestSeqNum, long reportIndex, long storedSeqNum, long epochNs) {}

    private final long intervalNs;
    private final ArrayDeque<Probe> probes = new ArrayDeque<>(0);

    /** The stored messages through this MsgSeqNum need no further TestRequest. */
    private long probedSeqNum;

    private long dueNs = NEVER;

    DeliveryConfirmation(long intervalNs) {
        this.intervalNs = intervalNs;
    }

    /** Returns true once the stored message {@code storedSeqNum}, or an earlier one, has had no TestRequest for the interval. */
    boolean pollProbeDue(long storedSeqNum, long nowNs) {
        dueNs = storedSeqNum > probedSeqNum ? Math.min(dueNs, nowNs + intervalNs) : NEVER;
        return nowNs >= dueNs;
    }

    void addProbe(Probe probe) {
        if (probes.size() == MAX_PROBE_COUNT) {
            // A slow reader answers the oldest first.
            probes.removeLast();
        }
        probes.add(probe);
        probedSeqNum = probe.storedSeqNum();
        dueNs = NEVER;
    }

    /** Removes the probe with {@code testRequestSeqNum} and the earlier ones. Returns null if there is no such probe. */
    @Nullable
    Probe takeProbe(long testRequestSeqNum) {
        for (Probe probe : probes) {
            if (probe.testRequestSeqNum() == testRequestSeqNum) {
                probes.removeIf(earlier -> earlier.testRequestSeqNum() <= testRequestSeqNum);
                return probe;
            }
        }
        return null;
    }

    /** The TestRequests so far may confirm less than their output, or get no answer. */
    void requireNewProbe() {
        probedSeqNum = 0;
    }
}
