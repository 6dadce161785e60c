package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.config.FairShare;
import io.holdfast.config.HostShare;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.engine.EngineCounters;
import io.holdfast.matcher.MatcherOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StorageSizeTest {
    private static final long MIB = 1024 * 1024;
    private static final StorageSize DISK_BUDGET = new StorageSize(Long.MAX_VALUE, 1000 * MIB);

    /** The sizes of docs/storage.md, for 2 million resting orders and five days of reports. */
    @Test
    void ordinaryWeekNeedsNoQuotaOnRecommendedHost() {
        long restingOrderCount = 2_000_000;
        long stateBytes = 1200 * MIB;
        StorageSize usage = StorageSize.estimateUsage(
                new EngineCounters(0, 0, 0, restingOrderCount, 0, stateBytes, 5 * 1250 * MIB),
                stateBytes,
                stateBytes,
                MatcherOptions.createForProduction(MatcherSettings.DEFAULT).logSizes(),
                restingOrderCount * StorageSize.ORDER_RESERVE_BYTES);
        StorageSize budget = new StorageSize(
                new HostShare(1, 0, StorageSettings.DEFAULT).computeMemoryBudget(4096 * MIB), 20_000_000_000L);

        assertThat(usage.computeFractionOf(budget)).isLessThan(FairShare.FIRST_RESTRICTION_FRACTION);
    }

    @ParameterizedTest
    @CsvSource({"200, 500, 200", "200, 600, 400", "700, 250, 850", "200, 800, 1000", "900, 400, 1300"})
    void countsTheReserveThatExceedsTheFreeSpace(long baseMib, long reserveMib, long expectedMib) {
        StorageSize usage = new StorageSize(0, baseMib * MIB).addCountedReserve(DISK_BUDGET, reserveMib * MIB);

        assertThat(usage.diskBytes()).isEqualTo(expectedMib * MIB);
    }

    @ParameterizedTest
    @ValueSource(longs = {0, 50, 300, 600})
    void limitsTheBacklogToTheCriticalLevel(long reserveMib) {
        StorageSize baseUsage = new StorageSize(0, 200 * MIB);

        long backlogBytes = baseUsage.computeMaxBacklogBytes(DISK_BUDGET, reserveMib * MIB, 1);

        StorageSize usage = baseUsage.addDiskBytes(3 * backlogBytes).addCountedReserve(DISK_BUDGET, reserveMib * MIB);
        assertThat(usage.computeFractionOf(DISK_BUDGET)).isCloseTo(FairShare.CRITICAL_FRACTION, within(1e-6));
    }
}
