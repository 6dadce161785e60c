package io.holdfast.loadgen.history;

/**
 * The instants of a run, on the brokers' monotonic clock.
 *
 * @param epochOffsetNs added to a monotonic time, gives wall-clock time; it aligns the shards of one run
 * @param auditStartNs from here on every session fetches its remaining reports
 */
public record RunTimes(long epochOffsetNs, long timedStartNs, long timedEndNs, long auditStartNs) {}
