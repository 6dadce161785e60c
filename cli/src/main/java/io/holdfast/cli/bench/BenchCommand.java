package io.holdfast.cli.bench;

import io.holdfast.cli.CommandException;
import io.holdfast.cli.Output;
import io.holdfast.cli.testbed.TemporaryCluster;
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
        if (options.faultCount < 1) {
            throw new IllegalArgumentException("--faults is " + options.faultCount + "; expected at least 1");
        }
        System.err.println("# " + options.testbed.describeSize());
        Report report = new Report(output);
        if (sharesCluster) {
            runOnNewCluster(scenarios, report);
        } else {
            scenarios.forEach(scenario -> runOnNewCluster(List.of(scenario), report));
        }
        report.printJson();
        return report.hasProblems() ? CommandException.FAILED : 0;
    }

    private void runOnNewCluster(List<Scenario> clusterScenarios, Report report) {
        try (TemporaryCluster cluster = options.testbed.createCluster()) {
            Bench bench = new Bench(cluster, options);
            for (Scenario scenario : clusterScenarios) {
                System.err.println("# " + scenario + " in " + cluster.getDirectory());
                Figures figures = new Figures(report, scenario.toString());
                try {
                    bench.startCluster();
                    scenario.runScenario(bench, figures);
                } catch (CommandException e) {
                    figures.invalidate(String.valueOf(e.getMessage()));
                } finally {
                    options.testbed
                            .findOutputDirectory()
                            .ifPresent(directory -> cluster.saveLogs(directory.resolve(scenario.toString())));
                }
            }
        }
    }
}
