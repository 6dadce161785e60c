package io.holdfast.config;

import io.holdfast.platform.NodeId;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * The addresses of one learner. Operator commands dial {@code adminPort}, and subscribers {@code fixPort} and {@code
 * binaryPort}, all on {@code host}; the learner itself listens on {@code bindHost}. Every port but {@code adminPort} may be
 * 0, which turns it off.
 *
 * @param id the IDs of the learners may have gaps, because one is removed by deleting its table
 * @param site null if the learner is a site of its own
 */
public record LearnerConfig(
        int id,
        String host,
        String bindHost,
        int adminPort,
        int fixPort,
        int binaryPort,
        int metricsPort,
        @Nullable String site) {
    /** Every ID is below it. */
    public static final int MAX_COUNT = 16;

    public LearnerConfig(
            int id, String host, String bindHost, int adminPort, int fixPort, int binaryPort, int metricsPort) {
        this(id, host, bindHost, adminPort, fixPort, binaryPort, metricsPort, /* site= */ null);
    }

    public LearnerConfig withSite(@Nullable String newSite) {
        return new LearnerConfig(id, host, bindHost, adminPort, fixPort, binaryPort, metricsPort, newSite);
    }

    public NodeId getNodeId() {
        return NodeId.ofLearner(id);
    }

    public InetSocketAddress getAdminBindAddress() {
        return new InetSocketAddress(bindHost, adminPort);
    }
}
