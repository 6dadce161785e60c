package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.SESSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.TestReport.OrderState;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Stream;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.agrona.MutableDirectBuffer;

class MatchingPropertiesTest {
    private static final int STEP_COUNT = 1500;

    @Property(seed = "1", tries = 150, shrinking = ShrinkingMode.OFF)
    void agreesWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 8) int quantum) {
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        ModelComparison comparison = new ModelComparison(quantum);
        for (int step = 0; step < STEP_COUNT; step++) {
            int sessionId = random.nextInt(SESSION_COUNT);
            switch (random.nextInt(300)) {
                case 0 -> comparison.closeDay();
                case 1, 2 -> comparison.cancelOnDisconnect(sessionId);
                case 3 -> comparison.cancelFirmOrders(sessionId);
                case 4, 5, 6, 7 -> comparison.defineSession(sessionId, generator.generatePolicy());
                case 8, 9 -> comparison.setHalted(random.nextInt(4) == 0);
                case 10, 11, 12 -> comparison.compareOpenOrders(sessionId);
                case 13 -> comparison.fixture.restoreFromSnapshot();
                default -> comparison.applyRequest(generator.generateRequest());
            }
            if (random.nextInt(6) == 0) {
                comparison.addActualReports(comparison.fixture.runBackgroundStep());
            }
        }
        comparison.finishBackgroundWork();
    }

    @Property(seed = "2", tries = 30, shrinking = ShrinkingMode.OFF)
    void snapshotsAndScansDoNotChangeReports(@ForAll long seed) {
        MatchingFixture restored = new MatchingFixture(2);
        MatchingFixture uninterrupted = new MatchingFixture(2);
        runCorruptedRequests(uninterrupted, seed, () -> {});
        runCorruptedRequests(restored, seed, () -> {
            restored.restoreFromSnapshot();
            restored.scanOpenOrders(0);
        });
        assertThat(restored.getChecksum()).isEqualTo(uninterrupted.getChecksum());
    }

    @Property(seed = "3", tries = 100, shrinking = ShrinkingMode.OFF)
    void corruptedRequestsKeepStateConsistentWithReports(@ForAll long seed) {
        MatchingFixture fixture = new MatchingFixture(2);
        Map<Long, OrderState> openOrders = new HashMap<>();
        for (TestReport report : runCorruptedRequests(fixture, seed, () -> {})) {
            if (report.kind() == ReportKind.EXECUTION && report.execType() != 'I' && report.execType() != '8') {
                applyReport(openOrders, report);
            }
        }
        List<TestReport> scanned = new ArrayList<>();
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            scanned.addAll(fixture.scanOpenOrders(sessionId));
        }
        for (int firmId = 0; firmId < SESSION_COUNT; firmId++) {
            fixture.engine.cancelFirmOrders(firmId);
        }
        assertThat(scanned).map(TestReport::order).containsExactlyInAnyOrderElementsOf(openOrders.values());
        assertThat(fixture.finishBackgroundWork()).hasSameSizeAs(scanned);
        fixture.engine.closeDay();
        assertThat(fixture.finishBackgroundWork()).isEmpty();
        assertThat(fixture.engine.getClOrdIdCount()).isZero();
        assertThat(fixture.engine.getRestingOrderCount()).isZero();
    }

    private static void applyReport(Map<Long, OrderState> openOrders, TestReport report) {
        OrderState order = report.order();
        OrderState previous = openOrders.remove(order.orderId());
        assertThat(previous == null)
                .as("only an acknowledgement opens an order")
                .isEqualTo(report.execType() == '0');
        assertThat(order.filledQuantity())
                .isEqualTo((previous == null ? 0 : previous.filledQuantity())
                        + report.fill().quantity())
                .isLessThanOrEqualTo(order.quantity());
        if (order.leavesQuantity() > 0) {
            openOrders.put(order.orderId(), order);
        }
    }

    /** Unlike the comparison with the model, it lets sweeps, mass status answers and day closes overlap freely. */
    private static List<TestReport> runCorruptedRequests(MatchingFixture fixture, long seed, Runnable interruption) {
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        for (int step = 0; step < STEP_COUNT; step++) {
            switch (random.nextInt(100)) {
                case 0 -> fixture.engine.closeDay();
                case 1 -> fixture.engine.cancelOnDisconnect(random.nextInt(-1, SESSION_COUNT + 1));
                case 2 -> fixture.defineSession(random.nextInt(SESSION_COUNT), generator.generatePolicy());
                case 3 ->
                    fixture.scanPage(random.nextInt(SESSION_COUNT), random.nextInt(-5, 500), 4, new ArrayList<>());
                case 4, 5, 6 -> interruption.run();
                default -> fixture.applyRequest(generator.generateRequest(), buffer -> corruptRequest(buffer, random));
            }
            if (random.nextInt(3) == 0) {
                fixture.engine.runBackgroundStep(fixture.inboundSeqNum);
            }
        }
        return fixture.finishBackgroundWork();
    }

    private static void corruptRequest(MutableDirectBuffer buffer, Random random) {
        while (random.nextInt(3) == 0) {
            int offset = Messages.HEADER_LENGTH + random.nextInt(OrderRequestEncoder.BLOCK_LENGTH + 16);
            buffer.putByte(offset, (byte) random.nextInt(random.nextBoolean() ? 8 : 256));
        }
    }

    /** Reports of bulk cancels may come late, so they are compared as sets. All others are compared in order. */
    private static final class ModelComparison {
        final MatchingFixture fixture;
        private final ReferenceModel model = new ReferenceModel();
        private final List<TestReport> actualReports = new ArrayList<>();
        private final List<TestReport> actualBulkCancels = new ArrayList<>();
        private final List<TestReport> expectedBulkCancels = new ArrayList<>();

        ModelComparison(int quantum) {
            fixture = new MatchingFixture(quantum);
            for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
                defineSession(sessionId, TestPolicy.createUnlimited(sessionId, SelfTradePolicy.ALLOW));
            }
        }

        void defineSession(int sessionId, TestPolicy policy) {
            fixture.defineSession(sessionId, policy);
            model.policies.put(sessionId, policy);
        }

        void setHalted(boolean isHalted) {
            fixture.defineInstrument("AAA", 0, 1, 1, isHalted);
            model.haltedSymbols.clear();
            if (isHalted) {
                model.haltedSymbols.add("AAA");
            }
        }

        void closeDay() {
            finishBackgroundWork();
            fixture.engine.closeDay();
            model.closeDay();
        }

        void cancelOnDisconnect(int sessionId) {
            fixture.engine.cancelOnDisconnect(sessionId);
            model.cancelOnDisconnect(sessionId);
        }

        void cancelFirmOrders(int firmId) {
            fixture.engine.cancelFirmOrders(firmId);
            model.cancelFirmOrders(firmId);
        }

        void applyRequest(TestRequest request) {
            addActualReports(fixture.submitRequests(request));
            model.applyRequest(request, fixture.inboundSeqNum);
            while (request.type == RequestType.MASS_STATUS
                    && actualReports.stream().noneMatch(TestReport::isLast)) {
                assertThat(fixture.engine.hasBackgroundWork()).isTrue();
                addActualReports(fixture.runBackgroundStep());
            }
            compareReports();
        }

        /** The scan also lists the orders whose bulk cancel is not reported yet. */
        void compareOpenOrders(int sessionId) {
            addActualReports(fixture.submitRequests());
            compareReports();
            Stream<OrderState> unreportedOrders = expectedBulkCancels.stream()
                    .filter(cancel -> cancel.sessionId() == sessionId && !actualBulkCancels.contains(cancel))
                    .map(cancel -> cancel.order().toOpenState());
            assertThat(fixture.scanOpenOrders(sessionId))
                    .map(TestReport::order)
                    .isEqualTo(Stream.concat(model.getOpenOrders(sessionId).stream(), unreportedOrders)
                            .sorted(Comparator.comparingLong(OrderState::orderId))
                            .toList());
        }

        void finishBackgroundWork() {
            addActualReports(fixture.finishBackgroundWork());
            compareReports();
            assertThat(actualBulkCancels).containsExactlyInAnyOrderElementsOf(expectedBulkCancels);
            actualBulkCancels.clear();
            expectedBulkCancels.clear();
            assertThat(fixture.engine.getRestingOrderCount()).isEqualTo(model.getRestingOrderCount());
            assertThat(fixture.engine.getClOrdIdCount()).isEqualTo(model.getClOrdIdCount());
        }

        void addActualReports(List<TestReport> reports) {
            partitionReports(reports, actualReports, actualBulkCancels);
        }

        private void compareReports() {
            List<TestReport> expectedReports = new ArrayList<>();
            partitionReports(model.reports, expectedReports, expectedBulkCancels);
            assertThat(actualReports).isEqualTo(expectedReports);
            actualReports.clear();
            model.reports.clear();
        }

        private static void partitionReports(
                List<TestReport> reports, List<TestReport> ordered, List<TestReport> bulkCancels) {
            for (TestReport report : reports) {
                (report.isFromBulkCancel() ? bulkCancels : ordered).add(report.normalizeReason());
            }
        }
    }
}
