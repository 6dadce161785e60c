package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FairShare;
import io.holdfast.config.HostShare;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.engine.EngineCounters;
import io.holdfast.matcher.MatcherOptions;
import org.junit.jupiter.api.Test;

class StorageSizeTest {
    private static final long MIB = 1024 * 1024;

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

        assertThat(usage.computeFractionOf(budget)).isLessThan(FairShare.FIRST_RESTRICTION_FRACTION);
    }
}
