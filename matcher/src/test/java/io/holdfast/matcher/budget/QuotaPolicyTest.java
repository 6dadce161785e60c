package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.HostShare;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.engine.EngineCounters;
import io.holdfast.engine.budget.StorageQuota;
import io.holdfast.matcher.MatcherOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QuotaPolicyTest {
    private static final long MIB = 1024 * 1024;

    @ParameterizedTest
    @CsvSource({"0.73, 931", "0.85, 235", "0.899, 4", "0.9, 0", "7, 0"})
    void quotaFallsFromAllReportsToNone(double usedFraction, long expectedQuota) {
        assertThat(QuotaPolicy.computeQuota(usedFraction, () -> 1000)).isEqualTo(expectedQuota);
    }

    @Test
    void onlyNoticeableChangesEnterLog() {
        assertThat(QuotaPolicy.isChangeDue(StorageQuota.UNLIMITED, StorageQuota.UNLIMITED))
                .isFalse();
        assertThat(QuotaPolicy.isChangeDue(1000, 960)).isFalse();
        assertThat(QuotaPolicy.isChangeDue(1000, 900)).isTrue();
        assertThat(QuotaPolicy.isChangeDue(1, 0)).isTrue();
        assertThat(QuotaPolicy.isChangeDue(0, StorageQuota.UNLIMITED)).isTrue();
    }

    /** The sizes of docs/storage.md, for 2 million resting orders and five days of reports. */
    @Test
    void ordinaryWeekNeedsNoQuotaOnRecommendedHost() {
        long stateBytes = 1200 * MIB;
        StorageSize usage = StorageSize.estimateUsage(
                new EngineCounters(0, 0, 0, 2_000_000, 0, stateBytes, 5 * 1250 * MIB),
                stateBytes,
                stateBytes,
                MatcherOptions.createForProduction(MatcherSettings.DEFAULT).logSizes());
        StorageSize budget = new StorageSize(
                new HostShare(1, 0, StorageSettings.DEFAULT).computeMemoryBudget(4096 * MIB), 20_000_000_000L);

        assertThat(QuotaPolicy.computeQuota(usage.computeFractionOf(budget), () -> 1))
                .isEqualTo(StorageQuota.UNLIMITED);
    }
}
