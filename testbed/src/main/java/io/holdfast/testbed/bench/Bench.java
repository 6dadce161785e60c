package io.holdfast.testbed.bench;

import io.holdfast.config.file.SitePlan;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.loadgen.LoadRun;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.check.Counter;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.report.LoadResult;
import io.holdfast.loadgen.report.ResultFormatter;
import io.holdfast.node.CpuAffinity;
import io.holdfast.node.ThreadPlacement;
import io.holdfast.node.local.LocalCluster;
import io.holdfast.platform.NodeId;
import io.holdfast.testbed.ActiveLoad;
import io.holdfast.testbed.TemporaryCluster;
import io.holdfast.testbed.chaos.FaultFiles;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The cluster under measurement, which starts at its first use, and the load runs that all scenarios are made of. */
final class Bench implements AutoCloseable {
    /** What must not happen to a broker in a run without a gateway fault or a loss of the majority. */
    private static final List<Counter> DISRUPTIONS = List.of(
            Counter.LOGOUTS,
            Counter.DISCONNECTS,
            Counter.BUSINESS_REJECTS,
            Counter.PENDING_NOTICES,
            Counter.VENUE_RESEND_REQUESTS);

    private static final Duration PLACEMENT_INTERVAL = Duration.ofMillis(250);

    final BenchOptions options;
    private final boolean usesFaultFiles;
    private @Nullable TemporaryCluster cluster;
    private @Nullable FaultFiles faultFiles;
    private Duration startUpTime = Duration.ZERO;
    private boolean hasRestingOrders;

    Bench(BenchOptions options, boolean usesFaultFiles) {
        this.usesFaultFiles = usesFaultFiles;
        this.options = options;
    }

    TemporaryCluster getCluster() {
        if (cluster == null) {
            return startCluster(createCluster(0));
        }
        return cluster;
    }

    /** Starts a new cluster, whose files {@code preparation} may change first. */
    TemporaryCluster replaceCluster(int learnerCount, Consumer<TemporaryCluster> preparation) {
        removeCluster();
        TemporaryCluster newCluster = createCluster(learnerCount);
        preparation.accept(newCluster);
        return startCluster(newCluster);
    }

    TemporaryCluster replaceCluster(SitePlan sites) {
        removeCluster();
        return startCluster(createCluster(0, sites));
    }

    /** Replaces the cluster by a new one whose gateways do not run. */
    TemporaryCluster startMatchersAlone() {
        removeCluster();
        cluster = createCluster(0);
        cluster.startMatchers();
        return cluster;
    }

    /** Replaces the cluster by a new one whose matchers share {@code --matcher-cores}, and whose gateways have the others. */
    void startConfinedCluster() {
        int coreCount = CpuAffinity.getCores(0).size();
        if (options.matcherCoreCount >= coreCount) {
            throw new CommandException(
                    "--matcher-cores is " + options.matcherCoreCount + "; expected less than " + coreCount);
        }
        removeCluster();
        cluster = createCluster(0);
        confineMatchers(cluster, () -> startCluster(getCluster()));
    }

    /** Starts the stopped matchers of a confined cluster, and waits until all have caught up. */
    void restartConfinedMatchers() {
        TemporaryCluster current = getCluster();
        confineMatchers(current, current::startAll);
        current.listMatchers().forEach(current::waitUntilCaughtUp);
    }

    /** Starts the matchers on their cores, and runs {@code startOtherNodes} on the other cores. */
    private void confineMatchers(TemporaryCluster confined, Runnable startOtherNodes) {
        List<Integer> cores = CpuAffinity.getCores(0);
        List<Integer> otherCores = cores.subList(options.matcherCoreCount, cores.size());
        CpuAffinity.runOnCores(cores.subList(0, options.matcherCoreCount), confined::startMatchers);
        CpuAffinity.runOnCores(otherCores, startOtherNodes);
        for (NodeId matcher : confined.listMatchers()) {
            ProcessHandle process = confined.getProcess(matcher);
            Thread.ofPlatform().name("confinement").daemon().start(() -> placeBackgroundThreads(process, otherCores));
        }
    }

    /** Compilations, snapshots and compression would take most of the matchers' cores at times, and so vary the capacity. */
    private static void placeBackgroundThreads(ProcessHandle process, List<Integer> cores) {
        while (process.isAlive()) {
            ThreadPlacement.placeBackgroundThreads(process, cores);
            Polling.sleepFor(PLACEMENT_INTERVAL);
        }
    }

    /** Waits for half of {@code duration}, and then kills the leader if {@code --kill-leader} is set. */
    void killLeaderMidway(Duration duration) {
        Polling.sleepFor(duration.dividedBy(2));
        if (options.killsLeader) {
            LocalCluster nodes = getCluster().getNodes();
            nodes.killNode(nodes.getClient().findLeader());
        }
    }

    /** Returns the fault files of the current cluster. */
    FaultFiles getFaultFiles() {
        return Objects.requireNonNull(faultFiles, "the cluster was started without fault files");
    }

    /** Returns the time from formatting the current cluster until all its nodes served. */
    Duration getStartUpTime() {
        return startUpTime;
    }

    void requireTwoGateways() {
        if (getCluster().listGateways().size() < 2) {
            throw new CommandException("--gateways is 1; this scenario needs at least 2");
        }
    }

    /** Plans the standard load. Only the first load on a cluster places the resting orders. */
    LoadOptions.Builder planLoad(Duration duration) {
        return options.testbed
                .planLoad(getCluster())
                .setRestingOrderCount(hasRestingOrders ? 0 : options.testbed.getRestingOrderCount())
                .setSessions(SessionSettings.DEFAULT.withHeartbeatSeconds(options.heartbeatSeconds))
                .setWarmUp(options.warmUp)
                .setDuration(duration);
    }

    LoadOptions.Builder planLoadForFaults(int faultCount) {
        return planLoad(options.faultTime.multipliedBy(faultCount + 1L));
    }

    /** Runs {@code steps} in the timed phase, and invalidates {@code figures} unless every session was undisturbed. */
    Measurement measureLoad(Figures figures, LoadOptions.Builder plan, Consumer<Steps> steps) {
        return runLoad(figures, plan, steps, result -> checkUndisturbed(figures, result, DISRUPTIONS));
    }

    /** Runs {@code steps} in the timed phase, and invalidates {@code figures} only for a violation. */
    Measurement runLoad(Figures figures, LoadOptions.Builder plan, Consumer<Steps> steps) {
        return runLoad(figures, plan, steps, _ -> {});
    }

    void saveFile(Figures figures, String name, Supplier<String> content) {
        options.testbed.saveFile(figures.getPrefix() + "." + name, content);
    }

    void saveLogs(Figures figures) {
        if (cluster != null) {
            options.testbed.saveLogs(cluster, figures.getPrefix() + "/");
        }
    }

    /** Removes the cluster, so that the next use starts a new one. */
    void removeCluster() {
        if (cluster != null) {
            cluster.close();
            cluster = null;
        }
    }

    @Override
    public void close() {
        removeCluster();
    }

    private TemporaryCluster startCluster(TemporaryCluster newCluster) {
        cluster = newCluster;
        faultFiles = usesFaultFiles ? new FaultFiles(newCluster) : null;
        hasRestingOrders = false;
        long startNs = System.nanoTime();
        newCluster.startAll();
        startUpTime = Duration.ofNanos(System.nanoTime() - startNs);
        return newCluster;
    }

    private TemporaryCluster createCluster(int learnerCount) {
        return createCluster(learnerCount, SitePlan.NONE);
    }

    private TemporaryCluster createCluster(int learnerCount, SitePlan sites) {
        TemporaryCluster newCluster = options.testbed.createCluster(options.formatSettings(), learnerCount, sites);
        System.err.println("# cluster in " + newCluster.getDirectory());
        return newCluster;
    }

    private Measurement runLoad(
            Figures figures, LoadOptions.Builder plan, Consumer<Steps> steps, Consumer<LoadResult> validator) {
        LoadOptions loadOptions = plan.build();
        try (ActiveLoad load = new ActiveLoad(loadOptions)) {
            load.waitUntilPhase(Phase.WARM_UP);
            // On a core of the log writers or background threads, a generator thread stalls for milliseconds.
            ThreadPlacement.placeBesideLoops(getCluster().getNodes().getConfig(), LoadRun.THREAD_NAME_PREFIX);
            load.waitUntilTimed();
            hasRestingOrders |= loadOptions.restingOrderCount() > 0;
            long startTerm = getTerm();
            Instant startTime = Instant.now();
            Steps recorder = new Steps(getCluster(), load, options.restartsWithoutLoad);
            steps.accept(recorder);
            long endTerm = getTerm();
            // It locates the timed phase in the nodes' logs and flight records.
            saveFile(figures, "period.txt", () -> startTime + " " + Instant.now() + "\n");
            LoadResult result = load.finish();
            figures.addVerdict("violations", result.check());
            figures.addDiagnostic("sent_per_s", Math.rint(result.sentRate()));
            validator.accept(result);
            recorder.runAnalyses(result.check());
            saveFile(figures, "timeline.csv", () -> ResultFormatter.formatTimelineCsv(result));
            saveFile(figures, "result.txt", () -> ResultFormatter.formatText(result));
            return new Measurement(
                    result, recorder.listImpacts(result), FailoverLogs.readLogs(getCluster(), startTerm, endTerm));
        }
    }

    /** Invalidates {@code figures} if any of {@code disruptions} occurred. */
    static void checkCounters(Figures figures, LoadResult result, List<Counter> disruptions) {
        for (Counter counter : disruptions) {
            long count = result.check().getCount(counter);
            if (count > 0) {
                figures.markInvalid(count + " " + counter.name().toLowerCase(Locale.ROOT));
            }
        }
    }

    /** Invalidates {@code figures} if any of {@code disruptions} occurred, or if the load was not offered. */
    static void checkUndisturbed(Figures figures, LoadResult result, List<Counter> disruptions) {
        checkCounters(figures, result, disruptions);
        checkLoadOffered(figures, result, 0);
    }

    static void checkLoadOffered(Figures figures, LoadResult result, long excusedCount) {
        if (!result.isLoadOfferedExcept(excusedCount)) {
            figures.markInvalid(String.format(
                    Locale.ROOT,
                    "the load was not offered: %.0f requests/s, generator lag p99 %.1f ms",
                    result.sentRate(),
                    result.generator().lagP99Ns() / 1e6));
        }
    }

    private long getTerm() {
        return getCluster().getNodes().getClient().queryMatchers().getTerm();
    }
}
