package io.holdfast.matcher.learner;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedSubscribers;
import io.holdfast.config.LearnerConfig;
import io.holdfast.config.Metrics;
import io.holdfast.config.TlsSettings;
import io.holdfast.engine.SessionQueries;
import io.holdfast.marketdata.FeedSettings;
import io.holdfast.marketdata.MarketDataService;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.BookListener;
import java.net.InetSocketAddress;
import java.util.function.Supplier;
import org.agrona.concurrent.UnsafeBuffer;

/** Connects a learner's engine to its market data service. It runs on the engine's loop. */
final class LearnerFeeds {
    private static final int MAX_DEFINITION_LENGTH = 2048;

    /** In production the rings then absorb a stall of the FIX port of 300 ms at peak, without delaying the binary port. */
    private static final int RING_SIZE_FACTOR = 16;

    private final MarketDataService service;
    private final UnsafeBuffer definition = new UnsafeBuffer(new byte[MAX_DEFINITION_LENGTH]);
    private long directoryVersion;

    LearnerFeeds(
            ClusterConfig config,
            int learnerId,
            Environment environment,
            Supplier<FeedSubscribers> subscribers,
            int ringBytes,
            Metrics metrics) {
        LearnerConfig learner = config.getLearner(learnerId);
        TlsSettings tls = config.fixTls();
        service = new MarketDataService(
                environment,
                new FeedSettings(
                        new InetSocketAddress(learner.bindHost(), learner.binaryPort()),
                        new InetSocketAddress(learner.bindHost(), learner.fixPort()),
                        tls == null ? null : tls.createContext(),
                        subscribers,
                        config.gatewaySettings().sendingTimeTolerance(),
                        config.gatewaySettings().maxFailedLogonsPerMinute(),
                        FeedSettings.PRODUCTION_REPLAY_BYTES,
                        RING_SIZE_FACTOR * ringBytes),
                metrics);
    }

    BookListener getBookListener() {
        return service.getBookListener();
    }

    /** Ends each iteration of the loop. See {@link MarketDataService#flushEvents}. */
    void publishChanges(SessionQueries sessions, long currentAsOfNs) {
        if (sessions.getDirectoryVersion() < directoryVersion) {
            // The state is being replaced.
            directoryVersion = 0;
            service.removeSessions();
        }
        while (directoryVersion < sessions.getDirectoryVersion()) {
            int sessionId = sessions.findSessionChangedAfter(directoryVersion);
            directoryVersion = sessions.getSessionVersion(sessionId);
            sessions.encodeSessionDefinition(sessionId, definition, 0);
            service.defineSession(definition);
        }
        service.flushEvents(currentAsOfNs);
    }
}
