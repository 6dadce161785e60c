package io.holdfast.testbed.driver;

import io.holdfast.config.ClusterConfig;
import io.holdfast.config.InstrumentDefinition;
import io.holdfast.gateway.cluster.ClusterClient;
import io.holdfast.loadgen.options.TrafficShape;
import io.holdfast.loadgen.workload.ArrivalProcess;
import io.holdfast.loadgen.workload.OrderRequestGenerator;
import io.holdfast.loadgen.workload.WeightedSampler;
import io.holdfast.platform.Environment;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.ReportDecoder;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/** The requests of one gateway's sessions, and their latency. Session n belongs to gateway n modulo the gateway count. */
final class GatewayLoad {
    /** A request that is this late for its submission ends the phase as overloaded. */
    private static final long MAX_SUBMIT_DELAY_NS = 500_000_000L;

    /** The loop does not spin for the next arrival. The resulting delay counts as latency. */
    private static final long MIN_SLEEP_NS = 500_000L;

    private static final long MAX_LATENCY_US = 3_600_000_000L;

    private final UnsafeBuffer message = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private final OrderRequestDecoder request = new OrderRequestDecoder();
    private final Histogram latenciesUs = new Histogram(MAX_LATENCY_US, 3);
    private final Environment environment;
    private final RandomGenerator random;
    private final int[] sessionIds;
    private final WeightedSampler sessionSampler;
    private final double flowShare;
    private final OrderRequestGenerator generator;
    private final AnswerChecker checker;
    private final RefusalSubmitter submitter;
    private final ReportConfirmer confirmer;
    private long targetOrderCount;
    private long submittedBytes;

    // The current phase.
    private CompletableFuture<PhaseResult> result = new CompletableFuture<>();
    private ArrivalProcess arrivals;
    private long unsentRestingOrderCount;
    private double probeShare;
    private long unsentBurstCount;
    private @Nullable Refusals burstRefusals;

    private long startNs;
    private long endNs;
    private boolean isOverloaded;

    GatewayLoad(
            ClusterConfig config,
            int gatewayIndex,
            boolean usesUuids,
            boolean usesRegulatoryFields,
            Environment environment,
            RandomGenerator random) {
        this.environment = environment;
        this.random = random;
        int sessionCount = config.sessions().size();
        sessionIds = IntStream.range(0, sessionCount)
                .filter(sessionId -> sessionId % config.gateways().size() == gatewayIndex)
                .toArray();
        double[] allWeights = WeightedSampler.createZipfWeights(sessionCount, 0);
        double[] weights = Arrays.stream(sessionIds)
                .mapToDouble(sessionId -> allWeights[sessionId])
                .toArray();
        sessionSampler = new WeightedSampler(weights);
        flowShare = Arrays.stream(weights).sum();
        generator = new OrderRequestGenerator(
                config.instruments().stream().map(InstrumentDefinition::symbol).toList(),
                sessionCount,
                usesUuids,
                random);
        if (usesRegulatoryFields) {
            generator.addRegulatoryFields();
        }
        checker = new AnswerChecker(sessionCount);
        submitter = new RefusalSubmitter(generator, environment.getClock(), sessionCount);
        confirmer = new ReportConfirmer(sessionIds);
        arrivals = new ArrivalProcess(0, 1, random);
    }

    int[] getSessionIds() {
        return sessionIds;
    }

    AnswerChecker getChecker() {
        return checker;
    }

    long getSubmittedBytes() {
        return submittedBytes;
    }

    /** Starts this gateway's share of {@link MatcherLoad#runBurst}. */
    CompletableFuture<PhaseResult> startBurst(long totalCount, @Nullable Refusals refusals) {
        unsentBurstCount = Math.round(totalCount * flowShare);
        burstRefusals = refusals;
        return startPhase(0, Duration.ZERO, /* probeShare= */ 0);
    }

    /** Starts the first phase: this gateway's share of {@code totalCount} passive orders, as fast as the window allows. */
    CompletableFuture<PhaseResult> placeRestingOrders(int totalCount) {
        targetOrderCount = Math.max(1, Math.round(totalCount * flowShare));
        unsentRestingOrderCount = targetOrderCount;
        return startPhase(0, Duration.ZERO, /* probeShare= */ 0);
    }

    /** Starts to send this gateway's share of {@code totalRate} requests per second, of which {@code probeShare} are probes. */
    CompletableFuture<PhaseResult> startPhase(double totalRate, Duration duration, double probeShare) {
        this.probeShare = probeShare;
        startNs = environment.getClock().getNanoTime();
        endNs = startNs + duration.toNanos();
        arrivals = new ArrivalProcess(totalRate * flowShare, TrafficShape.DEFAULT.burstFactor(), random);
        arrivals.startSchedule(startNs);
        isOverloaded = false;
        latenciesUs.reset();
        result = new CompletableFuture<>();
        return result;
    }

    void submitDueRequests(ClusterClient client, long[] reportCountsBySession) {
        for (; unsentRestingOrderCount > 0 && client.hasWindow(); unsentRestingOrderCount--) {
            submitRequest(client, startNs);
        }
        while (unsentBurstCount > 0 && client.hasWindow()) {
            if (burstRefusals == null) {
                submitMixedRequest(client, startNs);
                unsentBurstCount--;
            } else {
                int sessionId = sessionIds[sessionSampler.drawIndex(random)];
                submittedBytes +=
                        submitter.submitRun(client, sessionId, reportCountsBySession[sessionId], burstRefusals);
                unsentBurstCount -= burstRefusals.runLength();
            }
        }
        if (hasArrivals()) {
            confirmer.confirmNextSession(client, reportCountsBySession);
        }
        long nowNs = environment.getClock().getNanoTime();
        while (hasArrivals() && arrivals.getNextArrivalNs() <= nowNs && client.hasWindow()) {
            submitMixedRequest(client, arrivals.takeArrival());
        }
    }

    void onReport(ReportDecoder report) {
        generator.onReport(report);
        long intendedNs = checker.checkReport(report);
        if (intendedNs != AnswerChecker.UNSOLICITED) {
            latenciesUs.recordValue((environment.getClock().getNanoTime() - intendedNs) / 1000);
        }
    }

    /** Completes the phase's result once its last request has an answer. */
    void updatePhase(ClusterClient client, long nowNs) {
        if (hasArrivals()) {
            isOverloaded = nowNs - arrivals.getNextArrivalNs() > MAX_SUBMIT_DELAY_NS;
            environment.requestWakeUp(Math.max(arrivals.getNextArrivalNs(), nowNs + MIN_SLEEP_NS));
        } else if (unsentRestingOrderCount == 0
                && unsentBurstCount <= 0
                && client.isCommitted(submitter.getLastRequestNumber())
                && checker.getUnansweredCount() == 0
                && !result.isDone()) {
            result.complete(new PhaseResult(latenciesUs.copy(), Math.max(1, nowNs - startNs), isOverloaded));
        }
    }

    /** Another driver is overloaded. Alone, this one would catch up and then measure only its own share of the rate. */
    void endArrivals() {
        isOverloaded |= hasArrivals();
    }

    private boolean hasArrivals() {
        return !isOverloaded && arrivals.getNextArrivalNs() < endNs;
    }

    private void submitMixedRequest(ClusterClient client, long intendedNs) {
        generator.setBookDeficit(1 - (double) checker.getOpenOrderCount() / targetOrderCount);
        submitRequest(client, intendedNs);
    }

    private void submitRequest(ClusterClient client, long intendedNs) {
        boolean isProbe = probeShare > 0 && random.nextDouble() < probeShare;
        int length = isProbe
                ? generator.encodeProbe(checker.sampledOrders.drawProbe(random), message, 0)
                : generator.encodeRequest(sessionIds[sessionSampler.drawIndex(random)], message, 0);
        checker.onRequest(request.wrapAndApplyHeader(message, 0, header), isProbe, intendedNs);
        client.submit(message, 0, length);
        submittedBytes += Messages.LENGTH_PREFIX_SIZE + length;
    }
}
