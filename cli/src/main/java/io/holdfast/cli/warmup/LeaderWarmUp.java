package io.holdfast.cli.warmup;

import static java.util.Objects.requireNonNull;

import org.jspecify.annotations.Nullable;

/**
 * Trades through many leader changes, so that the JIT compiles the code of an election and of a leader. A real follower
 * runs neither until a failover waits for both. See journal/failover.md.
 */
public final class LeaderWarmUp {
    private static final int LEADER_CHANGE_COUNT = 30;
    private static final int REQUESTS_PER_TERM = 600;

    private final WarmUpCluster cluster = new WarmUpCluster(() -> false);
    private @Nullable WarmUpClient client;

    /** What a warm-up has exercised. */
    public record Result(long term, long reportCount) {}

    private LeaderWarmUp() {}

    /** Runs on the calling thread, and opens no socket and no file. */
    public static Result runWarmUp() {
        return new LeaderWarmUp().run();
    }

    private Result run() {
        cluster.simulator
                .addNode(
                        "client",
                        environment ->
                                client = new WarmUpClient(cluster.config, environment, cluster.simulator.getRandom()))
                .start();
        runRequests();
        for (int count = 0; count < LEADER_CHANGE_COUNT; count++) {
            cluster.changeLeader(/* isHandover= */ count % 2 == 0);
            runRequests();
        }
        return new Result(requireNonNull(client).getTerm(), getReportCount());
    }

    private long getReportCount() {
        return requireNonNull(client).getReportCount();
    }

    private void runRequests() {
        long endCount = getReportCount() + REQUESTS_PER_TERM;
        cluster.runUntil("reportCount=" + endCount, () -> getReportCount() >= endCount);
    }
}
