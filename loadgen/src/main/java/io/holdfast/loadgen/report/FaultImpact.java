package io.holdfast.loadgen.report;

/**
 * What the brokers saw of one marked fault.
 *
 * @param offsetMs from the start of the timed phase
 * @param worstWaitUs the highest latency of an order request that was in flight at the fault or due in the 2 s after it,
 *     and before the next fault
 * @param inFlightCount order requests written and unanswered at that instant; the other counts say how they ended
 * @param unansweredCount never answered, which is legal only if the broker gap-filled them
 */
public record FaultImpact(
        String name,
        long offsetMs,
        long worstWaitUs,
        long inFlightCount,
        long acceptedCount,
        long rejectedCount,
        long businessRejectedCount,
        long unansweredCount) {}
