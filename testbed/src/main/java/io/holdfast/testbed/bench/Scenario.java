package io.holdfast.testbed.bench;

import io.holdfast.loadgen.flood.Flood;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** The scenarios, by their names on the command line. Each gets a running cluster and leaves it running. */
@SuppressWarnings("ImmutableEnumChecker")
enum Scenario {
    STEADY(LoadScenarios::runSteady),
    BUSY_HOST(LoadScenarios::runBusyHost),
    COLD_START(LoadScenarios::runColdStart),
    FAILOVER(List.of(LeaderFault.KILL, LeaderFault.PAUSE, LeaderFault.PARTITION)),
    ONE_WAY_PARTITION(List.of(LeaderFault.SEND_BLOCKED, LeaderFault.RECEIVE_BLOCKED)),
    GATEWAY_PARTITION(List.of(LeaderFault.ALL_GATEWAYS, LeaderFault.SOME_GATEWAYS)),
    SLOW_LEADER(List.of(
            LeaderFault.SUDDEN_DELAY,
            LeaderFault.RISING_DELAY,
            LeaderFault.BANDWIDTH_CAP,
            LeaderFault.SUDDEN_SYNC_DELAY,
            LeaderFault.RISING_SYNC_DELAY,
            LeaderFault.CPU_SHORTAGE)),
    DISTANT_MATCHER(List.of(LeaderFault.PAUSE, LeaderFault.DISTANT_LEADER)),
    HANDOVER((bench, figures) -> MatcherScenarios.runHandover(bench, figures, /* includesSigterm= */ true)),
    TRANSFER((bench, figures) -> MatcherScenarios.runHandover(bench, figures, /* includesSigterm= */ false)),
    FOLLOWER(MatcherScenarios::runFollower),
    QUIET_FAILOVER(LeaderFaultScenarios::runQuietFailover),
    OUTAGE(OutageScenario::runOutage),
    BUSY_OUTAGE(OutageScenario::runBusyOutage),
    OVERLOAD(OverloadScenario::runOverload),
    REFUSAL_COST(RefusalCostScenario::runComparison),
    COLLAPSE(CollapseScenario::runPauses),
    SOAK(LoadScenarios::runSoak),
    MAX_RATE(MaxRateScenario::runSearch),
    MATCHER_RATE(MatcherRateScenario::runSearch),
    MATCHER_DAY(MatcherDayScenario::runDay),
    IDLE(LoadScenarios::runIdle),
    ALLOCATION(LoadScenarios::runAllocation),
    MEMORY(LoadScenarios::runMemory),
    LARGE_DAY(LoadScenarios::runLargeDay),
    GATEWAY_RESTART(GatewayScenarios::runGatewayRestart),
    GATEWAY_TAKEOVER(GatewayScenarios::runGatewayTakeover),
    GATEWAY_DRAIN(DrainScenario::runDrains),
    SITE_LOSS(SiteLossScenario::runSiteLoss),
    CLUSTER_RESTART(GatewayScenarios::runClusterRestart),
    RESTARTS(RestartScenarios::runRestarts),
    LAGGING_MATCHER(RestartScenarios::runLaggingMatcher),
    LONG_DAY(RestartScenarios::runLongDay),
    FULL_DAY(FullDayScenario::runFullDay),
    MASS_OPERATIONS(PathScenarios::runMassOperations),
    PATHS(PathScenarios::runPaths),
    BACKUP(RecordScenarios::runBackup),
    ARCHIVE(RecordScenarios::runArchive),
    VENUE_DROP_COPY(RecordScenarios::runVenueDropCopy),
    MARKET_DATA(MarketDataScenario::runMarketData),
    AUCTION_CLOSE(AuctionCloseScenario::runCloses),
    FEED_RATE(FeedRateScenario::runFeedRate),
    FOK_FLOOD(Flood.FOK_ORDERS),
    MASS_STATUS_FLOOD(Flood.MASS_STATUS),
    ORDER_FLOOD(Flood.NEW_ORDERS),
    THROTTLED_FLOOD(Flood.THROTTLED_ORDERS),
    SWEEP(Flood.SWEEP),
    SELF_TRADE_SWEEP(Flood.SELF_TRADE_SWEEP),
    MASS_CANCEL_FLOOD(Flood.MASS_CANCELS),
    BUSY_SESSION(FloodScenarios::runBusySession),
    REFUSED_CANCEL_FLOOD(Flood.REFUSED_CANCELS),
    TEST_REQUEST_FLOOD(Flood.TEST_REQUESTS),
    LOGON_FLOOD(Flood.LOGONS),
    STATUS_FLOOD(Flood.STATUS_REQUESTS),
    SWEEP_FLOOD(Flood.REPEATED_SWEEPS),
    REPLACE_FLOOD(Flood.REPLACES),
    ORDER_TABLE_FLOOD(Flood.ORDER_TABLE),
    LARGE_LOGON_FLOOD(Flood.LOGONS_WITH_ORDERS),
    DROP_COPY_FLOOD(Flood.DROP_COPIES),
    CANCEL_FLOOD(Flood.THROTTLED_CANCELS),
    HALTED_FLOOD(Flood.HALTED_ORDERS),
    RESENT_ORDER_FLOOD(Flood.RESENT_ORDERS),
    RESEND_REQUEST_FLOOD(Flood.RESEND_REQUESTS),
    OLD_CLORDID_FLOOD(Flood.OLD_CL_ORD_IDS),
    RANDOM_FLOOD(Flood.RANDOM_REQUESTS),
    STORAGE_LIMIT(StorageLimitScenario::runStorageLimit),
    /** Stands for the scenarios that {@link #streamParts} returns. */
    FLOODS((_, _) -> {});

    private final BiConsumer<Bench, Figures> steps;
    private final List<LeaderFault> faultKinds;

    Scenario(BiConsumer<Bench, Figures> steps) {
        this.steps = steps;
        this.faultKinds = List.of();
    }

    Scenario(List<LeaderFault> faultKinds) {
        this.steps = (bench, figures) -> LeaderFaultScenarios.runFaults(bench, figures, faultKinds);
        this.faultKinds = faultKinds;
    }

    Scenario(Flood flood) {
        this((bench, figures) -> FloodScenarios.runFlood(bench, figures, flood));
    }

    /** Returns the scenarios to run for this name. */
    Stream<Scenario> streamParts() {
        return this == FLOODS ? EnumSet.range(FOK_FLOOD, RANDOM_FLOOD).stream() : Stream.of(this);
    }

    /** If false, the scenario starts a cluster of its own, which no other can use. */
    boolean usesCommonCluster() {
        return this != MATCHER_RATE
                && this != MATCHER_DAY
                && this != FULL_DAY
                && this != REFUSAL_COST
                && this != STORAGE_LIMIT
                && this != MARKET_DATA
                && this != AUCTION_CLOSE
                && this != SITE_LOSS
                && this != BUSY_OUTAGE
                && this != OVERLOAD
                && this != FEED_RATE;
    }

    boolean needsFaultFiles() {
        return !faultKinds.isEmpty()
                || this == COLLAPSE
                || this == QUIET_FAILOVER
                || this == LAGGING_MATCHER
                || this == SITE_LOSS
                || this == STORAGE_LIMIT;
    }

    void runScenario(Bench bench, Figures figures) {
        steps.accept(bench, figures);
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
