package io.holdfast.gateway.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.holdfast.gateway.buffer.ByteBudget;
import io.holdfast.gateway.fixture.SbeMessages;
import io.holdfast.gateway.fixture.ScriptedMatcher;
import io.holdfast.protocol.Messages;
import io.holdfast.protocol.Receipt;
import io.holdfast.protocol.sbe.MessageHeaderDecoder;
import io.holdfast.protocol.sbe.OrderRequestDecoder;
import io.holdfast.protocol.sbe.OrderRequestEncoder;
import io.holdfast.protocol.sbe.PendingNoticeDecoder;
import io.holdfast.protocol.sbe.RequestType;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicLong;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class OrderTrackerTest {
    private static final long MINUTE_NS = 60_000_000_000L;

    private final OrderTracker tracker = new OrderTracker(() -> Long.MAX_VALUE, () -> 0, timeNs -> timeNs, _ -> false);
    private final OrderCache cache = new OrderCache(new OrderTable(1, 1L << 30));
    private final PendingAmendments amendments = new PendingAmendments(new ByteBudget(1L << 30));

    @Test
    void remembersUnreportedRequestsUntilTheirOutcome() {
        tracker.trackUnreportedRequest(cache, createRequest(RequestType.NEW_ORDER, "X", "", 40), 0);
        tracker.trackUnreportedRequest(cache, createRequest(RequestType.REPLACE, "Y", "X", 81), 0);
        // Rebuilds every shard, which drops the finished entries.
        new SplittableRandom(1)
                .longs(20_000)
                .forEach(key -> cache.putOrder(key | 1, new OrderState(), true, MINUTE_NS));
        UnsafeBuffer buffer = new UnsafeBuffer(new byte[Messages.MAX_REQUEST_LENGTH]);

        tracker.encodeNotice(
                cache, amendments, createRequest(RequestType.CANCEL, "C", "Y", 0), 1, MINUTE_NS, 0, buffer);

        PendingNoticeDecoder notice =
                new PendingNoticeDecoder().wrapAndApplyHeader(buffer, 0, new MessageHeaderDecoder());
        assertThat(notice.orderQuantity()).isEqualTo(40);
        assertThat(notice.leavesQuantity()).isEqualTo(40);
        assertThat(amendments.isEmpty()).isFalse();
    }

    @Test
    void keepsARefusedOrderWhileTheTableEvictsOlderOnes() {
        OrderTracker todaysTracker = new OrderTracker(() -> 0, () -> 0, timeNs -> timeNs, _ -> false);
        OrderTable table = new OrderTable(1, 1L << 20);
        OrderCache quietCache = new OrderCache(table);
        OrderCache busyCache = new OrderCache(table);
        OrderState finished = new OrderState();
        finished.finishTimeNs = MINUTE_NS;
        assertThat(todaysTracker.isTableEvicting(quietCache)).isFalse();

        todaysTracker.trackRefusedRequest(
                quietCache, createRequest(RequestType.NEW_ORDER, "X", "", 40), /* usesUpClOrdId= */ false, 0);
        new SplittableRandom(1).longs(100_000).forEach(key -> busyCache.putOrder(key | 1, finished, true, 0));

        assertThat(todaysTracker.isTableEvicting(quietCache)).isTrue();
        assertThat(todaysTracker.mayLackOrder(quietCache, createRequest(RequestType.CANCEL, "C", "X", 0), true))
                .isFalse();
    }

    @Test
    void linksNoDuplicateOfAnEvictedClOrdIdUntilTheNextClose() {
        AtomicLong dayStartNs = new AtomicLong();
        OrderTracker todaysTracker = new OrderTracker(dayStartNs::get, dayStartNs::get, timeNs -> timeNs, _ -> false);
        OrderTable table = new OrderTable(1, 1L << 20);
        table.setDayStartSupplier(dayStartNs::get);
        OrderCache busyCache = new OrderCache(table);
        for (int index = 0; index < 40_000; index++) {
            todaysTracker.trackUnreportedRequest(
                    busyCache, createRequest(RequestType.MASS_CANCEL, "USED" + index, "", 0), 0);
        }
        assertThat(todaysTracker.hasEvictedTodaysOrders(busyCache)).isTrue();
        todaysTracker.trackUnreportedRequest(busyCache, createRequest(RequestType.NEW_ORDER, "X", "", 40), 0);

        assertThat(countLinkedReplaces(todaysTracker, busyCache, "USED")).isZero();
        assertThat(countLinkedReplaces(todaysTracker, busyCache, "UNUSED")).isEqualTo(500);
        dayStartNs.set(3 * MINUTE_NS);
        assertThat(countLinkedReplaces(todaysTracker, busyCache, "USED")).isEqualTo(500);
    }

    @Test
    void lacksTheOrderOfAReplaceThatWasRefusedBeforeItsOrderWasLoaded() {
        cache.setLoading(true);
        tracker.trackRefusedRequest(
                cache, createRequest(RequestType.REPLACE, "K", "X", 1), /* usesUpClOrdId= */ true, 0);
        cache.setLoading(false);

        assertThat(tracker.mayLackOrder(cache, createRequest(RequestType.CANCEL, "C", "K", 0), false))
                .isTrue();
        assertThat(tracker.mayLackOrder(cache, createRequest(RequestType.CANCEL, "C", "UNUSED", 0), false))
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({"K, true", "OTHER, false"})
    void distrustsARefusedReplaceIfTheLoadThenListsItsClOrdId(String listedClOrdId, boolean isDuplicate) {
        cache.setLoading(true);
        tracker.loadOrder(cache, ScriptedMatcher.encodeReport(1, "X", _ -> {}), 0, 0);
        tracker.trackRefusedRequest(
                cache, createRequest(RequestType.REPLACE, "K", "X", 1), /* usesUpClOrdId= */ true, 0);
        tracker.loadOrder(cache, ScriptedMatcher.encodeReport(2, listedClOrdId, report -> report.orderId(2)), 0, 0);
        cache.setLoading(false);

        assertThat(tracker.mayFollowDuplicate(cache, createRequest(RequestType.CANCEL, "C", "K", 0)))
                .isEqualTo(isDuplicate);
    }

    /** Refuses 500 replaces of order X, and returns how many of their ClOrdIDs then lead to it. */
    private static int countLinkedReplaces(OrderTracker tracker, OrderCache cache, String clOrdIdPrefix) {
        int linkedCount = 0;
        for (int index = 0; index < 500; index++) {
            String clOrdId = clOrdIdPrefix + index;
            tracker.trackRefusedRequest(
                    cache, createRequest(RequestType.REPLACE, clOrdId, "X", 1), /* usesUpClOrdId= */ true, 0);
            long key = cache.computeKey(
                    new UnsafeBuffer(clOrdId.getBytes(StandardCharsets.US_ASCII)), 0, clOrdId.length());
            linkedCount += tracker.isOrderOpen(cache, key) ? 1 : 0;
        }
        return linkedCount;
    }

    private static OrderRequestDecoder createRequest(
            RequestType type, String clOrdId, String origClOrdId, long quantity) {
        UnsafeBuffer message = SbeMessages.encodeMessage(
                new OrderRequestEncoder(),
                request -> request.requestType(type)
                        .inboundSeqNum(2)
                        .receipt(Receipt.packReceipt(2 * MINUTE_NS, 0))
                        .quantity(quantity)
                        .clOrdId(clOrdId)
                        .origClOrdId(origClOrdId));
        return new OrderRequestDecoder().wrapAndApplyHeader(message, 0, new MessageHeaderDecoder());
    }
}
