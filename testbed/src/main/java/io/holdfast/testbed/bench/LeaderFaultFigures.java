package io.holdfast.testbed.bench;

import io.holdfast.platform.NodeId;
import io.holdfast.testbed.bench.Steps.Impact;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.regex.MatchResult;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Computes the figures of a run of {@link LeaderFaultScenarios}. */
final class LeaderFaultFigures {
    private static final Target MEDIAN_FAILOVER_MS = Target.atMost(20);
    private static final Target MAX_FAILOVER_MS = Target.atMost(50);
    private static final Target KILL_ONSET_MS = Target.atMost(8);
    private static final Target SILENCE_ONSET_MS = Target.atMost(15);
    private static final Target MAX_PARTIAL_FAILURE_MS = Target.atMost(100);
    private static final Target DISTANT_LEADING_MS = Target.atMost(1000);
    private static final long SLOW_LEADER_REPLACEMENT_MS = 300;

    /** One fault of {@code matcher}, which is the step at {@code stepIndex}. */
    record Trial(LeaderFault fault, NodeId matcher, int stepIndex) {}

    private final Measurement measurement;
    private final FailoverLogs logs;
    private final List<Trial> allTrials;

    LeaderFaultFigures(Measurement measurement, List<Trial> allTrials) {
        this.measurement = measurement;
        this.logs = measurement.failovers();
        this.allTrials = allTrials;
    }

    void addFigures(Figures figures) {
        List<Impact> faults = allTrials.stream().map(this::getFault).toList();
        for (int index = 0; index < allTrials.size(); index++) {
            String name = "fault_" + (index + 1) + "." + faults.get(index).kind();
            figures.addFigure(name + "_ms", getWholeWaitMs(allTrials.get(index)));
            figures.addFigure(name + "_first_150_ms", faults.get(index).onsetWaitMs());
        }
        if (allTrials.stream().allMatch(trial -> trial.fault().isTotalFailure())) {
            figures.addFigure("first_ms", getWholeWaitMs(allTrials.getFirst()), MAX_FAILOVER_MS);
            addWaits(allTrials, MEDIAN_FAILOVER_MS, MAX_FAILOVER_MS, figures);
        }
        for (LeaderFault kind : allTrials.stream().map(Trial::fault).distinct().toList()) {
            addKind(kind, figures.createGroup(kind.getStepKind()));
        }
        long transferCount = allTrials.stream()
                .filter(trial -> trial.fault() == LeaderFault.DISTANT_LEADER)
                .filter(trial -> listElections(getFault(trial)).stream()
                        .anyMatch(election -> FailoverLogs.hasWinner(election, trial.matcher())))
                .count();
        figures.addFalseElections(measurement, listReplacements(allTrials).size() + (int) transferCount);
    }

    /** Adds the longest time from an election of {@code matcher} to the next election, or to the end of the run. */
    void addLeadingTime(NodeId matcher, Figures figures) {
        List<MatchResult> elections = logs.elections();
        Instant endTime = measurement.impacts().getLast().endTime();
        long maxMs = IntStream.range(0, elections.size())
                .filter(index -> FailoverLogs.hasWinner(elections.get(index), matcher))
                .mapToLong(index -> Duration.between(
                                FailoverLogs.getTime(elections.get(index)),
                                index + 1 < elections.size() ? FailoverLogs.getTime(elections.get(index + 1)) : endTime)
                        .toMillis())
                .reduce(0, Math::max);
        figures.addFigure("max_leading_ms", (double) maxMs, DISTANT_LEADING_MS);
    }

    String formatPlot() {
        return FailoverPlot.formatSvg(
                measurement.result().timeline(),
                allTrials.stream().map(this::getFault).toList());
    }

    private void addKind(LeaderFault kind, Figures figures) {
        List<Trial> trials =
                allTrials.stream().filter(trial -> trial.fault() == kind).toList();
        addWaits(trials, kind.isTotalFailure() ? MEDIAN_FAILOVER_MS : null, getMaxWaitTarget(kind), figures);
        figures.addMedian(
                "first_150_median_ms",
                trials.stream().map(this::getFault).mapToDouble(Impact::onsetWaitMs),
                kind == LeaderFault.KILL ? KILL_ONSET_MS : kind.isTotalFailure() ? SILENCE_ONSET_MS : null);
        figures.addMedian("replaced_median_ms", getReplacementTimesMs(trials), null);
        figures.addMaximum("replaced_max_ms", getReplacementTimesMs(trials), getReplacementTarget(kind));
        List<MatchResult> replacements = listReplacements(trials);
        figures.addDiagnostic("not_replaced", trials.size() - replacements.size());
        figures.addDiagnostic("leader_changes", countElections(trials, this::getFault));
        figures.addDiagnostic(
                "refusals",
                trials.stream()
                        .mapToDouble(trial -> (double) (getFault(trial).refusalCount()
                                + getRecovery(trial).refusalCount()))
                        .sum());
        if (kind.isTotalFailure()) {
            addPhases(replacements, figures);
        }
        Figures recovery = figures.createGroup("recovery");
        recovery.addMaximum(
                "worst_wait_ms", getWorstWaitsMs(trials, this::getRecovery), MatcherScenarios.FOLLOWER_WAIT_MS);
        recovery.addMaximum("catch_up_s", trials.stream().map(this::getRecovery).mapToDouble(Impact::durationS), null);
        recovery.addDiagnostic("leader_changes", countElections(trials, this::getRecovery));
    }

    private static @Nullable Target getMaxWaitTarget(LeaderFault kind) {
        return switch (kind) {
            case KILL, PAUSE, PARTITION -> MAX_FAILOVER_MS;
            case SEND_BLOCKED, RECEIVE_BLOCKED, ALL_GATEWAYS, SOME_GATEWAYS, CPU_SHORTAGE -> MAX_PARTIAL_FAILURE_MS;
            default -> null;
        };
    }

    private static @Nullable Target getReplacementTarget(LeaderFault kind) {
        return switch (kind) {
            case SUDDEN_DELAY, SUDDEN_SYNC_DELAY, BANDWIDTH_CAP -> Target.atMost(SLOW_LEADER_REPLACEMENT_MS);
            case RISING_DELAY, RISING_SYNC_DELAY ->
                Target.atMost((double) (LeaderFaultInjector.RISE_TIME.toMillis() + SLOW_LEADER_REPLACEMENT_MS));
            default -> null;
        };
    }

    private void addWaits(List<Trial> trials, @Nullable Target median, @Nullable Target maximum, Figures figures) {
        figures.addMedian("median_ms", trials.stream().mapToDouble(this::getWholeWaitMs), median);
        figures.addMaximum("max_ms", trials.stream().mapToDouble(this::getWholeWaitMs), maximum);
        figures.addMedian("no_fault_median_ms", getWorstWaitsMs(trials, this::getBaseline), null);
        figures.addMaximum("no_fault_max_ms", getWorstWaitsMs(trials, this::getBaseline), null);
    }

    /**
     * Adds the median of each phase. The election's phases follow one another. The times of the slowest gateway count
     * from its last progress under the old leader, so they contain the election.
     */
    private void addPhases(List<MatchResult> elections, Figures figures) {
        for (String phase : FailoverLogs.ELECTION_PHASES) {
            DoubleStream durationsMs = elections.stream().mapToDouble(line -> FailoverLogs.getValue(line, phase) / 1e3);
            figures.addMedian("election_" + phase + "_ms", durationsMs, null);
        }
        figures.addMedian("gateway_repointed_ms", getSlowestGatewayMs(elections, "repoint"), null);
        figures.addMedian("gateway_settled_ms", getSlowestGatewayMs(elections, "took"), null);
        for (String outcome : List.of("committed", "resubmitted", "expired")) {
            long count = elections.stream()
                    .flatMapToLong(election -> logs.getGatewayValues(election, outcome))
                    .sum();
            figures.addFigure("in_doubt_" + outcome, (double) count);
        }
    }

    private DoubleStream getSlowestGatewayMs(List<MatchResult> elections, String field) {
        return elections.stream()
                .flatMapToLong(election -> logs.getGatewayValues(election, field).max().stream())
                .mapToDouble(durationUs -> durationUs / 1e3);
    }

    /** A leader that was not replaced counts with the whole duration of its fault, which misses every target. */
    private DoubleStream getReplacementTimesMs(List<Trial> trials) {
        return trials.stream().mapToDouble(trial -> (double) Duration.between(
                        getFault(trial).startTime(),
                        findReplacement(trial)
                                .map(FailoverLogs::getTime)
                                .orElse(getFault(trial).endTime()))
                .toMillis());
    }

    private List<MatchResult> listReplacements(List<Trial> trials) {
        return trials.stream().flatMap(trial -> findReplacement(trial).stream()).toList();
    }

    private Optional<MatchResult> findReplacement(Trial trial) {
        return logs.findReplacement(
                trial.matcher(), getFault(trial).startTime(), getFault(trial).endTime());
    }

    private int countElections(List<Trial> trials, Function<Trial, Impact> step) {
        return trials.stream()
                .map(step)
                .mapToInt(impact -> listElections(impact).size())
                .sum();
    }

    private List<MatchResult> listElections(Impact impact) {
        return logs.listElections(impact.startTime(), impact.endTime());
    }

    private static DoubleStream getWorstWaitsMs(List<Trial> trials, Function<Trial, Impact> step) {
        return trials.stream().map(step).mapToDouble(Impact::worstWaitMs);
    }

    /** Returns the worst wait from the fault until the failed matcher can lead again. */
    private double getWholeWaitMs(Trial trial) {
        return Math.max(getFault(trial).worstWaitMs(), getRecovery(trial).worstWaitMs());
    }

    private Impact getBaseline(Trial trial) {
        return measurement.impacts().get(trial.stepIndex() - 2);
    }

    private Impact getFault(Trial trial) {
        return measurement.impacts().get(trial.stepIndex());
    }

    private Impact getRecovery(Trial trial) {
        return measurement.impacts().get(trial.stepIndex() + 1);
    }
}
