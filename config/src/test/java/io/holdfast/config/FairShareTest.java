package io.holdfast.config;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FairShareTest {
    @ParameterizedTest
    @CsvSource({
        "0.71, 0.71, 400, false",
        "0.73, 0.73, 400, true",
        "0.39, 0.80, 400, false",
        "0.41, 0.80, 400, true",
        "0.002, 0.94, 400, false",
        "0.003, 0.90, 400, true",
        "0.89, 0.89, 1, false",
        "0, 0.95, 400, true"
    })
    void restrictsTheHeaviestFirmFirstAndOneWithinItsEqualShareLast(
            double firmFraction, double usedFraction, int firmCount, boolean isExpected) {
        assertThat(FairShare.isExceeded(firmFraction, usedFraction, firmCount)).isEqualTo(isExpected);
    }
}
