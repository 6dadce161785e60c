package io.holdfast.testbed.demo;

import io.holdfast.config.file.ClusterPlan;

/** A cluster and a load that leave the machine enough spare time to show a failover rather than an overload. */
record DemoSize(int matcherCount, int gatewayCount, int sessionCount, int requestsPerSecond) {
    private static final int SESSIONS_PER_FIRM = 10;
    private static final int SYMBOL_COUNT = 100;

    static DemoSize selectSize(int coreCount) {
        if (coreCount >= 16) {
            return new DemoSize(5, 4, 1000, 40_000);
        }
        return coreCount >= 8 ? new DemoSize(3, 2, 200, 10_000) : new DemoSize(3, 1, 50, 1000);
    }

    ClusterPlan createPlan(int basePort) {
        return new ClusterPlan(
                        matcherCount,
                        gatewayCount,
                        sessionCount,
                        sessionCount / SESSIONS_PER_FIRM,
                        SYMBOL_COUNT,
                        basePort)
                .withLearnerCount(1);
    }
}
