package io.holdfast.testbed.bench;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.CommandException;
import io.holdfast.control.Polling;
import io.holdfast.control.operator.OperatorClient;
import io.holdfast.control.operator.Requests;
import io.holdfast.fix.codec.FixMessage;
import io.holdfast.fix.codec.Tags;
import io.holdfast.loadgen.check.CheckOptions;
import io.holdfast.loadgen.history.SessionHistory;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.report.LatencySummary;
import io.holdfast.loadgen.report.LatencyWindow;
import io.holdfast.node.local.Launcher;
import io.holdfast.platform.NodeId;
import io.holdfast.records.ClusterArchive;
import io.holdfast.testbed.TemporaryCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The brokers' latency during a backup, the writing of an archive and a venue-wide drop copy, against that without. */
final class RecordScenarios {
    private static final Target P99_RATIO = Target.atMost(1.5);
    private static final Duration ARCHIVE_POLL_INTERVAL = Duration.ofMillis(200);
    private static final NodeId COPY_GATEWAY = NodeId.ofGateway(0);

    private record Windows(LatencyWindow before, LatencyWindow step, LatencyWindow after) {}

    private RecordScenarios() {}

    /** The backup goes to the disk that the nodes use. */
    static void runBackup(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        List<String> arguments = List.of(
                "backup",
                "--config",
                cluster.getNodes().getClusterFile().path().toString(),
                "--to",
                cluster.getDirectory().resolve("backup-" + UUID.randomUUID()).toString());
        bench.measureLoad(
                figures,
                planLoad(bench),
                steps -> measureStep(bench, figures, steps, () -> steps.timeWindow(() -> runCommand(arguments))));
    }

    /** The load is suspended during the close's expiries, which {@code mass-operations} measures. */
    static void runArchive(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        OperatorClient client = cluster.getNodes().getClient();
        ClusterArchive archive = new ClusterArchive(client);
        bench.measureLoad(
                figures,
                planLoad(bench)
                        .setCheck(new CheckOptions(
                                CheckOptions.DEFAULT.responseTimeout(), false, /* allowDayClose= */ true)),
                steps -> measureStep(bench, figures, steps, () -> {
                    steps.getLoad().getRun().setLoadSuspended(true);
                    client.commitCommand(Requests.encodeCloseDay(), "the close of the day");
                    waitForLastDay(archive, day -> day.file().day().sealTimeNs() != 0);
                    steps.getLoad().getRun().setLoadSuspended(false);
                    return steps.timeWindow(() -> waitForLastDay(
                            archive,
                            day -> day.holders().size()
                                    == cluster.listMatchers().size()));
                }));
        figures.addDiagnostic("file_mb", archive.listDays().getLast().file().size() / 1e6);
    }

    /** The drop copy shares a gateway with brokers, whose figures are also given by themselves. */
    static void runVenueDropCopy(Bench bench, Figures figures) {
        TemporaryCluster cluster = bench.getCluster();
        Set<String> neighborNames = cluster.readVenue().brokers().stream()
                .filter(broker -> broker.gateway().equals(COPY_GATEWAY.toString()))
                .map(BrokerEntry::senderCompId)
                .collect(Collectors.toSet());
        Histogram delaysMs = new Histogram(2);
        bench.measureLoad(figures, planLoad(bench), steps -> {
            Windows windows = measureStep(bench, figures, steps, () -> {
                try (ProbeSession dropCopy =
                        new ProbeSession(cluster, COPY_GATEWAY, RecordScenarios::toVenueDropCopy)) {
                    dropCopy.logOn();
                    readCopies(dropCopy, bench.options.warmUp, new Histogram(2));
                    return steps.timeWindow(() -> readCopies(dropCopy, bench.options.duration, delaysMs));
                }
            });
            steps.addAnalysis((recording, _) -> {
                List<SessionHistory> neighbors = recording.sessions().stream()
                        .filter(session ->
                                neighborNames.contains(session.getProfile().name()))
                        .toList();
                compareWindows(figures.createGroup("same_gateway"), windows, neighbors);
                figures.addFigure("copies_per_s", Math.rint(delaysMs.getTotalCount() / getDurationS(windows.step)));
                figures.addFigure("copy_delay_p99_ms", (double) delaysMs.getValueAtPercentile(99));
            });
        });
    }

    private static LoadOptions.Builder planLoad(Bench bench) {
        return bench.planLoad(bench.options.duration.multipliedBy(3).plus(bench.options.faultTime.multipliedBy(10)));
    }

    private static Windows measureStep(Bench bench, Figures figures, Steps steps, Supplier<LatencyWindow> step) {
        Windows windows = new Windows(timeUsualLoad(bench, steps), step.get(), timeUsualLoad(bench, steps));
        steps.addAnalysis((recording, _) -> {
            figures.addFigure("duration_s", getDurationS(windows.step));
            compareWindows(figures, windows, recording.sessions());
        });
        return windows;
    }

    private static LatencyWindow timeUsualLoad(Bench bench, Steps steps) {
        return steps.timeWindow(() -> Polling.sleepFor(bench.options.duration));
    }

    /** The better of the two other windows counts as usual, so that a stall in one cannot hide the step's cost. */
    private static void compareWindows(Figures figures, Windows windows, List<SessionHistory> sessions) {
        LatencySummary usual = Stream.of(windows.before, windows.after)
                .map(window -> window.summarizeLatency(sessions))
                .min(Comparator.comparingLong(LatencySummary::p99Us))
                .orElseThrow();
        LatencySummary latency = windows.step.summarizeLatency(sessions);
        addLatency(figures.createGroup("usual"), usual);
        addLatency(figures, latency);
        figures.addFigure("p99_ratio", (double) latency.p99Us() / Math.max(1, usual.p99Us()), P99_RATIO);
    }

    private static void addLatency(Figures figures, LatencySummary latency) {
        figures.addFigure("p50_ms", latency.p50Us() / 1e3);
        figures.addFigure("p99_ms", latency.p99Us() / 1e3);
        figures.addFigure("p999_ms", latency.p999Us() / 1e3);
    }

    private static double getDurationS(LatencyWindow window) {
        return (window.endNs() - window.startNs()) / 1e9;
    }

    private static void runCommand(List<String> arguments) {
        try {
            Process process = Launcher.createProcess(arguments)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.onExit().join().exitValue() != 0) {
                throw new CommandException(arguments + " exited with " + process.exitValue());
            }
        } catch (IOException e) {
            throw new UncheckedIOException("cannot run " + arguments + ": " + e, e);
        }
    }

    private static void waitForLastDay(ClusterArchive archive, Predicate<ClusterArchive.Day> condition) {
        waitForLastDay(archive, condition, TemporaryCluster.RECOVERY_TIMEOUT);
    }

    static void waitForLastDay(ClusterArchive archive, Predicate<ClusterArchive.Day> condition, Duration timeout) {
        BooleanSupplier isMet = () -> {
            Polling.sleepFor(ARCHIVE_POLL_INTERVAL);
            return condition.test(archive.listDays().getLast());
        };
        if (!Polling.waitUntil(isMet, timeout)) {
            throw new CommandException("the closed day has not been archived");
        }
    }

    private static SessionDefinition toVenueDropCopy(SessionDefinition session) {
        Map<String, String> row = new HashMap<>(SessionsFile.toRow(session));
        row.put("drop_copy", "venue");
        return SessionsFile.parseRow(row);
    }

    /** Records the time since each copy's TransactTime, which has whole milliseconds, and checks their order. */
    private static void readCopies(ProbeSession dropCopy, Duration duration, Histogram delaysMs) {
        long endNs = BlockingFixSocket.getEpochNs() + duration.toNanos();
        long lastSeqNum = dropCopy.readMessage().getLong(Tags.MSG_SEQ_NUM);
        long lastExecId = 0;
        while (BlockingFixSocket.getEpochNs() < endNs) {
            FixMessage copy = dropCopy.readMessage();
            long execId = copy.hasField(Tags.EXEC_ID) ? copy.getLong(Tags.EXEC_ID) : lastExecId + 1;
            if (copy.getLong(Tags.MSG_SEQ_NUM) != ++lastSeqNum || execId <= lastExecId) {
                throw new CommandException("the drop copy has a gap or is out of order at 34=" + lastSeqNum);
            }
            lastExecId = execId;
            delaysMs.recordValue(Math.max(
                    0,
                    TimeUnit.NANOSECONDS.toMillis(
                            BlockingFixSocket.getEpochNs() - copy.getTimestampNs(Tags.TRANSACT_TIME))));
        }
    }
}
