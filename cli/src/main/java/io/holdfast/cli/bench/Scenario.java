package io.holdfast.cli.bench;

import java.util.Locale;
import java.util.function.BiConsumer;

/** The scenarios, by their names on the command line. Each gets a running cluster and leaves it running. */
@SuppressWarnings("ImmutableEnumChecker")
enum Scenario {
    STEADY(LoadScenarios::runSteady),
    FAILOVER(MatcherScenarios::runFailover),
    HANDOVER(MatcherScenarios::runHandover),
    FOLLOWER(MatcherScenarios::runFollower),
    QUIET_FAILOVER(MatcherScenarios::runQuietFailover),
    SOAK(LoadScenarios::runSoak),
    MAX_RATE(LoadScenarios::runMaxRate),
    IDLE(LoadScenarios::runIdle),
    ALLOCATION(LoadScenarios::runAllocation),
    MEMORY(LoadScenarios::runMemory),
    LARGE_DAY(LoadScenarios::runLargeDay),
    GATEWAY_RESTART(GatewayScenarios::runGatewayRestart),
    GATEWAY_TAKEOVER(GatewayScenarios::runGatewayTakeover),
    CLUSTER_RESTART(GatewayScenarios::runClusterRestart),
    MASS_OPERATIONS(PathScenarios::runMassOperations),
    PATHS(PathScenarios::runPaths);

    private final BiConsumer<Bench, Figures> steps;

    Scenario(BiConsumer<Bench, Figures> steps) {
        this.steps = steps;
    }

    void runScenario(Bench bench, Figures figures) {
        steps.accept(bench, figures);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
