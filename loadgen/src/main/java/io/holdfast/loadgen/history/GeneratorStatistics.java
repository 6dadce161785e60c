package io.holdfast.loadgen.history;

/**
 * How well the generator kept its schedule in the timed phase.
 *
 * @param targetRate the configured order requests per second, less the share of a suspended load
 * @param skippedCount scheduled requests that were dropped because their session was not logged on
 * @param lagP99Ns delay from the intended send time to the creation of a request
 * @param stallCount how often a thread fell more than 1 ms behind
 * @param clockStepNs by how much the wall clock has stepped in any phase
 */
public record GeneratorStatistics(
        double targetRate, long skippedCount, long lagP99Ns, long lagMaxNs, long stallCount, long clockStepNs) {
    /** Returns the statistics of two threads or shards together. The p99 is the worse of the two. */
    public GeneratorStatistics mergeWith(GeneratorStatistics other) {
        return new GeneratorStatistics(
                targetRate + other.targetRate,
                skippedCount + other.skippedCount,
                Math.max(lagP99Ns, other.lagP99Ns),
                Math.max(lagMaxNs, other.lagMaxNs),
                stallCount + other.stallCount,
                Math.max(clockStepNs, other.clockStepNs));
    }
}
