package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class EvictionControllerTest {
    @ParameterizedTest
    @CsvSource({
        "0.1, 0, 0, 8",
        "0.35, 0, 0, 4",
        "1, 6000000, 0.4, 0",
        "1, 9000000, 0.4, 4",
        "1, 11000000, 0.4, 8",
        "1, 0, 0.65, 8"
    })
    void defersEvictionsOnlyWhileTheEngineIsBusyAndStorageIsSpare(
            double applyShare, long finishedOrderCount, double usedFraction, int expectedLevel) {
        assertThat(EvictionController.computeLevel(applyShare, finishedOrderCount, usedFraction))
                .isEqualTo(expectedLevel);
    }
}
