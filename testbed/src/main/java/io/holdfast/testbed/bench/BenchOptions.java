package io.holdfast.testbed.bench;

import io.holdfast.control.CommandException;
import io.holdfast.loadgen.flood.Flood;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.testbed.TestbedOptions;
import io.holdfast.testbed.load.MixOptions;
import io.holdfast.testbed.load.SecondsConverter;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The parameters of the scenarios. The defaults are the venue's size. */
final class BenchOptions {
    @Mixin
    TestbedOptions testbed = new TestbedOptions(12, 4000, 400, 1000, 2_000_000, 150_000);

    @Option(
            names = "--duration",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Length of a timed phase without faults.")
    Duration duration = Duration.ofSeconds(30);

    @Option(
            names = "--warm-up",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load before each timed phase, which is checked but not timed.")
    Duration warmUp = Duration.ofSeconds(10);

    @Option(names = "--heartbeat", paramLabel = "SECONDS", description = "The brokers' HeartBtInt.")
    int heartbeatSeconds = SessionSettings.DEFAULT.heartbeatSeconds();

    @Option(names = "--faults", paramLabel = "N", description = "Faults per scenario; their kinds take turns.")
    int faultCount = 20;

    @Option(
            names = "--fault-kinds",
            split = ",",
            paramLabel = "KIND",
            showDefaultValue = Visibility.NEVER,
            description = "Only these of a scenario's leader faults, in this order: ${COMPLETION-CANDIDATES}.")
    private List<LeaderFault> faultKinds = List.of(LeaderFault.values());

    @Option(
            names = "--settle-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load after a faulty leader has caught up, which counts as part of its recovery.")
    Duration settleTime = Duration.ofMillis(500);

    /**
     * Shortens a run with many restarts. It is off because it hides what a restart costs the brokers; turn it on to
     * compare failovers alone. See journal/decisions/bench-and-chaos.md.
     */
    @Option(names = "--idle-restart", description = "Suspend the load while a restarted matcher catches up.")
    boolean restartsWithoutLoad;

    @Option(names = "--failure-timeout", paramLabel = "MS", description = "Sets [replication] min_failure_timeout_ms.")
    private @Nullable Integer failureTimeoutMs;

    @Option(
            names = "--snapshot-threshold",
            paramLabel = "MIB",
            description = "Sets [replication] snapshot_threshold_mib.")
    private @Nullable Integer snapshotThresholdMib;

    @Option(
            names = "--fault-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Load to reserve for each fault and its recovery. A run ends as soon as its faults are done.")
    Duration faultTime = Duration.ofSeconds(20);

    @Option(
            names = "--soak-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Length of the soak, and of the idle time before the quiet failover.")
    Duration soakTime = Duration.ofMinutes(10);

    @Option(names = "--day-reports", paramLabel = "N", description = "Reports of a full day.")
    long dayReportCount = 9_000_000;

    @Option(
            names = "--day-requests",
            paramLabel = "N",
            description = "Requests of a day; by default 100 million in full-day, and 300 million in matcher-day.")
    private @Nullable Long dayRequestCount;

    @Option(
            names = "--uuids",
            description = "In matcher-day and matcher-rate, use UUIDs as ClOrdIDs instead of 20 digits.")
    boolean usesUuids;

    @Option(
            names = "--mass-orders",
            paramLabel = "N",
            description = "Orders of a mass operation, deep level or full resend.")
    int massOrderCount = 1_000_000;

    @Option(
            names = "--flood-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description = "Length of a flood. The usual latency is measured for half as long before it.")
    Duration floodTime = Duration.ofMinutes(1);

    @Option(names = "--flood-sessions", paramLabel = "N", description = "Sessions of the flooding firm that send.")
    int floodSessionCount = 1;

    @Option(names = "--kill-leader", description = "Kill the leader in the middle of each flood or overload.")
    boolean killsLeader;

    @Option(names = "--memory-budget", paramLabel = "MIB", description = "Sets [storage] memory_budget_mib.")
    @Nullable
    Long memoryBudgetMib;

    @Option(names = "--disk-budget", paramLabel = "MIB", description = "Sets [storage] disk_budget_mib.")
    @Nullable
    Long diskBudgetMib;

    @Option(names = "--book-depth", paramLabel = "N", description = "Resting orders of a flood's deep book.")
    int bookDepth = 500_000;

    @Option(
            names = "--outage-time",
            paramLabel = "TIME",
            converter = SecondsConverter.class,
            description =
                    "How long the outage scenario pauses all matchers. The next two options set its load, and that of the overload scenario.")
    Duration outageTime = Duration.ofSeconds(4);

    @Mixin
    MixOptions outageMix = new MixOptions(OutageScenario.DEFAULT_MIX);

    @Option(
            names = "--matcher-cores",
            paramLabel = "N",
            description = "Cores that all matchers' event loops and log writers share in the overload scenario.")
    int matcherCoreCount = 2;

    @Option(
            names = "--capacity",
            paramLabel = "N",
            description = "Requests per second that the overload scenario takes as the capacity; 0 searches it.")
    long capacity;

    @Option(
            names = "--cancel-unacknowledged",
            description = "In the overload scenario, also cancel and replace orders that may yet be refused.")
    boolean cancelsUnacknowledged;

    void checkRanges() {
        checkPositive("--matcher-cores", matcherCoreCount);
        checkPositive("--rate", testbed.getRate());
        checkPositive("--duration in milliseconds", duration.toMillis());
        checkPositive("--faults", faultCount);
        if (failureTimeoutMs != null) {
            checkPositive("--failure-timeout", failureTimeoutMs);
        }
        if (snapshotThresholdMib != null) {
            checkPositive("--snapshot-threshold", snapshotThresholdMib);
        }
        checkPositive("--day-reports", dayReportCount);
        checkPositive("--day-requests", getDayRequestCount(1));
        checkPositive("--mass-orders", massOrderCount);
        checkPositive("--flood-time in milliseconds", floodTime.toMillis());
        checkPositive("--flood-sessions", floodSessionCount);
        if (bookDepth < 1 || bookDepth > Flood.MAX_BOOK_DEPTH) {
            throw new IllegalArgumentException(
                    "--book-depth is " + bookDepth + "; expected 1 to " + Flood.MAX_BOOK_DEPTH);
        }
    }

    /** Returns the tables to append to cluster.toml. */
    String formatSettings() {
        return (failureTimeoutMs == null && snapshotThresholdMib == null ? "" : "\n[replication]\n")
                + (failureTimeoutMs == null ? "" : "min_failure_timeout_ms = " + failureTimeoutMs + "\n")
                + (snapshotThresholdMib == null ? "" : "snapshot_threshold_mib = " + snapshotThresholdMib + "\n")
                + (memoryBudgetMib == null && diskBudgetMib == null ? "" : "\n[storage]\n")
                + (memoryBudgetMib == null ? "" : "memory_budget_mib = " + memoryBudgetMib + "\n")
                + (diskBudgetMib == null ? "" : "disk_budget_mib = " + diskBudgetMib + "\n");
    }

    /** Returns those of a scenario's {@code kinds} that {@code --fault-kinds} names, in its order and with its repetitions. */
    List<LeaderFault> selectFaultKinds(List<LeaderFault> kinds) {
        List<LeaderFault> selectedKinds =
                faultKinds.stream().filter(kinds::contains).toList();
        if (selectedKinds.isEmpty()) {
            throw new CommandException("--fault-kinds is " + faultKinds + "; expected at least one of " + kinds);
        }
        return selectedKinds;
    }

    long getDayRequestCount(long defaultCount) {
        return dayRequestCount == null ? defaultCount : dayRequestCount;
    }

    /** Returns how long the load takes to send {@code requestCount} requests, each of which causes a report or more. */
    Duration getLoadTime(long requestCount) {
        return Duration.ofMillis(1000 * requestCount / testbed.getRate());
    }

    private static void checkPositive(String option, long value) {
        if (value < 1) {
            throw new IllegalArgumentException(option + " is " + value + "; expected at least 1");
        }
    }
}
