package io.holdfast.node;

import static io.holdfast.node.RestartPolicy.selectExitCode;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.control.CommandException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class RestartPolicyTest {
    @Test
    void restartsOnceAfterPersistentIoError() {
        RuntimeException failure = new UncheckedIOException(new IOException("Input/output error"));
        assertThat(selectExitCode(failure, Duration.ofHours(3))).isEqualTo(CommandException.FAILED);
        assertThat(selectExitCode(failure, Duration.ofSeconds(2))).isEqualTo(CommandException.NEEDS_OPERATOR);
    }

    @Test
    void keepsRestartingAfterFullDiskOrInternalError() {
        assertThat(selectExitCode(new UncheckedIOException(new IOException("No space left on device")), Duration.ZERO))
                .isEqualTo(CommandException.FAILED);
        assertThat(selectExitCode(new IllegalStateException(), Duration.ZERO)).isEqualTo(CommandException.FAILED);
    }

    @Test
    void keepsRestartingWhilePortIsInUse() {
        assertThat(selectExitCode(new UncheckedIOException(new BindException("Address already in use")), Duration.ZERO))
                .isEqualTo(CommandException.FAILED);
    }

    @ParameterizedTest
    @ValueSource(strings = {"matcher", "gateway"})
    void systemdUnitHonoursExitCodes(String kind) {
        assertThat(Path.of("../deploy/systemd/holdfast-" + kind + "@.service"))
                .content()
                .contains("RestartPreventExitStatus=" + CommandException.INVALID_INPUT + " "
                        + CommandException.NEEDS_OPERATOR + "\n");
    }
}
