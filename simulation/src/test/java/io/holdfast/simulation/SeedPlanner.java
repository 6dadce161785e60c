package io.holdfast.simulation;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewaySettings;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.config.MatcherSettings;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.SessionLimits;
import io.holdfast.config.StorageSettings;
import io.holdfast.config.TradingDay;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.loadgen.options.AuditSettings;
import io.holdfast.loadgen.options.EngineQuirks;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.RequestMix;
import io.holdfast.loadgen.options.SessionSettings;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.matcher.MatcherOptions;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.FixVersion;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** Draws the cluster and the workload of one seed. */
final class SeedPlanner {
    /** Seeds from this one on have long symbols, IDs and Parties, beside the controls. */
    static final long FIRST_LONG_FIELDS_SEED = 3_000_000_000L;

    /** Seeds from this one on have scheduled resets, refused Logons, and engines that count Logouts or discard messages. */
    static final long FIRST_LOGON_SEED = 6_000_000_000L;

    /** The values that a draw returns are listed by frequency. */
    private static final List<Integer> MATCHER_COUNTS = List.of(1, 3, 3, 3, 3, 5, 5, 5);

    private static final List<Integer> FAILURE_TIMEOUTS_MS = List.of(10, 25, 50, 50, 50, 50);
    private static final List<Integer> RING_SIZES = List.of(256, 2048, 16_384);
    private static final List<Long> SEQUENCE_LEASES = List.of(64L, 256L, 4096L, 1L << 22);
    private static final Duration PROGRESS_TIMEOUT = Duration.ofSeconds(20);

    /** No run lasts until this close of the day, so only a wrong clock can cause it. */
    private static final Duration DISTANT_CLOSE = Duration.ofHours(1);

    private final RandomGenerator random;
    private final Duration loadDuration;
    private boolean closesDay;
    private final boolean reclaimsReports;
    private final boolean delaysCopies;
    private boolean usesLongFields;
    private boolean variesLogons;
    private int minRate;

    /** {@code delaysCopies} selects what {@link LateCopySchedule} needs: time, a backup gateway and many gap fills. */
    SeedPlanner(RandomGenerator random, boolean delaysCopies, Duration minLoadDuration) {
        this.delaysCopies = delaysCopies;
        this.random = random;
        loadDuration = Duration.ofMillis(Math.max(
                minLoadDuration.toMillis(),
                random.nextInt(delaysCopies ? 7000 : 1500, random.nextInt(3) == 0 ? 20_000 : 8000)));
        closesDay = random.nextInt(8) == 0;
        reclaimsReports = !closesDay && random.nextInt(8) == 0;
    }

    ClusterPlan createClusterPlan(long seed) {
        usesLongFields = seed >= FIRST_LONG_FIELDS_SEED;
        variesLogons = seed >= FIRST_LOGON_SEED;
        closesDay |= variesLogons && !reclaimsReports && random.nextInt(3) == 0;
        minRate = OverloadSchedule.isUsedBy(seed) ? OverloadSchedule.selectRate(seed) : 0;
        GatewaySettings defaults = GatewaySettings.DEFAULT;
        GatewaySettings gatewaySettings = new GatewaySettings(
                defaults.logonTimeout(),
                defaults.maxPendingLogons(),
                defaults.maxFailedLogonsPerMinute(),
                defaults.sendingTimeTolerance(),
                Draws.drawValue(random, List.of(Duration.ofSeconds(1), defaults.slowReaderTimeout())),
                List.of(),
                defaults.isolationTimeout());
        ClusterConfig config = ClusterPlan.createConfig(
                        Draws.drawValue(random, MATCHER_COUNTS),
                        Draws.drawValue(random, delaysCopies ? List.of(2, 2, 3) : List.of(1, 2, 2, 3)),
                        createMatcherSettings(),
                        gatewaySettings)
                .withDefinitions(
                        IntStream.range(0, random.nextInt(1, 7))
                                .mapToObj(this::createSession)
                                .toList(),
                        usesLongFields ? createLongInstruments() : ClusterPlan.createInstruments(random.nextInt(1, 4)));
        return new ClusterPlan(
                config.withLinkCompression(seed % 3 == 1), createMachines(), createMatcherOptions(seed), 256);
    }

    LoadOptions.Builder createLoadBuilder(ClusterPlan plan) {
        SessionSettings sessions = new SessionSettings(
                Draws.drawValue(random, List.of(1, 1, 2, 5, 30)),
                /* useBackup= */ delaysCopies || random.nextInt(3) > 0,
                Duration.ofMillis(Draws.drawValue(random, List.of(0, 300, 1500))),
                /* nextExpectedRatio= */ 0.4,
                /* gapFillRatio= */ delaysCopies ? 0.7 : 0.25);
        Misbehavior misbehavior = new Misbehavior(
                /* slowReaderCount= */ drawOneIn(6),
                /* nonReaderCount= */ drawOneIn(10),
                /* resendRequesterCount= */ drawOneIn(6),
                /* disconnectsPerSecond= */ drawOneIn(variesLogons ? 1 : 3) * random.nextDouble(2),
                /* resetsPerSecond= */ drawOneIn(4) * random.nextDouble(4),
                drawDuplicateRatio(),
                /* massRequestRatio= */ drawOneIn(2) * 0.03);
        return LoadOptions.builder(plan.createVenue())
                .setSeed(random.nextLong())
                .setRate(Math.max(
                        minRate,
                        Draws.drawValue(
                                random,
                                delaysCopies ? List.of(60, 150, 300) : List.of(10, 30, 30, 60, 60, 60, 150, 500))))
                .setWarmUp(Duration.ZERO)
                .setDuration(loadDuration)
                .setRestingOrderCount(
                        Draws.drawValue(random, delaysCopies ? List.of(20, 300, 300) : List.of(0, 0, 20, 300)))
                .setTraffic(new TrafficShape(
                        Draws.drawValue(random, List.of(1, 4, 30)),
                        0,
                        0,
                        minRate > 0 ? OverloadSchedule.MIX : RequestMix.DEFAULT))
                .setUsesRegulatoryFields(plan.config().controls().calendar() != null)
                .setUsesLongFields(usesLongFields)
                .setSessions(variesLogons ? sessions.withQuirks(drawQuirks()) : sessions)
                .setMisbehavior(misbehavior)
                .setAudit(new AuditSettings(1, Integer.MAX_VALUE, PROGRESS_TIMEOUT));
    }

    private List<InstrumentDefinition> createLongInstruments() {
        return IntStream.range(0, random.nextInt(2, 6))
                .mapToObj(index -> new InstrumentDefinition(
                        "S".repeat(random.nextInt(Messages.MAX_SYMBOL_LENGTH)) + index, Messages.PRICE_SCALE / 100, 1))
                .toList();
    }

    private double drawDuplicateRatio() {
        if (delaysCopies) {
            return 0.3;
        }
        return closesDay || reclaimsReports || random.nextInt(4) > 0 ? 0.06 : 0;
    }

    private EngineQuirks drawQuirks() {
        return new EngineQuirks(
                /* logoutCountingRatio= */ 0.5,
                /* discardingRatio= */ 0.3,
                /* invalidLogonRatio= */ Draws.drawValue(random, List.of(0.1, 0.3, 0.5)));
    }

    private MatcherSettings createMatcherSettings() {
        long closeOffsetNs = closesDay ? random.nextLong(loadDuration.toNanos()) : DISTANT_CLOSE.toNanos();
        Instant closeTime = Instant.EPOCH.plusNanos(SimulatedNode.START_EPOCH_NS + closeOffsetNs);
        return new MatcherSettings(
                Draws.drawValue(random, SEQUENCE_LEASES),
                MatcherSettings.DEFAULT.gatewayLostTimeout(),
                Duration.ofMillis(Draws.drawValue(random, FAILURE_TIMEOUTS_MS)),
                MatcherSettings.DEFAULT.snapshotThresholdBytes(),
                new TradingDay(LocalTime.ofInstant(closeTime, ZoneOffset.UTC), ZoneOffset.UTC),
                reclaimsReports
                        ? new StorageSettings(Duration.ZERO, /* stopsOnLostReport= */ true, 0, 0)
                        : StorageSettings.DEFAULT);
    }

    /** A slow snapshot install lasts long enough for a fault to interrupt it. */
    private MatcherOptions createMatcherOptions(long seed) {
        MatcherOptions small = MatcherOptions.createForSimulation();
        RaftConfig.Sizes sizes = small.logSizes();
        return new MatcherOptions(
                small.engineConfig().withHistory(seed % 4 == 0 ? HistoryConfig.PRODUCTION : HistoryConfig.SMALL),
                new RaftConfig.Sizes(
                        sizes.maxEntryLength(),
                        sizes.cacheBytes(),
                        sizes.segmentBytes(),
                        sizes.snapshotThresholdBytes(),
                        Draws.drawValue(random, List.of(1L << 20, sizes.snapshotBytesPerSecond()))),
                small.linkOptions(),
                small.deliveryLimits(),
                new MatcherOptions.Threading(
                        /* isSingleThreaded= */ seed % 5 == 0, RING_SIZES.get(Math.floorMod(seed, RING_SIZES.size()))));
    }

    private Simulator.Options createMachines() {
        Simulator.Options defaults = Simulator.Options.DEFAULT;
        return new Simulator.Options(
                new Simulator.Delay(30_000, Draws.drawValue(random, List.of(100_000L, 200_000L, 2_000_000L))),
                new Simulator.Delay(100_000, Draws.drawValue(random, List.of(200_000L, 500_000L, 3_000_000L))),
                defaults.iterationDelay(),
                Draws.drawValue(random, List.of(4096, 16_384, defaults.socketBufferBytes())),
                Draws.drawValue(random, List.of(0.0, defaults.shortTransferProbability())));
    }

    /** The first session always trades. */
    private SessionDefinition createSession(int index) {
        return ClusterPlan.createSession(
                index,
                random.nextInt(4) > 0 ? FixVersion.FIX_4_4 : FixVersion.FIX_5_0_SP2,
                /* dropCopy= */ index > 0 && random.nextInt(6) == 0,
                /* cancelOnDisconnect= */ random.nextInt(3) == 0,
                /* resetAtEndOfDay= */ variesLogons && random.nextInt(3) == 0,
                random.nextInt(4) > 0
                        ? SelfTradePolicy.ALLOW
                        : Draws.drawValue(
                                random,
                                List.of(
                                        SelfTradePolicy.CANCEL_INCOMING,
                                        SelfTradePolicy.CANCEL_RESTING,
                                        SelfTradePolicy.CANCEL_BOTH)),
                random.nextInt(5) > 0 ? SessionLimits.NONE : new SessionLimits(20, 40, 30, 0, 0));
    }

    /** Returns 1 with probability {@code 1 / bound}, and otherwise 0. */
    private int drawOneIn(int bound) {
        return random.nextInt(bound) == 0 ? 1 : 0;
    }
}
