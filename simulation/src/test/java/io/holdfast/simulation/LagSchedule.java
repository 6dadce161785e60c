package io.holdfast.simulation;

import static io.holdfast.simulation.Durations.MILLISECOND_NS;
import static io.holdfast.simulation.Durations.SECOND_NS;

import io.holdfast.platform.Membership;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.protocol.Deadlines;
import java.util.List;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * Makes a minority of the followers lag, and fails the leader during their catch-up. A majority runs throughout, so the
 * failover may not become an outage unless it needs a snapshot, and the leader may not count a follower as healthy while it is a second behind.
 */
final class LagSchedule {
    static final long FIRST_SEED = 5_200_000_000L;
    static final int SEED_PERIOD = 8;
    static final String FAILOVER_COUNT_NAME = "failovers beside lagging followers";
    static final String JITTER_COUNT_NAME = "runs with fsync jitter";

    private static final String DOWNLOAD_COUNT_NAME =
            "log SnapshotInstaller: Downloading the snapshot at entry {}, {} bytes, from matcher-{}; {} of its files are already here";
    private static final long FAILOVER_TIMEOUT_NS = Deadlines.MIN_OUTAGE_NS;

    /** A simulated snapshot has hundreds of small files, each of which takes several disk operations. */
    private static final long DOWNLOAD_FAILOVER_TIMEOUT_NS = 10 * SECOND_NS;

    private static final long MAX_HEALTHY_LAG_NS = SECOND_NS;
    private static final long STEP_NS = 10 * MILLISECOND_NS;
    private static final long CATCH_UP_TIMEOUT_NS = 10 * SECOND_NS;

    private final Simulation simulation;
    private final SimulatedCluster cluster;
    private final RandomGenerator random;
    private final NavigableMap<Long, Long> commitIndexesByTimeNs = new TreeMap<>();
    private long initialDownloadCount;

    LagSchedule(Simulation simulation, RandomGenerator random) {
        this.simulation = simulation;
        this.random = random;
        cluster = simulation.cluster;
        commitIndexesByTimeNs.put(Long.MIN_VALUE, 0L);
    }

    static boolean isUsedBy(long seed, ClusterPlan plan) {
        return seed >= FIRST_SEED
                && seed % SEED_PERIOD == 0
                && plan.config().matchers().size() > 1;
    }

    /** Gives some seeds of every schedule up to 20 ms of jitter on all matchers' fsyncs, until the faults end. */
    static void addSyncJitter(Simulation simulation) {
        RandomGenerator random = new SplittableRandom(~simulation.seed);
        if (simulation.seed >= FIRST_SEED && random.nextInt(3) == 0) {
            long maxJitterNs = random.nextLong(2 * MILLISECOND_NS, 20 * MILLISECOND_NS);
            simulation.report.printTrace(() -> "fsync jitter of up to " + maxJitterNs + " ns");
            simulation.report.addCount(JITTER_COUNT_NAME, 1);
            simulation.cluster.matchers.forEach(
                    matcher -> matcher.node.getDisk().setMaxJitterNs(maxJitterNs));
        }
    }

    void injectFaults() {
        long endNs =
                simulation.simulator.getNowNs() + simulation.load.duration().toNanos();
        while (simulation.simulator.getNowNs() < endNs) {
            waitUntilAllAreHealthy();
            initialDownloadCount = simulation.report.getCount(DOWNLOAD_COUNT_NAME);
            pauseFollowers();
            runAndCheckHealth(random.nextLong(random.nextBoolean() ? 50 * MILLISECOND_NS : 500 * MILLISECOND_NS));
            cluster.findLeader().ifPresent(this::failLeader);
        }
        waitUntilAllAreHealthy();
    }

    private void pauseFollowers() {
        MatcherMember leader = cluster.findLeader().orElseThrow();
        List<MatcherMember> followers = Draws.drawSubset(
                random,
                cluster.matchers.stream()
                        .filter(matcher -> !matcher.equals(leader))
                        .toList(),
                cluster.matchers.size() / 2);
        simulation.report.printTrace(() -> "FAULT pause of " + followers);
        long durationNs = random.nextLong(3 * SECOND_NS);
        for (MatcherMember follower : followers) {
            follower.faults.recordNodeFault(durationNs);
            follower.node.pause();
        }
        runAndCheckHealth(durationNs);
        followers.forEach(follower -> follower.node.resume());
    }

    private void failLeader(MatcherMember leader) {
        simulation.report.printTrace(() -> "FAULT failure of the leader " + leader.id);
        simulation.report.addCount(FAILOVER_COUNT_NAME, 1);
        SimulatedNode node = leader.node;
        Draws.<Runnable>drawValue(random, List.of(node::kill, node::powerOff, node::pause))
                .run();
        long commitIndex = leader.getLog().getCommitIndex();
        long startNs = simulation.simulator.getNowNs();
        while (commitIndexesByTimeNs.lastEntry().getValue() <= commitIndex) {
            boolean hasDownloaded = simulation.report.getCount(DOWNLOAD_COUNT_NAME) > initialDownloadCount;
            if (simulation.simulator.getNowNs() - startNs
                    > (hasDownloaded ? DOWNLOAD_FAILOVER_TIMEOUT_NS : FAILOVER_TIMEOUT_NS)) {
                throw new AssertionError("no new leader has committed within the timeout: " + cluster.members);
            }
            leader.faults.recordNodeFault(STEP_NS);
            runAndCheckHealth(STEP_NS);
        }
        node.resume();
        leader.startIfStopped();
    }

    private void waitUntilAllAreHealthy() {
        cluster.waitUntil(
                "every matcher is healthy",
                () -> Integer.bitCount(getHealthySet()) == cluster.matchers.size(),
                CATCH_UP_TIMEOUT_NS);
    }

    private void runAndCheckHealth(long durationNs) {
        for (long elapsedNs = 0; elapsedNs < durationNs; elapsedNs += STEP_NS) {
            simulation.simulator.runFor(STEP_NS);
            long nowNs = simulation.simulator.getNowNs();
            cluster.findLeader()
                    .ifPresent(leader ->
                            commitIndexesByTimeNs.put(nowNs, leader.getLog().getCommitIndex()));
            long minIndex =
                    commitIndexesByTimeNs.floorEntry(nowNs - MAX_HEALTHY_LAG_NS).getValue();
            for (MatcherMember matcher : cluster.matchers) {
                if ((getHealthySet() & Membership.toSet(matcher.id.index())) != 0
                        && matcher.getLog().getDurableIndex() < minIndex) {
                    throw new AssertionError(matcher.id + " counts as healthy, but lacks entry " + minIndex);
                }
            }
        }
    }

    private int getHealthySet() {
        return cluster.findLeader()
                .map(leader -> leader.getLog().getHealthySet())
                .orElse(0);
    }
}
