package io.holdfast.node;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class SystemdWatchdogTest {
    @Test
    void reportsOnlyAnEventLoopThatRuns() {
        assertThat(SystemdWatchdog.waitForIteration(new AtomicLong()::incrementAndGet))
                .isTrue();
        assertThat(SystemdWatchdog.waitForIteration(() -> 7)).isFalse();
    }

    @Test
    void gatewayUnitKillsAProcessThatIgnoresOtherSignals() {
        assertThat(Path.of("../deploy/systemd/holdfast-gateway@.service"))
                .content()
                .contains("\nType=notify\n", "\nWatchdogSec=5\n", "\nWatchdogSignal=SIGKILL\n");
    }
}
