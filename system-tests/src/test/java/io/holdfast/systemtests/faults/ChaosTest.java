package io.holdfast.systemtests.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.systemtests.fixture.CommandRun;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ChaosTest {
    @Test
    void keepsEveryPromiseUnderSeededFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path directory) {
        CommandRun run = SmallVenue.runCommand("chaos --seed 2 --duration 25", directory);

        assertThat(run.exitCode()).as(run.output()).isZero();
        assertThat(run.output()).contains("episode ", "recovered in term", "PASS");
        assertThat(directory).isEmptyDirectory();
    }
}
