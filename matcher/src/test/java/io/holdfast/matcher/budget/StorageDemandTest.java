package io.holdfast.matcher.budget;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.holdfast.config.FairShare;
import io.holdfast.config.HostShare;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.StorageSettings;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.matcher.MatcherOptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class StorageDemandTest {
    private static final long MIB = 1024 * 1024;
    private static final RaftConfig.Sizes LOG_SIZES =
            MatcherOptions.createForProduction(MatcherSettings.DEFAULT).logSizes();

    /** The sizes of docs/storage.md, for 2 million resting orders and five days of reports. */
    @Test
    void ordinaryWeekNeedsNoQuotaOnRecommendedHost() {
        StorageSize usage = new StorageDemand(1200 * MIB, 1200 * MIB, 5 * 1250 * MIB, 1, 0, 0, 2_000_000, LOG_SIZES)
                .estimateMaxSize();
        StorageSize budget = new StorageSize(
                new HostShare(1, 0, StorageSettings.DEFAULT).computeMemoryBudget(4096 * MIB), 20_000_000_000L);

        assertThat(usage.computeFractionOf(budget)).isLessThan(FairShare.FIRST_RESTRICTION_FRACTION);
    }

    @ParameterizedTest
    @CsvSource({"0.6, 0", "0.5, 0", "0.2, 0.6", "0, 1", "-0.75, 1"})
    void countsTheReserveThatExceedsTwiceTheFreeSpace(double freeToReserveRatio, double expectedCountedFraction) {
        StorageDemand demand = createDemand(300_000);
        long requiredBytes = demand.estimateRequiredSize().diskBytes();
        long reserveBytes = demand.estimateMaxSize().diskBytes() - requiredBytes;
        long budgetBytes = requiredBytes + (long) (reserveBytes * (1 + freeToReserveRatio));

        StorageSize usage = demand.estimateUsage(new StorageSize(Long.MAX_VALUE, budgetBytes));

        assertThat(reserveBytes).isGreaterThanOrEqualTo(300_000 * StorageDemand.ORDER_RESERVE_BYTES);
        assertThat((double) (usage.diskBytes() - requiredBytes) / reserveBytes)
                .isCloseTo(expectedCountedFraction, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"100, 100000", "100000, 2000"})
    void limitsTheBacklogToWhatTheScarcerResourceHolds(long memoryMib, long diskMib) {
        StorageSize budget = new StorageSize(memoryMib * MIB, diskMib * MIB);
        StorageDemand demand = createDemand(300_000);

        long backlogBytes = demand.computeMaxBacklogBytes(budget);

        StorageSize required =
                demand.addResponses(backlogBytes / 4, backlogBytes).estimateRequiredSize();
        assertThat(required.computeFractionOf(budget)).isCloseTo(StorageDemand.MAX_REQUIRED_FRACTION, within(1e-6));
    }

    @ParameterizedTest
    @CsvSource({"900, 2533", "3000, 3000"})
    void reservesTheLargerOfTheOpenDaysArchiveAndTheLongestFields(long openArchiveMib, long expectedReserveMib) {
        StorageDemand demand =
                new StorageDemand(2000 * MIB, 800 * MIB, 4000 * MIB, 1, 0, openArchiveMib * MIB, 2_000_000, LOG_SIZES);

        long reserveBytes = demand.estimateMaxSize().diskBytes()
                - demand.estimateRequiredSize().diskBytes();

        assertThat(reserveBytes).isCloseTo(expectedReserveMib * MIB, within(MIB));
    }

    /** The sizes of journal/decisions/disk-budget.md, for 100 million requests and 2 million resting orders. */
    @Test
    void fullDayAndItsArchiveRestrictNoFirmOn16Gigabytes() {
        StorageDemand demand =
                new StorageDemand(1000 * MIB, 350 * MIB, 7000 * MIB, 0.35, 0, 4600 * MIB, 2_000_000, LOG_SIZES);
        StorageSize budget = new StorageSize(Long.MAX_VALUE, 16_000_000_000L);

        assertThat(demand.estimateExpectedSize().computeFractionOf(budget)).isBetween(0.85, 1.0);
        assertThat(demand.estimateUsage(budget).computeFractionOf(budget)).isLessThan(0.8);
    }

    private static StorageDemand createDemand(long restingOrderCount) {
        return new StorageDemand(50 * MIB, 20 * MIB, 200 * MIB, 1, 0, 0, restingOrderCount, LOG_SIZES);
    }
}
