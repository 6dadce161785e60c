package io.holdfast.matcher;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.GatewayConfig;
import io.holdfast.config.HostShare;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.MachineProfile;
import io.holdfast.config.MatcherConfig;
import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.EngineConfig;
import io.holdfast.engine.pipeline.PipelineConfig;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.platform.Disk;
import io.holdfast.platform.link.LinkTransport;
import java.util.function.Function;
import java.util.stream.Stream;

/** The sizes of a matcher's buffers and files, which cluster.toml does not set. */
public record MatcherOptions(
        EngineConfig engineConfig,
        RaftConfig.Sizes logSizes,
        LinkTransport.Options linkOptions,
        DeliveryLimits deliveryLimits,
        Threading threading) {
    private static final int PRODUCTION_LINK_BUFFER_BYTES = 128 * 1024;
    private static final int PRODUCTION_RING_BYTES = 512 * 1024;

    /**
     * How consensus, the gateways' I/O and the engine run.
     *
     * @param isSingleThreaded whether they share one event loop
     * @param ringBytes the capacity of each ring between them, a power of two
     */
    public record Threading(boolean isSingleThreaded, int ringBytes) {}

    public MatcherOptions {
        if (linkOptions.maxSendBufferBytes() < 2 * deliveryLimits.reportQueueBytes()) {
            throw new IllegalArgumentException("maxSendBufferBytes is " + linkOptions.maxSendBufferBytes()
                    + ", expected at least twice reportQueueBytes=" + deliveryLimits.reportQueueBytes());
        }
    }

    public static MatcherOptions createForProduction(MatcherSettings settings) {
        RaftConfig.Sizes sizes = RaftConfig.Sizes.DEFAULT;
        LinkTransport.Options links = LinkTransport.Options.DEFAULT;
        return new MatcherOptions(
                EngineConfig.forProduction(),
                new RaftConfig.Sizes(
                        sizes.maxEntryLength(),
                        sizes.cacheBytes(),
                        sizes.segmentBytes(),
                        settings.snapshotThresholdBytes(),
                        sizes.snapshotBytesPerSecond()),
                // The buffers start large, so that none grows during a failover.
                new LinkTransport.Options(
                        PRODUCTION_LINK_BUFFER_BYTES,
                        links.maxSendBufferBytes(),
                        links.livenessTimeoutNs(),
                        links.isCompressed()),
                DeliveryLimits.DEFAULT,
                new Threading(/* isSingleThreaded= */ false, PRODUCTION_RING_BYTES));
    }

    /** Sizes a production matcher for its share of this machine. */
    static MatcherOptions createForMachine(ClusterConfig config, int matcherIndex, Disk disk) {
        HostShare share = HostShare.ofMatcher(config, matcherIndex);
        MatcherOptions options = createForProduction(share.limitSnapshotThreshold(config.matcherSettings(), disk));
        int helperCount = MachineProfile.detectProfile(config.matchers(), config.gateways())
                .getEngineHelperCount(share.matcherCount());
        return new MatcherOptions(
                options.engineConfig
                        .withoutWarmUp()
                        .withThreadCount(Math.min(1 + helperCount, PipelineConfig.MAX_USEFUL_THREAD_COUNT)),
                options.logSizes,
                options.linkOptions,
                options.deliveryLimits,
                new Threading(config.isMatcherSingleThreaded(), PRODUCTION_RING_BYTES));
    }

    /** Sizes a production learner, whose engine gets a helper thread if its host has a core to spare. */
    public static MatcherOptions createForLearner(ClusterConfig config, int learnerId) {
        MatcherOptions options = createForProduction(config.matcherSettings());
        String host = config.getLearner(learnerId).host();
        long nodeCount = Stream.of(
                        config.matchers().stream().map(MatcherConfig::host),
                        config.gateways().stream().map(GatewayConfig::host),
                        config.learners().stream().map(LearnerConfig::host))
                .flatMap(Function.identity())
                .filter(host::equals)
                .count();
        int helperCount = MachineProfile.detectProfile((int) nodeCount).getEngineHelperCount(/* matchersPerHost= */ 1);
        return new MatcherOptions(
                options.engineConfig
                        .withoutWarmUp()
                        .withThreadCount(Math.min(1 + helperCount, PipelineConfig.MAX_USEFUL_THREAD_COUNT)),
                options.logSizes,
                options.linkOptions,
                options.deliveryLimits,
                options.threading);
    }

    /** Small buffers, and limits that a warm-up's traffic reaches as rarely as production's does. */
    public static MatcherOptions createForWarmUp() {
        return new MatcherOptions(
                EngineConfig.forWarmUp(),
                RaftConfig.Sizes.WARM_UP,
                LinkTransport.Options.DEFAULT,
                DeliveryLimits.DEFAULT,
                new Threading(/* isSingleThreaded= */ false, 16 << 10));
    }

    /** Small heap buffers and low limits. An entry holds 8 KiB, which is more than a gateway's window. */
    public static MatcherOptions createForSimulation() {
        return new MatcherOptions(
                EngineConfig.forSimulation(),
                RaftConfig.Sizes.SMALL,
                LinkTransport.Options.DEFAULT,
                DeliveryLimits.SMALL,
                new Threading(/* isSingleThreaded= */ false, 16 << 10));
    }

    public MatcherOptions withThreading(Threading newThreading) {
        return new MatcherOptions(engineConfig, logSizes, linkOptions, deliveryLimits, newThreading);
    }
}
