package io.holdfast.testbed.bench;

import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;

/** The scenarios in which sessions lose their connection. They time the return of the last session, without a gap. */
final class GatewayScenarios {
    private static final String KILL = "kill";
    private static final String RESTART = "restart";
    private static final String TAKEOVER = "takeover";
    private static final int CLUSTER_RESTART_FAULT_TIMES = 5;

    private GatewayScenarios() {}

    static void runGatewayRestart(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        int faultCount = bench.options.faultCount;
        LoadOptions.Builder plan =
                bench.planLoadForFaults(faultCount).setSessions(SessionSettings.DEFAULT.withoutBackup());
        Measurement measurement = bench.runLoad(figures, plan, steps -> {
            for (int index = 0; index < faultCount; index++) {
                NodeId gateway = selectGateway(cluster, index);
                steps.runStep(KILL, () -> steps.killGateway(gateway));
                steps.runStep(RESTART, () -> {
                    cluster.startNode(gateway);
                    steps.getLoad().waitUntilSynchronized();
                });
            }
        });
        addRecoveryTimes(measurement, RESTART, figures, Target.atMost(3));
    }

    /** The time counts from the signal, so it includes the brokers' failed attempt at the primary address. */
    static void runGatewayTakeover(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        bench.requireTwoGateways();
        int faultCount = bench.options.faultCount;
        Measurement measurement = bench.runLoad(figures, bench.planLoadForFaults(faultCount), steps -> {
            for (int index = 0; index < faultCount; index++) {
                NodeId gateway = selectGateway(cluster, index);
                steps.runStep(TAKEOVER, () -> {
                    steps.killGateway(gateway);
                    steps.getLoad().waitUntilSynchronized();
                });
                steps.runStep(RESTART, cluster::startAll);
            }
        });
        addRecoveryTimes(measurement, TAKEOVER, figures, Target.atMost(1));
    }

    /** The warm-up produces the day's reports. The brokers keep reconnecting, and the checker covers the restart. */
    static void runClusterRestart(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        LoadOptions.Builder plan = bench.planLoadForFaults(CLUSTER_RESTART_FAULT_TIMES)
                .setWarmUp(bench.options.getLoadTime(bench.options.dayReportCount));
        Measurement measurement = bench.runLoad(figures, plan, steps -> {
            steps.runStep(KILL, cluster.getNodes()::killAll);
            steps.runStep(RESTART, () -> {
                cluster.getNodes().getConfig().listNodes().forEach(cluster::startNode);
                steps.getLoad().waitUntilSynchronized();
            });
            cluster.startAll();
        });
        figures.addMaximum("serving_s", measurement.getDurationsS(RESTART), Target.atMost(6));
        new ResourceUsage(cluster).addStateFigures(figures);
    }

    /** A gateway's backup is the next one, so in falling order each still has its own sessions when its turn comes. */
    private static NodeId selectGateway(TemporaryCluster cluster, int faultIndex) {
        return NodeId.ofGateway(
                Math.floorMod(-1 - faultIndex, cluster.listGateways().size()));
    }

    private static void addRecoveryTimes(Measurement measurement, String kind, Figures figures, Target target) {
        figures.addMedian("median_s", measurement.getDurationsS(kind), target);
        figures.addMaximum("max_s", measurement.getDurationsS(kind), target);
        figures.addFalseElections(measurement, 0);
    }
}
