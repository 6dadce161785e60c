package io.holdfast.testbed.bench;

import io.holdfast.loadgen.check.CheckResult;
import java.util.Arrays;
import java.util.List;
import java.util.stream.DoubleStream;
import org.jspecify.annotations.Nullable;

/** The figures whose names share a prefix. Once the group is invalid, so is every figure that is added to it. */
final class Figures {
    private final Report report;
    private final String prefix;
    private boolean isValid = true;

    Figures(Report report, String prefix) {
        this.report = report;
        this.prefix = prefix;
    }

    String getPrefix() {
        return prefix;
    }

    Figures createGroup(String name) {
        Figures group = new Figures(report, prefix + "." + name);
        group.isValid = isValid;
        return group;
    }

    boolean isValid() {
        return isValid;
    }

    void markInvalid(String reason) {
        isValid = false;
        report.addProblem(prefix, reason);
    }

    void addFigure(String name, double value) {
        addFigure(name, value, null);
    }

    void addFigure(String name, double value, @Nullable Target target) {
        report.addFigure(prefix + "." + name, value, target, isValid);
    }

    /** Adds a count that explains a run, and so holds whether or not the run is valid. */
    void addDiagnostic(String name, double value) {
        report.addFigure(prefix + "." + name, value, null, true);
    }

    /** Adds a figure of one trial of a search, which may fail without invalidating the search. */
    void addTrialFigure(String name, double value, boolean isTrialValid) {
        report.addFigure(prefix + "." + name, value, null, isValid && isTrialValid);
    }

    /** Adds the number of violations, any of which invalidates the group. */
    void addVerdict(String name, CheckResult check) {
        addDiagnostic(name, (double) check.violationCounts().values().stream()
                .mapToLong(Long::longValue)
                .sum());
        check.examples().forEach(violation -> markInvalid(violation.toString()));
    }

    /** Adds the number of leader changes beyond {@code expectedCount}. */
    void addFalseElections(Measurement measurement, int expectedCount) {
        addFigure("false_elections", measurement.failovers().elections().size() - expectedCount);
    }

    void addEachWait(List<Steps.Impact> faults) {
        for (int index = 0; index < faults.size(); index++) {
            Steps.Impact fault = faults.get(index);
            addFigure("fault_" + (index + 1) + "." + fault.kind() + "_ms", fault.worstWaitMs());
        }
    }

    /** Adds nothing if {@code values} is empty. */
    void addMedian(String name, DoubleStream values, @Nullable Target target) {
        double[] sorted = values.toArray();
        Arrays.sort(sorted);
        if (sorted.length > 0) {
            addFigure(name, (sorted[(sorted.length - 1) / 2] + sorted[sorted.length / 2]) / 2, target);
        }
    }

    /** Adds nothing if {@code values} is empty. */
    void addMaximum(String name, DoubleStream values, @Nullable Target target) {
        values.max().ifPresent(maximum -> addFigure(name, maximum, target));
    }
}
