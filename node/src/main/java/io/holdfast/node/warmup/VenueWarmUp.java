package io.holdfast.node.warmup;

import static java.util.Objects.requireNonNull;

import io.holdfast.config.BrokerEntry;
import io.holdfast.config.ClusterConfig;
import io.holdfast.config.FeedEntry;
import io.holdfast.config.SessionDefinition;
import io.holdfast.config.file.SessionsFile;
import io.holdfast.control.operator.MarketClient;
import io.holdfast.gateway.GatewayNode;
import io.holdfast.gateway.metrics.GatewayMetrics;
import io.holdfast.loadgen.broker.BrokerFleet;
import io.holdfast.loadgen.broker.Phase;
import io.holdfast.loadgen.feed.SubscriberFleet;
import io.holdfast.loadgen.options.FeedOptions;
import io.holdfast.loadgen.options.LoadOptions;
import io.holdfast.loadgen.options.Misbehavior;
import io.holdfast.loadgen.options.VenueDescription;
import io.holdfast.platform.NodeId;
import io.holdfast.protocol.sbe.InstrumentPhase;
import java.time.Duration;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs simulated brokers through a gateway, with reconnections, auctions, leader changes, an overload and an outage, so that the JIT compiles
 * a node's code before real brokers, a failover or an outage wait for it. See journal/decisions/warm-up.md.
 */
final class VenueWarmUp {
    private static final int MAX_IN_FLIGHT_COUNT = 1024;
    private static final int RATE = 40_000;
    /** Their first use must not discard compiled code, and they must stay too rare to be inlined. */
    private static final double ORDER_TERMS_RATIO = 0.02;

    /** The first sessions send regulatory fields with those of MiFID II, as rarely. Only one of them gets the latter back. */
    private static final int MIFID_SESSION_COUNT = 2;

    private static final int RESTING_ORDER_COUNT = 2_000;
    private static final double DISCONNECTS_PER_SECOND = 8;
    private static final int LEARNER_LEADER_CHANGE_COUNT = 6;

    /** The load under all leaders together, and again at the start of the outage. */
    private static final Duration LOAD_DURATION = Duration.ofMillis(300);
    /** Longer than a gateway lets a request wait, so that it sends pending notices and rejects. */
    private static final Duration OUTAGE_DURATION = Duration.ofMillis(1200);

    /** Until the gateway's next status, a matcher that has just started treats a leader change as the end of an outage. */
    private static final Duration STATUS_DELAY = Duration.ofMillis(60);

    /** Longer than a queue may stand, so that the gateway sheds load. */
    private static final Duration OVERLOAD_DURATION = Duration.ofMillis(1400);

    private static final Duration OVERLOAD_DISK_LATENCY = Duration.ofMillis(100);
    private static final int OVERLOAD_RATE = 10_000;

    private static final Duration AUCTION_DURATION = Duration.ofMillis(15);

    private static final Duration MAX_LOAD_DURATION = Duration.ofMinutes(1);

    private final WarmUpCluster cluster;
    private final BrokerFleet brokers;
    private @Nullable GatewayNode gateway;
    private @Nullable SubscriberFleet subscribers;

    /** What a warm-up has exercised. */
    record Result(
            long failoverCount,
            long requestCount,
            long pendingNoticeCount,
            long shedCount,
            long resentMessageCount,
            long feedMessageCount) {}

    private VenueWarmUp(BooleanSupplier isCancelled) {
        cluster = new WarmUpCluster(isCancelled);
        brokers = new BrokerFleet(createLoad(cluster.config), /* runId= */ 1, /* groupCount= */ 1);
    }

    /**
     * Runs on the calling thread, and opens no socket and no file.
     *
     * @throws java.util.concurrent.CancellationException as soon as {@code isCancelled} holds
     */
    static Result runWarmUp(int leaderChangeCount, BooleanSupplier isCancelled) {
        return new VenueWarmUp(isCancelled).run(leaderChangeCount);
    }

    /** Like {@link #runWarmUp}, with a learner and subscribers of both feeds. */
    static Result runWithMarketData() {
        VenueWarmUp warmUp = new VenueWarmUp(() -> false);
        warmUp.startSubscribers(warmUp.cluster.startLearner());
        return warmUp.run(LEARNER_LEADER_CHANGE_COUNT);
    }

    private void startSubscribers(FeedEntry feed) {
        FeedOptions options = new FeedOptions(
                List.of(feed), /* binaryCount= */ 2, /* fixCount= */ 2, /* fixDepth= */ 10, /* fixSymbolCount= */ 8);
        SubscriberFleet fleet =
                new SubscriberFleet(options, createLoad(cluster.config).venue(), null, brokers::getPhase);
        IntStream.range(0, fleet.getGroupCount())
                .forEach(index -> cluster.simulator
                        .addNode("subscribers-" + index, environment -> fleet.createGroup(index, environment))
                        .start());
        subscribers = fleet;
    }

    private Result run(int leaderChangeCount) {
        cluster.startNode(
                NodeId.ofGateway(0),
                environment -> gateway = new GatewayNode(
                        cluster.config,
                        0,
                        environment,
                        MAX_IN_FLIGHT_COUNT,
                        WarmUpCluster.MAX_BATCH_LENGTH,
                        /* reserveBytes= */ 0));
        cluster.simulator
                .addNode("brokers", environment -> brokers.createHeapGroup(0, environment))
                .start();
        BrokerFleet mifidBrokers =
                new BrokerFleet(createMifidLoad(cluster.config), /* runId= */ 2, /* groupCount= */ 1);
        cluster.simulator
                .addNode("mifid-brokers", environment -> mifidBrokers.createHeapGroup(0, environment))
                .start();
        runUntilPhase(Phase.TIMED);
        runAuctions();
        cluster.runFor(STATUS_DELAY);
        for (int count = 0; count < leaderChangeCount; count++) {
            cluster.changeLeader(/* isHandover= */ count % 2 == 0);
            cluster.runFor(LOAD_DURATION.dividedBy(leaderChangeCount));
        }
        mifidBrokers.requestStop();
        runOverload();
        cluster.pauseMatchers();
        cluster.runFor(LOAD_DURATION);
        brokers.setLoadSuspended(true);
        cluster.runFor(OUTAGE_DURATION);
        cluster.resumeMatchers();
        brokers.requestStop();
        runUntilPhase(Phase.DONE);
        GatewayMetrics metrics = requireNonNull(gateway).getMetrics();
        return new Result(
                metrics.failovers.getValue(),
                metrics.requests.getValue(),
                metrics.pendingNotices.getValue(),
                metrics.shedRequests.getValue(),
                metrics.resentMessages.getValue(),
                subscribers == null ? 0 : subscribers.getMessageCount());
    }

    /** They come early, so that compiled code has their branches, and the day's first auction does not discard it. */
    private void runAuctions() {
        for (InstrumentPhase phase : List.of(InstrumentPhase.AUCTION, InstrumentPhase.CLOSING_AUCTION)) {
            cluster.commitCommand(MarketClient.encodeSetPhase(phase, AUCTION_DURATION, List.of(), "warm-up"));
            cluster.runFor(AUCTION_DURATION.multipliedBy(2));
        }
    }

    /** Slow disks and the small window limit the throughput to about a third of the rate. */
    private void runOverload() {
        brokers.setRate(OVERLOAD_RATE);
        cluster.setDiskLatency(OVERLOAD_DISK_LATENCY);
        cluster.runFor(OVERLOAD_DURATION);
        cluster.setDiskLatency(Duration.ZERO);
        cluster.runFor(OVERLOAD_DISK_LATENCY.multipliedBy(3));
        brokers.setRate(RATE);
    }

    private void runUntilPhase(Phase phase) {
        cluster.runUntil("phase=" + phase, () -> brokers.getPhase().hasReached(phase));
    }

    private static LoadOptions createLoad(ClusterConfig config) {
        return planLoad(
                        config,
                        config.sessions()
                                .subList(MIFID_SESSION_COUNT, config.sessions().size()))
                .setRate(RATE)
                .setOrderTermsRatio(ORDER_TERMS_RATIO)
                .setRestingOrderCount(RESTING_ORDER_COUNT)
                .setMisbehavior(new Misbehavior(0, 0, 0, DISCONNECTS_PER_SECOND, 0, 0, 0))
                .build();
    }

    private static LoadOptions createMifidLoad(ClusterConfig config) {
        List<SessionDefinition> sessions = config.sessions().stream()
                .limit(MIFID_SESSION_COUNT)
                .map(session -> SessionsFile.replaceColumn(session, "mifid_fields", "true"))
                .toList();
        return planLoad(config, sessions)
                .setRate(RATE * ORDER_TERMS_RATIO)
                .setUsesRegulatoryFields(true)
                .setRestingOrderCount((int) (RESTING_ORDER_COUNT * ORDER_TERMS_RATIO))
                .build();
    }

    private static LoadOptions.Builder planLoad(ClusterConfig config, List<SessionDefinition> sessions) {
        String host = config.gateways().getFirst().host();
        int port = config.gateways().getFirst().fixPort();
        List<BrokerEntry> entries = sessions.stream()
                .map(session -> new BrokerEntry(
                        session.senderCompId(),
                        session.targetCompId(),
                        session.firm(),
                        NodeId.ofGateway(0).toString(),
                        host,
                        port,
                        host,
                        port,
                        session.username(),
                        WarmUpCluster.SECRET))
                .toList();
        return LoadOptions.builder(VenueDescription.of(entries, config.instruments(), sessions))
                .setWarmUp(Duration.ZERO)
                .setDuration(MAX_LOAD_DURATION);
    }
}
