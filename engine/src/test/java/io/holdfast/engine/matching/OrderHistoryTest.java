package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.SESSION_COUNT;
import static io.holdfast.engine.matching.TestRequest.createBuy;
import static io.holdfast.engine.matching.TestRequest.createCancel;
import static io.holdfast.engine.matching.TestRequest.createReplace;
import static io.holdfast.engine.matching.TestRequest.createStatus;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.history.HistoryConfig;
import io.holdfast.engine.matching.history.OrderHistory;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.TimeInForce;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** An engine that evicts finished orders must answer exactly like one that keeps them. */
class OrderHistoryTest {
    private static final int STEP_COUNT = 2500;
    private static final WorkLimits LIMITS = new WorkLimits(2, 1, 20);

    @Property(seed = "1", tries = 120, shrinking = ShrinkingMode.OFF)
    void evictionChangesNoReportAndNoListing(@ForAll long seed) {
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        MatchingFixture keeping = new MatchingFixture(LIMITS, ClusterVersion.V4);
        MatchingFixture evicting = new MatchingFixture(LIMITS, ClusterVersion.V4, HistoryConfig.SMALL);
        MatchingFixture restarting = new MatchingFixture(LIMITS, ClusterVersion.V4, HistoryConfig.SMALL);
        MatchingFixture inMemory = new MatchingFixture(LIMITS, ClusterVersion.V4, HistoryConfig.SMALL);
        inMemory.historyStore.recentRecordCount = Integer.MAX_VALUE;
        int activationStep = random.nextInt(2) * random.nextInt(STEP_COUNT / 4);
        boolean hasDeepBooks = random.nextInt(3) == 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            Consumer<MatchingFixture> action = step == activationStep
                    ? fixture -> fixture.activateVersion(ClusterVersion.V5)
                    : drawAction(random, generator, hasDeepBooks, keeping.engine.getLastOrderId());
            List.of(keeping, evicting, restarting, inMemory).forEach(action);
            if (step > activationStep && step % 200 == 0) {
                int level = Math.floorMod(seed + step / 200 * 5L, OrderHistory.MAX_EVICTION_LEVEL + 1);
                List.of(evicting, restarting, inMemory)
                        .forEach(fixture -> fixture.engine.getHistory().setEvictionLevel(level));
            }
            List<TestReport> expectedReports = keeping.takeReports();
            assertThat(evicting.takeReports()).as("step %d", step).isEqualTo(expectedReports);
            assertThat(restarting.takeReports()).as("step %d", step).isEqualTo(expectedReports);
            if (random.nextInt(150) == 0) {
                restarting.restoreFromSnapshot();
            }
            if (random.nextInt(100) == 0) {
                int sessionId = random.nextInt(SESSION_COUNT);
                assertThat(listItems(restarting, sessionId))
                        .as("step %d", step)
                        .isEqualTo(listItems(keeping, sessionId));
            }
        }
        assertThat(evicting.getChecksum()).isEqualTo(keeping.getChecksum());
        assertThat(restarting.historyStore.computeHashCode()).isEqualTo(evicting.historyStore.computeHashCode());
        assertThat(inMemory.historyStore.computeHashCode()).isEqualTo(evicting.historyStore.computeHashCode());
        assertThat(evicting.historyStore.readCount).isPositive();
        assertThat(keeping.historyStore.getRecordCount()).isZero();
    }

    /** Two records hold the text X: the cancel of an earlier day, and an order of today. */
    @ParameterizedTest
    @ValueSource(ints = {ClusterVersion.V5, ClusterVersion.V6})
    void aCancelRestoresTheSameRecordsWhetherOrNotItWaits(int clusterVersion) {
        MatchingFixture waiting = new MatchingFixture(LIMITS, clusterVersion, HistoryConfig.SMALL);
        MatchingFixture inMemory = new MatchingFixture(LIMITS, clusterVersion, HistoryConfig.SMALL);
        inMemory.historyStore.recentRecordCount = Integer.MAX_VALUE;
        for (MatchingFixture fixture : List.of(waiting, inMemory)) {
            fixture.submitRequests(createBuy(0, "GTC", 10, 5).withTimeInForce(TimeInForce.GOOD_TILL_CANCEL));
            long lastOrderId = fixture.engine.getLastOrderId();
            fixture.engine.closeDay();
            fixture.finishBackgroundWork();
            fixture.engine.getHistory().setEvictionLevel(0);
            fixture.applyHeldRequest(createCancel(0, "X", "GTC"), 0, lastOrderId, 0, /* precedesClose= */ true);
            submitUnfilledOrders(fixture, "BEFORE", 40);
            fixture.submitRequests(createBuy(0, "X", 10, 5).withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL));
            fixture.engine.getHistory().setEvictionLevel(OrderHistory.MAX_EVICTION_LEVEL);
            submitUnfilledOrders(fixture, "BETWEEN", 200);
            fixture.submitRequests(createCancel(0, "LATE", "X"));
            submitUnfilledOrders(fixture, "AFTER", 40);
        }

        assertThat(waiting.historyStore.readCount).isPositive();
        assertThat(inMemory.historyStore.readCount).isZero();
        assertThat(waiting.historyStore.computeHashCode()).isEqualTo(inMemory.historyStore.computeHashCode());
    }

    private static void submitUnfilledOrders(MatchingFixture fixture, String prefix, int orderCount) {
        for (int count = 0; count < orderCount; count++) {
            fixture.submitRequests(
                    createBuy(0, prefix + count, 10, 5).withTimeInForce(TimeInForce.IMMEDIATE_OR_CANCEL));
        }
    }

    @Test
    void keepsTheStateBoundedAndEveryClOrdIdInUse() {
        MatchingFixture fixture = createEvictingFixture();
        List<String> clOrdIds = new ArrayList<>();
        Random random = new Random(1);
        for (int count = 0; count < 3000; count++) {
            clOrdIds.add(new UUID(random.nextLong(), random.nextLong()).toString());
            fixture.submitRequests(
                    createBuy(0, clOrdIds.getLast(), 10, 5), createCancel(0, "C" + count, clOrdIds.getLast()));
            assertThat(fixture.engine.getClOrdIdCount()).isLessThan(20);
        }
        fixture.restoreFromSnapshot();

        for (String clOrdId : clOrdIds) {
            TestReport reject =
                    fixture.submitRequests(createBuy(0, clOrdId, 10, 5)).getFirst();
            assertThat(reject.reason()).isEqualTo(Reason.DUPLICATE_CL_ORD_ID);
            assertThat(reject.order().status()).isEqualTo('4');
            assertThat(fixture.engine.getClOrdIdCount()).isLessThan(20);
        }
        fixture.engine.closeDay();
        assertThat(fixture.submitRequests(createBuy(0, clOrdIds.getFirst(), 10, 5))
                        .getFirst()
                        .execType())
                .isEqualTo('0');
    }

    /** Each pair of requests finishes one order, which level 2 keeps pace with. */
    @ParameterizedTest
    @CsvSource({"0, 1200", "1, 1100", "2, 1000", "4, 800", "8, 400"})
    void evictsABacklogAtThePaceOfTheLevel(int level, int expectedCount) {
        MatchingFixture fixture = createEvictingFixture();
        OrderHistory history = fixture.engine.getHistory();
        for (int count = 0; count < 1200; count++) {
            history.setEvictionLevel(count < 1000 ? 0 : level);
            fixture.submitRequests(createBuy(0, "N" + count, 10, 5), createCancel(0, "C" + count, "N" + count));
        }

        assertThat(history.countFinishedOrders()).isBetween(expectedCount - 4L, expectedCount + 4L);
    }

    /** A quantity of 0 makes a rejected order, which has no OrderID. The attributes leave room for one alias in a record. */
    @ParameterizedTest
    @ValueSource(ints = {10, 0})
    void restoresOnlyAPartOfALongChain(int quantity) {
        MatchingFixture fixture = createEvictingFixture();
        String prefix = "x".repeat(Messages.MAX_CL_ORD_ID_LENGTH - 3);
        fixture.submitRequests(createBuy(0, prefix + 0, quantity, 5)
                .withAccount("A".repeat(Messages.MAX_ACCOUNT_LENGTH))
                .withAttributes("#".repeat(quantity == 0 ? 0 : Messages.MAX_ATTRIBUTES_LENGTH)));
        for (int count = 1; count < 400; count++) {
            fixture.submitRequests(createReplace(0, prefix + count, prefix + (count - 1), 10, 5));
        }
        TestReport expected =
                fixture.submitRequests(createCancel(0, "C", prefix + 0)).getFirst();
        for (int count = 0; fixture.engine.getClOrdIdCount() > 0; count++) {
            assertThat(count).isLessThan(400);
            fixture.submitRequests(createStatus(0, "UNKNOWN"));
        }

        for (int count = 0; count < 400; count++) {
            assertThat(fixture.submitRequests(createStatus(0, prefix + count * 7 % 400))
                            .getFirst()
                            .order())
                    .isEqualTo(expected.order());
            assertThat(fixture.engine.getClOrdIdCount()).isLessThan(100);
        }
        assertThat(listItems(fixture, 0)).hasSize(401);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6})
    void aScanMissesNoOrderWhileHandlesAreReused(long seed) {
        MatchingFixture fixture = createEvictingFixture();
        Random random = new Random(seed);
        List<String> openClOrdIds = new ArrayList<>();
        Set<String> usedClOrdIds = new HashSet<>();
        Set<String> expectedClOrdIds = new HashSet<>();
        List<TestReport> items = new ArrayList<>();
        long cursor = 0;
        int scanCount = 0;
        for (int count = 0; scanCount < 10; count++) {
            if (openClOrdIds.size() < 12) {
                openClOrdIds.add("N" + count);
                fixture.submitRequests(
                        createBuy(0, "N" + count, 10, 5), createReplace(0, "R" + count, "N" + count, 20, 5));
                usedClOrdIds.addAll(List.of("N" + count, "R" + count));
            } else {
                fixture.submitRequests(createCancel(0, "C" + count, openClOrdIds.remove(random.nextInt(12))));
            }
            if (cursor == 0) {
                items.clear();
                expectedClOrdIds = Set.copyOf(usedClOrdIds);
            }
            cursor = fixture.scanPage(0, cursor, random.nextInt(4) == 0 ? 200 : 1 + random.nextInt(8), items);
            if (cursor == 0) {
                scanCount++;
                assertThat(items)
                        .flatMap(item -> List.of(item.clOrdId(), item.origClOrdId()))
                        .containsAll(expectedClOrdIds);
            }
        }
    }

    private static MatchingFixture createEvictingFixture() {
        return new MatchingFixture(LIMITS, ClusterVersion.V5, HistoryConfig.SMALL);
    }

    private static Consumer<MatchingFixture> drawAction(
            Random random, RequestGenerator generator, boolean hasDeepBooks, long lastOrderId) {
        int sessionId = random.nextInt(SESSION_COUNT);
        int draw = random.nextInt(1000);
        if (draw < 2) {
            return fixture -> fixture.engine.closeDay();
        } else if (draw < 3) {
            return fixture -> {
                fixture.engine.getControls().suspendTrading(1, lastOrderId + 400_000_000_000L);
                fixture.engine.getControls().resumeTrading();
            };
        } else if (draw < 8) {
            return fixture -> fixture.engine.cancelOnDisconnect(sessionId);
        } else if (draw < 18) {
            TestPolicy policy = generator.generatePolicy();
            return fixture -> fixture.defineSession(sessionId, policy);
        } else if (draw < 28) {
            return fixture -> fixture.engine.addHeldRequestBarrier(sessionId);
        } else if (draw < 300) {
            return fixture -> fixture.engine.runBackgroundStep(fixture.timestampNs);
        }
        TestRequest request = hasDeepBooks ? generator.generateDeepBookRequest() : generator.generateRequest();
        if (request.clOrdId.isEmpty() && request.type != RequestType.MASS_STATUS) {
            // No gateway submits this, and a scan cannot tell an empty ClOrdID of a chain from the order itself.
            return _ -> {};
        }
        if (random.nextInt(10) == 0) {
            request.withRefusal(Reason.BUSINESS_REJECTED);
        }
        if (random.nextInt(8) == 0) {
            request.withOrderNumber(1 + random.nextInt(1 << random.nextInt(10)))
                    .withOrigClOrdId(random.nextBoolean() ? "" : request.origClOrdId);
        }
        if (random.nextInt(6) != 0) {
            return fixture -> fixture.applyRequest(request, _ -> {});
        }
        long maxOrderId = random.nextBoolean() ? Long.MAX_VALUE : lastOrderId - random.nextInt(20);
        long noticeOrderId = random.nextBoolean() ? 0 : Math.max(0, lastOrderId - random.nextInt(100));
        int age = random.nextInt(100);
        boolean precedesClose = random.nextInt(8) == 0;
        return fixture -> fixture.applyHeldRequest(request, age, maxOrderId, noticeOrderId, precedesClose);
    }

    private static Set<TestReport> listItems(MatchingFixture fixture, int sessionId) {
        List<TestReport> items = new ArrayList<>();
        long cursor = 0;
        do {
            cursor = fixture.scanPage(sessionId, cursor, 16, items);
        } while (cursor != 0);
        return Set.copyOf(items);
    }
}
