package io.holdfast.node.warmup;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.MachineProfile;
import io.holdfast.control.Polling;
import io.holdfast.gateway.GatewayNode;
import io.holdfast.platform.Environment;
import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a node's warm-up in the background, if the machine has the cores for it. */
public final class WarmUpThread {
    private static final Logger LOG = LoggerFactory.getLogger(WarmUpThread.class);
    /** Brokers that wait for a restarted gateway send a Logon within this time, and then need the compiler themselves. */
    private static final Duration GATEWAY_START_DELAY = Duration.ofSeconds(1);

    /** In a longer recovery the warm-up costs little in proportion. */
    private static final Duration MAX_REPLAY_WAIT = Duration.ofMinutes(1);

    static final int GATEWAY_LEADER_CHANGE_COUNT = 6;
    static final int MATCHER_LEADER_CHANGE_COUNT = 30;

    private WarmUpThread() {}

    /**
     * On shared cores the failure timeout is so long that cold code adds little, and the warm-up would slow the start. It waits while
     * {@code isReplaying} holds, because it would take the compiler from the replay. See journal/decisions/match-thread-and-background-work.md.
     */
    public static void startForMatcher(ClusterConfig config, ClusterRestart restart, BooleanSupplier isReplaying) {
        if (detectProfile(config).hasCorePerNode()) {
            startThread(
                    () -> {
                        restart.waitUntilEnded();
                        Polling.waitUntil(() -> !isReplaying.getAsBoolean(), MAX_REPLAY_WAIT);
                    },
                    isCancelled -> VenueWarmUp.runWarmUp(MATCHER_LEADER_CHANGE_COUNT, isCancelled),
                    () -> false,
                    () -> {});
        }
    }

    /** Tells from the {@code log} of a matcher's first start whether its warm-up has yet to end. */
    public static boolean isMatcherWarmingUp(ClusterConfig config, String log) {
        return detectProfile(config).hasCorePerNode() && !log.contains(WarmUpThread.class.getSimpleName());
    }

    /** Call it on the thread of {@code loop}, which runs {@code gateway}. */
    public static void startForGateway(
            ClusterConfig config, GatewayNode gateway, Environment loop, ClusterRestart restart) {
        if (detectProfile(config).hasCorePerNode()) {
            gateway.onWarmUpStarted();
            startThread(
                    () -> Polling.sleepFor(GATEWAY_START_DELAY),
                    isCancelled -> VenueWarmUp.runWarmUp(GATEWAY_LEADER_CHANGE_COUNT, isCancelled),
                    () -> gateway.getMetrics().logonAttempts.getValue() > 0,
                    () -> {
                        loop.execute(
                                () -> gateway.onWarmUpEnded(config.gateways().size()));
                        restart.waitUntilEnded();
                    });
        }
    }

    public static void startForLearner(ClusterConfig config) {
        if (detectProfile(config).hasCorePerNode()) {
            startThread(() -> {}, _ -> VenueWarmUp.runWithMarketData(), () -> false, () -> {});
        }
    }

    private static MachineProfile detectProfile(ClusterConfig config) {
        return MachineProfile.detectProfile(config.matchers(), config.gateways());
    }

    private static void startThread(
            Runnable waitForStart,
            Function<BooleanSupplier, VenueWarmUp.Result> warmUp,
            BooleanSupplier isCancelled,
            Runnable onEnded) {
        Thread.ofPlatform().name("warm-up").daemon().start(() -> {
            waitForStart.run();
            long startNs = System.nanoTime();
            try {
                SocketWarmUp.runWarmUp(isCancelled);
                VenueWarmUp.Result result = warmUp.apply(isCancelled);
                // Otherwise the first load would collect the simulated cluster.
                System.gc();
                LOG.info(
                        "the warm-up took {} ms: {}",
                        TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNs),
                        result);
            } catch (CancellationException e) {
                LOG.info("the warm-up ended early, because a broker has sent a Logon");
            } catch (RuntimeException | Error e) {
                LOG.warn("the warm-up failed, so this node's first load and failover will be slower", e);
            }
            onEnded.run();
        });
    }
}
