package io.holdfast.engine.matching;

/**
 * The sizes at which the engine changes its method. Replicas must agree on the first two, which affect the order of reports.
 *
 * @param quantum how many orders one step visits
 * @param maxCountedMakers how many makers a FOK order counts before it uses the {@code DepthIndex}
 * @param minDeepOrderCount above this many orders a book is indexed in advance; the busiest ordinary one has 65,000
 */
public record WorkLimits(int quantum, int maxCountedMakers, int minDeepOrderCount) {
    public static final WorkLimits PRODUCTION = new WorkLimits(256, 32, 100_000);
}
