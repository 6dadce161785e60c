package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.TemporaryCluster;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The scenarios in which the leader fails or is slow. Each fault takes four steps: a window without a fault, a short
 * gap, an equally long window with the fault, and the recovery.
 */
final class LeaderFaultScenarios {
    /** A fault outlasts its window until the leader is replaced, by at most this. It exceeds the response deadline. */
    private static final Duration REPLACEMENT_TIMEOUT = Duration.ofSeconds(2);

    private static final int MAX_ATTEMPT_COUNT = 5;
    private static final Duration QUIET_WARM_UP = Duration.ofSeconds(1);

    private final Bench bench;
    private final TemporaryCluster cluster;
    private final LeaderFaultInjector injector;
    private @Nullable NodeId distantMatcher;

    LeaderFaultScenarios(Bench bench) {
        this.bench = bench;
        this.cluster = bench.getCluster();
        this.injector = new LeaderFaultInjector(cluster, bench.getFaultFiles(), bench.options.testbed.getRate());
        if (cluster.listMatchers().size() == 1) {
            throw new CommandException("--matchers is 1; this scenario needs at least 3");
        }
    }

    /** Injects in turn those of {@code kinds} that the options select. With DISTANT_LEADER, one matcher is distant throughout. */
    static void runFaults(Bench bench, Figures figures, List<LeaderFault> kinds) {
        List<LeaderFault> selectedKinds = bench.options.selectFaultKinds(kinds);
        List<LeaderFault> faults = IntStream.range(0, bench.options.faultCount)
                .mapToObj(index -> selectedKinds.get(index % selectedKinds.size()))
                .toList();
        LeaderFaultScenarios scenario = new LeaderFaultScenarios(bench);
        scenario.cluster.waitForMatcherWarmUps();
        Runnable repair = kinds.contains(LeaderFault.DISTANT_LEADER) ? scenario.makeFollowerDistant() : () -> {};
        scenario.measureFaults(
                figures,
                bench.planLoad(faults.stream()
                        .map(scenario::estimateLoadTime)
                        .reduce(bench.options.faultTime, Duration::plus)),
                faults);
        repair.run();
    }

    /** The cluster trades, stays idle, and loses its leader soon after the load has resumed. */
    static void runQuietFailover(Bench bench, Figures figures) {
        bench.runLoad(figures.createGroup("before"), bench.planLoad(Duration.ZERO), Steps::waitUntilLoadEnds);
        Polling.sleepFor(bench.options.soakTime);
        new LeaderFaultScenarios(bench)
                .measureFaults(
                        figures,
                        bench.planLoadForFaults(1)
                                .setWarmUp(QUIET_WARM_UP
                                        .minus(LeaderFault.KILL.getWindow())
                                        .minus(Steps.GAP_TIME)),
                        List.of(LeaderFault.KILL));
    }

    /** The record of the planned load is prefaulted, so only a restart reserves a long time. */
    private Duration estimateLoadTime(LeaderFault fault) {
        Duration faultTime = bench.options.faultTime;
        Duration catchUpTime = fault == LeaderFault.KILL ? faultTime.multipliedBy(2) : faultTime.dividedBy(5);
        return fault.getWindow().multipliedBy(2).plus(bench.options.settleTime).plus(catchUpTime);
    }

    private Runnable makeFollowerDistant() {
        int leaderIndex = cluster.getNodes().getClient().findLeader().index();
        distantMatcher =
                NodeId.ofMatcher((leaderIndex + 1) % cluster.listMatchers().size());
        return injector.makeDistant(distantMatcher);
    }

    private void measureFaults(Figures figures, LoadOptions.Builder plan, List<LeaderFault> faults) {
        List<LeaderFaultFigures.Trial> trials = new ArrayList<>();
        Measurement measurement = bench.measureLoad(
                figures, plan, steps -> faults.forEach(fault -> trials.add(runValidTrial(steps, fault))));
        LeaderFaultFigures results = new LeaderFaultFigures(measurement, trials);
        results.addFigures(figures);
        if (distantMatcher != null) {
            results.addLeadingTime(distantMatcher, figures);
        }
        bench.saveFile(figures, "svg", results::formatPlot);
    }

    /** Repeats a trial whose fault hit a follower, because an election came between the query and the fault. */
    LeaderFaultFigures.Trial runValidTrial(Steps steps, LeaderFault fault) {
        for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
            Optional<LeaderFaultFigures.Trial> trial = runTrial(steps, fault);
            if (trial.isPresent()) {
                return trial.get();
            }
        }
        throw new CommandException(
                "the leader changed just before each of " + MAX_ATTEMPT_COUNT + " faults of kind " + fault);
    }

    private Optional<LeaderFaultFigures.Trial> runTrial(Steps steps, LeaderFault fault) {
        steps.runNoFaultSteps(fault.getWindow());
        NodeId matcher = fault == LeaderFault.DISTANT_LEADER && distantMatcher != null
                ? distantMatcher
                : cluster.getNodes().getClient().findLeader();
        LeaderFaultFigures.Trial trial = new LeaderFaultFigures.Trial(fault, matcher, steps.getStepCount());
        Runnable repair = injector.startFault(fault, matcher, time -> steps.beginStep(fault.getStepKind(), time));
        Instant startTime = steps.getStepStartTime();
        Polling.sleepUntil(startTime.plus(fault.getWindow()));
        Polling.waitUntil(
                () -> FailoverLogs.readElections(cluster)
                        .findReplacement(matcher, startTime, Instant.MAX)
                        .isPresent(),
                REPLACEMENT_TIMEOUT);
        steps.endStep(Duration.ZERO);
        steps.runStep("recovery", bench.options.settleTime, () -> {
            repair.run();
            if (fault == LeaderFault.KILL) {
                steps.restartMatcher(matcher);
            } else {
                cluster.waitUntilCaughtUp(matcher);
            }
        });
        return fault != LeaderFault.DISTANT_LEADER
                        && FailoverLogs.readElections(cluster).wasReplacedBefore(matcher, startTime)
                ? Optional.empty()
                : Optional.of(trial);
    }
}
