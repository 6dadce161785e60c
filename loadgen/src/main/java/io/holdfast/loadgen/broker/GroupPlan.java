package io.holdfast.loadgen.broker;

import io.holdfast.loadgen.options.LoadOptions;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** The sessions that one thread drives. */
record GroupPlan(LoadOptions options, long runId, int index, int groupCount, List<SessionPlan> sessions) {
    /** Without a preload, the book still holds a few orders per session for cancels and replaces to work on. */
    private static final int MIN_ORDERS_PER_SESSION = 8;

    /** Spreads the sessions so that the groups carry about equal flows and equal numbers of idle sessions. */
    static List<GroupPlan> createPlans(LoadOptions options, long runId, int groupCount) {
        List<GroupPlan> groups = IntStream.range(0, groupCount)
                .mapToObj(index -> new GroupPlan(options, runId, index, groupCount, new ArrayList<>()))
                .toList();
        double[] loads = new double[groupCount];
        for (SessionPlan session : SessionPlan.createPlans(options)) {
            int lightest = 0;
            for (int index = 1; index < groupCount; index++) {
                lightest = loads[index] < loads[lightest] ? index : lightest;
            }
            groups.get(lightest).sessions().add(session);
            loads[lightest] += Math.max(
                    session.flowShare(), 0.01 / options.venue().brokers().size());
        }
        return groups;
    }

    double getFlowShare() {
        return sessions.stream().mapToDouble(SessionPlan::flowShare).sum();
    }

    long getPreloadCount() {
        return Math.round(options.restingOrderCount() * getFlowShare());
    }

    long getTargetOrderCount() {
        return Math.max(getPreloadCount(), (long) MIN_ORDERS_PER_SESSION * sessions.size());
    }

    long estimateEventCount() {
        return sessions.stream()
                .mapToLong(session -> session.estimateEventCount(options))
                .sum();
    }

    RandomGenerator createRandom() {
        return new SplittableRandom(options.seed() * groupCount + index).split();
    }
}
