package io.holdfast.loadgen.report;

/**
 * One period in which BusinessMessageRejects or pending notices arrived. Times count from the start of the timed phase.
 *
 * @param startMs the start of the period's longest interval without a definitive answer
 * @param endMs the end of that interval
 * @param rejectsEndMs when the last BusinessMessageReject had arrived, and at least {@code endMs}
 * @param noticesEndMs the same for pending notices
 */
public record OutageImpact(
        long startMs, long endMs, long rejectCount, long rejectsEndMs, long noticeCount, long noticesEndMs) {}
