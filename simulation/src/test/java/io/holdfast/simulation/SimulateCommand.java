package io.holdfast.simulation;

import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The entry point of bin/simulate. */
@Command(name = "simulate", description = "Runs seeds of the deterministic simulation. Exits with 1 if any fails.")
public final class SimulateCommand implements Callable<Integer> {
    private static final Pattern SEED_RANGE = Pattern.compile("([0-9]{1,18})(?:-([0-9]{1,18}))?");

    @Spec
    private CommandSpec spec;

    @Option(names = "--seeds", required = true, paramLabel = "FROM[-TO]", description = "The seeds, both inclusive.")
    private String seedRange;

    @Option(names = "--threads", paramLabel = "N", description = "Seeds to run at a time. Default: one per core.")
    private int threadCount = Runtime.getRuntime().availableProcessors();

    @Option(names = "--trace", description = "Print the faults, the nodes' log and every FIX message, on one thread.")
    private boolean printsTrace;

    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            description = "Show this help.")
    boolean isHelpRequested;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new SimulateCommand()).execute(arguments));
    }

    @Override
    public Integer call() {
        Matcher range = SEED_RANGE.matcher(seedRange);
        if (!range.matches()) {
            throw new ParameterException(spec.commandLine(), "--seeds is " + seedRange + ", expected FROM or FROM-TO");
        }
        long firstSeed = Long.parseLong(range.group(1));
        long lastSeed = range.group(2) == null ? firstSeed : Long.parseLong(range.group(2));
        if (lastSeed < firstSeed || threadCount < 1) {
            throw new ParameterException(
                    spec.commandLine(), "expected FROM <= TO in --seeds, and --threads of at least 1");
        }
        SeedBatch batch = new SeedBatch(printsTrace);
        batch.runSeeds(firstSeed, lastSeed, printsTrace ? 1 : threadCount);
        batch.getCounts().forEach((name, count) -> System.out.printf("%,15d  %s%n", count, name));
        batch.getSeedsByKnownLimit()
                .forEach((limit, seeds) ->
                        System.out.printf("KNOWN LIMIT in %d seeds: %s %s%n", seeds.size(), limit, seeds));
        long seedCount = lastSeed - firstSeed + 1;
        Duration cpuTime = ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
        System.out.printf(
                "%d seeds, %d ms of CPU each, %d failed %s%n",
                seedCount,
                cpuTime.toMillis() / seedCount,
                batch.getFailuresBySeed().size(),
                batch.getFailuresBySeed().keySet());
        return batch.getFailuresBySeed().isEmpty() ? 0 : 1;
    }
}
