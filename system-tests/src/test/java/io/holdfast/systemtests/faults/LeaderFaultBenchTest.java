package io.holdfast.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.CommandRun;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Checks that each leader fault of {@code holdfast bench} takes effect. A busy machine can only lengthen a wait. */
@Execution(ExecutionMode.SAME_THREAD)
class LeaderFaultBenchTest {
    private static final String OPTIONS = " --share-cluster --warm-up 1";

    @TempDir
    private Path directory;

    @Test
    void measuresPartitionsUnderTheGivenFailureTimeout() throws IOException {
        CommandRun run = SmallVenue.runCommand(
                "bench failover one-way-partition gateway-partition --faults 2 --failure-timeout 100 --keep"
                        + " --fault-kinds partition,send-blocked,receive-blocked,all-gateways,some-gateways" + OPTIONS,
                directory);

        for (String kind : List.of(
                "failover.partition",
                "one-way-partition.send_blocked",
                "one-way-partition.receive_blocked",
                "gateway-partition.all_gateways",
                "gateway-partition.some_gateways")) {
            assertThat(readFigure(run, kind + ".max_ms")).as(kind).isGreaterThan(50);
            assertThat(readFigure(run, kind + ".leader_changes")).as(kind).isPositive();
            assertThat(readFigure(run, kind + ".no_fault_max_ms")).as(kind).isPositive();
        }
        assertThat(run.output()).doesNotContain("failover.kill").doesNotContainPattern("violations [1-9]");
        try (Stream<Path> clusters = Files.list(directory)) {
            assertThat(clusters.findFirst().orElseThrow().resolve("cluster.toml"))
                    .content()
                    .contains("min_failure_timeout_ms = 100");
        }
    }

    /** With a failure timeout above every injected delay, the slow leader stays, so the brokers wait for the whole delay. */
    @Test
    void measuresASlowLeaderThatIsNotReplaced() {
        CommandRun run =
                SmallVenue.runCommand("bench slow-leader --faults 6 --failure-timeout 1000" + OPTIONS, directory);

        assertThat(readFigure(run, "slow-leader.violations")).as(run::output).isZero();
        assertThat(readFigure(run, "slow-leader.sudden_delay.max_ms")).isGreaterThan(50);
        assertThat(readFigure(run, "slow-leader.sudden_delay.not_replaced")).isOne();
        assertThat(readFigure(run, "slow-leader.sudden_delay.replaced_max_ms")).isGreaterThanOrEqualTo(3000);
        assertThat(readFigure(run, "slow-leader.rising_delay.max_ms")).isGreaterThan(200);
        assertThat(readFigure(run, "slow-leader.cpu_shortage.max_ms")).isGreaterThan(4);
    }

    @Test
    void measuresHowLongADistantMatcherLeads() {
        CommandRun run = SmallVenue.runCommand(
                "bench distant-matcher --faults 1 --fault-kinds distant-leader --failure-timeout 1000" + OPTIONS,
                directory);

        assertThat(readFigure(run, "distant-matcher.violations"))
                .as(run::output)
                .isZero();
        assertThat(readFigure(run, "distant-matcher.distant_leader.max_ms")).isGreaterThan(60);
        assertThat(readFigure(run, "distant-matcher.max_leading_ms")).isGreaterThan(1000);
    }

    /** Also reads a figure that is invalid because a busy machine kept the generator from offering its load. */
    private static double readFigure(CommandRun run, String name) {
        Matcher figure = Pattern.compile("(?m)^" + Pattern.quote(name) + " (?:invalid \\()?([\\d.]+)")
                .matcher(run.output());
        assertThat(figure.find()).as("%s in %s", name, run.output()).isTrue();
        return Double.parseDouble(figure.group(1));
    }
}
