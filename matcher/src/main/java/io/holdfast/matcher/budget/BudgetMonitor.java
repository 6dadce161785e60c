package io.holdfast.matcher.budget;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FairShare;
import io.holdfast.config.HostShare;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineCounters;
import io.holdfast.engine.SessionQueries;
import io.holdfast.engine.VenueQueries;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.GatewaySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares what the replicated state needs with the matchers' budgets, and has the leader act on the result. */
public final class BudgetMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(BudgetMonitor.class);
    private static final long MIB = 1024 * 1024;
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);
    private static final long URGENT_SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(5);

    /**
     * Freed records serve only their own table, so the allocated memory can outgrow the used one. Each byte of it above
     * the host's share counts this many times, which keeps the excess below a quarter.
     */
    private static final int EXCESS_MEMORY_WEIGHT = 4;

    /** {@code hostMemoryBytes} is all that the nodes of this matcher's host share. The suppliers return the disk space that the archive needs. */
    public record Limits(
            long hostMemoryBytes, RaftConfig.Sizes logSizes, LongSupplier closedDayBytes, LongSupplier openDayBytes) {}

    private final Engine engine;
    private final Replica replica;
    private final MemberBudgets members;
    private final DiskBudgetProbe diskProbe;
    private final QuotaPublisher publisher;
    private final EvictionController evictions;
    private final BudgetMetrics metrics;
    private final Limits limits;
    private final GatewaySet configuredGateways;
    private final long maxAllocatedBytes;
    private final FirmSuspensions suspensions;
    private BitSet restrictedSessions = new BitSet();
    private BitSet suspendedSessions = new BitSet();

    private StorageSize usage = new StorageSize(0, 0);
    private long nextSampleNs = Long.MIN_VALUE;
    private long lastPollNs;

    /** At this size a table may run out of handles, and the engine would then refuse cancels too. */
    private long maxStateBytes = Long.MAX_VALUE;

    /** {@code gateways} sends each linked gateway the message for its index. */
    public BudgetMonitor(
            ClusterConfig config,
            int matcherIndex,
            Limits limits,
            Environment environment,
            Engine engine,
            Replica replica,
            Proposer proposer,
            Consumer<IntFunction<DirectBuffer>> gateways,
            Metrics metrics) {
        HostShare share = HostShare.ofMatcher(config, matcherIndex);
        long memoryBudgetBytes = share.computeMemoryBudget(limits.hostMemoryBytes());
        this.engine = engine;
        this.replica = replica;
        this.metrics = new BudgetMetrics(metrics);
        configuredGateways = config.getGatewaySet();
        this.limits = limits;
        maxAllocatedBytes = Math.max(memoryBudgetBytes, share.deriveMemoryBudget(limits.hostMemoryBytes()));
        members = new MemberBudgets(matcherIndex, config.matchers().size());
        suspensions = new FirmSuspensions(sessionId -> engine.getSessions().getFirmId(sessionId));
        publisher = new QuotaPublisher(engine, proposer, gateways);
        evictions =
                new EvictionController(engine, proposer, environment.getClock().getNanoTime());
        diskProbe = new DiskBudgetProbe(environment, share, diskBytes -> {
            engine.setDiskBudget(diskBytes);
            members.publishOwnBudget(new StorageSize(Math.min(memoryBudgetBytes, maxStateBytes), diskBytes));
        });
    }

    /** {@code listener} gets what the data directory leaves of this matcher's disk budget, once a second. */
    public void setFreeDiskListener(LongConsumer listener) {
        diskProbe.setFreeBytesListener(listener);
    }

    /** Returns the handler of the peers' MatcherBudget messages. */
    public LinkHandler getPeerHandler() {
        return members;
    }

    public void onReportAppended(int sessionId, DirectBuffer buffer, int offset, int length) {
        suspensions.onReport(sessionId, buffer, offset, length);
    }

    public void onGatewayResponse(int sessionId, int length) {
        suspensions.onGatewayResponse(sessionId, length);
    }

    public void onHeldRefusal(int sessionId) {
        suspensions.onHeldRefusal(sessionId);
    }

    /** A replay suspends nobody, because that suspension may have ended long ago. */
    public void onFirmSuspended(int firmId) {
        if (replica.isServing()) {
            suspensions.adoptSuspension(firmId, lastPollNs);
        }
    }

    public void pollTimer(long nowNs) {
        lastPollNs = nowNs;
        long advanceNs = suspensions.isUpdateUrgent() ? SAMPLE_INTERVAL_NS - URGENT_SAMPLE_INTERVAL_NS : 0;
        if (nowNs + advanceNs < nextSampleNs) {
            return;
        }
        diskProbe.pollTimer(nowNs);
        evictions.sampleLoad(nowNs);
        StorageDemand demand = measureDemand();
        // No restriction and no forced eviction starts below half of a budget.
        engine.setSpareDiskSpace(members.getOwnBudget().diskBytes() / 2
                - demand.estimateMaxSize().diskBytes());
        if (!replica.isServing() || sampleUsage(demand, nowNs)) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
        }
    }

    /** Describes this matcher's own budget while it is nearly used up. */
    public @Nullable String findNote() {
        StorageSize budget = members.getOwnBudget();
        if (usage.computeFractionOf(budget) < FairShare.FIRST_RESTRICTION_FRACTION) {
            return null;
        }
        return "near its storage budget: memory %d of %d MiB, disk %d of %d MiB, restricted sessions %d, suspended sessions %d"
                .formatted(
                        usage.memoryBytes() / MIB,
                        budget.memoryBytes() / MIB,
                        usage.diskBytes() / MIB,
                        budget.diskBytes() / MIB,
                        restrictedSessions.cardinality(),
                        suspendedSessions.cardinality());
    }

    /** Returns false if it must be repeated at once. */
    private boolean sampleUsage(StorageDemand demand, long nowNs) {
        maxStateBytes = demand.stateBytes() + engine.getVenue().getMaxStateGrowthBytes();
        StorageSize budget = members.findMajorityBudget(demand.estimateMaxSize());
        StorageSize required = demand.estimateRequiredSize();
        usage = demand.estimateUsage(budget);
        BitSet restrictedFirms = findRestrictedFirms(budget, demand.estimateExpectedSize());
        suspensions.updateSuspensions(restrictedFirms, engine.getSessions().getFirmCount(), demand, budget, nowNs);
        updateSessions(restrictedFirms);
        metrics.setValues(
                usage,
                required,
                members.getOwnBudget(),
                restrictedSessions.cardinality(),
                suspendedSessions.cardinality());
        if (!replica.isLeader() || !engine.isVersionServed()) {
            return true;
        }
        double usedFraction = usage.computeFractionOf(budget);
        int gatewayCount =
                configuredGateways.mergeWith(engine.getSessions().getGateways()).countMembers();
        publisher.broadcastRestrictions(
                restrictedSessions,
                suspendedSessions,
                usedFraction,
                () -> new BacklogShares(demand.computeMaxBacklogBytes(budget), gatewayCount, engine.getSessions()),
                nowNs);
        evictions.proposeLevel(usedFraction);
        publisher.cancelSuspendedOrders(suspendedSessions);
        publisher.refuseStatusJobs(restrictedSessions);
        return publisher.proposeQuota(usedFraction >= FairShare.EXHAUSTED_FRACTION);
    }

    private StorageDemand measureDemand() {
        VenueQueries venue = engine.getVenue();
        EngineCounters counters = venue.getCounters();
        long excessBytes = Math.max(0, counters.stateBytes() - maxAllocatedBytes);
        return new StorageDemand(
                venue.getUsedStateBytes() + EXCESS_MEMORY_WEIGHT * excessBytes,
                venue.estimateImageBytes(),
                venue.getStoreSizes().getRequiredBytes() + venue.estimateOpenAttributeBytes(),
                venue.getStoreSizes().estimateGrowthRatio(),
                limits.closedDayBytes().getAsLong(),
                limits.openDayBytes().getAsLong(),
                counters.restingOrderCount(),
                limits.logSizes());
    }

    private void updateSessions(BitSet restrictedFirms) {
        BitSet restricted = restrictedFirms.isEmpty() ? new BitSet() : selectSessions(restrictedFirms::get);
        BitSet suspended = suspensions.isEmpty() ? new BitSet() : selectSessions(suspensions::isSuspended);
        if (restrictedSessions.isEmpty() && !restricted.isEmpty()) {
            LOG.warn("the majority's storage budget is nearly used up: new orders of the heaviest firms are refused");
        } else if (!restrictedSessions.isEmpty() && restricted.isEmpty()) {
            LOG.info("the storage budget restricts no firm any more");
        }
        listAddedFirms(suspendedSessions, suspended)
                .forEach(firm ->
                        LOG.warn("firm {} is suspended: its refused requests would exceed a storage budget", firm));
        listAddedFirms(suspended, suspendedSessions).forEach(firm -> LOG.info("firm {} is no longer suspended", firm));
        restrictedSessions = restricted;
        suspendedSessions = suspended;
    }

    /** Returns the firms of the sessions that are in {@code sessions} but not in {@code baseSessions}. */
    private List<String> listAddedFirms(BitSet baseSessions, BitSet sessions) {
        return sessions.stream()
                .filter(sessionId -> !baseSessions.get(sessionId))
                .mapToObj(engine.getSessions()::getFirmName)
                .distinct()
                .toList();
    }

    private BitSet selectSessions(IntPredicate isFirmSelected) {
        SessionQueries sessions = engine.getSessions();
        return IntStream.range(0, sessions.getSessionCount())
                .filter(sessionId -> isFirmSelected.test(sessions.getFirmId(sessionId)))
                .collect(BitSet::new, BitSet::set, BitSet::or);
    }

    private BitSet findRestrictedFirms(StorageSize budget, StorageSize expected) {
        BitSet restrictedFirms = new BitSet();
        SessionQueries sessions = engine.getSessions();
        restrictFirms(
                restrictedFirms,
                usage.computeMemoryFractionOf(budget),
                /* reserveFraction= */ 0,
                sessions::estimateMemoryBytes,
                () -> 0);
        double diskFraction = usage.computeDiskFractionOf(budget);
        // The disk holds two images of the memory.
        restrictFirms(
                restrictedFirms,
                diskFraction,
                Math.max(0, diskFraction - expected.computeDiskFractionOf(budget)),
                id -> sessions.estimateStoreBytes(id)
                        + 2 * sessions.estimateMemoryBytes(id)
                        + sessions.getRestingOrderCount(id) * StorageDemand.CANCEL_REPORT_BYTES,
                engine.getVenue().getStoreSizes()::getPurgedBytes);
        return restrictedFirms;
    }

    /**
     * Divides {@code usedFraction} of one resource among the firms: its part {@code reserveFraction} by their resting orders,
     * and the rest by their sessions' bytes. No firm pays for the {@code purgedBytes}.
     */
    private void restrictFirms(
            BitSet restrictedFirms,
            double usedFraction,
            double reserveFraction,
            IntToLongFunction sessionBytes,
            LongSupplier purgedBytes) {
        if (usedFraction < FairShare.FIRST_RESTRICTION_FRACTION) {
            return;
        }
        SessionQueries sessions = engine.getSessions();
        long[] firmBytes = new long[sessions.getFirmCount()];
        long[] firmOrderCounts = new long[firmBytes.length];
        for (int sessionId = 0; sessionId < sessions.getSessionCount(); sessionId++) {
            int firmId = sessions.getFirmId(sessionId);
            firmBytes[firmId] += sessionBytes.applyAsLong(sessionId);
            firmOrderCounts[firmId] += sessions.getRestingOrderCount(sessionId);
        }
        double fractionPerByte = (usedFraction - reserveFraction)
                / Math.max(1, Arrays.stream(firmBytes).sum() + purgedBytes.getAsLong());
        double fractionPerOrder =
                reserveFraction / Math.max(1, Arrays.stream(firmOrderCounts).sum());
        for (int firmId = 0; firmId < firmBytes.length; firmId++) {
            double firmFraction = firmBytes[firmId] * fractionPerByte + firmOrderCounts[firmId] * fractionPerOrder;
            if (FairShare.isExceeded(firmFraction, usedFraction, firmBytes.length)) {
                restrictedFirms.set(firmId);
            }
        }
    }
}
