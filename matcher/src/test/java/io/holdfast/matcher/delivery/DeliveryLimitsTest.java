package io.holdfast.matcher.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DeliveryLimitsTest {
    @ParameterizedTest
    @CsvSource({"16, 16, 128", "16, 8, 256", "16, 1, 256", "2, 1, 512", "0, 0, 512"})
    void dividesTheWindowAmongTheLinkedGateways(int gatewayCount, int linkCount, int expectedKib) {
        assertThat(DeliveryLimits.DEFAULT.getWindowBytes(gatewayCount, linkCount))
                .isEqualTo(expectedKib << 10);
    }
}
