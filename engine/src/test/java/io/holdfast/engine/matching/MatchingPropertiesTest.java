package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.SESSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.TestReport.OrderState;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.ReportKind;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Function;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import net.jqwik.api.constraints.IntRange;
import org.agrona.MutableDirectBuffer;

class MatchingPropertiesTest {
    private static final int STEP_COUNT = 1500;
    private static final int VERSION_4_FROM_START = -1;
    private static final int VERSION_5_FROM_START = -2;
    private static final int VERSION_5_WITH_AUCTIONS = -3;
    private static final int VERSION_5_WITH_ORDER_TERMS = -4;
    private static final int VERSION_5_WITH_ADJUSTMENTS = -5;
    private static final int VERSION_5_WITH_CONTROLS = -10;

    /** Version 2 is activated at the start, in the middle or never. */
    private static final List<Integer> ACTIVATION_STEPS = List.of(0, STEP_COUNT / 2, STEP_COUNT);

    @Property(seed = "1", tries = 150, shrinking = ShrinkingMode.OFF)
    void agreesWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 8) int quantum) {
        for (int activationStep : ACTIVATION_STEPS) {
            compareWithModel(seed, quantum, activationStep, RequestGenerator::generateRequest);
        }
    }

    @Property(seed = "5", tries = 150, shrinking = ShrinkingMode.OFF)
    void version4AgreesWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_4_FROM_START, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_4_FROM_START, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "6", tries = 150, shrinking = ShrinkingMode.OFF)
    void version5AgreesWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_5_FROM_START, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_5_FROM_START, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "467", tries = 150, shrinking = ShrinkingMode.OFF)
    void auctionsAgreeWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_5_WITH_AUCTIONS, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_5_WITH_AUCTIONS, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "468", tries = 80, shrinking = ShrinkingMode.OFF)
    void orderTermsAgreeWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_5_WITH_ORDER_TERMS, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_5_WITH_ORDER_TERMS, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "469", tries = 80, shrinking = ShrinkingMode.OFF)
    void tickTablesAndDelistingAgreeWithReferenceModel(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_5_WITH_ADJUSTMENTS, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_5_WITH_ADJUSTMENTS, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "453", tries = 150, shrinking = ShrinkingMode.OFF)
    void staticBandAndDailyLimitAgreeWithReferenceModel(
            @ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        compareWithModel(seed, quantum, VERSION_5_WITH_CONTROLS, RequestGenerator::generateRequest);
        compareWithModel(seed, quantum, VERSION_5_WITH_CONTROLS, RequestGenerator::generateDeepBookRequest);
    }

    @Property(seed = "470", tries = 120, shrinking = ShrinkingMode.OFF)
    void version6AgreesWithReferenceModel(@ForAll long seed, @ForAll @IntRange(min = 1, max = 4) int quantum) {
        for (int workload : List.of(VERSION_5_WITH_ORDER_TERMS, VERSION_5_WITH_CONTROLS)) {
            compareWithModel(
                    seed, quantum, workload, RequestGenerator::generateRequest, ModelComparison::activateVersion6);
            compareWithModel(
                    seed,
                    quantum,
                    workload,
                    RequestGenerator::generateDeepBookRequest,
                    ModelComparison::activateVersion6);
        }
    }

    @Property(seed = "4", tries = 40, shrinking = ShrinkingMode.OFF)
    void agreesWithReferenceModelOnDeepBooks(@ForAll long seed, @ForAll @IntRange(min = 1, max = 16) int quantum) {
        for (int activationStep : ACTIVATION_STEPS) {
            compareWithModel(seed, quantum, activationStep, RequestGenerator::generateDeepBookRequest);
        }
    }

    private static void compareWithModel(
            long seed, int quantum, int activationStep, Function<RequestGenerator, TestRequest> requestSource) {
        compareWithModel(seed, quantum, activationStep, requestSource, ModelComparison::activateVersion5);
    }

    private static void compareWithModel(
            long seed,
            int quantum,
            int activationStep,
            Function<RequestGenerator, TestRequest> requestSource,
            Consumer<ModelComparison> activateLatestVersion) {
        Random random = new Random(seed);
        RequestGenerator generator = new RequestGenerator(random);
        ModelComparison comparison = new ModelComparison(quantum, new Random(seed + 1));
        comparison.usesOrderTerms = activationStep == VERSION_5_WITH_ORDER_TERMS
                || (activationStep == VERSION_5_WITH_CONTROLS && seed % 2 == 0);
        comparison.usesAuctionOnlyOrders = (activationStep == VERSION_5_WITH_ORDER_TERMS
                        || activationStep == VERSION_5_WITH_ADJUSTMENTS)
                && seed % 2 == 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            if (step == activationStep) {
                comparison.activateVersion2();
            } else if (step == 0 && activationStep == VERSION_4_FROM_START) {
                comparison.activateVersion4();
            } else if (step == 0 && activationStep <= VERSION_5_FROM_START) {
                activateLatestVersion.accept(comparison);
            } else if (step % 500 == 0 && activationStep < 0) {
                comparison.resumeAfterForcedRecovery(step * 400_000_000_000L);
            }
            if (activationStep == VERSION_5_WITH_CONTROLS && step == 0) {
                comparison.defineControls(
                        generator.getMiddlePrice(),
                        500 * random.nextInt(1, 10),
                        random.nextBoolean() ? 0 : generator.getDailyNotional());
            } else if (activationStep == VERSION_5_WITH_CONTROLS
                    && comparison.isInAuction()
                    && random.nextInt(10) == 0) {
                comparison.toggleAuction();
            }
            if (activationStep <= VERSION_5_WITH_AUCTIONS
                    && activationStep != VERSION_5_WITH_CONTROLS
                    && random.nextInt(40) == 0) {
                comparison.toggleAuction();
            }
            if (activationStep <= VERSION_5_FROM_START && random.nextInt(30) == 0) {
                comparison.cancelRandomTrade();
            }
            if (activationStep == VERSION_5_WITH_ADJUSTMENTS && random.nextInt(150) == 0) {
                comparison.adjustInstrument(generator.getPriceStep());
            }
            int sessionId = random.nextInt(SESSION_COUNT);
            switch (random.nextInt(300)) {
                case 0 -> comparison.closeDay();
                case 1, 2 -> comparison.cancelOnDisconnect(sessionId);
                case 3 -> comparison.cancelFirmOrders(sessionId);
                case 4, 5, 6, 7 -> comparison.defineSession(sessionId, generator.generatePolicy());
                case 8, 9 -> comparison.setHalted(random.nextInt(4) == 0);
                case 10, 11, 12 -> comparison.compareOpenOrders(sessionId);
                case 13 -> comparison.fixture.restoreFromSnapshot();
                default -> comparison.applyRequest(requestSource.apply(generator));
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
                fixture.engine.runBackgroundStep(fixture.timestampNs);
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
}
