package io.holdfast.loadgen.report;

/**
 * The order requests that were meant to be sent in 10 ms of the timed phase.
 *
 * @param offsetMs from the start of the timed phase
 * @param count how many of them got a definitive answer
 * @param p99Us rounded up by at most an eighth
 */
public record TimelineBucket(long offsetMs, long count, long p99Us, long maxUs) {
    public static final int WIDTH_MS = 10;
}
