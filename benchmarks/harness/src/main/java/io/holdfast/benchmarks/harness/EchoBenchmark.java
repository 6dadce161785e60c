package io.holdfast.benchmarks.harness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import java.util.function.IntPredicate;
import java.util.stream.Stream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The command line that every engine shares. Each run starts a fresh cluster and deletes it after a success. */
@Command(name = "bench-peers ENGINE", mixinStandardHelpOptions = true, showDefaultValues = true)
public final class EchoBenchmark implements Callable<Integer> {
    private static final double SEARCH_P99_LIMIT_MS = 10;
    private static final double SEARCH_RESOLUTION = 0.05;
    private static final int SEARCH_MAX_RATE = 20_000_000;

    enum Scenario {
        STEADY,
        KILL,
        STOP,
        SEARCH
    }

    @Parameters(description = "steady; kill or stop (SIGKILL or SIGSTOP to the leader); search (highest rate).")
    private Scenario scenario = Scenario.STEADY;

    @Option(names = "--rate", description = "Requests per second. The search starts here.")
    private int rate = 150_000;

    @Option(names = "--duration", description = "Seconds of each measured phase.")
    private int durationSeconds = 10;

    @Option(names = "--warm-up", description = "Seconds of unmeasured load at the start of each run.")
    private int warmUpSeconds = 10;

    @Option(names = "--warm-up-faults", description = "Unmeasured pauses of the leader, which warm the election code.")
    private int warmUpFaultCount = 0;

    @Option(names = "--runs", description = "Number of runs.")
    private int runCount = 1;

    @Option(names = "--linger-us", description = "How long the client waits to fill a batch of 64 requests.")
    private int lingerUs = 250;

    @Option(names = "--replicas", description = "Number of replica processes.")
    private int replicaCount = 5;

    @Option(names = "--base-port", description = "First loopback port. Each replica and the client take ten.")
    private int basePort = 23_000;

    @Option(names = "--dir", description = "Parent of the data directories. It must be on the disk under test.")
    private Path parentDirectory = Path.of("target");

    private final EchoEngine engine;

    private EchoBenchmark(EchoEngine engine) {
        this.engine = engine;
    }

    /** Runs the benchmark and returns the process exit code. */
    public static int executeCommandLine(EchoEngine engine, String[] arguments) {
        return new CommandLine(new EchoBenchmark(engine))
                .setCaseInsensitiveEnumValuesAllowed(true)
                .execute(arguments);
    }

    @Override
    public Integer call() throws IOException {
        for (int run = 0; run < runCount; run++) {
            Path directory = Files.createTempDirectory(Files.createDirectories(parentDirectory), engine.getName());
            runCluster(new ClusterLayout(directory.toAbsolutePath(), basePort, replicaCount));
            deleteDirectory(directory);
        }
        return 0;
    }

    /** Doubles the rate until it fails and then bisects. Returns 0 if {@code startRate} fails. */
    static int searchHighestRate(int startRate, IntPredicate isSustained) {
        int passedRate = 0;
        int failedRate = startRate;
        while (failedRate <= SEARCH_MAX_RATE && isSustained.test(failedRate)) {
            passedRate = failedRate;
            failedRate *= 2;
        }
        while (passedRate > 0 && failedRate - passedRate > Math.max(1, passedRate * SEARCH_RESOLUTION)) {
            int middleRate = (passedRate + failedRate) / 2;
            if (isSustained.test(middleRate)) {
                passedRate = middleRate;
            } else {
                failedRate = middleRate;
            }
        }
        return passedRate;
    }

    private void runCluster(ClusterLayout layout) throws IOException {
        var load = new OpenLoopLoad(System::nanoTime, TimeUnit.MICROSECONDS.toNanos(lingerUs));
        try (var replicas = new ReplicaProcesses(engine, layout);
                EchoClient client = engine.connectClient(layout, load)) {
            warmUpCluster(load, client, replicas);
            switch (scenario) {
                case STEADY -> measurePhase(load, client, rate);
                case KILL, STOP -> {
                    replicas.sendSignal(load.getLeaderIndex(), scenario.name());
                    measurePhase(load, client, rate);
                }
                case SEARCH -> {
                    int highestRate = searchHighestRate(
                            rate,
                            probeRate ->
                                    measurePhase(load, client, probeRate).getPercentileMs(99) < SEARCH_P99_LIMIT_MS);
                    printResult("highest_rate=" + highestRate);
                }
            }
        }
    }

    private void warmUpCluster(OpenLoopLoad load, EchoClient client, ReplicaProcesses replicas) {
        load.runPhase(client, 1, Duration.ofSeconds(1)); // Waits for the first leader.
        for (int fault = 0; fault < warmUpFaultCount; fault++) {
            int leaderIndex = load.getLeaderIndex();
            replicas.sendSignal(leaderIndex, "STOP");
            load.runPhase(client, rate, Duration.ofSeconds(1));
            replicas.sendSignal(leaderIndex, "CONT");
            load.runPhase(client, rate, Duration.ofSeconds(2));
        }
        load.runPhase(client, rate, Duration.ofSeconds(warmUpSeconds));
    }

    private PhaseResult measurePhase(OpenLoopLoad load, EchoClient client, int phaseRate) {
        PhaseResult result = load.runPhase(client, phaseRate, Duration.ofSeconds(durationSeconds));
        printResult(result.formatSummary());
        return result;
    }

    private void printResult(String text) {
        System.out.println(engine.getName() + " " + scenario.name().toLowerCase(Locale.ROOT) + " " + text);
    }

    private static void deleteDirectory(Path directory) throws IOException {
        try (Stream<Path> paths = Files.walk(directory)) {
            for (Path path : paths.sorted(Comparator.reverseOrder()).toList()) {
                Files.delete(path);
            }
        }
    }
}
