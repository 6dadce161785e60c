package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.control.Output;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code holdfast bench}. Figures go to standard output, progress to standard error. */
@Command(
        name = "bench",
        sortOptions = false,
        description = "Measure a temporary local cluster end to end over FIX, with the checker on.")
public final class BenchCommand implements Callable<Integer> {
    @Parameters(paramLabel = "SCENARIO", description = "Any of: ${COMPLETION-CANDIDATES}.")
    private List<Scenario> scenarios = List.of(Scenario.STEADY, Scenario.FAILOVER);

    @Mixin
    private BenchOptions options = new BenchOptions();

    @Option(names = "--share-cluster", description = "Run all scenarios on one cluster instead of a new one each.")
    private boolean sharesCluster;

    @Mixin
    private Output output = new Output();

    @Override
    public Integer call() {
        options.checkRanges();
        System.err.println(
                "# " + options.testbed.describeSize() + (options.restartsWithoutLoad ? ", restarts without load" : ""));
        Report report = new Report(output);
        try (Bench bench = new Bench(options, scenarios.stream().anyMatch(Scenario::needsFaultFiles))) {
            scenarios.stream()
                    .flatMap(Scenario::streamParts)
                    .forEach(scenario -> runScenario(scenario, bench, new Figures(report, scenario.toString())));
        }
        report.printJson();
        return report.hasProblems() ? CommandException.FAILED : 0;
    }

    private void runScenario(Scenario scenario, Bench bench, Figures figures) {
        boolean keepsCluster = sharesCluster && scenario.usesCommonCluster();
        try {
            System.err.println("# " + scenario);
            if (scenario.usesCommonCluster()) {
                bench.getCluster();
            }
            scenario.runScenario(bench, figures);
        } catch (CommandException e) {
            figures.markInvalid(String.valueOf(e.getMessage()));
            keepsCluster = false;
        } finally {
            bench.saveLogs(figures);
        }
        if (!keepsCluster) {
            bench.removeCluster();
        }
    }
}
