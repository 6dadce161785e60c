package io.holdfast.matcher.budget;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FairShare;
import io.holdfast.config.HostShare;
import io.holdfast.config.Metrics;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.Engine;
import io.holdfast.engine.EngineCounters;
import io.holdfast.engine.MessageConsumer;
import io.holdfast.engine.SessionQueries;
import io.holdfast.matcher.replica.Proposer;
import io.holdfast.matcher.replica.Replica;
import io.holdfast.platform.Environment;
import io.holdfast.platform.link.LinkHandler;
import io.holdfast.protocol.GatewaySet;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntToLongFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Compares what the replicated state needs with the matchers' budgets, and has the leader act on the result. */
public final class BudgetMonitor {
    private static final Logger LOG = LoggerFactory.getLogger(BudgetMonitor.class);
    private static final long MIB = 1024 * 1024;
    private static final long SAMPLE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(50);

    /**
     * Freed records serve only their own table, so the allocated memory can outgrow the used one. Each byte of it above
     * the host's share counts this many times, which keeps the excess below a quarter.
     */
    private static final int EXCESS_MEMORY_WEIGHT = 4;

    /** {@code hostMemoryBytes} is all that the nodes of this matcher's host share. {@code archiveBytes} is the disk space that the archive needs. */
    public record Limits(long hostMemoryBytes, RaftConfig.Sizes logSizes, LongSupplier archiveBytes) {}

    private final Engine engine;
    private final Replica replica;
    private final MemberBudgets members;
    private final DiskBudgetProbe diskProbe;
    private final QuotaPublisher publisher;
    private final BudgetMetrics metrics;
    private final RaftConfig.Sizes logSizes;
    private final LongSupplier archiveBytes;
    private final GatewaySet configuredGateways;
    private final long maxAllocatedBytes;
    private final BitSet restrictedSessions = new BitSet();

    private StorageSize usage = new StorageSize(0, 0);
    private long nextSampleNs = Long.MIN_VALUE;

    /** {@code gateways} sends a message to every linked gateway. */
    public BudgetMonitor(
            ClusterConfig config,
            int matcherIndex,
            Limits limits,
            Environment environment,
            Engine engine,
            Replica replica,
            Proposer proposer,
            MessageConsumer gateways,
            Metrics metrics) {
        HostShare share = HostShare.ofMatcher(config, matcherIndex);
        long memoryBudgetBytes = share.computeMemoryBudget(limits.hostMemoryBytes());
        this.engine = engine;
        this.replica = replica;
        this.metrics = new BudgetMetrics(metrics);
        configuredGateways = config.getGatewaySet();
        logSizes = limits.logSizes();
        archiveBytes = limits.archiveBytes();
        maxAllocatedBytes = Math.max(memoryBudgetBytes, share.deriveMemoryBudget(limits.hostMemoryBytes()));
        members = new MemberBudgets(matcherIndex, config.matchers().size());
        publisher = new QuotaPublisher(engine, proposer, gateways);
        diskProbe = new DiskBudgetProbe(
                environment,
                share,
                diskBytes -> members.publishOwnBudget(new StorageSize(memoryBudgetBytes, diskBytes)));
    }

    /** Returns the handler of the peers' MatcherBudget messages. */
    public LinkHandler getPeerHandler() {
        return members;
    }

    public void pollTimer(long nowNs) {
        if (nowNs < nextSampleNs) {
            return;
        }
        diskProbe.pollTimer(nowNs);
        if (!replica.isServing() || sampleUsage(nowNs)) {
            nextSampleNs = nowNs + SAMPLE_INTERVAL_NS;
        }
    }

    /** Describes this matcher's own budget while it is nearly used up. */
    public @Nullable String findNote() {
        StorageSize budget = members.getOwnBudget();
        if (usage.computeFractionOf(budget) < FairShare.FIRST_RESTRICTION_FRACTION) {
            return null;
        }
        return "near its storage budget: memory %d of %d MiB, disk %d of %d MiB, restricted sessions %d"
                .formatted(
                        usage.memoryBytes() / MIB,
                        budget.memoryBytes() / MIB,
                        usage.diskBytes() / MIB,
                        budget.diskBytes() / MIB,
                        restrictedSessions.cardinality());
    }

    /** Returns false if it must be repeated at once. */
    private boolean sampleUsage(long nowNs) {
        EngineCounters counters = engine.getVenue().getCounters();
        // Every report of an order repeats its fields.
        long orderFieldBytes = engine.getVenue().estimateOpenAttributeBytes();
        StorageSize baseUsage = estimateUsage(counters, orderFieldBytes);
        StorageSize maxUsage = estimateUsage(
                counters, orderFieldBytes + counters.restingOrderCount() * StorageSize.ORDER_RESERVE_BYTES);
        long reserveBytes = Math.max(0, maxUsage.diskBytes() - baseUsage.diskBytes());
        StorageSize budget = members.findMajorityBudget(maxUsage);
        usage = baseUsage.addCountedReserve(budget, reserveBytes);
        updateRestrictedSessions(budget, baseUsage);
        metrics.setValues(usage, members.getOwnBudget(), restrictedSessions.cardinality());
        if (!replica.isLeader() || !engine.isVersionServed()) {
            return true;
        }
        double usedFraction = usage.computeFractionOf(budget);
        int gatewayCount =
                configuredGateways.mergeWith(engine.getSessions().getGateways()).countMembers();
        publisher.broadcastRestrictions(
                restrictedSessions,
                usedFraction,
                baseUsage.computeMaxBacklogBytes(budget, reserveBytes, gatewayCount),
                nowNs);
        publisher.refuseStatusJobs(restrictedSessions);
        return publisher.proposeQuota(usedFraction >= FairShare.EXHAUSTED_FRACTION);
    }

    private StorageSize estimateUsage(EngineCounters counters, long extraReportBytes) {
        long excessBytes = Math.max(0, counters.stateBytes() - maxAllocatedBytes);
        return StorageSize.estimateUsage(
                        counters,
                        engine.getVenue().getUsedStateBytes() + EXCESS_MEMORY_WEIGHT * excessBytes,
                        engine.getVenue().estimateImageBytes(),
                        logSizes,
                        extraReportBytes)
                .addDiskBytes(archiveBytes.getAsLong());
    }

    /** {@code baseUsage} excludes the reserve of the resting orders. */
    private void updateRestrictedSessions(StorageSize budget, StorageSize baseUsage) {
        boolean wasEmpty = restrictedSessions.isEmpty();
        restrictedSessions.clear();
        SessionQueries sessions = engine.getSessions();
        restrictFirms(
                usage.computeMemoryFractionOf(budget),
                /* reserveFraction= */ 0,
                sessions::estimateMemoryBytes,
                () -> 0);
        double diskFraction = usage.computeDiskFractionOf(budget);
        // The disk holds two images of the memory.
        restrictFirms(
                diskFraction,
                diskFraction - baseUsage.computeDiskFractionOf(budget),
                id -> sessions.estimateStoreBytes(id)
                        + 2 * sessions.estimateMemoryBytes(id)
                        + sessions.getRestingOrderCount(id) * StorageSize.CANCEL_REPORT_BYTES,
                engine.getVenue()::getPurgedStoreBytes);
        if (wasEmpty && !restrictedSessions.isEmpty()) {
            LOG.warn("the majority's storage budget is nearly used up: new orders of the heaviest firms are refused");
        } else if (!wasEmpty && restrictedSessions.isEmpty()) {
            LOG.info("the storage budget restricts no firm any more");
        }
    }

    /**
     * Divides {@code usedFraction} of one resource among the firms: its part {@code reserveFraction} by their resting orders,
     * and the rest by their sessions' bytes. No firm pays for the {@code purgedBytes}.
     */
    private void restrictFirms(
            double usedFraction, double reserveFraction, IntToLongFunction sessionBytes, LongSupplier purgedBytes) {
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
        for (int sessionId = 0; sessionId < sessions.getSessionCount(); sessionId++) {
            int firmId = sessions.getFirmId(sessionId);
            double firmFraction = firmBytes[firmId] * fractionPerByte + firmOrderCounts[firmId] * fractionPerOrder;
            if (FairShare.isExceeded(firmFraction, usedFraction, firmBytes.length)) {
                restrictedSessions.set(sessionId);
            }
        }
    }
}
