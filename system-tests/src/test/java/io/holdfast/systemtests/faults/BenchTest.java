package io.holdfast.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

@Execution(ExecutionMode.SAME_THREAD)
class BenchTest {
    /** A busy machine may keep the generator from offering its load, which invalidates a figure but breaks no promise. */
    @Test
    void reportsCheckedFiguresAndRemovesItsCluster(@TempDir Path directory, @TempDir Path outputDirectory) {
        CommandRun run = SmallVenue.runCommand(
                "bench steady failover mass-operations throttled-flood busy-session backup archive venue-drop-copy gateway-drain --share-cluster --duration 1 --warm-up 1 --faults 2"
                        + " --mass-orders 1000 --flood-time 1",
                directory,
                "--output",
                outputDirectory.toString());

        assertThat(run.output().lines())
                .contains(
                        "steady.violations 0",
                        "failover.violations 0",
                        "mass-operations.violations 0",
                        "throttled-flood.violations 0",
                        "busy-session.violations 0",
                        "gateway-drain.violations 0");
        assertThat(run.output())
                .contains(
                        "steady.p99_ms ",
                        "failover.fault_1.kill_ms ",
                        "failover.fault_2.pause_ms ",
                        "failover.kill.election_detection_ms ",
                        "failover.kill.gateway_settled_ms ",
                        "mass-operations.close_day.duration_s ",
                        "throttled-flood.flooder.refusal_count ",
                        "throttled-flood.p99_ratio ",
                        "backup.p99_ratio ",
                        "archive.p99_ratio ",
                        "venue-drop-copy.copies_per_s ",
                        "busy-session.own_p99_ms ",
                        "gateway-drain.logged_out_max_ms ");
        assertValidExceptForOfferedLoad(run);
        assertThat(outputDirectory.resolve("failover.svg")).content().contains("<polyline");
        assertThat(outputDirectory.resolve("failover/matcher-0.log")).isNotEmptyFile();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void raisesTheFixRateWithinOneLoad(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench max-rate --duration 0.1 --warm-up 0.1", directory);

        assertThat(run.output()).contains("max-rate.at_500.", "max-rate.violations 0", "max-rate.orders_per_s ");
        assertThat(run.exitCode()).isZero();
    }

    @Test
    void losesTheSiteOfTheLeader(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench site-loss --matchers 5 --faults 1 --warm-up 1", directory);

        assertThat(run.output())
                .contains(
                        "site-loss.violations 0",
                        "site-loss.other_sessions.loss.max_ms ",
                        "site-loss.moved_sessions.max_s ");
        assertValidExceptForOfferedLoad(run);
    }

    @Test
    void measuresWithTheControlsOn(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench steady --controls --duration 1 --warm-up 1", directory);

        assertThat(run.output()).contains("steady.violations 0", "steady.p99_ms ");
        assertValidExceptForOfferedLoad(run);
    }

    @Test
    void returnsALaggingMatcherOnANearlyFullDisk(@TempDir Path directory, @TempDir Path outputDirectory)
            throws IOException {
        CommandRun run = SmallVenue.runCommand(
                "bench lagging-matcher --day-reports 1000 --snapshot-threshold 1",
                directory,
                "--output",
                outputDirectory.toString());

        assertThat(run.output()).contains("lagging-matcher.violations 0", "lagging-matcher.lead_s ");
        StringBuilder logs = new StringBuilder();
        for (int index = 0; index < 3; index++) {
            logs.append(Files.readString(outputDirectory.resolve("lagging-matcher/matcher-" + index + ".log")));
        }
        assertThat(logs).contains("Downloading the snapshot");
    }

    @Test
    void drivesMatchersWithoutGateways(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench matcher-rate --duration 0.1 --warm-up 0.1", directory);

        assertThat(run.output())
                .contains("matcher-rate.at_500.p99_ms ", "matcher-rate.resting_orders ", "matcher-rate.orders_per_s ")
                .doesNotContain(".invalid ");
        assertThat(run.exitCode()).isZero();
        assertThat(directory).isEmptyDirectory();
    }

    @Test
    void printsTheFiguresOfAFullDay(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench full-day --day-requests 3000 --fault-time 60", directory);

        assertThat(run.output())
                .contains("full-day.disk_bytes_per_request ", "full-day.late.snapshot_s ", "full-day.archive_s ")
                .contains("full-day.violations 0");
    }

    @Test
    void runsADayWithOldClOrdIdsWithoutGateways(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench matcher-day --uuids --warm-up 4 --day-requests 5000", directory);

        assertThat(run.assertExitCode(0))
                .contains("matcher-day.restart_s ", "matcher-day.archive_s ", "matcher-day.probes ");
    }

    @Test
    void comparesTheCostOfARefusalWithThatOfARequest(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench refusal-cost --duration 10", directory);

        assertThat(run.assertExitCode(0))
                .contains("refusal-cost.request.cpu_ns ", "refusal-cost.mix_in_runs_of_10.store_percent ");
    }

    @Test
    void measuresTheFeedsWithoutGateways(@TempDir Path directory) {
        CommandRun run = SmallVenue.runCommand("bench feed-rate --warm-up 1 --duration 1", directory);

        assertThat(run.output())
                .contains("steady.entry_to_subscriber_p99_ms ", "snapshot.duration_s ")
                .doesNotContain("FEED", "the feed has");
    }

    @Test
    void placesMoreOrdersThanOneWindowWithoutGateways(@TempDir Path directory) {
        CommandRun run =
                SmallVenue.runCommand("bench matcher-rate --duration 0.1 --warm-up 0.1 --resting 100000", directory);

        assertThat(run.assertExitCode(0)).contains("matcher-rate.resting_orders ");
    }

    /** An offered load needs a generator lag of at most 10 ms, which is a speed target for the machine. */
    private static void assertValidExceptForOfferedLoad(CommandRun run) {
        assertThat(run.output().lines())
                .noneMatch(line -> line.contains(".invalid ") && !line.contains("the load was not offered"));
        run.assertExitCode(run.output().contains(".invalid ") ? 1 : 0);
    }
}
