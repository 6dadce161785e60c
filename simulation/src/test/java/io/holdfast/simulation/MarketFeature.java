package io.holdfast.simulation;

import io.holdfast.loadgen.options.LoadOptions;

/** One of the market's features in a seed of {@link MarketSchedule}. The methods are called in this order. */
interface MarketFeature {
    default ClusterPlan configureCluster(ClusterPlan plan) {
        return plan;
    }

    default void configureLoad(LoadOptions.Builder load) {}

    /** Called at the start of the load. */
    default void scheduleCommands(Simulation simulation) {}

    /** Called before the brokers log out, while at most a minority of the matchers is faulty. */
    default void finishCommands(Simulation simulation) {}

    /** Called after the checker. It adds any failure to the run's report. */
    default void checkRun(Simulation simulation) {}
}
