package io.holdfast.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.CommandRun;
import java.nio.file.Path;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ChaosTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "--duration 25 --episodes leader,followers,transfer,election,gateway,gateway-in-election,majority,all-nodes,snapshot,partition",
                "--duration 18 --episodes corruption,hung-disk,io-error,corrupt-frames,clock",
                "--duration 10 --episodes learner --learners 2"
            })
    void keepsEveryPromiseUnderSeededFaults(String options, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        CommandRun run = SmallVenue.runCommand("chaos --seed 2 " + options, directory);

        assertThat(run.exitCode()).as(run.output()).isZero();
        assertThat(run.output()).contains("episode ", "recovered in term", "PASS");
        assertThat(directory).isEmptyDirectory();
    }
}
