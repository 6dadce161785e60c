package io.holdfast.matcher;

import io.holdfast.config.MatcherSettings;
import io.holdfast.consensus.raft.RaftConfig;
import io.holdfast.engine.EngineConfig;
import io.holdfast.matcher.delivery.DeliveryLimits;
import io.holdfast.platform.link.LinkTransport;
import io.holdfast.protocol.Messages;

/** The sizes of a matcher's buffers and files, which cluster.toml does not set. */
public record MatcherOptions(
        EngineConfig engineConfig,
        RaftConfig.Sizes logSizes,
        LinkTransport.Options linkOptions,
        DeliveryLimits deliveryLimits) {
    private static final int PRODUCTION_LINK_BUFFER_BYTES = 128 * 1024;
    private static final int MIN_ENTRY_LENGTH = Messages.LENGTH_PREFIX_SIZE + Messages.MAX_BATCH_LENGTH;

    public MatcherOptions {
        if (logSizes.maxEntryLength() < MIN_ENTRY_LENGTH) {
            throw new IllegalArgumentException(
                    "maxEntryLength is " + logSizes.maxEntryLength() + ", expected at least " + MIN_ENTRY_LENGTH);
        }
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
                        PRODUCTION_LINK_BUFFER_BYTES, links.maxSendBufferBytes(), links.livenessTimeoutNs()),
                DeliveryLimits.DEFAULT);
    }

    /** Small heap buffers and low limits, except that an entry must hold the longest RequestBatch. */
    public static MatcherOptions createForSimulation() {
        RaftConfig.Sizes sizes = RaftConfig.Sizes.SMALL;
        return new MatcherOptions(
                EngineConfig.forSimulation(),
                new RaftConfig.Sizes(
                        MIN_ENTRY_LENGTH,
                        2 * sizes.cacheBytes(),
                        2 * sizes.segmentBytes(),
                        sizes.snapshotThresholdBytes(),
                        sizes.snapshotBytesPerSecond()),
                LinkTransport.Options.DEFAULT,
                DeliveryLimits.SMALL);
    }
}
