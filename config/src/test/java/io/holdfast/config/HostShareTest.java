package io.holdfast.config;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HostShareTest {
    private static final long MIB = 1024 * 1024;

    @ParameterizedTest
    @CsvSource({"4, 1, 0, 2150", "24, 3, 1, 5666", "24, 5, 12, 1658", "4, 5, 12, 43", "128, 5, 12, 16384"})
    void matchersShareWhatGatewaysAndOverheadLeave(long hostGib, int matcherCount, int gatewayCount, long expectedMib) {
        HostShare share = new HostShare(matcherCount, gatewayCount, StorageSettings.DEFAULT);
        assertThat(share.computeMemoryBudget(hostGib * 1024 * MIB) / MIB).isEqualTo(expectedMib);
    }

    @Test
    void settingOverridesMachine() {
        HostShare share = new HostShare(5, 12, new StorageSettings(Duration.ZERO, true, 50_000 * MIB, 0));
        assertThat(share.computeMemoryBudget(1024 * MIB)).isEqualTo(50_000 * MIB);
    }
}
