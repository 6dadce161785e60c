package io.holdfast.engine.pipeline;

/**
 * Sizes of the engine's pipeline. No result depends on them.
 *
 * @param threadCount the match thread and its helpers, up to {@link #MAX_THREAD_COUNT}
 * @param groupSize how many orders pass through the stages together
 * @param groupCount how many groups may be decoded and not yet matched; a power of two
 * @param minBacklogBytes the queued entries from which the helpers are woken
 * @param maxStepsPerTask after this many steps a helper waits to be woken again
 * @param maxIdlePolls how often a helper polls for work before it sleeps
 */
public record PipelineConfig(
        int threadCount, int groupSize, int groupCount, int minBacklogBytes, int maxStepsPerTask, int maxIdlePolls) {
    public static final int MAX_THREAD_COUNT = 4;

    /** One helper keeps up with all stages. More gain nothing until matching is twice as fast; see journal/decisions/engine-pipeline.md. */
    public static final int MAX_USEFUL_THREAD_COUNT = 2;

    public static final PipelineConfig SINGLE_THREAD =
            new PipelineConfig(1, 64, 8, 32 * 1024, Integer.MAX_VALUE, 4_000);

    /** A simulated task is atomic, so it is short, and the seed decides where it falls among the match thread's steps. */
    public static final PipelineConfig SIMULATION = new PipelineConfig(MAX_THREAD_COUNT, 3, 8, 256, 5, 1);

    public PipelineConfig {
        if (threadCount < 1 || threadCount > MAX_THREAD_COUNT) {
            throw new IllegalArgumentException("threadCount is " + threadCount + ", expected 1 to " + MAX_THREAD_COUNT);
        }
    }

    public PipelineConfig withThreadCount(int count) {
        return new PipelineConfig(count, groupSize, groupCount, minBacklogBytes, maxStepsPerTask, maxIdlePolls);
    }
}
