package io.holdfast.engine.matching;

import static io.holdfast.engine.matching.MatchingFixture.SESSION_COUNT;
import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.engine.matching.TestReport.OrderState;
import io.holdfast.protocol.AttributeFormat;
import io.holdfast.protocol.ClusterVersion;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.TickTable;
import io.holdfast.protocol.sbe.CommandOutcome;
import io.holdfast.protocol.sbe.InstrumentPhase;
import io.holdfast.protocol.sbe.Reason;
import io.holdfast.protocol.sbe.RequestType;
import io.holdfast.protocol.sbe.SelfTradePolicy;
import io.holdfast.protocol.sbe.TimeInForce;
import java.time.format.DateTimeFormatter;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;

/**
 * Runs the engine beside the {@link ReferenceModel}. Reports of bulk cancels may come late, so they are compared as
 * sets. All others are compared in order.
 */
final class ModelComparison {
    final MatchingFixture fixture;
    boolean usesOrderTerms;
    boolean usesAuctionOnlyOrders;

    private final Random random;
    private final ReferenceModel model = new ReferenceModel();
    private final List<TestReport> actualReports = new ArrayList<>();
    private final List<TestReport> actualBulkCancels = new ArrayList<>();
    private final List<TestReport> expectedBulkCancels = new ArrayList<>();

    /** {@code random} chooses the inputs that only version 2 has. */
    ModelComparison(int quantum, Random random) {
        this.random = random;
        fixture =
                new MatchingFixture(new WorkLimits(quantum, 1, random.nextBoolean() ? 20 : 100_000), ClusterVersion.V1);
        for (int sessionId = 0; sessionId < SESSION_COUNT; sessionId++) {
            defineSession(sessionId, TestPolicy.createUnlimited(sessionId, SelfTradePolicy.ALLOW));
        }
    }

    /** Under a daily limit, a session keeps its firm, as the engine demands of one with orders, and has no notional limit of its own. */
    void defineSession(int sessionId, TestPolicy drawnPolicy) {
        TestPolicy policy = model.controls.maxExecutedNotional == 0
                ? drawnPolicy
                : new TestPolicy(
                        model.policies.get(sessionId).firmId(),
                        drawnPolicy.isEnabled(),
                        drawnPolicy.isDropCopy(),
                        drawnPolicy.cancelsOnDisconnect(),
                        drawnPolicy.selfTradePolicy(),
                        drawnPolicy.maxOpenOrders(),
                        drawnPolicy.maxQuantity(),
                        0);
        fixture.defineSession(sessionId, policy);
        model.policies.put(sessionId, policy);
    }

    void activateVersion2() {
        fixture.activateVersion(ClusterVersion.V2);
        model.isVersion2 = true;
    }

    /** The reasons of bulk cancels must then be exact, and a session at its open-order limit may run out of credit. */
    void activateVersion4() {
        activateVersion2();
        fixture.activateVersion(ClusterVersion.V4);
        model.isVersion4 = true;
    }

    void activateVersion5() {
        activateVersion4();
        fixture.activateVersion(ClusterVersion.V5);
        model.isVersion5 = true;
    }

    void activateVersion6() {
        activateVersion5();
        fixture.activateVersion(ClusterVersion.V6);
        model.isVersion6 = true;
    }

    /** Cancels one of the day's trades, if there is any, and then tries that again. */
    void cancelRandomTrade() {
        if (!model.trades.isEmpty()) {
            ReferenceModel.Trade trade = model.trades.get(random.nextInt(model.trades.size()));
            assertThat(fixture.cancelTrade(trade.fill().tradeId())).isEqualTo(CommandOutcome.OK);
            assertThat(fixture.cancelTrade(trade.fill().tradeId())).isEqualTo(CommandOutcome.CONFLICT);
            model.cancelTrade(trade);
            addActualReports(fixture.takeReports());
            compareReports();
        }
    }

    void resumeAfterForcedRecovery(long lastUsedId) {
        fixture.engine.getControls().suspendTrading(1, lastUsedId);
        fixture.engine.getControls().resumeTrading();
        model.tradeCount = lastUsedId;
    }

    /** Also lists AAA again. */
    void setHalted(boolean isHalted) {
        defineInstrument(isHalted, /* isDelisted= */ false, /* cancelsOrders= */ false);
    }

    /** Delists AAA, or gives it another tick table. Either cancels its orders. */
    void adjustInstrument(long priceStep) {
        boolean isDelisted = random.nextInt(3) == 0;
        model.tickSizesByPrice.clear();
        for (int rowCount = random.nextInt(3); rowCount > 0; rowCount--) {
            model.tickSizesByPrice.put(priceStep * random.nextInt(22), priceStep * random.nextInt(1, 4));
        }
        defineInstrument(/* isHalted= */ false, isDelisted, /* cancelsOrders= */ true);
        model.cancelInstrumentOrders("AAA", isDelisted ? Reason.INSTRUMENT_DELISTED : Reason.INSTRUMENT_ADJUSTED);
        addActualReports(fixture.takeReports());
        compareReports();
    }

    private void defineInstrument(boolean isHalted, boolean isDelisted, boolean cancelsOrders) {
        TickTable tickTable = new TickTable(model.tickSizesByPrice.entrySet().stream()
                .map(row -> new TickTable.Row(row.getKey(), row.getValue()))
                .toList());
        CommandOutcome outcome = fixture.defineInstrument(
                "AAA",
                tickTable,
                encoder -> encoder.halted(Messages.toFlag(isHalted))
                        .delisted(Messages.toFlag(isDelisted))
                        .cancelsOrders(Messages.toFlag(cancelsOrders))
                        .referencePrice(model.controls.definedPrice)
                        .staticBandBasisPoints(model.controls.staticBasisPoints)
                        .volatilityAuctionS(3600));
        assertThat(outcome).isEqualTo(CommandOutcome.OK);
        model.haltedSymbols.clear();
        model.delistedSymbols.clear();
        if (isDelisted || isHalted) {
            (isDelisted ? model.delistedSymbols : model.haltedSymbols).add("AAA");
        }
    }

    /** Must precede the first trade. Every firm gets {@code maxExecutedNotional}. */
    void defineControls(long referencePrice, int staticBasisPoints, long maxExecutedNotional) {
        model.controls.definedPrice = referencePrice;
        model.controls.staticReferencePrice = referencePrice;
        model.controls.staticBasisPoints = staticBasisPoints;
        model.controls.maxExecutedNotional = maxExecutedNotional;
        setHalted(false);
        for (int firmId = 0; firmId < SESSION_COUNT; firmId++) {
            fixture.defineFirm(firmId, 0, maxExecutedNotional);
        }
    }

    boolean isInAuction() {
        return !model.auctionSymbols.isEmpty();
    }

    /** Starts an auction of AAA, or ends it. Either ends a halt. The command refuses a delisted instrument. */
    void toggleAuction() {
        if (!model.delistedSymbols.isEmpty()) {
            return;
        }
        if (model.controls.maxExecutedNotional != 0 && model.isVersion6) {
            // The check of the daily limit counts the orders of a bulk cancel until they are reported.
            finishBackgroundWork();
        }
        model.haltedSymbols.clear();
        if (model.auctionSymbols.add("AAA") || (model.isVersion6 && random.nextInt(3) == 0)) {
            boolean isClosing = usesAuctionOnlyOrders && random.nextBoolean();
            fixture.setPhase(isClosing ? InstrumentPhase.CLOSING_AUCTION : InstrumentPhase.AUCTION);
            model.unparkOrders("AAA", isClosing ? TimeInForce.AT_THE_CLOSE : TimeInForce.AT_THE_OPENING);
        } else {
            addActualReports(fixture.uncrossBook());
            model.uncrossBook("AAA");
        }
        compareReports();
    }

    void closeDay() {
        finishBackgroundWork();
        fixture.engine.closeDay((int) model.tradeDate.toEpochDay());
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
        if (model.isVersion4 && request.type != RequestType.MASS_STATUS && request.clOrdId.isEmpty()) {
            // No gateway submits this, and a scan cannot tell an empty ClOrdID of a chain from the order itself.
            return;
        }
        if (model.isVersion5
                && Messages.isQuery(request.type)
                && model.policies.get(request.sessionId).isDropCopy()) {
            // The model lacks these rules, which DropCopyStatusScenarioTest covers.
            return;
        }
        if (model.controls.maxExecutedNotional != 0) {
            // The check at each fill counts the orders of a bulk cancel until they are reported.
            finishBackgroundWork();
        }
        if (model.isVersion2) {
            addVersion2Inputs(request);
        }
        if (usesAuctionOnlyOrders
                && request.type == RequestType.NEW_ORDER
                && request.timeInForce == TimeInForce.DAY
                && random.nextInt(3) == 0) {
            request.withTimeInForce(random.nextBoolean() ? TimeInForce.AT_THE_OPENING : TimeInForce.AT_THE_CLOSE);
        } else if (usesOrderTerms && request.attributes.isEmpty()) {
            addOrderTerms(request);
            fixture.engine.getControls().setTradeEpochDay((int) model.tradeDate.toEpochDay());
        }
        addActualReports(fixture.submitRequests(request));
        model.applyRequest(request, fixture.inboundSeqNum);
        while (request.type == RequestType.MASS_STATUS && actualReports.stream().noneMatch(TestReport::isLast)) {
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
        partitionReports(reports.stream().map(TestReport::withoutTerms).toList(), actualReports, actualBulkCancels);
    }

    private void addVersion2Inputs(TestRequest request) {
        if (random.nextInt(3) == 0) {
            request.withAttributes((random.nextLong() + "#".repeat(AttributeFormat.MAX_ROUTING_LENGTH))
                    .substring(0, 1 + random.nextInt(AttributeFormat.MAX_ROUTING_LENGTH)));
        }
        if (request.type == RequestType.REPLACE && random.nextInt(3) == 0) {
            request.withTimeInForce(TimeInForce.get((short) random.nextInt(3)));
        }
        if (random.nextInt(3) == 0) {
            String clOrdId = request.type == RequestType.STATUS ? request.clOrdId : request.origClOrdId;
            request.withOrderNumber(
                    model.findOrderNumber(request.sessionId, clOrdId) + (random.nextInt(4) == 0 ? 1 : 0));
        }

        if (model.isVersion4
                && isAmendment(request)
                && model.hasOrderNumber(request.orderNumber)
                && random.nextBoolean()) {
            request.withOrigClOrdId("");
        }
        // The model has no credits, so only a session without an open-order limit may run out of them.
        fixture.timestampNs +=
                model.isVersion4 || model.policies.get(request.sessionId).maxOpenOrders() == 0 ? 0 : 100_000_000;
        model.isBudgetUsedUp = random.nextInt(30) == 0;
        fixture.engine.getStorageQuota().setMaxReportCount(model.isBudgetUsedUp ? 0 : Long.MAX_VALUE);
    }

    /** Adds only what a gateway would pass on. */
    private void addOrderTerms(TestRequest request) {
        boolean isNew = request.type == RequestType.NEW_ORDER;
        if (request.quantity < 2
                || request.quantity > Integer.MAX_VALUE
                || (!isNew && request.type != RequestType.REPLACE)) {
            return;
        }
        if (request.timeInForce == TimeInForce.GOOD_TILL_CANCEL && random.nextBoolean()) {
            request.withExpireDate(Integer.parseInt(
                    model.tradeDate.plusDays(random.nextInt(-1, 3)).format(DateTimeFormatter.BASIC_ISO_DATE)));
        }
        if (request.timeInForce == TimeInForce.IMMEDIATE_OR_CANCEL || request.timeInForce == TimeInForce.FILL_OR_KILL) {
            if (isNew && random.nextBoolean()) {
                request.withMinQuantity(random.nextLong(2, request.quantity + 1));
            }
        } else if (request.price != 0 && (isNew || random.nextInt(4) == 0)) {
            request.isPostOnly = random.nextInt(5) == 0;
            long maxFloor = List.of(0L, 0L, 1L, 10L, request.quantity / 3, request.quantity / 2, request.quantity)
                    .get(random.nextInt(7));
            request.withMaxFloor(isNew && maxFloor >= request.quantity ? 0 : maxFloor);
        }
    }

    private static boolean isAmendment(TestRequest request) {
        return request.type == RequestType.CANCEL || request.type == RequestType.REPLACE;
    }

    private void compareReports() {
        List<TestReport> expectedReports = new ArrayList<>();
        partitionReports(model.reports, expectedReports, expectedBulkCancels);
        assertThat(actualReports).isEqualTo(expectedReports);
        actualReports.clear();
        model.reports.clear();
    }

    private void partitionReports(List<TestReport> reports, List<TestReport> ordered, List<TestReport> bulkCancels) {
        long takerId = 0;
        for (TestReport report : reports) {
            takerId = report.execType() == '0' || report.execType() == '5'
                    ? report.order().orderId()
                    : takerId;
            boolean isCancelledMaker = report.requestType() == RequestType.NONE
                    && report.reason() == Reason.SELF_TRADE
                    && report.order().orderId() != takerId;
            (report.isFromBulkCancel() || (isCancelledMaker && model.isVersion2) ? bulkCancels : ordered)
                    .add(model.isVersion4 ? report : report.normalizeReason());
        }
    }
}
