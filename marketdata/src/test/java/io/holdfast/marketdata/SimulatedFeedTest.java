package io.holdfast.marketdata;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.config.FeedEntry;
import io.holdfast.marketdata.client.FeedClient;
import io.holdfast.marketdata.client.RestingOrder;
import io.holdfast.marketdata.sbe.DayEndedDecoder;
import io.holdfast.marketdata.sbe.DayStartedDecoder;
import io.holdfast.marketdata.sbe.MessageHeaderDecoder;
import io.holdfast.marketdata.sbe.OrderRemovedDecoder;
import io.holdfast.marketdata.sbe.PhaseChangedDecoder;
import io.holdfast.marketdata.sbe.Side;
import io.holdfast.marketdata.wire.FeedMessages;
import io.holdfast.platform.simulation.SimulatedNode;
import io.holdfast.platform.simulation.Simulator;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two learners and their subscribers in the simulator. The first learner is never restored, so it sees every report once. */
class SimulatedFeedTest {
    private static final long TIMEOUT_NS = TimeUnit.SECONDS.toNanos(60);

    /** So small that the engine and the builder often meet back pressure. */
    private static final int RING_BYTES = 4096;

    private final TestLearner[] learners = new TestLearner[2];
    private final SimulatedNode[] nodes = new SimulatedNode[2];
    private Simulator simulator;
    private TestLog log;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("feed.seedCount", 8));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoredLearnerPublishesTheSameBytesAndTheReportedBooks(long seed) {
        startLearners(seed, ClusterVersion.LATEST);
        RecordingSubscriber reference = addSubscriber(0);
        RecordingSubscriber subscriber = addSubscriber(1);
        RandomFlow flow = new RandomFlow(log, seed);
        int midSweepRestoreCount = 0;
        for (int round = 1; round <= 20; round++) {
            flow.commitEntries(15);
            waitForFeed(reference, subscriber);
            midSweepRestoreCount += learners[1].hasPendingSweeps() ? 1 : 0;
            restoreSecondLearner();
            waitForFeed(subscriber);
            if (round % 4 == 0) {
                RecordingSubscriber lateSubscriber = addSubscriber(round / 4 % 2);
                assertSweepsConfirmBooks(reference, subscriber, lateSubscriber);
            }
        }

        assertThat(midSweepRestoreCount).isPositive();
        assertThat(subscriber.snapshotCount).isEqualTo(1);
        assertThat(subscriber.messagesByNumber).isEqualTo(reference.messagesByNumber);
        assertThat(reference.listTrades()).isNotEmpty().isEqualTo(learners[0].reportedBooks.listTrades());
    }

    static Stream<Named<Consumer<TestLog>>> listBulkCancels() {
        return Stream.of(
                Named.of("mass cancel", log -> log.addMassCancel(2, "", '\0')),
                Named.of("cancel-on-disconnect", log -> log.addDisconnect(2)),
                Named.of("operator's cancel", log -> log.addFirmCancel(2)),
                Named.of("self-trade prevention", log -> log.addOrder(3, "A", TestLog.SELL, 1, 1)),
                Named.of("close", TestLog::addDayClose));
    }

    @ParameterizedTest
    @MethodSource("listBulkCancels")
    void bulkCancelIsPublishedBeforeItsReportsAndSurvivesRestore(Consumer<TestLog> addBulkCancel) {
        startLearners(1, ClusterVersion.LATEST);
        RecordingSubscriber reference = addSubscriber(0);
        RecordingSubscriber subscriber = addSubscriber(1);
        commitBids(2, 3000);
        addBulkCancel.accept(log);
        log.addTick();
        log.commitEntry();
        waitForFeed(reference, subscriber);

        assertThat(learners[0].reportedBooks.listOrders()).hasSizeBetween(100, 2999);
        assertThat(reference.verifier.listOrders()).noneMatch(order -> order.side() == Side.BUY);

        restoreSecondLearner();
        commitBids(2, 10);
        waitForFeed(reference, subscriber);
        assertSweepsConfirmBooks(reference, subscriber);
        assertThat(subscriber.messagesByNumber).isEqualTo(reference.messagesByNumber);
    }

    @Test
    void closeRemovesDayOrdersInOrderIdOrderAsOneBatch() {
        startLearners(1, ClusterVersion.LATEST);
        IntStream.of(4, 0, 4, 2).forEach(sessionId -> log.addOrder(sessionId, "A", TestLog.BUY, 10 + sessionId, 5));
        log.addOrderRequest(0, RequestType.NEW_ORDER, "", "A", TestLog.BUY, 10, 7, TimeInForce.GOOD_TILL_CANCEL);
        log.commitEntry();
        RecordingSubscriber subscriber = addSubscriber(0);
        log.addDayClose();
        log.commitEntry();
        waitForFeed(subscriber);

        List<DirectBuffer> messages = List.copyOf(subscriber.messagesByNumber.values());
        assertThat(messages.subList(0, 4))
                .map(message -> new OrderRemovedDecoder()
                        .wrapAndApplyHeader(message, 0, new MessageHeaderDecoder())
                        .orderId())
                .containsExactly(1L, 2L, 3L, 4L);
        assertThat(subscriber.listTemplateIds()).endsWith(DayEndedDecoder.TEMPLATE_ID, DayStartedDecoder.TEMPLATE_ID);
        assertThat(messages)
                .map(message -> FeedMessages.isEndOfBatch(message, 0))
                .containsExactly(false, false, false, false, false, true);
        assertThat(subscriber.verifier.listOrders())
                .containsExactly(new RestingOrder(5, "A", Side.BUY, 10 * Messages.PRICE_SCALE, 7));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void feedStartsAtTheActivationWithTheOrdersOfClusterVersion4(boolean isSweepPending) {
        startLearners(2, ClusterVersion.V4);
        commitBids(0, 100);
        commitBids(2, 3000);
        if (isSweepPending) {
            log.addMassCancel(2, "", '\0');
            log.commitEntry();
        }
        waitForFeed();
        restoreSecondLearner();
        assertThat(learners[0].getCounterValue("feed_messages")).isZero();
        assertThat(learners[0].hasPendingSweeps()).isEqualTo(isSweepPending);

        log.addActivation(ClusterVersion.V5);
        commitBids(0, 5);
        RecordingSubscriber reference = addSubscriber(0);
        RecordingSubscriber subscriber = addSubscriber(1);
        assertThat(subscriber.verifier.listOrders()).hasSize(isSweepPending ? 105 : 3105);
        new RandomFlow(log, 2).commitEntries(30);
        waitForFeed(reference, subscriber);

        assertSweepsConfirmBooks(reference, subscriber);
        assertThat(subscriber.session).isEqualTo(reference.session);
        assertThat(subscriber.messagesByNumber).isNotEmpty().isEqualTo(reference.messagesByNumber);
    }

    @Test
    void forcedRecoveryStartsNewSessionWhoseInstrumentsOpenAtTheResumption() {
        startLearners(3, ClusterVersion.LATEST);
        RecordingSubscriber subscriber = addSubscriber(0, 1);
        new RandomFlow(log, 3).commitEntries(30);
        TestLog.SYMBOLS.forEach(symbol -> log.addInstrument(symbol, 1, symbol.equals("A")));
        log.commitEntry();
        waitForFeed(subscriber);
        String firstSession = subscriber.session;

        log.addDataLoss();
        log.commitEntry();
        waitUntil(() -> subscriber.snapshotCount == 2);
        log.addResumption();
        log.commitEntry();
        waitUntil(() -> subscriber.messagesByNumber.size() == 2);
        waitForFeed();

        assertThat(subscriber.session).hasSize(10).isGreaterThan(firstSession);
        assertThat(subscriber.listTemplateIds()).containsOnly(PhaseChangedDecoder.TEMPLATE_ID);
        assertSweepsConfirmBooks(subscriber);
    }

    @ParameterizedTest
    @CsvSource({"DISCONNECTED, 5", "STALE, 1000"})
    void subscriberContinuesAtAnotherLearnerWithoutGapOrRepeat(FeedClient.Failure failure, long maxDelayMs) {
        startLearners(4, ClusterVersion.LATEST);
        RecordingSubscriber reference = addSubscriber(0);
        RecordingSubscriber subscriber = addSubscriber(1, 0);
        new RandomFlow(log, 4).commitEntries(100);
        waitUntil(() -> subscriber.messagesByNumber.size() > 100);

        if (failure == FeedClient.Failure.DISCONNECTED) {
            nodes[1].killWithoutCloseDelay();
        } else {
            learners[1].isConnected = false;
        }
        long failureNs = simulator.getNowNs();
        waitUntil(() -> !subscriber.failures.isEmpty());
        assertThat(simulator.getNowNs() - failureNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(maxDelayMs));
        waitForFeed(reference, subscriber);

        assertThat(subscriber.failures).containsExactly(failure);
        assertThat(subscriber.snapshotCount).isEqualTo(1);
        assertThat(subscriber.messagesByNumber).isEqualTo(reference.messagesByNumber);
    }

    @Test
    void subscriberLeavesSilentLearnerWithin150MsWithoutGapOrRepeat() {
        startLearners(4, ClusterVersion.LATEST);
        RecordingSubscriber reference = addSubscriber(0);
        RecordingSubscriber subscriber = addSubscriber(1, 0);
        simulator.runFor(TimeUnit.SECONDS.toNanos(2));
        assertThat(subscriber.followedFeed).isEqualTo(createFeed(1));
        new RandomFlow(log, 4).commitEntries(100);
        waitUntil(() -> subscriber.messagesByNumber.size() > 100);

        nodes[1].pause();
        simulator.runFor(TimeUnit.MILLISECONDS.toNanos(150));

        assertThat(subscriber.followedFeed).isEqualTo(createFeed(0));
        waitForFeed(reference, subscriber);
        assertThat(subscriber.snapshotCount).isEqualTo(1);
        assertThat(subscriber.messagesByNumber).isEqualTo(reference.messagesByNumber);
    }

    @Test
    void subscriberOfOneLearnerTimesOutWithin1100Ms() {
        startLearners(4, ClusterVersion.LATEST);
        RecordingSubscriber subscriber = addSubscriber(1);

        nodes[1].pause();
        simulator.runFor(TimeUnit.MILLISECONDS.toNanos(1100));

        assertThat(subscriber.failures).containsExactly(FeedClient.Failure.TIMEOUT);
    }

    @Test
    void subscriberReturnsToItsLearnerIfOnlyThatHasItsPosition() {
        startLearners(6, ClusterVersion.LATEST);
        RecordingSubscriber subscriber = addSubscriber(0, 1);
        nodes[0].pause();
        commitBids(0, 10);
        waitUntil(learners[1]::hasAppliedLog);
        restoreSecondLearner();

        waitUntil(() -> subscriber.failures.contains(FeedClient.Failure.POSITION_UNAVAILABLE));
        nodes[0].resume();
        waitForFeed(subscriber);

        assertThat(subscriber.snapshotCount).isEqualTo(1);
        assertThat(subscriber.messagesByNumber).hasSize(10);
    }

    @Test
    void snapshotsDuringTradingLeadToTheSameBooks() {
        startLearners(5, ClusterVersion.LATEST);
        RecordingSubscriber reference = addSubscriber(0);
        for (int index = 0; index < 20_000; index++) {
            log.addOrderRequest(
                    index % TestLog.SESSION_COUNT,
                    RequestType.NEW_ORDER,
                    "",
                    "A",
                    TestLog.BUY,
                    490 + index % 7,
                    3,
                    TimeInForce.GOOD_TILL_CANCEL);
        }
        log.commitEntry();
        waitForFeed(reference);
        long firstNumber = reference.nextSequenceNumber;
        new RandomFlow(log, 5).commitEntries(300);
        waitUntil(() -> reference.nextSequenceNumber > firstNumber);
        RecordingSubscriber subscriber = startSubscriber(0);
        waitForFeed(reference, subscriber);

        assertThat(subscriber.messagesByNumber.firstKey()).isGreaterThan(firstNumber);
        assertSweepsConfirmBooks(reference, subscriber);
    }

    private void startLearners(long seed, int clusterVersion) {
        simulator = new Simulator(seed);
        log = new TestLog(clusterVersion);
        Arrays.setAll(
                nodes,
                index -> simulator.addNode(
                        "learner-" + index,
                        environment -> learners[index] = new TestLearner(
                                environment,
                                log,
                                createFeed(index),
                                null,
                                FeedSettings.PRODUCTION_REPLAY_BYTES,
                                RING_BYTES)));
        Arrays.stream(nodes).forEach(SimulatedNode::start);
        waitUntil(() -> learners[0] != null && learners[1] != null);
    }

    private static FeedEntry createFeed(int index) {
        return new FeedEntry(
                "learner-" + index,
                "learner-" + index,
                9000 + index,
                9100 + index,
                TestLearner.USERNAME,
                TestLearner.PASSWORD);
    }

    private RecordingSubscriber startSubscriber(int... learnerIndexes) {
        RecordingSubscriber subscriber = new RecordingSubscriber();
        List<FeedEntry> feeds = Arrays.stream(learnerIndexes)
                .mapToObj(SimulatedFeedTest::createFeed)
                .toList();
        simulator
                .addNode(
                        "subscriber-" + simulator.getNodes().size(),
                        environment -> new FeedClient(environment, null, feeds, subscriber))
                .start();
        return subscriber;
    }

    private RecordingSubscriber addSubscriber(int... learnerIndexes) {
        waitForFeed();
        RecordingSubscriber subscriber = startSubscriber(learnerIndexes);
        waitForFeed(subscriber);
        return subscriber;
    }

    private void commitBids(int sessionId, int orderCount) {
        IntStream.range(0, orderCount).forEach(index -> log.addOrder(sessionId, "A", TestLog.BUY, 10 + index % 50, 5));
        log.commitEntry();
    }

    private void restoreSecondLearner() {
        AtomicBoolean isLoaded = new AtomicBoolean();
        nodes[1].execute(() -> learners[1].restoreFromSnapshot(() -> isLoaded.set(true)));
        waitUntil(isLoaded::get);
    }

    /** The remaining reports of bulk cancels must add nothing to the feed, and must lead to the subscribers' books. */
    private void assertSweepsConfirmBooks(RecordingSubscriber... subscribers) {
        long messageCount = learners[0].getCounterValue("feed_messages");
        while (learners[0].hasPendingSweeps()) {
            log.addTick();
            log.commitEntry();
            waitUntil(learners[0]::hasAppliedLog);
        }
        waitForFeed();
        assertThat(learners[0].getCounterValue("feed_messages")).isEqualTo(messageCount);
        for (RecordingSubscriber subscriber : subscribers) {
            assertThat(subscriber.verifier.listOrders()).isEqualTo(learners[0].reportedBooks.listOrders());
        }
    }

    private void waitForFeed(RecordingSubscriber... subscribers) {
        waitUntil(() -> learners[0].hasAppliedLog()
                && (learners[1].hasAppliedLog()
                        || !learners[1].isConnected
                        || !nodes[1].isRunning()
                        || nodes[1].isPaused()));
        simulator.runFor(TimeUnit.MILLISECONDS.toNanos(200));
        long nextSequenceNumber = learners[0].getCounterValue("feed_messages") + 1;
        waitUntil(() -> Arrays.stream(subscribers)
                .allMatch(subscriber ->
                        subscriber.followedFeed != null && subscriber.nextSequenceNumber == nextSequenceNumber));
    }

    private void waitUntil(BooleanSupplier condition) {
        assertThat(simulator.runUntil(condition, TIMEOUT_NS))
                .as("stop reasons: %s %s", nodes[0].getStopReason(), nodes[1].getStopReason())
                .isTrue();
    }
}
